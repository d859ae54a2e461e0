"""Shows that each check accepts a legal record and rejects an illegal one."""

import itertools
import math
import random

import pytest

from . import checks, row_checks
from .history import (ACKNOWLEDGED, REFUSED, UNKNOWN, HistoryWriter, Operation, read_history,
                      summarize_list)
from .list_checks import check_lists
from .migration_checks import get_expected_migration_rows
from .report import build_report
from .schema import ACCOUNT_COUNT, INITIAL_BALANCE

COMPLETE_BULK_LOAD = "12000 6000 71994000"


def make_operation(kind, data, start=0, end=1, outcome=ACKNOWLEDGED, error="", coordinator=0):
    return Operation(kind, coordinator, start, end, outcome, error, data)


def make_append(write_id, start, end, seen="", keys=(0,), outcome=ACKNOWLEDGED, table="lists"):
    observations = [[key, *summarize_list(seen)] for key in keys if outcome == ACKNOWLEDGED]
    return make_operation("append", [table, write_id, list(keys), observations], start, end,
                          outcome)


def make_read(seen, start, end, table="lists"):
    return make_operation("read", [table, [[0, *summarize_list(seen)]]], start, end)


def make_bulk_read(load_outcome, value):
    return make_operation("read_bulk_load", {"outcome": load_outcome, "values": [value]})


def make_generated(outcome, results=(), start=0):
    data = {"group": 7, "before": [0, 0], "after": [1, 9], "results": results}
    return make_operation("generated", data, start, start + 1, outcome)


def get_names(violations):
    return {name for name, _ in violations}


@pytest.mark.parametrize("operations, lists, expected", [
    ([make_append(1, 0, 1), make_append(2, 2, 5, "1,"), make_read("1,", 3, 4)], ["1,2,"], set()),
    ([make_append(1, 0, 1, outcome=UNKNOWN)], [""], set()),
    ([make_append(1, 0, 1, outcome=UNKNOWN), make_read("", 2, 3)], ["1,"], set()),
    ([make_append(1, 0, 1)], [""], {"lost_write"}),
    ([make_append(1, 0, 1, outcome=UNKNOWN)], ["1,1,"], {"duplicate_write"}),
    ([make_append(1, 0, 1, outcome=REFUSED)], ["1,"], {"refused_write_applied"}),
    ([], ["1,"], {"unexpected_write"}),
    ([make_append(1, 0, 1), make_read("", 2, 3)], ["1,"], {"linearizability"}),
    ([make_append(1, 2, 3), make_read("1,", 0, 1)], ["1,"], {"linearizability"}),
    ([make_append(1, 0, 9), make_read("1,", 1, 2), make_read("", 3, 4)], ["1,"],
     {"linearizability"}),
    ([make_append(1, 0, 1, "2,"), make_append(2, 2, 3)], ["2,1,"], {"linearizability"}),
    ([make_append(1, 0, 9, outcome=UNKNOWN), make_read("1,", 1, 2)], [""], {"uncommitted_read"}),
    ([make_append(1, 0, 9), make_read("2,", 1, 2)], ["1,"], {"uncommitted_read"}),
    ([make_append(1, 0, 9), make_append(2, 0, 9)], ["1,2,"], {"wrong_result"}),
    ([make_operation("append", ["lists", 1, [0], []])], ["1,"], {"wrong_result"}),
    ([make_append(1, 0, 1, keys=(0, 1))], ["1,", "1,"], set()),
    ([make_append(1, 0, 1, keys=(0, 1), outcome=UNKNOWN)], ["1,", ""], {"atomicity"}),
    ([make_append(write_id, 0, 1, keys=(0, 1), outcome=UNKNOWN) for write_id in (1, 2)],
     ["1,2,", "2,1,"], {"write_cycle"}),
])
def test_list_checks(operations, lists, expected):
    assert get_names(check_lists(operations, {"lists": dict(enumerate(lists))})) == expected


@pytest.mark.parametrize("append_end", [9, 2.5])
def test_reference_reads_may_not_go_back(append_end):
    table = "reference_lists"
    operations = [make_append(1, 0, append_end, table=table), make_read("1,", 1, 2, table),
                  make_read("", 3, 4, table)]
    assert get_names(check_lists(operations, {"lists": {}, table: {0: "1,"}})) == {
        "linearizability"}


def is_linearizable_by_search(operations, items):
    for order in itertools.permutations(operations):
        content, is_legal = "", True
        for index, operation in enumerate(order):
            is_legal &= operation.data[-1][0][1:] == summarize_list(content)
            is_legal &= all(later.end >= operation.start for later in order[index:])
            if operation.kind == "append":
                content += f"{operation.data[1]},"
        if is_legal and content == items:
            return True
    return False


def test_linearizability_check_agrees_with_exhaustive_search():
    generator, results = random.Random(0), set()
    for _ in range(500):
        intervals = [sorted([generator.random(), generator.random()]) for _ in range(5)]
        operations = [make_append(1, *intervals[0]), make_append(2, *intervals[1], "1,")]
        operations += [make_read(generator.choice(["", "1,", "1,2,"]), *interval)
                       for interval in intervals[2:]]
        expected = is_linearizable_by_search(operations, "1,2,")
        assert (not get_names(check_lists(operations, {"lists": {0: "1,2,"}}))) == expected
        results.add(expected)
    assert results == {False, True}


@pytest.mark.parametrize("insert, delete, child, has_parent, has_child, expected", [
    (ACKNOWLEDGED, "deleted", "23503", False, False, set()),
    (ACKNOWLEDGED, "23503", ACKNOWLEDGED, True, True, set()),
    (ACKNOWLEDGED, "deleted", ACKNOWLEDGED, False, True, {"orphan"}),
    (ACKNOWLEDGED, "deleted", "40001", True, False, {"reference_row_present"}),
    (REFUSED, "40001", "40001", True, False, {"reference_row_present"}),
    (ACKNOWLEDGED, "40001", "40001", False, False, {"lost_write"}),
    (ACKNOWLEDGED, "40001", ACKNOWLEDGED, True, False, {"lost_write"}),
    (ACKNOWLEDGED, "40001", "40001", True, True, {"refused_write_applied"}),
    (ACKNOWLEDGED, "not found", "40001", True, False, {"stale_reference_read"}),
    (ACKNOWLEDGED, "40001", "23503", True, False, {"false_foreign_key_error"}),
    (ACKNOWLEDGED, "23503", "40001", True, False, {"false_foreign_key_error"}),
])
def test_foreign_key_checks(insert, delete, child, has_parent, has_child, expected):
    def make_step(kind, result):
        data = {"key": 7, "values": ["7"] if result == "deleted" else []}
        if result[0].isdigit():
            return make_operation(kind, data, outcome=REFUSED, error=f"{result}: message")
        return make_operation(kind, data, outcome=REFUSED if result == REFUSED else ACKNOWLEDGED)

    operations = [make_step("insert_parent", insert), make_step("delete_parent", delete),
                  make_step("insert_child", child)]
    assert get_names(checks.check_foreign_keys(
        operations, {7} if has_parent else set(), {7} if has_child else set())) == expected


@pytest.mark.parametrize("outcome, values, expected", [
    (ACKNOWLEDGED, [], set()), (ACKNOWLEDGED, ["1"], {"truncated_row_read"}),
    (REFUSED, ["1"], set()), (REFUSED, [], {"lost_write"}), (UNKNOWN, [], set())])
def test_truncate_checks(outcome, values, expected):
    data = {"is_truncated": outcome == ACKNOWLEDGED, "values": values}
    operations = [make_operation("truncate", {}, outcome=outcome),
                  make_operation("read_after_truncate", data, 2, 3)]
    assert get_names(checks.check_truncates(operations)) == expected


@pytest.mark.parametrize("start, end, error, expected", [
    (11, 12.9, "", set()), (11, 13.1, "", {"cutover_wait"}), (11, 14, "40001: retry", set()),
    (11, 14, "lost: timed out", {"cutover_wait"}), (5, 14, "", set()), (19, 25, "", set())])
def test_write_waits_are_limited_inside_repair_windows(start, end, error, expected):
    waits = checks.measure_repair_waits([make_operation("repair_window", 1, 10, 20)],
                                        [make_append(1, start, end)._replace(error=error)])
    assert get_names(checks.check_repair_waits(waits)) == expected


@pytest.mark.parametrize("write, lock_holder, expected", [
    (make_append(1, 11, 14), make_append(2, 10, 13, keys=(0, 1)), set()),
    (make_append(1, 11, 14), make_append(2, 12, 12.9, keys=(0, 1)), {"cutover_wait"}),
    (make_append(1, 11, 14), make_append(2, 15, 19, keys=(0, 1)), {"cutover_wait"}),
    (make_append(1, 11, 14), make_append(2, 10, 14, keys=(1, 2)), {"cutover_wait"}),
    (make_append(1, 11, 14), make_append(2, 9, 14), {"cutover_wait"}),
    (make_append(1, 11, 14), make_operation("migration", {}, 10, 14), {"cutover_wait"}),
    (make_append(1, 11, 14, table="plain_lists"), make_operation("migration", {}, 10, 14), set()),
    (make_operation("repair_probe", {}, 11, 13.1), make_append(2, 10, 14, keys=(0, 1)),
     {"cutover_wait"})])
def test_only_locks_on_its_key_excuse_a_write_wait(write, lock_holder, expected):
    waits = checks.measure_repair_waits([make_operation("repair_window", 1, 10, 20)],
                                        [write, lock_holder])
    assert get_names(checks.check_repair_waits(waits)) == expected


@pytest.mark.parametrize("lock_time, takeover_time, dead_coordinators, expected", [
    (9, 9, {0}, set()), (12, 9, {0}, {"lock_release"}), (9, 10.1, {0}, {"lock_release"}),
    (12, 12, {0, 1}, set()), (12, 12, set(), set())])
def test_locks_of_a_dead_coordinator_are_released(lock_time, takeover_time, dead_coordinators,
                                                  expected):
    polls = []
    for second, coordinator in itertools.product(range(15), range(3)):
        data = {"node_name": f"coordinator-{coordinator + 1}"}
        if coordinator not in dead_coordinators:
            data["owners"] = ["coordinator-1"] if second <= lock_time else []
        outcome = ACKNOWLEDGED if "owners" in data else REFUSED
        polls.append(Operation("lock_poll", coordinator, second, second + 0.1, outcome, "", data))
    takeovers = [make_operation("lock_takeover", {"shard_down_time": None}, 0, takeover_time),
                 make_operation("lock_takeover", {"shard_down_time": 20}, 0, 20 + takeover_time)]
    for takeover in takeovers:
        assert get_names(checks.check_lock_release(polls, [takeover])) == expected


@pytest.mark.parametrize("last_vote_time, dead_coordinators, expected", [
    (30, {0}, set()), (31, {0}, {"voter_replacement"}), (40, {0, 1}, set()), (40, set(), set())])
def test_vote_of_a_dead_coordinator_is_replaced(last_vote_time, dead_coordinators, expected):
    lock_polls = [
        make_operation("lock_poll", {"node_name": f"coordinator-{index + 1}"}, second, second + 0.1,
                       REFUSED if index in dead_coordinators else ACKNOWLEDGED, coordinator=index)
        for second, index in itertools.product(range(40), range(3))]
    voter_polls = [make_operation("voter_poll", {"values": ["coordinator-1"]}, second, second + 0.1)
                   for second in range(last_vote_time + 1)]
    assert get_names(checks.check_voter_replacement(lock_polls, voter_polls)) == expected


@pytest.mark.parametrize("outcome, row_count, expected", [
    (ACKNOWLEDGED, 3, set()), (ACKNOWLEDGED, 0, {"lost_write"}), (ACKNOWLEDGED, 2, {"atomicity"}),
    (REFUSED, 0, set()), (REFUSED, 1, {"refused_write_applied"}),
    (UNKNOWN, 0, set()), (UNKNOWN, 3, set()), (UNKNOWN, 4, {"atomicity"})])
def test_event_insert_checks(outcome, row_count, expected):
    insert = make_operation("insert_events", {"id": 7, "row_count": 3}, outcome=outcome)
    assert get_names(row_checks.check_inserts([insert], {7: row_count})) == expected


@pytest.mark.parametrize("steps, expected", [
    ([ACKNOWLEDGED, 1, UNKNOWN, 1, 2], set()), ([ACKNOWLEDGED, 0], {"lost_write"}),
    ([UNKNOWN, 1, 0], {"lost_write"}), ([UNKNOWN, 1, ACKNOWLEDGED, 1], {"lost_write"}),
    ([ACKNOWLEDGED, 2], {"duplicate_write"}), ([REFUSED, 1], {"duplicate_write"})])
def test_counter_checks(steps, expected):
    """A step is the outcome of an increment, or the value of a read."""
    operations = [make_operation("read_counter", {"key": 0, "values": [str(step)]}, index)
                  if isinstance(step, int)
                  else make_operation("increment", {"key": 0}, index, outcome=step)
                  for index, step in enumerate(steps)]
    assert get_names(row_checks.check_counters(operations, {})) == expected


def make_state(**changes):
    return {"lists": {0: "1,"}, "plain_lists": {}, "reference_lists": {}, "parents": set(),
            "guarded_lists": {}, "guarded_reference_lists": {},
            "children": set(), "balances": [[INITIAL_BALANCE]] * ACCOUNT_COUNT,
            "event_counts": {}, "counters": {}, "counter_shard_ids": {0: "1"}, "key_groups": {},
            "migration_versions": [0], "migration_rows": get_expected_migration_rows(0, 1),
            "line_counts": {}, "orphan_lines": [], "advisory_locks": [],
            "intact_static_keys": [0, 1], "placements": {"1": "t"}, "shard_ids": {"1"}, **changes}


@pytest.mark.parametrize("operations, changes, expected", [
    ([], {}, set()),
    ([], {"lists": {}}, {"lost_write"}),
    ([], {"intact_static_keys": [0]}, {"lost_write"}),
    ([], {"children": {7}}, {"orphan"}),
    ([], {"orphan_lines": [["1", "7"]]}, {"orphan"}),
    ([], {"migration_rows": get_expected_migration_rows(0, 2)}, {"partial_migration"}),
    ([], {"advisory_locks": [["0"]]}, {"advisory_lock_leak"}),
    ([], {"placements": {"1": "f"}}, {"placements_differ"}),
    ([], {"placements": {}}, {"placements_differ"}),
    ([], {"balances": [[1]] * ACCOUNT_COUNT}, {"atomicity"}),
    ([make_operation("audit", {"values": ["1"] * ACCOUNT_COUNT})], {}, {"atomicity"}),
    ([make_operation("repair_poll", [["1", "1", "done", "2001"]])], {}, {"cutover_wait"}),
    ([make_operation("transfer", [], error="XX000: internal")], {}, {"unexpected_error"}),
    ([make_operation("increment", {"key": 0}, error="57014: timeout")], {}, {"unexpected_error"}),
    ([make_operation("increment", {"key": 0})], {"counters": {0: 0}}, {"lost_write"}),
    ([make_operation("repair_window", 1, 5, 9), make_operation("increment", {"key": 0}, 6, 8.1)],
     {}, {"cutover_wait"}),
    ([make_operation("insert_events", {"id": 7, "row_count": 1})], {}, {"lost_write"}),
    ([make_operation("violate_constraint", {"id": 7})], {}, {"constraint_ignored"}),
    ([make_operation("invalid_bulk_load", {"id": 7})], {}, {"constraint_ignored"}),
    ([make_bulk_read(UNKNOWN, COMPLETE_BULK_LOAD), make_bulk_read(UNKNOWN, "0 0")], {}, set()),
    ([make_bulk_read(UNKNOWN, "1 1 0")], {}, {"atomicity"}),
    ([make_bulk_read(ACKNOWLEDGED, "0 0")], {}, {"lost_write"}),
    ([make_bulk_read(REFUSED, COMPLETE_BULK_LOAD)], {}, {"refused_write_applied"}),
    ([make_operation("read_session_state", {"expected": "7 1", "values": ["7 2"]})], {},
     {"wrong_result"}),
    ([make_operation("count_events", {"expected": 2, "values": ["1"]})], {}, {"wrong_result"}),
    ([make_operation("read_dropped_column", {"expected": "an error", "values": []})], {},
     {"wrong_result"}),
    ([make_generated(ACKNOWLEDGED, [["DELETE", [1, 5], [1, 5]]])], {"key_groups": {7: [1, 9]}},
     set()),
    ([make_generated(REFUSED, [["DELETE", [1, 5], [1, 6]]])], {}, {"wrong_result"}),
    ([make_generated(REFUSED, [["INSERT", "23", [1, 5]]])], {}, {"wrong_result"}),
    ([make_generated(ACKNOWLEDGED, start=2), make_generated(REFUSED)], {}, {"wrong_rows"}),
    ([make_generated(REFUSED)], {"key_groups": {7: [1, 9]}}, {"wrong_rows"}),
    ([make_generated(UNKNOWN)], {}, set()),
    ([make_generated(UNKNOWN)], {"key_groups": {7: [1, 9]}}, set()),
    ([make_generated(UNKNOWN)], {"key_groups": {7: [1, 8]}}, {"wrong_rows"}),
    ([make_operation("next_value", {"values": ["1"]})] * 2, {}, {"duplicate_sequence_value"}),
    ([make_operation("scan", {"first_key": 0, "row_count": 2, "intact_count": 2})], {}, set()),
    ([make_operation("scan", {"first_key": 0, "row_count": 3, "intact_count": 2})], {},
     {"wrong_result"}),
    ([make_operation("set_default", {"version": 7}),
      make_operation("read_default", {"values": ["0"]}, 2, 3)], {}, {"stale_schema"}),
])
def test_report_lists_the_violations_of_a_stored_record(tmp_path, operations, changes, expected):
    writer = HistoryWriter(tmp_path)
    for operation in [make_append(1, 0, 1), *operations]:
        writer.write(operation)
    report = build_report(list(read_history(tmp_path)), make_state(**changes), 2)
    assert set(report["violations"]) == expected


def test_coordinators_must_return_the_same_state():
    assert not get_names(checks.check_states_match([make_state(), make_state()]))
    assert get_names(checks.check_states_match([make_state(), make_state(parents={1})])) == {
        "coordinators_differ"}


def test_keys_from_the_limit_upwards_are_skipped():
    operations = [make_append(1, 0, 1, keys=(5,))]
    assert not get_names(check_lists(operations, {"lists": {}}, key_limit=5))
    assert get_names(check_lists(operations, {"lists": {}}, math.inf)) == {"lost_write"}
