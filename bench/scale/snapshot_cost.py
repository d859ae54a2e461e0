#!/usr/bin/python3
"""Measures the parcel mix at saturation, alone and beside continuous cross-shard reads, and the
time of a count over many shards. Prints one line of JSON for each. KINTSUGI_BINARY names the
servers' build; the load generator is always this checkout's."""

import argparse
import contextlib
import json
import statistics
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor

from measurement import Report, create_cluster, harness, load_parcels, measure_seconds

LOAD_GENERATOR = [harness.REPOSITORY / "build" / "kintsugi", "bench", "--connections=1024",
                  "--pipeline=4"]
WARMUP_SECONDS = 1
COUNT = "SELECT count(*) FROM parcels"
READS = {
    "none": None,
    # Short enough for a worker's event loop.
    "lookup": "SELECT max(parcel_id) FROM parcels",
    "scan": "SELECT status, count(*) FROM parcels GROUP BY status",
}


def repeat_read(cluster: harness.Cluster, coordinator: int, sql: str,
                stop_event: threading.Event) -> int:
    read_count = 0
    with cluster.connect(coordinator) as connection:
        while not stop_event.is_set():
            connection.execute(sql).fetchall()
            read_count += 1
    return read_count


def measure_mix(cluster: harness.Cluster, sql: str | None,
                arguments: argparse.Namespace) -> Report:
    """Clients of all coordinators repeat `sql` meanwhile. A wrong answer in the mix raises."""
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor, tempfile.NamedTemporaryFile("r") as report_file:
        readers = [executor.submit(repeat_read, cluster, index % len(cluster.urls), sql, stop_event)
                   for index in range(arguments.readers) if sql]
        try:
            elapsed_seconds = measure_seconds(lambda: harness.run_command(
                *LOAD_GENERATOR, "--dir", cluster.directory, "--json", report_file.name,
                f"--warmup={WARMUP_SECONDS}", f"--duration={arguments.seconds}",
                "--no-verify-placements"))
        finally:
            stop_event.set()
        report = json.load(report_file)
    return {"operations_per_second": round(report["throughput"]),
            "cpu_us_per_operation": round(report["server_cpu_us_per_operation"], 2),
            "reads_per_second": round(sum(reader.result() for reader in readers) / elapsed_seconds)}


def measure_count(shard_count: int) -> Report:
    parcel_count = 2000
    with create_cluster(workers=12, racks=4) as cluster:
        cluster.start()
        load_parcels(cluster, shard_count, parcel_count)

        def run_count() -> None:
            assert cluster.query_value(COUNT) == parcel_count

        return {"shard_count": shard_count, "median_count_seconds":
                statistics.median(measure_seconds(run_count) for _ in range(15))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reads", nargs="*", choices=list(READS), default=list(READS))
    parser.add_argument("--readers", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--count-shards", type=int, default=64000, help="0 skips the count")
    arguments = parser.parse_args()
    for name in arguments.reads:
        with create_cluster(sql_thread_count=4) as cluster, contextlib.redirect_stdout(sys.stderr):
            cluster.start()
            load_parcels(cluster, shard_count=24, parcel_count=200_000)
            report = measure_mix(cluster, READS[name], arguments)
        print(json.dumps({"reads": name, **report}), flush=True)
    if arguments.count_shards:
        print(json.dumps(measure_count(arguments.count_shards)), flush=True)


if __name__ == "__main__":
    main()
