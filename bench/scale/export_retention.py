#!/usr/bin/python3
"""Measures the bytes that workers retain for an open snapshot, per write of the parcel mix.

The writes are few enough that they seldom share a page, as in a large shard, and the figure is
taken after their checkpoints. Prints one line of JSON. KINTSUGI_BINARY names the build."""

import argparse
import json
import tempfile
import time
from pathlib import Path
from typing import Any

from measurement import create_cluster, harness

RATE = 2000
WRITE_SHARE = 0.25
# At the target size: 30,000 writes/s, each on two of 400 workers.
DAILY_WRITES_PER_WORKER = 30000 * 2 / 400 * 86400
QUIET_SECONDS = 8  # A shard with 4 MiB of changes is checkpointed after 2 s without writes.


def run_mix(cluster: Any, write_count: int) -> int:
    """Returns the number of acknowledged writes, after their checkpoints."""
    with tempfile.NamedTemporaryFile() as report:
        harness.run_kintsugi("bench", "--dir", cluster.directory, "--rate", RATE, "--warmup", 0,
                             "--duration", round(write_count / WRITE_SHARE / RATE),
                             "--no-verify-placements", "--json", report.name)
        time.sleep(QUIET_SECONDS)
        return int(json.loads(Path(report.name).read_text())["acknowledged_write_count"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parcels", type=int, default=500_000)
    parser.add_argument("--writes", type=int, default=5000)
    arguments = parser.parse_args()
    with create_cluster(coordinators=1, workers=1, racks=1) as cluster:
        cluster.start()
        cluster.load_parcels(shard_count=1, parcel_count=arguments.parcels)
        run_mix(cluster, arguments.writes)
        with cluster.connect() as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY, DEFERRABLE")
            counts = connection.execute("SELECT count(*) FROM parcel_events").fetchall()
            write_count = run_mix(cluster, arguments.writes)
            size_bytes = cluster.get_metrics("worker-1")["kintsugi_worker_snapshot_retained_bytes"]
            assert connection.execute("SELECT count(*) FROM parcel_events").fetchall() == counts
    print(json.dumps({
        "write_count": write_count, "retained_bytes_per_write": round(size_bytes / write_count),
        "daily_gb_per_worker": round(size_bytes / write_count * DAILY_WRITES_PER_WORKER / 1e9)}))


if __name__ == "__main__":
    main()
