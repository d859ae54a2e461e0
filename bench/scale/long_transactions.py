#!/usr/bin/python3
"""Measures transactions of growing size while another client writes their shard. Prints one line of
JSON for each. KINTSUGI_BINARY names the servers' build."""

import argparse
import json
import threading
from concurrent.futures import ThreadPoolExecutor

from measurement import (Report, create_cluster, get_cpu_seconds, get_peak_memory_mb, harness,
                         list_nodes, measure_seconds)

POINT_UPDATE_COUNT = 40
ROWS_PER_SIZE_UNIT = 125
SHAPES = ["inserts", "updates", "mass-update", "rollbacks"]


def list_statements(shape: str, size: int) -> list[str]:
    if shape == "inserts":
        return [f"INSERT INTO prices VALUES (-{number}, 0)" for number in range(1, size + 1)]
    if shape == "updates":
        return [f"UPDATE prices SET amount = amount + 1 WHERE id = {number % 50 + 1}"
                for number in range(size)]
    sql = "UPDATE prices SET amount = 0 WHERE id = {}"
    if shape == "rollbacks":
        sql = f"SAVEPOINT attempt; {sql}; ROLLBACK TO attempt; RELEASE attempt"
    return ["UPDATE prices SET amount = amount + 1",
            *(sql.format(number + 1) for number in range(POINT_UPDATE_COUNT))]


def repeat_write(cluster: harness.Cluster, stop_event: threading.Event) -> list[float]:
    durations = []
    with cluster.connect() as connection:
        while not stop_event.is_set():
            durations.append(measure_seconds(
                lambda: connection.execute("UPDATE counters SET value = value + 1 WHERE id = 1")))
    return durations


def measure_transaction(shape: str, size: int) -> Report:
    with create_cluster(coordinators=1, workers=2, racks=2, busy_poll_us=0) as cluster:
        cluster.start()
        cluster.query("""CREATE TABLE counters (id int PRIMARY KEY, value int);
                         CREATE TABLE prices (id int PRIMARY KEY, amount int)""")
        cluster.query("INSERT INTO counters VALUES (1, 0)")
        row_count = 50 if shape in ("inserts", "updates") else size * ROWS_PER_SIZE_UNIT
        cluster.query(f"INSERT INTO prices SELECT id, 0 FROM generate_series(1, {row_count}) id")
        workers = list_nodes(cluster, "worker")
        cpu_seconds = get_cpu_seconds(workers)
        stop_event = threading.Event()
        with ThreadPoolExecutor() as executor, cluster.connect() as connection:
            writer = executor.submit(repeat_write, cluster, stop_event)
            try:
                seconds = measure_seconds(lambda: [
                    connection.execute(sql)
                    for sql in ["BEGIN", *list_statements(shape, size), "COMMIT"]])
            finally:
                stop_event.set()
        return {"shape": shape, "size": size, "seconds": seconds,
                "worker_cpu_seconds": round(get_cpu_seconds(workers) - cpu_seconds, 2),
                "worker_peak_memory_mb": max(map(get_peak_memory_mb, workers)),
                "other_write_count": len(writer.result()),
                "slowest_other_write_seconds": max(writer.result())}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="*", choices=SHAPES, default=SHAPES)
    parser.add_argument("--sizes", nargs="*", type=int, default=[1000, 4000],
                        help=f"statements, or a mass update's rows divided by {ROWS_PER_SIZE_UNIT}")
    arguments = parser.parse_args()
    for shape in arguments.shapes:
        for size in arguments.sizes:
            print(json.dumps(measure_transaction(shape, size)), flush=True)


if __name__ == "__main__":
    main()
