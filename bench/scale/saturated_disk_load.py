#!/usr/bin/python3
"""Counts the placements that a bulk load deactivates when it saturates every worker's disk.

Each worker has a loop device with a write quota. It needs root and version 1 of cgroups. Prints one
line of JSON. KINTSUGI_BINARY names the servers' build."""

import argparse
import contextlib
import json
import os
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from measurement import Report, count_deactivations, create_cluster, harness, list_nodes

DISK_SIZE_BYTES = 4 << 30
LOOP_DEVICE_MAJOR = 7


@contextlib.contextmanager
def move_to_loop_device(directory: Path) -> Iterator[None]:
    with tempfile.NamedTemporaryFile() as image:
        image.truncate(DISK_SIZE_BYTES)
        harness.run_command("mkfs.ext4", "-q", "-d", directory, image.name)
        harness.run_command("mount", "-o", "loop", image.name, directory)
        try:
            yield
        finally:
            harness.run_command("umount", directory)


def read_written_bytes(cgroup: Path) -> int:
    lines = (cgroup / "blkio.throttle.io_service_bytes").read_text().splitlines()
    return sum(int(line.split()[2]) for line in lines
               if line.startswith(f"{LOOP_DEVICE_MAJOR}:") and "Write" in line)


def measure_load(arguments: argparse.Namespace) -> Report:
    cgroup = Path(f"/sys/fs/cgroup/blkio/kintsugi-load-{os.getpid()}")
    with contextlib.redirect_stdout(sys.stderr), contextlib.ExitStack() as stack:
        cgroup.mkdir()
        stack.callback(cgroup.rmdir)
        cluster = stack.enter_context(create_cluster())
        cluster.start()
        cluster.stop()
        for name in cluster.get_node_names("worker"):
            directory = cluster.directory / name
            stack.enter_context(move_to_loop_device(directory))
            device = directory.stat().st_dev
            (cgroup / "blkio.throttle.write_bps_device").write_text(
                f"{os.major(device)}:{os.minor(device)} {arguments.write_bytes_per_second}")
        cluster.start()
        stack.callback(cluster.kill, *cluster.get_node_names())
        for node in list_nodes(cluster, "worker"):
            (cgroup / "cgroup.procs").write_text(str(node["pid"]))
        start_time = time.monotonic()
        result = harness.run_command(harness.REPOSITORY / "workloads/parcel/load_data", cluster.url,
                                     arguments.shards, arguments.parcels, check=False)
        report: Report = {"load_seconds": round(time.monotonic() - start_time, 1),
                          "written_mb": round(read_written_bytes(cgroup) / 1e6),
                          "deactivated_placements": count_deactivations(cluster),
                          "load_error": result.stderr[-200:] if result.returncode else None}
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=24)
    parser.add_argument("--parcels", type=int, default=200_000)
    parser.add_argument("--write-bytes-per-second", type=int, default=8_000_000)
    print(json.dumps(measure_load(parser.parse_args())), flush=True)


if __name__ == "__main__":
    main()
