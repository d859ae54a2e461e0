#!/usr/bin/python3
"""Runs the target topology with tiny shards on one machine, kills a rack under checked load, and
prints the figures as JSON."""

import argparse
import json
import time

from measurement import (Report, count_descriptors, create_cluster, get_cpu_seconds,
                         get_peak_memory_mb, harness, load_parcels, measure_seconds,
                         run_checked_load, write_references)

IDLE_SECONDS = 5
DEGRADED_POLL_INTERVAL = 0.02


def create_schema(cluster: harness.Cluster, shard_count: int) -> None:
    for name in ["schema.sql", "foreign_keys.sql"]:
        harness.run_command("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1",
                            f"--set=shard_count={shard_count}",
                            f"--file={harness.PARCEL_WORKLOAD / name}", cluster.url)


def measure_idle_cores(cluster: harness.Cluster) -> Report:
    groups = {role: [node for node in cluster.nodes if node["role"] == role]
              for role in ["coordinator", "worker"]}
    before = {role: get_cpu_seconds(nodes) for role, nodes in groups.items()}
    time.sleep(IDLE_SECONDS)
    return {f"idle_{role}_cores": round((get_cpu_seconds(nodes) - before[role]) / IDLE_SECONDS, 2)
            for role, nodes in groups.items()}


def measure_deactivation(cluster: harness.Cluster, rack: str) -> Report:
    """Kills the rack, and times how long its placements take to become inactive."""
    names = [node["name"] for node in cluster.select_nodes(rack)]
    placement_count = cluster.query_value("SELECT count(*) FROM kintsugi.placements "
                                          "WHERE state = 'active' AND node_name = ANY(%s)", [names])
    primary = cluster.get_primary_name()

    def count_deactivations() -> int:
        return int(cluster.get_metrics(primary)["kintsugi_placements_deactivated_total"])

    expected_count = count_deactivations() + placement_count

    def kill_and_wait() -> None:
        cluster.kill(rack)
        deadline = time.monotonic() + 60
        while count_deactivations() < expected_count:
            assert time.monotonic() < deadline, f"placements on {rack} stay active"
            time.sleep(DEGRADED_POLL_INTERVAL)

    return {"rack_placement_count": placement_count,
            "deactivation_seconds": measure_seconds(kill_and_wait)}


def measure_target_size(cluster: harness.Cluster, shard_count: int, parcel_count: int, rate: int,
                        report: Report) -> None:
    """Adds figures to `report` as it goes, so that a failed run keeps the earlier ones."""
    report["start_seconds"] = measure_seconds(cluster.start)
    report["schema_seconds"] = measure_seconds(lambda: create_schema(cluster, shard_count))
    cluster.query("DROP TABLE parcel_events, parcels, depots")
    report["load_seconds"] = measure_seconds(
        lambda: load_parcels(cluster, shard_count, parcel_count))

    def count_parcels() -> None:
        assert cluster.query_value("SELECT count(*) FROM parcels") == parcel_count

    report["count_seconds"] = measure_seconds(count_parcels)
    report["add_column_seconds"] = measure_seconds(
        lambda: cluster.query("ALTER TABLE parcels ADD COLUMN priority integer"))

    report["stop_seconds"] = measure_seconds(cluster.stop)
    report["restart_seconds"] = measure_seconds(cluster.start)
    report["count_after_restart_seconds"] = measure_seconds(count_parcels)
    cluster.wait_for_redundancy()
    report.update(measure_idle_cores(cluster))

    with write_references(cluster, report):
        load = run_checked_load(cluster, f"--rate={rate}", "--duration=8", "--fault-at=5",
                                "--kill=rack-1", "--restore-timeout=120")
    for key in ["restore_seconds", "disruption_seconds", "server_cpu_us_per_operation", "errors",
                "repairs", "wrong_answer_count", "lost_write_count", "inconsistent_shard_count"]:
        report[key] = load[key]
    report["windows"] = {name: window["all"] for name, window in load["windows"].items()}

    lost_names = [node["name"] for node in cluster.select_nodes("rack-1")]
    for role in ["coordinator", "worker"]:
        nodes = [node for node in cluster.nodes
                 if node["role"] == role and node["name"] not in lost_names]
        report[f"{role}_peak_memory_mb"] = max(map(get_peak_memory_mb, nodes))
        report[f"{role}_descriptor_count"] = max(map(count_descriptors, nodes))
    report.update(measure_deactivation(cluster, "rack-2"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--racks", type=int, default=20)
    parser.add_argument("--shards", type=int, default=64000)
    parser.add_argument("--parcels", type=int, default=20000)
    parser.add_argument("--rate", type=int, default=5000, help="operations/s")
    arguments = parser.parse_args()
    report: Report = {}
    try:
        with create_cluster(workers=arguments.workers, racks=arguments.racks) as cluster:
            measure_target_size(cluster, arguments.shards, arguments.parcels, arguments.rate,
                                report)
    finally:
        print(json.dumps(report, indent=2))


if __name__ == "__main__":
    main()
