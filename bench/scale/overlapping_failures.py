#!/usr/bin/python3
"""Measures how shards survive two failures at once, while clients insert and read rows.

witness:    Pauses a worker, destroys another rack once the worker's shards have witnesses, and
            resumes the worker. The time counts from then.
two-racks:  Destroys two racks of a cluster with three placements. The time counts from then.

Prints one line of JSON for each run, and fails if an acknowledged row is lost."""

import argparse
import contextlib
import json
import shutil
import signal
import sys
import time

import psycopg

from measurement import Report, create_cluster, harness, measure_seconds
from acknowledged_inserts import AcknowledgedInserts

UNPROTECTED_SHARDS_SQL = """
    SELECT count(*) FROM kintsugi.placements p JOIN kintsugi.shards s USING (shard_id)
    WHERE p.node_name = %s AND (p.state = 'active' OR s.active_placement_count = 1
                                AND shard_id NOT IN (SELECT shard_id FROM kintsugi.witnesses))"""
SERVING_TIMEOUT_SECONDS = 60


def list_workers(cluster: harness.Cluster, *racks: str) -> list[str]:
    return [node["name"] for node in cluster.select_nodes(*racks) if node["role"] == "worker"]


def destroy_workers(cluster: harness.Cluster, names: list[str]) -> None:
    cluster.kill(*names)
    for name in names:
        shutil.rmtree(cluster.get_node(name)["data_directory"])


def wait_for_all_shards(connection: psycopg.Connection[object]) -> None:
    deadline = time.monotonic() + SERVING_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            connection.execute("SELECT min(id) FROM inserts")
            return
        except psycopg.OperationalError:
            time.sleep(0.005)
    raise TimeoutError(f"a shard does not serve after {SERVING_TIMEOUT_SECONDS} s")


def measure_run(scenario: str, arguments: argparse.Namespace) -> Report:
    report: Report = {"scenario": scenario}
    with (create_cluster(workers=arguments.workers, racks=arguments.racks,
                         default_placement_count=2 if scenario == "witness" else 3) as cluster,
          contextlib.redirect_stdout(sys.stderr)):
        cluster.start()
        inserts = AcknowledgedInserts(cluster, arguments.shards)
        # Shards of this size would be rebuilt before the second failure.
        cluster.query("SELECT kintsugi.pause_repairs()")
        with inserts.run_clients(8), cluster.connect() as connection:
            inserts.wait_for_inserts(20 * arguments.shards)
            if scenario == "witness":
                paused_name = list_workers(cluster, "rack-1")[0]
                cluster.pause(paused_name)
                harness.wait_until(
                    lambda: cluster.query_value(UNPROTECTED_SHARDS_SQL, [paused_name]) == 0)
                inserts.wait_for_inserts(20 * arguments.shards)
                destroy_workers(cluster, list_workers(cluster, "rack-2"))
                time.sleep(arguments.outage_seconds)
                report["unavailable_shard_count"] = cluster.query_value(
                    "SELECT count(*) FROM kintsugi.shards WHERE NOT is_available")
                cluster.resume(paused_name)
            else:
                cluster.send_signal(signal.SIGKILL, *list_workers(cluster, "rack-1", "rack-2"))
            report["seconds_until_all_serve"] = measure_seconds(
                lambda: wait_for_all_shards(connection))
            inserts.wait_for_inserts(20 * arguments.shards)
        return report | {"acknowledged_row_count": len(inserts.acknowledged_ids),
                         "lost_row_count": len(inserts.list_lost_ids()),
                         "failed_request_count": len(inserts.errors)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=["witness", "two-racks"])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--racks", type=int, default=4)
    parser.add_argument("--shards", type=int, default=240)
    parser.add_argument("--outage-seconds", type=float, default=5,
                        help="between the rack's loss and the paused worker's return")
    arguments = parser.parse_args()
    for scenario in arguments.scenarios * arguments.runs:
        report = measure_run(scenario, arguments)
        print(json.dumps(report), flush=True)
        if report["lost_row_count"] != 0:
            sys.exit(f"{report['lost_row_count']} acknowledged rows are lost")


if __name__ == "__main__":
    main()
