"""Checks the workloads of snapshot_workloads.py. Each check yields (violation name, evidence)."""

import bisect

from .checks import check_balances
from .history import ACKNOWLEDGED
from .schema import STEP_TABLES

SNAPSHOT_KINDS = ("read_balances", "repeatable_read", "self_join", "read_steps", "write_step")


def check_steps(read, writes):
    """writes holds the acknowledged write_step operations in order."""
    values = list(map(int, read.data["values"]))
    write_count = bisect.bisect(writes, read.start, key=lambda write: write.end)
    if (len(values) != len(STEP_TABLES) or values != sorted(values, reverse=True)
            or values[0] - values[-1] > 1):
        yield "write_order", str(read)
    elif write_count and sum(values) < writes[write_count - 1].data["total"]:
        yield "stale_snapshot", f"{read} misses {writes[write_count - 1]}"


def check_snapshots(operations):
    operations = sorted((operation for operation in operations
                         if operation.outcome == ACKNOWLEDGED), key=lambda operation: operation.end)
    writes = [operation for operation in operations if operation.kind == "write_step"]
    for operation in operations:
        values = operation.data.get("values")
        if operation.kind == "read_steps":
            yield from check_steps(operation, writes)
        elif operation.kind == "self_join" and values:
            yield "inconsistent_snapshot", f"rows do not join with themselves: {operation}"
        elif operation.kind in ("read_balances", "repeatable_read"):
            for _, evidence in check_balances(values, operation):
                yield "inconsistent_snapshot", evidence
            if operation.data.get("repeated_values", values) != values:
                yield "nonrepeatable_read", str(operation)
