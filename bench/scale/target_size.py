#!/usr/bin/python3
"""Runs the target topology with tiny shards on one machine, kills a rack under checked load, and
prints the figures as JSON."""

import argparse
import json
import time

from measurement import (Report, compute_cpu_us_per_operation, count_deactivations, create_cluster,
                         harness, load_parcels, measure_idle_cores, measure_resources,
                         measure_seconds, run_checked_load)

FAULT_SECOND = 10
DEGRADED_POLL_INTERVAL = 0.02


def create_schema(cluster: harness.Cluster, shard_count: int) -> None:
    for name in ["schema.sql", "foreign_keys.sql"]:
        harness.run_command("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1",
                            f"--set=shard_count={shard_count}",
                            f"--file={harness.PARCEL_WORKLOAD / name}", cluster.url)


def measure_deactivation(cluster: harness.Cluster, rack: str) -> Report:
    """Kills the rack, and times how long its placements take to become inactive."""
    names = [node["name"] for node in cluster.select_nodes(rack)]
    placement_count = cluster.query_value("SELECT count(*) FROM kintsugi.placements "
                                          "WHERE state = 'active' AND node_name = ANY(%s)", [names])
    expected_count = count_deactivations(cluster) + placement_count

    def kill_and_wait() -> None:
        cluster.kill(rack)
        deadline = time.monotonic() + 60
        while count_deactivations(cluster) < expected_count:
            assert time.monotonic() < deadline, f"placements on {rack} stay active"
            time.sleep(DEGRADED_POLL_INTERVAL)

    return {"rack_placement_count": placement_count,
            "deactivation_seconds": measure_seconds(kill_and_wait)}


def measure_count(cluster: harness.Cluster, expected_count: int) -> float:
    def count_parcels() -> None:
        assert cluster.query_value("SELECT count(*) FROM parcels") == expected_count

    return measure_seconds(count_parcels)


def measure_statements(cluster: harness.Cluster, parcel_count: int) -> Report:
    """Times statements that concern every shard."""
    def measure_query(sql: str) -> float:
        return measure_seconds(lambda: cluster.query(sql))

    def count_priorities() -> None:
        assert cluster.query_value("SELECT count(priority) FROM parcels") == 0

    cluster.query("INSERT INTO depots VALUES (0, 'unreferenced', 'none')")
    return {
        "count_seconds": measure_count(cluster, parcel_count),
        "add_column_seconds": measure_query("ALTER TABLE parcels ADD COLUMN priority integer"),
        "count_after_add_column_seconds": measure_count(cluster, parcel_count),
        "migrate_all_shards_seconds": measure_seconds(count_priorities),
        "add_check_seconds": measure_query("ALTER TABLE parcels ADD CHECK (scan_count >= 0)"),
        "reference_delete_seconds": measure_query("DELETE FROM depots WHERE depot_id = 0")}


def measure_rack_loss(cluster: harness.Cluster, rate: int) -> Report:
    load = run_checked_load(cluster, f"--rate={rate}", f"--duration={FAULT_SECOND + 3}",
                            f"--fault-at={FAULT_SECOND}", "--kill=rack-1", "--restore-timeout=120",
                            f"--schema-change-interval={FAULT_SECOND}")
    report = {key: load[key] for key in [
        "restore_seconds", "disruption_seconds", "errors", "repairs", "periodic_statements",
        "wrong_answer_count", "lost_write_count", "inconsistent_shard_count"]}
    report["windows"] = {name: window["all"] for name, window in load["windows"].items()}
    report["healthy_cpu_us_per_operation"] = compute_cpu_us_per_operation(
        load["seconds"][:FAULT_SECOND])
    return report


def measure_target_size(cluster: harness.Cluster, shard_count: int, parcel_count: int, rate: int,
                        report: Report) -> None:
    """Adds figures to `report` as it goes, so that a failed run keeps the earlier ones."""
    report["start_seconds"] = measure_seconds(cluster.start)
    report["schema_seconds"] = measure_seconds(lambda: create_schema(cluster, shard_count))
    report["empty_count_seconds"] = measure_count(cluster, 0)
    cluster.query("DROP TABLE parcel_events, parcels, depots")
    report["load_seconds"] = measure_seconds(
        lambda: load_parcels(cluster, shard_count, parcel_count))
    report.update(measure_statements(cluster, parcel_count))
    report["false_failover_count"] = count_deactivations(cluster)

    report["stop_seconds"] = measure_seconds(cluster.stop)
    report["restart_seconds"] = measure_seconds(cluster.start)
    report["count_after_restart_seconds"] = measure_count(cluster, parcel_count)
    cluster.wait_for_redundancy()
    report.update(measure_idle_cores(cluster))
    report["restart_failover_count"] = count_deactivations(cluster)

    report.update(measure_rack_loss(cluster, rate))
    report.update(measure_resources(cluster))
    report.update(measure_deactivation(cluster, "rack-2"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--racks", type=int, default=20)
    parser.add_argument("--shards", type=int, default=64000)
    parser.add_argument("--parcels", type=int, default=200000)
    parser.add_argument("--rate", type=int, default=5000, help="operations/s")
    arguments = parser.parse_args()
    report: Report = {}
    try:
        with create_cluster(workers=arguments.workers, racks=arguments.racks) as cluster:
            measure_target_size(cluster, arguments.shards, arguments.parcels, arguments.rate,
                                report)
    finally:
        print(json.dumps(report))


if __name__ == "__main__":
    main()
