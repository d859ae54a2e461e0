"""What the scale benchmarks share. Importing it makes tests/cluster importable."""

import contextlib
import os
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "cluster"))
import harness as harness  # noqa: E402
from process_status import has_exited, read_cpu_seconds, read_peak_memory_bytes  # noqa: E402

ROLES = ["coordinator", "worker"]
SETTLE_SECONDS = 3  # Followers replay and commit after the last request.
IDLE_SECONDS = 5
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
    return float(sum(read_cpu_seconds(f"/proc/{node['pid']}") for node in nodes))


def get_peak_memory_mb(node: Node) -> int:
    return int(read_peak_memory_bytes(node["pid"])) >> 20


def count_descriptors(node: Node) -> int:
    return len(os.listdir(f"/proc/{node['pid']}/fd"))


def count_sockets(node: Node) -> int:
    return sum(path.is_socket() for path in Path(f"/proc/{node['pid']}/fd").iterdir())


def load_parcels(cluster: harness.Cluster, shard_count: int, parcel_count: int) -> None:
    harness.run_kintsugi("bench", "--dir", cluster.directory, "--load", "--duration=0",
                         f"--shards={shard_count}", f"--parcels={parcel_count}")


def list_nodes(cluster: harness.Cluster, role: str | None = None) -> list[Node]:
    """Returns the running nodes, or those of one role."""
    return [node for node in cluster.nodes
            if role in (None, node["role"]) and not has_exited(node["pid"])]


def measure_idle_cores(cluster: harness.Cluster) -> Report:
    time.sleep(SETTLE_SECONDS)
    groups = {role: list_nodes(cluster, role) for role in ROLES}
    before = {role: get_cpu_seconds(nodes) for role, nodes in groups.items()}
    time.sleep(IDLE_SECONDS)
    return {f"idle_{role}_cores": round((get_cpu_seconds(nodes) - before[role]) / IDLE_SECONDS, 3)
            for role, nodes in groups.items()}


def measure_resources(cluster: harness.Cluster) -> Report:
    """Returns the largest figures among the nodes of each role."""
    return {f"{role}_{name}": max(map(measure, list_nodes(cluster, role)))
            for role in ROLES
            for name, measure in [("peak_memory_mb", get_peak_memory_mb),
                                  ("descriptor_count", count_descriptors),
                                  ("socket_count", count_sockets)]}


def count_deactivations(cluster: harness.Cluster) -> int:
    """Returns how many placements became inactive since the coordinators started."""
    return int(sum(cluster.get_metrics(name)["kintsugi_placements_deactivated_total"]
                   for name in cluster.get_node_names("coordinator")))


def run_checked_load(cluster: harness.Cluster, *arguments: str) -> Any:
    """Runs the parcel mix beside ten reference writes per second. A wrong answer raises."""
    with contextlib.redirect_stdout(sys.stderr):
        return harness.run_bench("--dir", cluster.directory, "--reference-writes=10", *arguments,
                                 warmup_seconds=2, connection_count=768)


def compute_cpu_us_per_operation(seconds: list[Report]) -> int:
    """`seconds` is a slice of the per-second records of run_checked_load."""
    return round(float(sum(second["server_cpu_us"] for second in seconds)
                       / sum(second["completed_count"] for second in seconds)))
