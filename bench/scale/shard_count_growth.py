#!/usr/bin/python3
"""Measures CPU per operation, idle CPU and CPU per repair on the same workers with more and more
shards. Prints one line of JSON for each run."""

import argparse
import json

from measurement import (Report, compute_cpu_us_per_operation, create_cluster, get_cpu_seconds,
                         harness, list_nodes, load_parcels, measure_idle_cores, measure_resources,
                         run_checked_load)

PARCELS_PER_SHARD = 10
MEASURED_SECONDS = 8


def measure_repair_cpu_ms(cluster: harness.Cluster) -> float:
    """Kills a rack of the idle cluster, and divides the survivors' CPU time by the repairs."""
    primary = cluster.get_primary_name()
    survivors = [node for node in list_nodes(cluster) if node.get("rack") != "rack-1"]
    initial_cpu_seconds = get_cpu_seconds(survivors)
    cluster.kill("rack-1")
    harness.wait_until(lambda: cluster.get_metrics(primary)["kintsugi_shards_degraded"] > 0)
    harness.wait_until(lambda: cluster.get_metrics(primary)["kintsugi_shards_degraded"] == 0)
    cpu_seconds = get_cpu_seconds(survivors) - initial_cpu_seconds
    cluster.wait_for_redundancy("rack-1")
    repair_count = int(cluster.get_metrics(primary)["kintsugi_repairs_completed_total"])
    return round(1000 * cpu_seconds / repair_count, 1)


def measure_costs(shard_count: int, arguments: argparse.Namespace) -> Report:
    with create_cluster(workers=arguments.workers, racks=arguments.racks) as cluster:
        cluster.start()
        load_parcels(cluster, shard_count, PARCELS_PER_SHARD * shard_count)
        # The one schema change falls in the middle, and each shard then prepares its statements.
        duration = 4 * MEASURED_SECONDS
        load = run_checked_load(cluster, f"--rate={arguments.rate}", f"--duration={duration}",
                                f"--schema-change-interval={duration}")
        return {"shard_count": shard_count,
                "cpu_us_per_operation": compute_cpu_us_per_operation(
                    load["seconds"][MEASURED_SECONDS:2 * MEASURED_SECONDS]),
                "cpu_us_per_operation_after_schema_change": compute_cpu_us_per_operation(
                    load["seconds"][2 * MEASURED_SECONDS:]),
                **measure_idle_cores(cluster), **measure_resources(cluster),
                "cpu_ms_per_repair": measure_repair_cpu_ms(cluster)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--racks", type=int, default=4)
    parser.add_argument("--shards", type=int, nargs="+", default=[24, 240, 1920, 4800, 19200])
    parser.add_argument("--rate", type=int, default=3600, help="operations/s")
    arguments = parser.parse_args()
    for shard_count in arguments.shards:
        print(json.dumps(measure_costs(shard_count, arguments)), flush=True)


if __name__ == "__main__":
    main()
