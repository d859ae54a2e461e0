#!/usr/bin/python3
"""Gives a large sole placement with one damaged page its second placement, while the target and
then the source are killed and restarted. A client reads and updates other rows meanwhile.

Prints one line of JSON. It needs twice --gigabytes of disk space.
KINTSUGI_BINARY names the build."""

import argparse
import contextlib
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg

from measurement import Report, create_cluster, harness

SOURCE = "worker-1"
PAGE_SIZE = 4096
ROW_SIZE_BYTES = 8700  # In the file.
BATCH_ROW_COUNT = 10000
PROBED_ROW_COUNT = 1000
TIMEOUT_SECONDS = 1800
# Shares of the file.
DAMAGE_OFFSET = 0.1
TARGET_RESTART_OFFSET = 0.4
SOURCE_RESTART_OFFSET = 0.7


def load_shard(cluster: Any, size_bytes: float) -> Path:
    """Returns the path of the shard's file, once that has about `size_bytes`."""
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, amount int, content text); "
                           "SELECT create_distributed_table('items', 'id', shard_count => 1)")
        [(shard_id,)] = connection.execute(
            "SELECT get_shard_id_for_distribution_column('items', 1)")
        path = Path(cluster.get_node(SOURCE)["data_directory"]) / "shards" / f"{shard_id}.db"
        for first_id in range(0, int(size_bytes) // ROW_SIZE_BYTES, BATCH_ROW_COUNT):
            connection.execute("INSERT INTO items SELECT n, 0, repeat(md5(n::text), 256) "
                               "FROM generate_series(%s::int, %s::int) n",
                               [first_id, first_id + BATCH_ROW_COUNT - 1])
    harness.wait_until(lambda: path.exists() and time.time() - path.stat().st_mtime > 10,
                       TIMEOUT_SECONDS)
    return path


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def probe_rows(cluster: Any, stop_event: threading.Event) -> list[tuple[float, float]]:
    """Increments rows in turn, and checks them. Returns the start and end time of each update."""
    intervals: list[tuple[float, float]] = []
    with cluster.connect() as connection:
        while not stop_event.wait(0.005):
            round_index, row_id = divmod(len(intervals), PROBED_ROW_COUNT)
            start_time = time.monotonic()
            while True:
                with contextlib.suppress(psycopg.OperationalError):
                    assert not connection.closed
                    [(amount,)] = connection.execute("SELECT amount FROM items WHERE id = %s",
                                                     [row_id])
                    if amount == round_index + 1:  # An earlier attempt has committed.
                        break
                    assert amount == round_index, f"row {row_id} has {amount}"
                    connection.execute("UPDATE items SET amount = %s WHERE id = %s",
                                       [round_index + 1, row_id])
                    break
            intervals.append((start_time, time.monotonic()))
    return intervals


def measure_repair(cluster: Any, path: Path) -> tuple[Report, tuple[float, float]]:
    """Also returns the interval in which the source was down."""
    size_bytes = path.stat().st_size
    start_time = time.monotonic()
    target = cluster.add_worker("rack-2")
    directory = Path(cluster.get_node(target)["data_directory"]) / "shards"

    def wait_for_copy(share: float) -> None:
        harness.wait_until(lambda: any(image.stat().st_size >= share * size_bytes
                                       for image in directory.glob("*.partial")), TIMEOUT_SECONDS)

    def get_sent_bytes() -> float:
        return float(cluster.get_metrics(SOURCE)["kintsugi_repair_sent_bytes_total"])

    wait_for_copy(TARGET_RESTART_OFFSET)
    cluster.restart(target)
    wait_for_copy(SOURCE_RESTART_OFFSET)
    sent_bytes, kill_time = get_sent_bytes(), time.monotonic()
    cluster.restart(SOURCE)
    cluster.query("UPDATE items SET amount = 0 WHERE id = %s", [PROBED_ROW_COUNT])
    outage = kill_time, time.monotonic()
    harness.wait_until(lambda: cluster.query("SELECT 1 FROM kintsugi.shards WHERE is_damaged"),
                       TIMEOUT_SECONDS)
    sent_bytes += get_sent_bytes()
    return {"shard_gb": round(size_bytes / 1e9, 1),
            "restore_seconds": round(time.monotonic() - start_time, 1),
            "resent_percent": round(100 * (sent_bytes / size_bytes - 1), 2),
            "source_restart_seconds": round(outage[1] - outage[0], 2)}, outage


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=20)
    arguments = parser.parse_args()
    with (create_cluster(workers=1, racks=1, scrub_bytes_per_second=0) as cluster,
          ThreadPoolExecutor() as executor):
        cluster.start()
        path = load_shard(cluster, arguments.gigabytes * 1e9)
        flip_bit(path, int(DAMAGE_OFFSET * path.stat().st_size) // PAGE_SIZE * PAGE_SIZE + 100)
        stop_event = threading.Event()
        probe = executor.submit(probe_rows, cluster, stop_event)
        try:
            report, (kill_time, return_time) = measure_repair(cluster, path)
        finally:
            stop_event.set()
        durations = sorted(end - start for start, end in probe.result()
                           if end < kill_time or start > return_time)
    print(json.dumps({**report, "update_count": len(durations),
                      "update_p99_ms": round(1000 * durations[len(durations) * 99 // 100], 1),
                      "slowest_update_ms": round(1000 * durations[-1])}))


if __name__ == "__main__":
    main()
