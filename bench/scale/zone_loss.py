#!/usr/bin/python3
"""Cuts off the primary's zone, one of three that are 2 ms apart, under the parcel mix.

Each node runs in a network namespace of its own, so it needs root. The load is half of the
saturation, and goes to the surviving coordinators. Prints one line of JSON for each run."""

import argparse
import contextlib
import json
import os
import sys
import threading

from measurement import Report, harness
from routed_cluster import run_routed_cluster
from routed_network import PARTITION, LinkConditions, list_links

ZONE_COUNT = 3


def measure_zone_loss(arguments: argparse.Namespace) -> Report:
    with run_routed_cluster(workers=arguments.workers, racks=6, zones=ZONE_COUNT,
                            default_placement_count=3) as cluster:
        harness.run_kintsugi("bench", "--url", cluster.urls[0], "--load", "--duration=0",
                             f"--shards={arguments.shards}", f"--parcels={arguments.parcels}")
        cluster.wait_for_redundancy()
        zones = {node["name"]: node["zone"] for node in cluster.nodes}
        cluster.network.set_conditions(
            "distance", [(a, b) for a, b in list_links(zones, zones) if zones[a] != zones[b]],
            LinkConditions(delay_ms=1))
        lost_zone = zones[cluster.get_primary_name()]
        lost_names = [name for name in zones if zones[name] == lost_zone]
        trigger_path = cluster.directory / "trigger"
        os.mkfifo(trigger_path)

        def cut_off_zone() -> None:
            trigger_path.read_bytes()
            cluster.network.set_conditions(
                "partition", list_links(lost_names, zones.keys() - lost_names), PARTITION)

        threading.Thread(target=cut_off_zone, daemon=True).start()
        report_path = cluster.directory / "report.json"
        harness.run_kintsugi(
            "bench", *(f"--url={node['url']}" for node in cluster.nodes
                       if "url" in node and node["name"] not in lost_names),
            "--saturation-fraction=0.5", "--duration=15", "--fault-at=5",
            f"--fault-command=true > {trigger_path}", "--json", report_path)
        report = json.loads(report_path.read_text())
    incident = report["windows"]["incident"]["all"]
    return {**{key: report[key] for key in ("offered_rate", "disruption_seconds", "restore_seconds",
                                            "wrong_answer_count", "lost_write_count")},
            "failed_count": incident["failed_count"], "max_ms": incident["max_ms"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--shards", type=int, default=48)
    parser.add_argument("--parcels", type=int, default=200_000)
    arguments = parser.parse_args()
    for _ in range(arguments.runs):
        with contextlib.redirect_stdout(sys.stderr):
            report = measure_zone_loss(arguments)
        print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
