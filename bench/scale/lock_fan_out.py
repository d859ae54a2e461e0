#!/usr/bin/python3
"""Compares repair_mode online with block_writes: many throttled repairs run under checked load
while all shards reference one table. Prints one line of JSON for each run."""

import argparse
import json
import shlex

from measurement import Report, create_cluster, harness, load_parcels, run_checked_load


def measure_fan_out(mode: str, arguments: argparse.Namespace) -> Report:
    report: Report = {"repair_mode": mode}
    with create_cluster(repair_mode=mode, repair_grace_ms=0) as cluster:
        cluster.start()
        load_parcels(cluster, arguments.shards, arguments.parcels)
        # The first write to a shard creates its file, even if it changes no row.
        cluster.query("DELETE FROM parcels WHERE weight_kg < 0")
        cluster.query("SELECT kintsugi.pause_repairs(), kintsugi.set_repair_bandwidth(%s)",
                      [arguments.bandwidth])
        cluster.query("SELECT kintsugi.deactivate_placement(shard_id, node_name) "
                      "FROM kintsugi.placements WHERE NOT is_leader AND shard_id BETWEEN 2 AND %s",
                      [arguments.repairs + 1])
        harness.wait_until(lambda: cluster.query_value(
            "SELECT count(*) FROM kintsugi.repairs WHERE phase = 'queued'") == arguments.repairs)
        resume_command = shlex.join(
            ["psql", "--no-psqlrc", "--command=SELECT kintsugi.resume_repairs()", cluster.url])
        load = run_checked_load(cluster, f"--rate={arguments.rate}", "--duration=5", "--fault-at=2",
                                "--request-timeout=120", f"--fault-command={resume_command}",
                                f"--schema-change-interval={arguments.schema_change_interval}")
    for key in ["restore_seconds", "disruption_seconds", "errors", "repairs",
                "periodic_statements"]:
        report[key] = load[key]
    report["incident"] = load["windows"]["incident"]
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=20000)
    parser.add_argument("--parcels", type=int, default=5000)
    parser.add_argument("--repairs", type=int, default=200)
    parser.add_argument("--bandwidth", type=int, default=300000, help="bytes/s for each worker")
    parser.add_argument("--rate", type=int, default=2000, help="operations/s")
    parser.add_argument("--schema-change-interval", type=int, default=8, help="seconds")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for _ in range(arguments.repeats):
        for mode in ["online", "block_writes"]:
            print(json.dumps(measure_fan_out(mode, arguments)), flush=True)


if __name__ == "__main__":
    main()
