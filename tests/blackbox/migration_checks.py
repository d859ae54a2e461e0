"""Checks the workloads of migration_workloads.py. Each check yields (violation name, evidence)."""

import bisect
import math

from .checks import FOREIGN_KEY_VIOLATION, get_error_code
from .history import ACKNOWLEDGED, REFUSED, Operation
from .row_checks import check_inserts
from .schema import MIGRATED_ROW_COUNT


def get_expected_migration_rows(version, count):
    """Returns the result of SELECT_MIGRATIONS after count migrations, of which version is last."""
    return [[str(version), str(row_count)]
            for row_count in (count, count, count * MIGRATED_ROW_COUNT, 1, 1)]


def check_migrations(migrations, reads, state):
    """The final versions give the order of the applied migrations. Each read shows a prefix."""
    versions = state["migration_versions"]
    counts = {version: index + 1 for index, version in enumerate(versions)}
    acknowledged = []
    for migration in sorted(migrations, key=lambda migration: migration.end):
        is_applied = migration.data["version"] in counts
        if is_applied and migration.outcome == REFUSED:
            yield "refused_write_applied", str(migration)
        elif is_applied and migration.kind == "invalid_migration":
            yield "constraint_ignored", str(migration)
        elif migration.outcome == ACKNOWLEDGED and not is_applied:
            yield "lost_write", str(migration)
        elif migration.outcome == ACKNOWLEDGED:
            acknowledged.append(migration)
    final_read = Operation("final_state", 0, math.inf, math.inf, ACKNOWLEDGED, "",
                           {"rows": state["migration_rows"]})
    for read in [*reads, final_read]:
        if read.outcome != ACKNOWLEDGED:
            continue
        version = int(read.data["rows"][0][0])
        preceding_count = bisect.bisect(acknowledged, read.start, key=lambda write: write.end)
        if version not in counts:
            yield "uncommitted_read", str(read)
        elif read.data["rows"] != get_expected_migration_rows(version, counts[version]):
            yield "partial_migration", str(read)
        elif preceding_count and version < acknowledged[preceding_count - 1].data["version"]:
            yield "stale_schema", f"{read} misses {acknowledged[preceding_count - 1]}"


def check_deferred_inserts(inserts, state, id_limit=math.inf):
    for row in state["orphan_lines"]:
        yield "orphan", f"order_lines {row} has no order"
    yield from check_inserts(inserts, state["line_counts"], id_limit)
    for insert in inserts:
        if insert.outcome == ACKNOWLEDGED and not insert.data["is_valid"]:
            yield "constraint_ignored", str(insert)
        elif insert.data["is_valid"] and get_error_code(insert) == FOREIGN_KEY_VIOLATION:
            yield "false_foreign_key_error", str(insert)


def check_advisory_locks(operations, remaining_locks):
    """remaining_locks are the rows of pg_locks after all clients have disconnected."""
    holders = []
    for operation in sorted((operation for operation in operations if "interval" in operation.data),
                            key=lambda operation: operation.data["interval"]):
        data = operation.data
        holders = [holder for holder in holders if holder.data["interval"][1] > data["interval"][0]]
        for holder in holders:
            if holder.data["key"] == data["key"] and not (holder.data["is_shared"]
                                                          and data["is_shared"]):
                yield "advisory_lock_conflict", f"{operation} overlaps {holder}"
        holders.append(operation)
    for row in remaining_locks:
        yield "advisory_lock_leak", f"pg_locks has {row}"
