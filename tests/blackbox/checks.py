"""The other checks. Each yields (violation name, evidence), as those of list_checks.py do."""

import bisect
import math
import re
from collections import defaultdict

from .client import CONNECTION_LOST, NOT_CONNECTED
from .history import ACKNOWLEDGED, REFUSED, UNKNOWN
from .schema import ACCOUNT_COUNT, INITIAL_BALANCE

CUTOVER_WAIT_LIMIT = 2.0
LOCK_RELEASE_LIMIT = 10.0
VOTER_REPLACEMENT_LIMIT = 30.0
RETRYABLE_CODES = ("40001", "40P01")
# Not a SQLSTATE: the condition of a write was false.
NO_ROW_CHANGED = "no_row_changed"
DIVISION_BY_ZERO = "22012"
NOT_NULL_VIOLATION = "23502"
FOREIGN_KEY_VIOLATION = "23503"
UNIQUE_VIOLATION = "23505"
CHECK_VIOLATION = "23514"
UNDEFINED_COLUMN = "42703"
TOO_MANY_COLUMNS = "54011"
QUERY_CANCELED = "57014"
DISK_FULL = "53100"
SERVER_SHUTDOWN = "57P01"
SHARD_UNAVAILABLE = "55000"
LOCK_NOT_AVAILABLE = "55P03"
EXPECTED_CODES = {"", "rollback", CONNECTION_LOST, NOT_CONNECTED, "08007", DISK_FULL,
                  SERVER_SHUTDOWN, *RETRYABLE_CODES}
OUTAGE_MARGIN = 3  # Seconds between an error and the evidence of its outage.
# After overlapping faults, nodes reconnect, elect a primary and register for up to this long.
FAULT_EFFECT_SECONDS = 10
EXPECTED_CODES_BY_KIND = {
    "append": {NO_ROW_CHANGED, DIVISION_BY_ZERO},
    "generated": {FOREIGN_KEY_VIOLATION, UNIQUE_VIOLATION, CHECK_VIOLATION},
    "insert_child": {FOREIGN_KEY_VIOLATION},
    "deferred_insert": {FOREIGN_KEY_VIOLATION},
    "invalid_migration": {CHECK_VIOLATION},
    "delete_parent": {FOREIGN_KEY_VIOLATION},
    "violate_constraint": {FOREIGN_KEY_VIOLATION, UNIQUE_VIOLATION, CHECK_VIOLATION},
    "invalid_bulk_load": {FOREIGN_KEY_VIOLATION, UNIQUE_VIOLATION, NOT_NULL_VIOLATION},
    "add_column": {TOO_MANY_COLUMNS},
    "read_dropped_column": {UNDEFINED_COLUMN},
}


def get_error_code(operation):
    return operation.error.partition(":")[0]


def find_unavailable_shard(operation):
    match = re.match(rf"{SHARD_UNAVAILABLE}: shard (\d+) is unavailable", operation.error)
    return match and match[1]


def is_in_outage(operation, outage_polls, pauses):
    """Returns whether the error names a shard that had no usable placement at about that time.

    The views show a paused worker as down too late, so its pause must have been recorded.
    """
    unavailable_id = find_unavailable_shard(operation)
    paused_names = {name for pause in pauses for name in pause.data
                    if pause.start < operation.end < pause.end + OUTAGE_MARGIN}
    return any(shard_id == unavailable_id and (is_available == "f" or node_name in paused_names)
               for poll in outage_polls if abs(poll.end - operation.end) < OUTAGE_MARGIN
               for shard_id, node_name, is_available in poll.data)


def is_caused_by_fault(operation, placement_polls, faults):
    """Returns whether a recorded fault of a worker explains 55000 or 55P03.

    Views can be outdated or unreachable during faults, so for 55000 that worker must have an active
    placement of the shard in the last poll before the fault, the first after it, or one between.
    A lock's holder may wait for any shard.
    """
    faults = [fault for fault in faults
              if fault.start < operation.end and operation.start < fault.end + FAULT_EFFECT_SECONDS]
    if get_error_code(operation) == LOCK_NOT_AVAILABLE:
        return any(name.startswith("worker") for fault in faults for name in fault.data)
    shard_id = find_unavailable_shard(operation)
    for fault in faults:
        first = bisect.bisect(placement_polls, fault.start, key=lambda poll: poll.end) - 1
        last = bisect.bisect(placement_polls, operation.end, key=lambda poll: poll.start)
        if any(name in fault.data for poll in placement_polls[max(first, 0):last + 1]
               for name in poll.data.get(shard_id, ())):
            return True
    return False


def check_error_codes(operations):
    faults = [fault for fault in operations if fault.kind == "fault"]
    placement_polls = sorted((poll for poll in operations if poll.kind == "placement_poll"
                              and poll.data), key=lambda poll: poll.start)
    outage_polls = [poll for poll in operations if poll.kind == "outage_poll" and poll.data]
    pauses = [pause for pause in operations if pause.kind == "pause"]
    for operation in operations:
        code = get_error_code(operation)
        if code in EXPECTED_CODES or code in EXPECTED_CODES_BY_KIND.get(operation.kind, ()):
            continue
        if (is_in_outage(operation, outage_polls, pauses)
                or is_caused_by_fault(operation, placement_polls, faults)):
            continue
        if not (code == QUERY_CANCELED and operation.kind == "insert_events"
                and operation.data["method"] == "insert_with_timeout"):
            yield "unexpected_error", str(operation)


def check_balances(balances, source):
    if (len(balances) != ACCOUNT_COUNT
            or sum(map(int, balances)) != ACCOUNT_COUNT * INITIAL_BALANCE):
        yield "atomicity", f"{source} has the balances {balances}"


def check_audits(audits):
    for audit in audits:
        if audit.outcome == ACKNOWLEDGED:
            yield from check_balances(audit.data["values"], audit)


def check_foreign_key_race(race, has_parent, has_child):
    """race maps insert_parent, delete_parent and insert_child to the operations on one key."""
    insert, delete, child = race["insert_parent"], race["delete_parent"], race["insert_child"]
    is_deleted = delete.outcome == ACKNOWLEDGED and bool(delete.data["values"])
    if has_parent and (insert.outcome == REFUSED or is_deleted):
        yield "reference_row_present", str(race)
    if insert.outcome == ACKNOWLEDGED:
        if not has_parent and delete.outcome == REFUSED:
            yield "lost_write", str(race)
        if delete.outcome == ACKNOWLEDGED and not is_deleted:
            yield "stale_reference_read", str(race)
        if get_error_code(child) == FOREIGN_KEY_VIOLATION and (
                delete.outcome == REFUSED or child.end < delete.start):
            yield "false_foreign_key_error", str(race)
    if get_error_code(delete) == FOREIGN_KEY_VIOLATION and not has_child:
        yield "false_foreign_key_error", str(race)
    if child.outcome != UNKNOWN and has_child != (child.outcome == ACKNOWLEDGED):
        yield "refused_write_applied" if has_child else "lost_write", str(race)


def check_foreign_keys(operations, parents, children, key_limit=math.inf):
    races = defaultdict(dict)
    for operation in operations:
        races[operation.data["key"]][operation.kind] = operation
    for key in children - parents:
        if key < key_limit:
            yield "orphan", f"children[{key}] has no parent: {races.get(key)}"
    for key, race in races.items():
        if key < key_limit:
            yield from check_foreign_key_race(race, key in parents, key in children)


def check_truncates(operations):
    """A row is readable until a TRUNCATE, which may be an earlier one of unknown outcome."""
    has_pending_truncate = False
    for operation in sorted(operations, key=lambda operation: operation.start):
        if operation.kind == "truncate":
            if operation.outcome != REFUSED:
                has_pending_truncate = operation.outcome == UNKNOWN
        elif operation.outcome == ACKNOWLEDGED:
            if operation.data.get("is_truncated"):
                if operation.data["values"]:
                    yield "truncated_row_read", str(operation)
            elif not operation.data["values"] and not has_pending_truncate:
                yield "lost_write", str(operation)


def check_defaults(operations):
    """A row gets the last acknowledged default, or one whose change has an unknown outcome."""
    acknowledged_version, unknown_versions = "0", set()
    for operation in sorted(operations, key=lambda operation: operation.start):
        if operation.kind == "set_default":
            if operation.outcome == ACKNOWLEDGED:
                acknowledged_version = str(operation.data["version"])
            elif operation.outcome == UNKNOWN:
                unknown_versions.add(str(operation.data["version"]))
        elif operation.outcome == ACKNOWLEDGED:
            version, = operation.data["values"]
            if version != acknowledged_version and version not in unknown_versions:
                yield "stale_schema", f"{operation}, expected {acknowledged_version}"


def check_reported_cutovers(repair_polls):
    for poll in repair_polls:
        for repair in poll.data:
            if float(repair[3] or 0) > CUTOVER_WAIT_LIMIT * 1000:
                yield "cutover_wait", f"kintsugi.repairs reports {repair} at {poll.start}"


def list_lock_intervals(operations):
    """Returns sorted (start, end) of the transactions that may lock a list, by (table, key).

    A migration locks all plain tables, which is listed under ("plain_lists", None).
    """
    intervals = defaultdict(list)
    for operation in sorted(operations, key=lambda operation: operation.start):
        if operation.kind in ("migration", "invalid_migration"):
            intervals["plain_lists", None].append((operation.start, operation.end))
        elif operation.kind == "append" and len(operation.data[2]) > 1:
            for key in operation.data[2]:
                intervals[operation.data[0], key].append((operation.start, operation.end))
    return intervals


def measure_uncovered_time(start, end, intervals):
    """Returns the seconds between start and end that are in none of the sorted intervals."""
    uncovered_time = 0
    for interval_start, interval_end in intervals:
        uncovered_time += max(min(interval_start, end) - start, 0)
        start = max(start, interval_end)
    return uncovered_time + max(end - start, 0)


def measure_repair_waits(windows, operations):
    """Yields (seconds, write) for the single-key writes that start in a window.

    The seconds are those inside the window in which no transaction may have locked the key.
    """
    windows = sorted(windows, key=lambda window: window.start)
    starts = [window.start for window in windows]
    lock_intervals = list_lock_intervals(operations)
    for write in operations:
        index = bisect.bisect(starts, write.start) - 1
        if index < 0 or write.start >= windows[index].end:
            continue
        end = min(write.end, windows[index].end)
        if write.kind in ("increment", "repair_probe"):
            yield end - write.start, write
        elif write.kind == "append" and len(write.data[2]) == 1:
            table, _, (key,), _ = write.data
            intervals = sorted(lock_intervals[table, key] + lock_intervals[table, None])
            yield measure_uncovered_time(write.start, end, intervals), write


def check_repair_waits(waits):
    for wait, write in waits:
        is_retryable = get_error_code(write) in RETRYABLE_CODES
        if wait > CUTOVER_WAIT_LIMIT and not is_retryable:
            yield "cutover_wait", f"{write} waited {wait:.3f} s while only repairs ran"


def find_outages(lock_polls):
    """Returns (node_name, coordinator, start, end) of each run of polls without an answer."""
    outages, first_failures = [], {}
    for poll in sorted(lock_polls, key=lambda poll: poll.start):
        if poll.outcome != ACKNOWLEDGED:
            first = first_failures.setdefault(poll.coordinator, [poll.start, poll.start])
            first[1] = poll.start
            if first[0] == poll.start:
                outages.append((poll.data["node_name"], poll.coordinator, first))
        else:
            first_failures.pop(poll.coordinator, None)
    return [(node_name, coordinator, *interval) for node_name, coordinator, interval in outages]


def find_dead_coordinators(lock_polls, min_duration=LOCK_RELEASE_LIMIT):
    """Returns the outages that outlast min_duration while all other coordinators answer.

    An outage of another coordinator counts only if it has two failed polls, so that a
    coordinator that stalls briefly because of the death does not excuse it.
    """
    outages = [outage for outage in find_outages(lock_polls) if outage[3] > outage[2]]
    return [(node_name, coordinator, start, end)
            for node_name, coordinator, start, end in outages
            if end > start + min_duration and not any(
                other != coordinator and other_start < start + min_duration
                and other_end > start for _, other, other_start, other_end in outages)]


def select_takeovers(deaths, takeovers):
    """Returns the takeovers of locks that a dead coordinator held."""
    return [takeover for takeover in takeovers if any(
        takeover.coordinator == coordinator and abs(takeover.start - start) < 1
        for _, coordinator, start, _ in deaths)]


def check_lock_release(lock_polls, takeovers):
    deaths = find_dead_coordinators(lock_polls)
    for node_name, _, start, end in deaths:
        for poll in lock_polls:
            if (start + LOCK_RELEASE_LIMIT < poll.start and poll.end < end
                    and node_name in poll.data.get("owners", ())):
                yield "lock_release", f"{node_name} died at {start}, but {poll}"
    for takeover in select_takeovers(deaths, takeovers):
        # No lock can be taken on a shard without a worker, so the limit counts from its return.
        if takeover.end - (takeover.data["shard_down_time"] or takeover.start) > LOCK_RELEASE_LIMIT:
            yield "lock_release", str(takeover)


def check_voter_replacement(lock_polls, voter_polls):
    for node_name, _, start, end in find_dead_coordinators(lock_polls, VOTER_REPLACEMENT_LIMIT):
        for poll in voter_polls:
            if (start + VOTER_REPLACEMENT_LIMIT < poll.start and poll.end < end
                    and node_name in poll.data.get("values", ())):
                yield "voter_replacement", f"{node_name} died at {start}, but {poll}"


def check_state(state, static_row_count):
    yield from check_balances([balance for balance, in state["balances"]], "the final state")
    if state["intact_static_keys"] != list(range(static_row_count)):
        yield "lost_write", (f"{len(state['intact_static_keys'])} of {static_row_count} static "
                             "rows are intact")
    for shard_id in sorted(state["shard_ids"]):
        if state["placements"].get(shard_id) != "t":
            yield "placements_differ", f"verify_placements does not confirm shard {shard_id}"


def check_states_match(states):
    for index, state in enumerate(states):
        for name, content in state.items():
            if content != states[0][name]:
                yield "coordinators_differ", f"{name} differs between coordinators 0 and {index}"
