"""Marks the tests of the README's known issues."""

import pytest


class OpenBugError(AssertionError):
    """The bug has shown. Any other exception is a failure of the test's set-up."""


def mark_open_bug(journal_name, is_strict=False):
    """With is_strict, a pass fails the test. Most of these bugs are races, which may pass."""
    return pytest.mark.xfail(raises=OpenBugError, strict=is_strict,
                             reason=f"journal/bugs/{journal_name}.md")


def expect_fixed(condition, description):
    if not condition:
        raise OpenBugError(description)
