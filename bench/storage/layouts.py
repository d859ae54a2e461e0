#!/usr/bin/python3
"""Compares layouts of parcel_events in plain SQLite. Prints one line of JSON for each, with the
share of interior pages, and the pages that a request reads beyond its first path from the root."""

import contextlib
import itertools
import json
import random
import re
import sqlite3
import statistics
import tempfile
from pathlib import Path

EVENT_COUNT = 200_000
SAMPLE_COUNT = 300
ROW_SHAPES = [(10, 80), (190, 740)]  # Events per parcel, and bytes per note.
LAYOUTS = [(4096, "WITHOUT ROWID"), (16384, "WITHOUT ROWID"), (4096, "")]
INSERT = "INSERT INTO events VALUES (?, ?, 300, 'scanned', 850000000000000, ?)"


def read_input_bytes() -> int:
    return int(re.findall(r"rchar: (\d+)", Path("/proc/self/io").read_text())[0])


def measure_read_bytes(path: Path, sql: str, parameters: tuple[object, ...]) -> int:
    """Runs `sql` with an empty cache, and rolls it back."""
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("SELECT * FROM sqlite_schema").fetchall()
        start_bytes = read_input_bytes()
        connection.execute(sql, parameters).fetchall()
        return read_input_bytes() - start_bytes


def measure_layout(path: Path, events_per_parcel: int, note_bytes: int, page_size: int,
                   table_option: str) -> dict[str, float]:
    parcel_ids = range(10**6, 10**6 + EVENT_COUNT // events_per_parcel)
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.executescript(f"""
            PRAGMA page_size={page_size};
            CREATE TABLE events(parcel_id, event_id, depot_id, kind, occurred_at, note,
                                PRIMARY KEY (parcel_id, event_id)) {table_option}""")
        keys = itertools.product(parcel_ids, range(events_per_parcel))
        connection.executemany(INSERT, ((*key, "x" * note_bytes) for key in keys))
        [[interior_share]] = connection.execute("SELECT avg(pagetype = 'internal') FROM dbstat")

    def count_pages(sql: str, *parameters: object) -> float:
        return statistics.mean(measure_read_bytes(path, sql, (parcel_id, *parameters)) // page_size
                               for parcel_id in random.Random(1).sample(parcel_ids, SAMPLE_COUNT))

    path_length = count_pages("SELECT * FROM events WHERE parcel_id = ? AND event_id = 5")
    history = "SELECT * FROM events WHERE parcel_id = ? ORDER BY event_id DESC LIMIT 10"
    return {"interior_percent": round(100 * interior_share, 1),
            "history_extra_pages": round(count_pages(history) - path_length, 2),
            "insert_extra_pages": round(count_pages(INSERT, 2**62, "x" * 76) - path_length, 2)}


def main() -> None:
    for shape, layout in itertools.product(ROW_SHAPES, LAYOUTS):
        with tempfile.TemporaryDirectory() as directory:
            print(json.dumps({"note_bytes": shape[1], "layout": layout,
                              **measure_layout(Path(directory) / "shard.db", *shape, *layout)}))


if __name__ == "__main__":
    main()
