"""Runs all checks on a record, and summarizes what the record covers."""

import itertools
import math
from collections import Counter, defaultdict

from . import checks, migration_checks, row_checks
from .history import ACKNOWLEDGED, get_first_key
from .list_checks import check_lists
from .schema import LIST_TABLES
from .snapshot_checks import SNAPSHOT_KINDS, check_snapshots
from .workloads import get_id_at

EXAMPLE_COUNT = 3


def measure_longest_gap(operations):
    """Returns the longest time without an acknowledgment, in seconds."""
    ends = sorted(operation.end for operation in operations if operation.outcome == ACKNOWLEDGED)
    return max((later - earlier for earlier, later in zip(ends, ends[1:])), default=0)


def summarize_repair_waits(waits, repairs, counter_shard_ids):
    """Returns percentiles of the waits."""
    repairs_by_shard, groups = defaultdict(list), defaultdict(list)
    for repair in repairs:
        repairs_by_shard[repair.data].append(repair)
    for wait, write in sorted(waits, key=lambda entry: entry[0]):
        if write.kind == "append":
            groups["appends"].append(wait)
        elif write.kind == "repair_probe":
            groups["probes_on_repaired_shard"].append(wait)
        elif any(repair.start < write.end and write.start < repair.end
                 for repair in repairs_by_shard[counter_shard_ids[write.data["key"]]]):
            groups["increments_on_repaired_shard"].append(wait)
        else:
            groups["increments_on_other_shards"].append(wait)
    return {name: {"count": len(group), "median": round(group[len(group) // 2], 4),
                   "p99": round(group[len(group) * 99 // 100], 4), "max": round(group[-1], 4)}
            for name, group in sorted(groups.items())}


def check_time_bounds(by_kind, repair_waits):
    yield from checks.check_reported_cutovers(by_kind["repair_poll"])
    yield from checks.check_repair_waits(repair_waits)
    yield from checks.check_lock_release(by_kind["lock_poll"], by_kind["lock_takeover"])
    yield from checks.check_voter_replacement(by_kind["lock_poll"], by_kind["voter_poll"])


def build_report(operations, state, static_row_count, state_violations=(), time_limit=None,
                 has_overlapping_faults=False):
    """With time_limit, keys that clients began to use after it, and migrations, are unchecked."""
    by_kind = defaultdict(list)
    for operation in operations:
        by_kind[operation.kind].append(operation)

    def select(*kinds):
        return itertools.chain.from_iterable(by_kind[kind] for kind in kinds)

    key_limit = math.inf if time_limit is None else get_first_key(time_limit)
    id_limit = math.inf if time_limit is None else get_id_at(time_limit)
    waits = list(checks.measure_repair_waits(by_kind["repair_window"], operations))
    # These wait for each other's locks, so they do not measure the delay of a repair.
    guarded_appends = [operation._replace(kind="append") for operation in select("guarded_append")]
    violations = defaultdict(list)
    for name, evidence in itertools.chain(
            state_violations,
            checks.check_state(state, static_row_count),
            check_lists(itertools.chain(select("append", "read"), guarded_appends),
                        {table: state[table] for table in LIST_TABLES}, key_limit),
            checks.check_audits(by_kind["audit"]),
            check_snapshots(select(*SNAPSHOT_KINDS)),
            checks.check_foreign_keys(select("insert_parent", "delete_parent", "insert_child"),
                                      state["parents"], state["children"], id_limit),
            checks.check_truncates(select("truncate", "read_before_truncate",
                                          "read_after_truncate")),
            checks.check_defaults(select("set_default", "read_default")),
            row_checks.check_inserts(select("insert_events", "violate_constraint"),
                                     state["event_counts"], id_limit),
            migration_checks.check_migrations(select("migration", "invalid_migration"),
                                              by_kind["read_migrations"], state)
            if time_limit is None else (),
            migration_checks.check_deferred_inserts(by_kind["deferred_insert"], state, id_limit),
            migration_checks.check_advisory_locks(
                by_kind["advisory_lock"], state["advisory_locks"] if time_limit is None else []),
            row_checks.check_expected_values(select("count_events", "read_column",
                                                    "read_dropped_column", "read_session_state")),
            row_checks.check_bulk_loads(select("invalid_bulk_load", "read_bulk_load")),
            row_checks.check_counters(select("increment", "read_counter"),
                                      state["counters"] if time_limit is None else {}),
            row_checks.check_generated_results(by_kind["generated"]),
            row_checks.check_key_groups(by_kind["generated"] if time_limit is None else [],
                                        state["key_groups"]),
            row_checks.check_sequence(by_kind["next_value"]),
            row_checks.check_scans(by_kind["scan"], static_row_count),
            () if has_overlapping_faults else check_time_bounds(by_kind, waits),
            checks.check_error_codes(operations)):
        violations[name].append(evidence)

    deaths = checks.find_dead_coordinators(by_kind["lock_poll"])
    takeovers = checks.select_takeovers(deaths, by_kind["lock_takeover"])
    repairs = [repair for poll in by_kind["repair_poll"] for repair in poll.data]
    return {
        "duration_seconds": round(max(operation.end for operation in operations)
                                  - min(operation.start for operation in operations)),
        "outcomes": {kind: Counter(operation.outcome for operation in group)
                     for kind, group in sorted(by_kind.items())},
        "errors": Counter(checks.get_error_code(operation) for operation in operations
                          if operation.error),
        "repairs": Counter(repair[2] for repair in repairs),
        "max_reported_cutover_wait_ms": max((float(repair[3] or 0) for repair in repairs),
                                            default=0),
        "repair_window_write_count": len(waits),
        "repair_window_write_seconds": summarize_repair_waits(waits, by_kind["repair"],
                                                              state["counter_shard_ids"]),
        "dead_coordinator_count": len(deaths),
        "dead_voter_count": len(checks.find_dead_coordinators(by_kind["lock_poll"],
                                                              checks.VOTER_REPLACEMENT_LIMIT)),
        "lock_takeover_count": len(takeovers),
        "max_lock_takeover_seconds": round(max(
            (takeover.end - takeover.start for takeover in takeovers), default=0), 3),
        "max_seconds_without_write": round(measure_longest_gap(by_kind["append"]), 3),
        "violations": {name: {"count": len(evidence), "examples": evidence[:EXAMPLE_COUNT]}
                       for name, evidence in violations.items()},
    }
