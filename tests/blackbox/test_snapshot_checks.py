"""Shows that each snapshot check accepts a legal record and rejects an illegal one."""

import pytest

from .history import ACKNOWLEDGED, REFUSED, UNKNOWN, Operation
from .schema import ACCOUNT_COUNT, INITIAL_BALANCE, STEP_TABLES
from .snapshot_checks import check_snapshots


def make_balances(*changes):
    return [str(INITIAL_BALANCE + change)
            for change in [*changes, *[0] * (ACCOUNT_COUNT - len(changes))]]


def make_steps(*values):
    return list(map(str, [*values, *[0] * (len(STEP_TABLES) - len(values))]))


def make_read(kind, values, **data):
    return Operation(kind, 0, 2, 3, ACKNOWLEDGED, "", {"values": values, **data})


def make_write(total, end, outcome=ACKNOWLEDGED):
    return Operation("write_step", 0, 0, end, outcome, "", {"total": total})


@pytest.mark.parametrize("operations, expected", [
    ([make_read("read_balances", make_balances(5, -5))], []),
    ([make_read("read_balances", make_balances(5))], ["inconsistent_snapshot"]),
    ([make_read("repeatable_read", make_balances(5), repeated_values=make_balances(5))],
     ["inconsistent_snapshot"]),
    ([make_read("repeatable_read", make_balances(), repeated_values=make_balances(5, -5))],
     ["nonrepeatable_read"]),
    ([make_read("repeatable_read", [])._replace(outcome=REFUSED)], []),
    ([make_read("self_join", [])], []),
    ([make_read("self_join", ["3"])], ["inconsistent_snapshot"]),
    ([make_read("read_steps", make_steps(1, 1)), make_write(2, end=1)], []),
    ([make_read("read_steps", make_steps(0, 1))], ["write_order"]),
    ([make_read("read_steps", make_steps(2, 1))], ["write_order"]),
    ([make_read("read_steps", make_steps(1)), make_write(2, end=1)], ["stale_snapshot"]),
    ([make_read("read_steps", make_steps(1)), make_write(2, end=2.5)], []),
    ([make_read("read_steps", make_steps(1)), make_write(2, end=1, outcome=UNKNOWN)], []),
])
def test_snapshot_checks(operations, expected):
    assert [name for name, _ in check_snapshots(operations)] == expected
