#!/usr/bin/python3
"""Splits a table while a batch job updates 100,000 rows at a time. Prints the slowest statement of
each kind, before and during the split, as JSON. KINTSUGI_BINARY names the servers' build."""

import argparse
import itertools
import json
import threading
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from measurement import Report, create_cluster, harness, measure_seconds

BATCH_ROW_COUNT = 100_000
PAUSE_SECONDS = 0.04
HEALTHY_SECONDS = 5


def find_slowest(cluster: harness.Cluster, statements: Iterable[str],
                 stop_event: threading.Event) -> float:
    slowest_seconds = 0.0
    with cluster.connect() as connection:
        for sql in itertools.cycle(statements):
            slowest_seconds = max(slowest_seconds, measure_seconds(lambda: connection.execute(sql)))
            if stop_event.wait(PAUSE_SECONDS):
                break
    return slowest_seconds


def measure_beside(cluster: harness.Cluster, row_count: int, split_sql: str | None) -> Report:
    update = "UPDATE items SET version = version + 1 WHERE id BETWEEN {} AND {}"
    statements = {
        "read": ["SELECT version FROM items WHERE id = 5"],
        "write": ["UPDATE items SET version = version + 1 WHERE id = 0"],
        "mass_write": [update.format(first_id, first_id + BATCH_ROW_COUNT - 1)
                       for first_id in range(1, row_count, BATCH_ROW_COUNT)]}
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        futures = {name: executor.submit(find_slowest, cluster, sql, stop_event)
                   for name, sql in statements.items()}
        try:
            seconds = measure_seconds(
                lambda: cluster.query(split_sql) if split_sql else time.sleep(HEALTHY_SECONDS))
        finally:
            stop_event.set()
    return {"seconds": seconds,
            **{f"slowest_{name}_seconds": future.result() for name, future in futures.items()}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=1, help="the split doubles it")
    arguments = parser.parse_args()
    with create_cluster(coordinators=1, workers=2, racks=2, busy_poll_us=0) as cluster:
        cluster.start()
        cluster.query(f"""
            CREATE TABLE items (id int PRIMARY KEY, version int, code text);
            SELECT create_distributed_table('items', 'id', shard_count => {arguments.shards})""")
        cluster.query(f"""INSERT INTO items
            SELECT id, 0, md5(id::text) FROM generate_series(0, {arguments.rows}) id""")
        cluster.query("CREATE INDEX ON items (code)")
        split = f"SELECT alter_distributed_table('items', shard_count => {2 * arguments.shards})"
        print(json.dumps({"before": measure_beside(cluster, arguments.rows, None),
                          "split": measure_beside(cluster, arguments.rows, split)}))


if __name__ == "__main__":
    main()
