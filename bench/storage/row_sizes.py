#!/usr/bin/python3
"""Prints the file bytes per row byte of SQLite's layouts. See journal/row-layout.md."""

import random
import sqlite3

ROW_SIZES = [100, 300, 900, 1100, 1400, 2100, 2500, 3000, 4200, 6200, 8300, 10000]
TABLE_BYTES = 6_000_000
CHUNK_BYTES = 500
CLUSTERED = "CREATE TABLE t (id INT, content BLOB, PRIMARY KEY (id)) WITHOUT ROWID"
HEAP = "CREATE TABLE t (id INT, content BLOB); CREATE UNIQUE INDEX i ON t (id)"
CHUNKED = CLUSTERED + "; CREATE TABLE chunks (content BLOB)"
LAYOUTS = [("clustered", CLUSTERED, 4), ("clustered", CLUSTERED, 16), ("clustered", CLUSTERED, 64),
           ("row ids", HEAP, 4), ("row ids", HEAP, 16), ("chunks", CHUNKED, 4)]


def measure_ratio(schema: str, page_kib: int, row_bytes: int) -> float:
    connection = sqlite3.connect(":memory:")
    connection.executescript(f"PRAGMA page_size = {page_kib << 10}; {schema}")
    keys = random.Random(1).sample(range(1 << 40), TABLE_BYTES // row_bytes)
    for key in keys:
        size_bytes = row_bytes - 8
        if schema == CHUNKED and size_bytes > CHUNK_BYTES:
            connection.executemany("INSERT INTO chunks VALUES (zeroblob(?))", [
                (min(CHUNK_BYTES, size_bytes - start),)
                for start in range(0, size_bytes, CHUNK_BYTES)])
            size_bytes = 12  # The first chunk's row id, and the value's size.
        connection.execute("INSERT INTO t VALUES (?, zeroblob(?))", (key, size_bytes))
    page_count: int = connection.execute("PRAGMA page_count").fetchone()[0]
    return (page_count << 10) * page_kib / (len(keys) * row_bytes)


def main() -> None:
    print("| row bytes |", " | ".join(map(str, ROW_SIZES)), "|")
    print("|---" * (len(ROW_SIZES) + 1) + "|")
    for name, schema, page_kib in LAYOUTS:
        ratios = (f"{measure_ratio(schema, page_kib, size):.2f}" for size in ROW_SIZES)
        print(f"| {name}, {page_kib} KiB |", " | ".join(ratios), "|")


if __name__ == "__main__":
    main()
