"""The record: one JSON line for each operation, in one file for each process.

Times come from CLOCK_MONOTONIC, so all processes of one record must run on the same machine.
"""

import itertools
import json
import os
import threading
import zlib
from typing import Any, NamedTuple

ACKNOWLEDGED = "acknowledged"
REFUSED = "refused"
UNKNOWN = "unknown"

# Clients move to new keys every generation, which keeps the lists short.
GENERATION_SECONDS = 2
KEYS_PER_GENERATION = 64


class Operation(NamedTuple):
    """kind determines data: see the function of workloads.py or monitor.py that records it."""

    kind: str
    coordinator: int
    start: float
    end: float
    outcome: str
    error: str
    data: Any


def get_first_key(timestamp):
    """Returns the lowest key of the generation that contains timestamp."""
    return int(timestamp // GENERATION_SECONDS) * KEYS_PER_GENERATION


def summarize_list(items):
    """Returns [element count, checksum] of a list, which is a string such as "12,7,"."""
    return [items.count(","), zlib.crc32(items.encode())]


class HistoryWriter:
    def __init__(self, directory):
        self._file = open(directory / f"history-{os.getpid()}.jsonl", "a", buffering=1)
        self._lock = threading.Lock()

    def write(self, operation):
        line = json.dumps(operation, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


def read_history(directory):
    """Yields all operations, without the incomplete last line of a file that is being written."""
    for path in sorted(directory.glob("history-*.jsonl")):
        with open(path) as lines:
            complete_lines = itertools.takewhile(lambda line: line.endswith("\n"), lines)
            yield from (Operation(*json.loads(line)) for line in complete_lines)
