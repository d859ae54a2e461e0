#!/usr/bin/python3
"""Cuts off a rack of many small shards and the primary under the parcel mix, at a round trip of
2 ms, and counts what the repairs cost. With --return-after, the rack returns that many seconds
later. Each node runs in a network namespace of its own, so it needs root. Prints one line of JSON.
"""

import argparse
import contextlib
import json
import os
import statistics
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measurement import Report, harness
from routed_cluster import RoutedCluster, run_routed_cluster
from routed_network import PARTITION, LinkConditions, list_links

HEALTHY_SECONDS = 6
POLL_SECONDS = 0.2
PARCELS_PER_SHARD = 5


def read_counters(cluster: RoutedCluster, names: list[str]) -> Counter[str]:
    """Returns the CPU time by role and thread name, the Raft index and the sent TCP segments."""
    counters: Counter[str] = Counter()
    for node in cluster.select_nodes(*names):
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            thread_name = (task / "comm").read_text().strip().rstrip("-0123456789")
            run_time_ns = int((task / "schedstat").read_text().split()[0])
            counters[f"{node['role']}_{thread_name}_cpu_us"] += run_time_ns // 1000
        keys, values = (line.split() for line in
                        Path(f"/proc/{node['pid']}/net/snmp").read_text().splitlines()
                        if line.startswith("Tcp:"))
        counters[f"{node['role']}_segments"] += int(values[keys.index("OutSegs")])
    counters["raft_entries"] = int(cluster.get_metrics(names[0])["kintsugi_raft_applied_index"])
    counters["time_us"] = time.monotonic_ns() // 1000
    return counters


def sum_metrics(cluster: RoutedCluster, names: list[str], *metric_names: str) -> float:
    all_metrics = [cluster.get_metrics(name) for name in names if name.startswith("coordinator")]
    return float(sum(metrics[f"kintsugi_{name}"] for metrics in all_metrics
                     for name in metric_names))


def measure_restore(cluster: RoutedCluster, arguments: argparse.Namespace) -> Report:
    all_names = cluster.get_node_names()
    lost_names = [cluster.get_primary_name(),
                  *(node["name"] for node in cluster.select_nodes("rack-1"))]
    names = [name for name in all_names if name not in lost_names]
    placement_count = cluster.query_value(
        "SELECT count(*) FROM kintsugi.placements WHERE node_name = ANY(%s)", [lost_names])
    os.mkfifo(trigger_path := cluster.directory / "trigger")
    load = ThreadPoolExecutor().submit(
        harness.run_bench, *(f"--url={node['url']}" for node in cluster.select_nodes(*names)
                             if "url" in node),
        f"--rate={arguments.rate}", f"--fault-at={HEALTHY_SECONDS + 2}",
        f"--duration={HEALTHY_SECONDS + arguments.seconds}", "--no-verify-placements",
        f"--fault-command=true > {trigger_path}", "--restore-timeout=120", connection_count=192)
    time.sleep(3)
    first_counters = read_counters(cluster, names)
    trigger_path.read_bytes()
    fault_counters = read_counters(cluster, names)
    fault_time = time.time()
    cluster.network.set_conditions("partition", list_links(lost_names, names), PARTITION)
    if arguments.return_after > 0:
        threading.Timer(arguments.return_after, cluster.network.clear_conditions,
                        ["partition"]).start()
    while not load.done() and (
            sum_metrics(cluster, names, "repairs_completed_total") < placement_count
            or sum_metrics(cluster, names, "repairs_queued", "repairs_running") > 0):
        time.sleep(POLL_SECONDS)
    last_counters = read_counters(cluster, names)
    load_report = load.result()

    healthy, incident = fault_counters - first_counters, last_counters - fault_counters
    scale = incident["time_us"] / healthy["time_us"]
    repairs = cluster.query(
        "SELECT extract(epoch FROM started_at)::float8, extract(epoch FROM ended_at)::float8, "
        "replaced_node_name IS NOT NULL FROM kintsugi.repairs WHERE phase = 'done' "
        "AND ended_at > to_timestamp(%s) ORDER BY ended_at", [fault_time], coordinator=names[0])
    end_times = [end_time - fault_time for _, end_time, is_move in repairs if not is_move]
    return {
        "lost_placement_count": placement_count, "repair_count": len(end_times),
        "move_count": len(repairs) - len(end_times),
        "abandoned_count": sum_metrics(cluster, names, "repairs_abandoned_total"),
        "restored_seconds": {name: round(end_times[int(share * (len(end_times) - 1))], 2)
                             for name, share in {"first": 0, "half": 0.5, "90%": 0.9,
                                                 "last": 1}.items()},
        "median_repair_seconds": round(statistics.median(end - start
                                                         for start, end, _ in repairs), 3),
        "added_per_placement": {key: round((incident[key] - scale * healthy[key]) / placement_count,
                                           2) for key in sorted(incident) if key != "time_us"},
        "p99_ms": {name: window["all"]["p99_ms"]
                   for name, window in load_report["windows"].items()},
        "p99_ms_by_second": [round(second["all"]["p99_ms"] or 0)
                             for second in load_report["seconds"]],
        **{key: load_report[key] for key in ("disruption_seconds", "wrong_answer_count",
                                             "lost_write_count")},
        "load_average": round(os.getloadavg()[0])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"coordinators": 6, "workers": 40, "racks": 10, "shards": 6400,
                          "rate": 2000, "seconds": 10}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    parser.add_argument("--return-after", type=float, default=0, metavar="SECONDS")
    arguments = parser.parse_args()
    with contextlib.redirect_stdout(sys.stderr), run_routed_cluster(
            arguments.coordinators, arguments.workers, arguments.racks,
            cache_size_bytes=128 << 20) as cluster:
        harness.run_kintsugi("bench", "--url", cluster.url, "--load", "--duration=0",
                             f"--shards={arguments.shards}",
                             f"--parcels={PARCELS_PER_SHARD * arguments.shards}")
        cluster.wait_for_redundancy()
        names = cluster.get_node_names()
        cluster.network.set_conditions("distance", list_links(names, names),
                                       LinkConditions(delay_ms=1))
        report = measure_restore(cluster, arguments)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
