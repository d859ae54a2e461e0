#!/usr/bin/python3
"""Counts the disk reads of parcel requests with uniform keys, on one large shard with little cache.
Needs an otherwise idle machine without swap. Loads the shard if --directory does not exist, and
then prints one line of JSON for each run, binary and kind of request."""

import argparse
import json
import mmap
import os
import re
import subprocess
from pathlib import Path

from machine import Report
from memory_limit import read_available_bytes
from usage import UsageSample, subtract_counters

WORKLOAD_DIRECTORY = Path(__file__).resolve().parents[2] / "workloads" / "parcel"
EVENTS_PER_STATEMENT = 50_000
EVENT_BYTES_WITHOUT_NOTE = 32
HISTORY_ROW_COUNT = 10
PAGE_SIZE_BYTES = 4096
PARCEL_BYTES = 40


def run_command(*arguments: object, input_text: str | None = None) -> str:
    return subprocess.run(list(map(str, arguments)), input=input_text, stdout=subprocess.PIPE,
                          text=True, check=True).stdout


def run_sql(url: str, sql: str) -> str:
    return run_command("psql", "--no-psqlrc", "--quiet", "--tuples-only", "--set=ON_ERROR_STOP=1",
                       "--set=shard_count=1", url, input_text=sql)


def start_cluster(binary: Path, arguments: argparse.Namespace) -> str:
    """Returns the coordinator's URL."""
    run_command(binary, "cluster", "start", "--dir", arguments.directory, "--coordinators=1",
                "--workers=1", "--racks=1", f"--set=cache_size_bytes={arguments.cache_mib << 20}",
                "--set=scrub_bytes_per_second=0", f"--set=log_retention_bytes={256 << 20}")
    nodes = json.loads((arguments.directory / "cluster.json").read_text())["nodes"]
    return next(str(node["url"]) for node in nodes if node["role"] == "coordinator")


def load_shard(url: str, arguments: argparse.Namespace) -> None:
    for name in ["schema.sql", "foreign_keys.sql"]:
        run_sql(url, (WORKLOAD_DIRECTORY / name).read_text())
    run_sql(url, "INSERT INTO depots SELECT i, 'Depot ' || i, '' FROM generate_series(1, 500) i")
    batch_size = EVENTS_PER_STATEMENT // arguments.events
    first_id = 1
    while measure_shard_bytes(arguments.directory) < arguments.size_gb * 1e9:
        parcels = f"generate_series({first_id}, {first_id + batch_size - 1}) p"
        run_sql(url, f"""
            INSERT INTO parcels SELECT p, p, 'created', 1 + p % 500, 1.5 FROM {parcels};
            INSERT INTO parcel_events SELECT parcel_id, e, 1 + (parcel_id + e) % 500, 'scanned',
                now(), repeat('x', {arguments.note_bytes})
            FROM parcels, generate_series(1, {arguments.events}) e WHERE parcel_id >= {first_id}""")
        first_id += batch_size


def measure_shard_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*.db"))


def evict_shard_files(directory: Path) -> None:
    for path in directory.rglob("*.db"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_requests(url: str, script: str, seconds: int, client_count: int) -> int:
    """Returns the number of requests."""
    output = run_command("pgbench", "--no-vacuum", "--protocol=prepared", "--file=-", "--jobs=2",
                         f"--client={client_count}", f"--time={seconds}", url, input_text=script)
    return int(re.findall(r"actually processed: (\d+)", output)[0])


def measure_requests(url: str, kind: str, arguments: argparse.Namespace) -> Report:
    parcel_count = int(run_sql(url, "SELECT max(parcel_id) FROM parcels"))
    lines = (WORKLOAD_DIRECTORY / f"{kind}.sql").read_text().splitlines()
    script = "\n".join([f"\\set parcel_id random(1, {parcel_count})",
                        *(line for line in lines if ":parcel_count" not in line)])
    run_requests(url, script, arguments.warmup, arguments.clients)
    start = UsageSample([])
    request_count = run_requests(url, script, arguments.seconds, arguments.clients)
    totals = subtract_counters(UsageSample([]).counters, start.counters)
    # A lower bound: it assumes full leaves, and ignores the siblings that a split reads.
    leaf_count = 1.0
    if kind == "insert_event" and parcel_count * PARCEL_BYTES > arguments.cache_mib << 20:
        leaf_count += 1  # The foreign key's check.
    if kind == "get_history":
        event_bytes = EVENT_BYTES_WITHOUT_NOTE + arguments.note_bytes
        leaf_count += (HISTORY_ROW_COUNT - 2) / (PAGE_SIZE_BYTES // event_bytes + 1)
    return {"requests_per_second": round(request_count / arguments.seconds),
            "leaves_per_request": round(leaf_count, 2),
            "reads_per_request": round(totals["disk_reads_per_second"] / request_count, 2),
            "read_kb_per_request": round(totals["read_mb_per_second"] * 1e3 / request_count, 1)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--size-gb", type=float, default=20)
    for name, default, description in [
            ("events", 10, "of each parcel"), ("note-bytes", 80, "of each event"),
            ("cache-mib", 128, "the worker's cache_size_bytes"),
            ("available-mb", 500, "the memory left to all processes and the page cache"),
            ("clients", 32, None), ("warmup", 20, "in seconds"), ("seconds", 10, None),
            ("runs", 3, None)]:
        parser.add_argument(f"--{name}", type=int, default=default, help=description)
    parser.add_argument("binaries", nargs="+", type=Path, help="the first one loads the shard")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    stop_command = [arguments.binaries[0], "cluster", "stop", "--dir", arguments.directory]
    try:
        if not arguments.directory.exists():
            load_shard(start_cluster(arguments.binaries[0], arguments), arguments)
            run_command(*stop_command)
        ballast_bytes = read_available_bytes() - arguments.available_mb * 10**6
        with mmap.mmap(-1, ballast_bytes, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
            for binary in arguments.runs * arguments.binaries:
                evict_shard_files(arguments.directory)
                url = start_cluster(binary, arguments)
                for kind in ["get_status", "get_history", "insert_event"]:
                    print(json.dumps({"binary": str(binary), "request": kind,
                                      "shard_mb": measure_shard_bytes(arguments.directory) // 10**6,
                                      **measure_requests(url, kind, arguments)}), flush=True)
                run_command(*stop_command)
    finally:
        run_command(*stop_command)


if __name__ == "__main__":
    main()
