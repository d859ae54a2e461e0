#!/usr/bin/python3
"""Measures what large statements and schema changes cost the traffic of other co-located tables.

The parcel mix runs open-loop, with every answer checked, while each statement runs alone on tables
that share its shards. Prints one line of JSON. KINTSUGI_BINARY names the servers' build."""

import argparse
import contextlib
import json
import math
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measurement import Report, create_cluster, harness, load_parcels, measure_seconds

SCHEMA = """
    CREATE TABLE invoices (parcel_id bigint PRIMARY KEY, amount int);
    SELECT create_distributed_table('invoices', 'parcel_id', colocate_with => 'parcels');
    CREATE TABLE tariffs (tariff_id int PRIMARY KEY);
    SELECT create_reference_table('tariffs');
    ALTER TABLE invoices ADD tariff_id int REFERENCES tariffs ON DELETE CASCADE;
    INSERT INTO tariffs VALUES (0), (1)"""
STATEMENTS = {
    "nothing": "SELECT 1",
    "insert": "INSERT INTO invoices SELECT n, 1, least(n % 20, 1) FROM generate_series(1, {}) n",
    "update": "UPDATE invoices SET amount = amount + 1",
    "index": "CREATE INDEX ON invoices (amount)",
    "check": "ALTER TABLE invoices ADD CHECK (amount > 0)",
    "cascade": "DELETE FROM tariffs WHERE tariff_id = 0",
    "truncate": "TRUNCATE invoices",
    "add_column": "ALTER TABLE parcels ADD note text"}


def summarize_seconds(seconds: list[Report], rate: int) -> Report:
    groups = [second["all"] for second in seconds]
    disrupted_count = sum(group["failed_count"] + group["slow_count"] for group in groups)
    return {"disruption_seconds": round(disrupted_count / rate, 3),
            "max_p99_ms": max(group["p99_ms"] for group in groups),
            "server_cpu_seconds": round(sum(s["server_cpu_us"] for s in seconds) / 1e6, 1)}


def measure_statements(arguments: argparse.Namespace) -> Report:
    period = arguments.seconds_per_statement
    with (create_cluster(workers=arguments.workers, racks=2, busy_poll_us=0,
                         failure_timeout_ms=arguments.failure_timeout_ms) as cluster,
          contextlib.redirect_stdout(sys.stderr), tempfile.TemporaryDirectory() as directory,
          ThreadPoolExecutor() as executor):
        cluster.start()
        load_parcels(cluster, arguments.shards, parcel_count=20 * arguments.shards)
        cluster.query(SCHEMA)
        # Every shard creates the new table before the measurement.
        cluster.query(f"INSERT INTO invoices SELECT -generate_series(1, {10 * arguments.shards})")
        marker_path, report_path = Path(directory, "start"), Path(directory, "report.json")
        load = executor.submit(
            harness.run_command, harness.REPOSITORY / "build" / "kintsugi", "bench", "--dir",
            cluster.directory, "--json", report_path, f"--rate={arguments.rate}", "--threads=1",
            "--reference-writes=4", "--fault-at=1", f"--fault-command=touch {marker_path}",
            f"--duration={1 + period * len(arguments.statements)}", "--restore-timeout=1")
        while not marker_path.exists() and not load.done():
            time.sleep(0.001)
        start_time = time.monotonic()
        durations, first_seconds = {}, []
        for index, name in enumerate(arguments.statements):
            time.sleep(max(0, start_time + index * period - time.monotonic()))
            first_seconds.append(1 + math.floor(time.monotonic() - start_time))
            sql = STATEMENTS[name].format(arguments.rows)
            durations[name] = measure_seconds(lambda: cluster.query(sql))
        load.result()
        seconds = json.loads(report_path.read_text())["seconds"]
    return {name: {"seconds": durations[name],
                   **summarize_seconds(seconds[first:end], arguments.rate)}
            for name, first, end in zip(arguments.statements, first_seconds,
                                        [*first_seconds[1:], len(seconds)])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--statements", nargs="+", choices=STATEMENTS, default=list(STATEMENTS))
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--shards", type=int, default=2000)
    parser.add_argument("--rows", type=int, default=30_000)
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--seconds-per-statement", type=int, default=5)
    parser.add_argument("--failure-timeout-ms", type=int, default=3000)
    print(json.dumps(measure_statements(parser.parse_args())), flush=True)


if __name__ == "__main__":
    main()
