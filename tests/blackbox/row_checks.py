"""Checks the workloads whose rows have one writer. Each check yields (violation name, evidence)."""

import math
from collections import Counter

from .generated_workload import summarize_rows
from .history import ACKNOWLEDGED, REFUSED, UNKNOWN
from .row_workloads import BULK_ROW_COUNT, SCAN_ROW_COUNT


def check_inserts(inserts, row_counts, id_limit=math.inf):
    """row_counts maps each id to its rows in the final table."""
    for insert in inserts:
        row_count = row_counts.get(insert.data["id"], 0)
        if insert.data["id"] >= id_limit:
            continue
        if insert.kind == "violate_constraint" and insert.outcome == ACKNOWLEDGED:
            yield "constraint_ignored", str(insert)
        elif insert.outcome == REFUSED and row_count:
            yield "refused_write_applied", f"the table has {row_count} rows of {insert}"
        elif insert.outcome == ACKNOWLEDGED and not row_count:
            yield "lost_write", f"the table lacks {insert}"
        elif row_count not in (0, insert.data["row_count"]):
            yield "atomicity", f"the table has {row_count} rows of {insert}"


def check_bulk_loads(operations):
    complete = [f"{BULK_ROW_COUNT} {BULK_ROW_COUNT // 2} {sum(range(BULK_ROW_COUNT))}"]
    empty = ["0 0"]
    for operation in operations:
        if operation.outcome != ACKNOWLEDGED:
            continue
        if operation.kind == "invalid_bulk_load":
            yield "constraint_ignored", str(operation)
        elif operation.data["values"] not in (complete, empty):
            yield "atomicity", f"{operation}, expected {complete} or {empty}"
        elif (operation.data["outcome"], operation.data["values"]) == (ACKNOWLEDGED, empty):
            yield "lost_write", str(operation)
        elif (operation.data["outcome"], operation.data["values"]) == (REFUSED, complete):
            yield "refused_write_applied", str(operation)


def check_expected_values(reads):
    for read in reads:
        if read.outcome == ACKNOWLEDGED and read.data["values"] != [str(read.data["expected"])]:
            yield "wrong_result", str(read)


def check_counters(operations, final_values):
    """A counter lies between its known and its possible increments, and never decreases."""
    minimums, maximums = Counter(), Counter()

    def check_value(key, values, source):
        if len(values) != 1 or int(values[0]) < minimums[key]:
            yield "lost_write", f"{source} has {values}, expected at least {minimums[key]}"
        elif int(values[0]) > maximums[key]:
            yield "duplicate_write", f"{source} has {values}, expected at most {maximums[key]}"
        else:
            minimums[key] = int(values[0])

    for operation in sorted(operations, key=lambda operation: operation.start):
        key = operation.data["key"]
        if operation.kind == "increment":
            minimums[key] += operation.outcome == ACKNOWLEDGED
            maximums[key] += operation.outcome != REFUSED
        elif operation.outcome == ACKNOWLEDGED:
            yield from check_value(key, operation.data["values"], operation)
    for key, value in final_values.items():
        yield from check_value(key, [value], f"the final counters[{key}]")


def check_sequence(operations):
    seen_values = set()
    for operation in operations:
        for value in operation.data.get("values", ()):
            if value in seen_values:
                yield "duplicate_sequence_value", str(operation)
            seen_values.add(value)


def check_scans(scans, static_row_count):
    for scan in scans:
        expected = min(max(static_row_count - scan.data["first_key"], 0), SCAN_ROW_COUNT)
        if scan.outcome == ACKNOWLEDGED and not (
                scan.data["row_count"] == scan.data["intact_count"] == expected):
            yield "wrong_result", f"{scan}, expected {expected} rows"


def check_generated_results(operations):
    for operation in operations:
        for sql, actual, expected in operation.data["results"]:
            if actual != expected:
                yield "wrong_result", f"{sql} at {operation.start}: {actual}, expected {expected}"


def check_key_groups(operations, summaries):
    """The final rows of a key group are the model's, as its last operation's outcome says."""
    last_operations = {operation.data["group"]: operation
                       for operation in sorted(operations, key=lambda operation: operation.start)}
    for group, operation in last_operations.items():
        names = {ACKNOWLEDGED: ["after"], REFUSED: ["before"], UNKNOWN: ["before", "after"]}
        actual = summaries.get(group, summarize_rows([]))
        if actual not in [operation.data[name] for name in names[operation.outcome]]:
            yield "wrong_rows", f"key group {group} has the rows {actual} after {operation}"
