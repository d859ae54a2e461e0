"""What the scale benchmarks share. Importing it makes tests/cluster importable."""

import contextlib
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "cluster"))
import harness as harness  # noqa: E402

REFERENCE_WRITE_INTERVAL = 0.1
Node = dict[str, Any]  # An entry of cluster.json.
Report = dict[str, Any]


@contextlib.contextmanager
def create_cluster(**options: object) -> Iterator[harness.Cluster]:
    """Yields a harness.Cluster that has not been started. Its logs go to standard error."""
    cluster = harness.Cluster(**options)
    try:
        yield cluster
    finally:
        with contextlib.redirect_stdout(sys.stderr):
            cluster.destroy()


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return round(time.monotonic() - start_time, 3)


def get_cpu_seconds(nodes: list[Node]) -> float:
    fields = (Path(f"/proc/{node['pid']}/stat").read_text().rsplit(") ", 1)[1].split()
              for node in nodes)
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def get_peak_memory_mb(node: Node) -> int:
    lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def count_descriptors(node: Node) -> int:
    return len(os.listdir(f"/proc/{node['pid']}/fd"))


def load_parcels(cluster: harness.Cluster, shard_count: int, parcel_count: int) -> None:
    harness.run_kintsugi("bench", "--dir", cluster.directory, "--load", "--duration=0",
                         f"--shards={shard_count}", f"--parcels={parcel_count}")


def run_checked_load(cluster: harness.Cluster, *arguments: str) -> Any:
    with contextlib.redirect_stdout(sys.stderr):
        return harness.run_bench("--dir", cluster.directory, *arguments, warmup_seconds=2,
                                 connection_count=192)


@contextlib.contextmanager
def write_references(cluster: harness.Cluster, report: Report) -> Iterator[None]:
    """Updates a depot ten times a second, and adds the latencies to `report`. They count from the
    scheduled time. Each write is read back through another coordinator."""
    stop = threading.Event()

    def write_until_stopped() -> list[float]:
        latencies: list[float] = []
        start_time = time.monotonic()
        with cluster.connect(1) as writer, cluster.connect(2) as reader:
            while True:
                scheduled_time = start_time + len(latencies) * REFERENCE_WRITE_INTERVAL
                if stop.wait(max(scheduled_time - time.monotonic(), 0)):
                    return sorted(latencies)
                region = f"region-{len(latencies)}"
                writer.execute("UPDATE depots SET region = %s WHERE depot_id = 1", [region])
                latencies.append(time.monotonic() - scheduled_time)
                cursor = reader.execute("SELECT region FROM depots WHERE depot_id = 1")
                assert cursor.fetchall() == [(region,)]

    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(write_until_stopped)
        try:
            yield
        finally:
            stop.set()
        latencies = result.result()
    report["reference_write_count"] = len(latencies)
    for name, fraction in [("p50", 0.5), ("p99", 0.99)]:
        report[f"reference_write_{name}_ms"] = round(
            1000 * latencies[int(fraction * len(latencies))], 1)
