#!/usr/bin/python3
"""Measures what four reference writes a second cost, and how long other statements take beside
them, at a round trip of 2 ms: in a healthy cluster, with one distant coordinator, and with a silent
one. Each node runs in a network namespace of its own, so it needs root. Prints a line of JSON for
each case. KINTSUGI_BINARY names the servers' build."""

import argparse
import contextlib
import itertools
import json
import os
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measurement import Report
from routed_cluster import RoutedCluster, run_routed_cluster
from routed_network import LinkConditions, list_links

DURATION_SECONDS = 5
COUNTED_WRITE_COUNT = 100
WRITE_INTERVAL_SECONDS = 0.25
STATEMENT_INTERVAL_SECONDS = 0.023
SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY, name text, load int);
    SELECT create_reference_table('depots');
    CREATE TABLE events (id int, depot_id int REFERENCES depots);
    SELECT create_distributed_table('events', 'id', shard_count => 8)"""
WRITE = "UPDATE depots SET load = load + 1"
JOIN = "SELECT {} FROM events JOIN depots ON depots.id = depot_id WHERE events.id = 1"
STATEMENTS = {"no_reference": "SELECT FROM events WHERE id = 1",
              "other_column": JOIN.format("name"), "changed_column": JOIN.format("load"),
              "key_check": "INSERT INTO events VALUES (2, 1)"}


def measure_latencies(cluster: RoutedCluster, coordinator_name: str, sql: str,
                      interval_seconds: float) -> Report:
    """Each latency counts from the statement's scheduled time."""
    latencies_ms = []
    with cluster.connect(coordinator_name) as connection:
        start_time = time.monotonic()
        for index in range(int(DURATION_SECONDS / interval_seconds)):
            due_time = start_time + index * interval_seconds
            time.sleep(max(due_time - time.monotonic(), 0))
            connection.execute(sql)
            latencies_ms.append(1000 * (time.monotonic() - due_time))
    return {"mean_ms": round(statistics.mean(latencies_ms), 1), "max_ms": round(max(latencies_ms))}


def count_segments(cluster: RoutedCluster) -> int:
    """Returns how many TCP segments all nodes have sent."""
    count = 0
    for node in cluster.nodes:
        keys, values = (line.split() for line in
                        Path(f"/proc/{node['pid']}/net/snmp").read_text().splitlines()
                        if line.startswith("Tcp:"))
        count += int(values[keys.index("OutSegs")])
    return count


def measure_segments(cluster: RoutedCluster, coordinator_name: str) -> Report:
    time.sleep(DURATION_SECONDS)  # The coordinators ping new workers for a while.
    with cluster.connect(coordinator_name) as connection:
        samples = [(time.monotonic(), count_segments(cluster))]
        for _ in range(COUNTED_WRITE_COUNT):
            connection.execute(WRITE)
        samples.append((time.monotonic(), count_segments(cluster)))
        time.sleep(DURATION_SECONDS)
        samples.append((time.monotonic(), count_segments(cluster)))
    (seconds, count), (idle_seconds, idle_count) = (
        (end[0] - start[0], end[1] - start[1]) for start, end in itertools.pairwise(samples))
    added_count = count - idle_count * seconds / idle_seconds
    return {"segments_per_write": round(added_count / COUNTED_WRITE_COUNT)}


def measure_statements(cluster: RoutedCluster, writer_name: str, reader_name: str) -> Report:
    with ThreadPoolExecutor(1 + len(STATEMENTS)) as executor:
        futures = {name: executor.submit(measure_latencies, cluster, reader_name, sql,
                                         STATEMENT_INTERVAL_SECONDS)
                   for name, sql in STATEMENTS.items()}
        futures["write"] = executor.submit(measure_latencies, cluster, writer_name, WRITE,
                                           WRITE_INTERVAL_SECONDS)
        return {name: future.result() for name, future in futures.items()}


def measure_cases(cluster: RoutedCluster) -> dict[str, Report]:
    for sql in (SCHEMA, "INSERT INTO depots VALUES (1, '', 0)", "INSERT INTO events VALUES (1, 1)"):
        cluster.query(sql)
    cluster.wait_for_redundancy()
    names = cluster.get_node_names()
    writer_name, reader_name, slow_name = cluster.get_node_names("coordinator")[-3:]
    cluster.network.set_conditions("distance", list_links(names, names), LinkConditions(delay_ms=1))
    reports = {"healthy": (measure_segments(cluster, writer_name)
                           | measure_statements(cluster, writer_name, reader_name))}
    cluster.network.set_conditions("slowness", list_links([slow_name], names),
                                   LinkConditions(delay_ms=30))
    reports["distant"] = measure_statements(cluster, writer_name, reader_name)
    cluster.pause(slow_name)
    reports["silent"] = measure_statements(cluster, writer_name, reader_name)
    return reports


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--coordinators", type=int, default=18, help="at least 6; default: 18")
    parser.add_argument("--workers", type=int, default=8, help="default: 8")
    arguments = parser.parse_args()
    with contextlib.redirect_stdout(sys.stderr), run_routed_cluster(
            arguments.coordinators, arguments.workers, 4, cache_size_bytes=32 << 20) as cluster:
        reports = measure_cases(cluster)
    for case, report in reports.items():
        print(json.dumps({"case": case, **report, "load_average": round(os.getloadavg()[0])}))


if __name__ == "__main__":
    main()
