"""Shows that each check of migration_checks.py accepts a legal record and rejects others."""

import pytest

from .history import ACKNOWLEDGED, REFUSED, UNKNOWN, Operation
from .migration_checks import (check_advisory_locks, check_deferred_inserts, check_migrations,
                               get_expected_migration_rows)

OLD_ROWS, NEW_ROWS = get_expected_migration_rows(0, 1), get_expected_migration_rows(7, 2)


@pytest.mark.parametrize("kind, outcome, final_rows, read_start, read_rows, expected", [
    ("migration", ACKNOWLEDGED, NEW_ROWS, 3, NEW_ROWS, []),
    ("migration", ACKNOWLEDGED, NEW_ROWS, 1, OLD_ROWS, []),
    ("migration", UNKNOWN, NEW_ROWS, 3, OLD_ROWS, []),
    ("migration", UNKNOWN, OLD_ROWS, 3, OLD_ROWS, []),
    ("migration", ACKNOWLEDGED, NEW_ROWS, 3, OLD_ROWS, ["stale_schema"]),
    ("migration", ACKNOWLEDGED, OLD_ROWS, 3, OLD_ROWS, ["lost_write"]),
    ("migration", REFUSED, NEW_ROWS, 3, NEW_ROWS, ["refused_write_applied"]),
    ("migration", REFUSED, OLD_ROWS, 1, NEW_ROWS, ["uncommitted_read"]),
    ("invalid_migration", ACKNOWLEDGED, NEW_ROWS, 3, NEW_ROWS, ["constraint_ignored"]),
    ("migration", UNKNOWN, OLD_ROWS[:2] + NEW_ROWS[2:], 1, OLD_ROWS, ["partial_migration"]),
    *(("migration", ACKNOWLEDGED, NEW_ROWS, 1,
       [*NEW_ROWS[:index], OLD_ROWS[index], *NEW_ROWS[index + 1:]], ["partial_migration"])
      for index in range(len(NEW_ROWS))),
])
def test_migration_checks(kind, outcome, final_rows, read_start, read_rows, expected):
    migration = Operation(kind, 0, 0, 2, outcome, "", {"version": 7})
    read = Operation("read_migrations", 1, read_start, 4, ACKNOWLEDGED, "", {"rows": read_rows})
    state = {"migration_versions": [0, 7] if final_rows == NEW_ROWS else [0],
             "migration_rows": final_rows}
    assert [name for name, _ in check_migrations([migration], [read], state)] == expected


@pytest.mark.parametrize("is_valid, error, line_count, orphans, expected", [
    (True, "", 2, [], []),
    (False, "23503", 0, [], []),
    (True, "40001", 0, [], []),
    (True, "23503", 0, [], ["false_foreign_key_error"]),
    (True, "", 1, [], ["atomicity"]),
    (True, "", 2, [["1", "7"]], ["orphan"]),
    (False, "", 2, [], ["constraint_ignored"]),
    (False, "23503", 1, [], ["refused_write_applied"]),
])
def test_deferred_insert_checks(is_valid, error, line_count, orphans, expected):
    insert = Operation("deferred_insert", 0, 0, 1, REFUSED if error else ACKNOWLEDGED, error,
                       {"id": 7, "row_count": 2, "is_valid": is_valid})
    state = {"line_counts": {7: line_count}, "orphan_lines": orphans}
    assert [name for name, _ in check_deferred_inserts([insert], state)] == expected


def make_holder(start, end, key=0, is_shared=False):
    return Operation("advisory_lock", 0, 0, 9, UNKNOWN, "",
                     {"key": key, "is_shared": is_shared, "interval": [start, end]})


@pytest.mark.parametrize("holders, remaining_locks, expected", [
    ([make_holder(3, 4), make_holder(1, 2)], [], []),
    ([make_holder(1, 3), make_holder(2, 4, key=1)], [], []),
    ([make_holder(1, 3, is_shared=True), make_holder(2, 4, is_shared=True)], [], []),
    ([make_holder(2, 4), make_holder(1, 3)], [], ["advisory_lock_conflict"]),
    ([make_holder(1, 8, is_shared=True), make_holder(2, 3, is_shared=True), make_holder(4, 5)], [],
     ["advisory_lock_conflict"]),
    ([], [["0", "ExclusiveLock"]], ["advisory_lock_leak"]),
])
def test_advisory_lock_checks(holders, remaining_locks, expected):
    assert [name for name, _ in check_advisory_locks(holders, remaining_locks)] == expected
