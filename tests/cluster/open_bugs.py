"""Marks the tests of the README's known issues."""

import pytest


class OpenBugError(AssertionError):
    """The bug has shown. Any other exception is a failure of the test's set-up."""


def mark_open_bug(journal_name):
    """It is not strict, because most of these bugs are races."""
    return pytest.mark.xfail(raises=OpenBugError, reason=f"journal/bug-{journal_name}.md")


def expect_fixed(condition, description):
    if not condition:
        raise OpenBugError(description)
