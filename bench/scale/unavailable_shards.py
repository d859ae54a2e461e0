#!/usr/bin/python3
"""Measures an ordinary pool's throughput while about 1% of the shards have lost both workers.

The parcel mix runs at saturation, with every answer checked. The workers return before its end.
Prints one line of JSON for each fault. KINTSUGI_BINARY names the servers' build."""

import argparse
import contextlib
import json
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measurement import Report, create_cluster, harness, load_parcels

HEALTHY_SECONDS = 4
ONSET_SECONDS = 6  # Longer than the 5 s for which statements may wait.
OUTAGE_SECONDS = 11
SHARED_SHARDS_SQL = """
    SELECT a.node_name, b.node_name, count(*) FROM kintsugi.placements a
    JOIN kintsugi.placements b ON a.shard_id = b.shard_id AND a.node_name < b.node_name
    GROUP BY 1, 2 ORDER BY abs(count(*) - {shard_count}), 1, 2 LIMIT 1"""


def summarize_seconds(seconds: list[Report]) -> Report:
    rates = [second["completed_count"] for second in seconds]
    healthy_rate = statistics.mean(rates[:HEALTHY_SECONDS])
    shares = [rate / healthy_rate for rate in rates[HEALTHY_SECONDS:][:OUTAGE_SECONDS]]
    return {"healthy_operations_per_second": round(healthy_rate),
            "onset_lost_seconds": round(ONSET_SECONDS - sum(shares[:ONSET_SECONDS]), 2),
            "later_throughput_percent": round(100 * statistics.mean(shares[ONSET_SECONDS:]), 1),
            "percent_by_second": [round(100 * share) for share in shares]}


def measure_outage(fault: str, arguments: argparse.Namespace) -> Report:
    with (create_cluster(workers=arguments.workers, racks=arguments.workers // 2) as cluster,
          contextlib.redirect_stdout(sys.stderr), tempfile.TemporaryDirectory() as directory,
          ThreadPoolExecutor() as executor):
        cluster.start()
        load_parcels(cluster, arguments.shards, parcel_count=200_000)
        [[*names, shard_count]] = cluster.query(
            SHARED_SHARDS_SQL.format(shard_count=arguments.shards // 100))
        marker_path, report_path = Path(directory, "fault"), Path(directory, "report.json")
        load = executor.submit(
            harness.run_command, harness.REPOSITORY / "build" / "kintsugi", "bench", "--dir",
            cluster.directory, "--json", report_path, f"--fault-at={HEALTHY_SECONDS}",
            f"--fault-command=touch {marker_path}", "--restore-timeout=1",
            f"--duration={HEALTHY_SECONDS + OUTAGE_SECONDS + 2}", "--no-verify-placements")
        while not marker_path.exists() and not load.done():
            time.sleep(0.001)
        (cluster.kill if fault == "kill" else cluster.pause)(*names)
        time.sleep(OUTAGE_SECONDS)
        (cluster.start_node if fault == "kill" else cluster.resume)(*names)
        load.result()
        report = json.loads(report_path.read_text())
    return {"fault": fault, "unavailable_percent": 100 * shard_count / arguments.shards,
            **summarize_seconds(report["seconds"]),
            "errors": {code: error["count"] for code, error in report["errors"].items()}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=["pause", "kill"], default=["pause", "kill"])
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--shards", type=int, default=400)
    arguments = parser.parse_args()
    for fault in arguments.faults:
        print(json.dumps(measure_outage(fault, arguments)), flush=True)


if __name__ == "__main__":
    main()
