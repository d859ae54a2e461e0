"""Checks appends and reads of lists against the lists' final content.

Every append has a unique id, so a final list is the order of its key's writes, and the length
that a read saw is the read's position in that order. No search is needed: O(n log n).
"""

import graphlib
import math
import zlib
from collections import defaultdict

from .history import ACKNOWLEDGED, REFUSED


def check_real_time_order(ranked_operations):
    """Takes (rank, start, end, operation). None may end before one of lower rank starts."""
    # Within a rank, operations are in order of their start, so none ends before an earlier starts.
    ranked_operations.sort(key=lambda entry: entry[:2])
    latest_operations = {}
    for _, start, end, operation in ranked_operations:
        for latest in latest_operations.values():
            if end < latest.start:
                yield "linearizability", f"{operation} ended before {latest} started"
        if start >= latest_operations.get(operation.kind, operation).start:
            latest_operations[operation.kind] = operation


def check_list(table, key, items, appends, observations):
    """observations holds (element count, checksum, operation) of reads and of appends."""
    name = f"{table}[{key}]"
    ids = [int(element) for element in items.split(",")[:-1]]
    positions = {write_id: index for index, write_id in enumerate(ids)}
    if len(positions) != len(ids):
        yield "duplicate_write", f"{name} is {items}"
    if unexpected_ids := positions.keys() - {append.data[1] for append in appends}:
        yield "unexpected_write", f"{name} contains {unexpected_ids}, which no client wrote there"
    checksums = [0]
    for write_id in ids:
        checksums.append(zlib.crc32(b"%d," % write_id, checksums[-1]))

    ranked_operations = []
    for append in appends:
        position = positions.get(append.data[1])
        if position is None:
            if append.outcome == ACKNOWLEDGED:
                yield "lost_write", f"{name} lacks {append}"
        elif append.outcome == REFUSED:
            yield "refused_write_applied", f"{name} contains {append}"
        else:
            end = append.end if append.outcome == ACKNOWLEDGED else math.inf
            ranked_operations.append((2 * position + 1, append.start, end, append))
    for length, checksum, operation in observations:
        if length > len(ids) or checksums[length] != checksum:
            yield "uncommitted_read", f"{name} does not begin with what {operation} saw"
        elif operation.kind == "append" and positions.get(operation.data[1], length) != length:
            yield "wrong_result", f"{name} has another position for {operation}"
        else:
            ranked_operations.append((2 * length, operation.start, operation.end, operation))
    yield from check_real_time_order(ranked_operations)


def check_transactions(transactions, lists):
    """Each multi-key append is in all of its lists or in none, and all lists agree on the order."""
    for transaction in transactions:
        _, write_id, keys, _ = transaction.data
        applied_keys = [key for key in keys if f",{write_id}," in "," + lists.get(key, "")]
        if applied_keys and applied_keys != keys:
            yield "atomicity", f"only keys {applied_keys} contain {transaction}"
    transaction_ids = {str(transaction.data[1]) for transaction in transactions}
    sorter = graphlib.TopologicalSorter()
    for items in lists.values():
        ids = [element for element in items.split(",") if element in transaction_ids]
        for earlier_id, later_id in zip(ids, ids[1:]):
            sorter.add(later_id, earlier_id)
    try:
        sorter.prepare()
    except graphlib.CycleError as error:
        yield "write_cycle", f"transactions {error.args[1]} overwrote each other"


def check_lists(operations, state, key_limit=math.inf):
    """Checks the keys below key_limit, which must receive no more writes."""
    appends, observations, transactions = defaultdict(list), defaultdict(list), []
    for operation in operations:
        table = operation.data[0]
        if operation.kind == "append":
            keys = operation.data[2]
            for key in keys:
                appends[table, key].append(operation)
            if len(keys) > 1 and keys[-1] < key_limit:
                transactions.append(operation)
            if (operation.outcome == ACKNOWLEDGED
                    and sorted(key for key, _, _ in operation.data[3]) != keys):
                yield "wrong_result", f"{operation} did not return one row for each key"
        for key, length, checksum in operation.data[-1]:
            observations[table, key].append((length, checksum, operation))
    stored_keys = {(table, key) for table, lists in state.items() for key in lists}
    for table, key in sorted(stored_keys | appends.keys() | observations.keys()):
        if key < key_limit:
            yield from check_list(table, key, state[table].get(key, ""),
                                  appends[table, key], observations[table, key])
    yield from check_transactions(transactions, state["lists"])
