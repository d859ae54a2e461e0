#!/usr/bin/python3
"""Raises the shard count of the parcel tables under checked load. Prints one line of JSON for each
run, with the time for which the cutovers stopped their shards."""

import argparse
import contextlib
import json
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measurement import Report, create_cluster, harness, list_nodes, load_parcels, measure_seconds

LOAD_START_SECONDS = 3
CUTOVER_PATTERN = re.compile(r"the cutover of a split ended.*wait_us\D+(\d+)")


def summarize_cutovers(cluster: harness.Cluster) -> Report:
    waits_ms = sorted(int(wait_us) / 1000 for node in list_nodes(cluster, "worker") for wait_us
                      in CUTOVER_PATTERN.findall(Path(node["log_file"]).read_text()))
    return {"count": len(waits_ms), "p50_ms": waits_ms[len(waits_ms) // 2],
            "p99_ms": waits_ms[len(waits_ms) * 99 // 100], "max_ms": waits_ms[-1]}


def run_load(cluster: harness.Cluster, rate: int, seconds: int) -> Report:
    with contextlib.redirect_stdout(sys.stderr):
        report = harness.run_bench("--dir", cluster.directory, f"--rate={rate}",
                                   f"--duration={seconds}", "--no-verify-placements")
    return {name: report[name] for name in ["errors", "wrong_answer_count", "lost_write_count",
                                            "disruption_seconds", "windows"]}


def measure(arguments: argparse.Namespace) -> Report:
    with create_cluster(workers=arguments.workers) as cluster, ThreadPoolExecutor() as pool:
        cluster.start()
        load_parcels(cluster, arguments.shards, arguments.parcels)
        load = pool.submit(run_load, cluster, arguments.rate, arguments.seconds)
        time.sleep(LOAD_START_SECONDS)
        split_seconds = measure_seconds(lambda: cluster.query(
            "SELECT alter_distributed_table('parcels', shard_count => %s, "
            "cascade_to_colocated => true)", [arguments.final_shards]))
        return {"split_seconds": split_seconds, "has_outlasted_load": load.done(),
                "cutovers": summarize_cutovers(cluster), "load": load.result(),
                "shard_count": cluster.query_value("SELECT count(*) - 1 FROM kintsugi.shards")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in [("workers", 6), ("shards", 128), ("final-shards", 256),
                          ("parcels", 500000), ("rate", 10000), ("seconds", 20), ("runs", 3)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    for _ in range(arguments.runs):
        print(json.dumps(measure(arguments)), flush=True)


if __name__ == "__main__":
    main()
