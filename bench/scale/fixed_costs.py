#!/usr/bin/python3
"""Runs the parcel mix at the target's load per worker, and prints the packets by kind of connection
and the wake-ups and CPU time by thread, per worker and second. Run it in a network namespace of its
own, because the kernel counts UDP datagrams only for a whole namespace."""

import argparse
import contextlib
import json
import re
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from measurement import (Node, Report, count_deactivations, create_cluster, harness, list_nodes,
                         load_parcels)

BASE_PORT = 15000
SHARDS_PER_WORKER = 160
PARCELS_PER_WORKER = 750
CONNECTIONS_PER_WORKER = 15
WARMUP_SECONDS = 6
SOCKET_PATTERN = re.compile(r"^\d+ +\d+ +(\S+) +(\S+) +users:.*?pid=(\d+).*\n(.*)", re.MULTILINE)


def parse_field(details: str, pattern: str) -> int:
    match = re.search(rf"\b{pattern}(\d+)", details)
    return int(match[1]) if match else 0


def count_tcp_packets(nodes: list[Node]) -> Counter[str]:
    """The keys name the sender's and the receiver's role."""
    roles_by_pid = {node["pid"]: node["role"] for node in nodes}
    sockets = SOCKET_PATTERN.findall(
        harness.run_command("ss", "-tinpH", "state", "established").stdout)
    roles = {(local, remote): roles_by_pid.get(int(pid), "client")
             for local, remote, pid, _ in sockets}
    counts: Counter[str] = Counter()
    for local, remote, _, details in sockets:
        link = f"{roles[local, remote]} to {roles.get((remote, local), 'client')}"
        data_count = parse_field(details, "data_segs_out:")
        counts[f"packets: {link}, data"] += data_count
        counts[f"packets: {link}, ACK"] += parse_field(details, "segs_out:") - data_count
        counts["packets: TCP retransmissions"] += parse_field(details, r"retrans:\d+/")
    return counts


def count_udp_packets() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Udp:"))
    return int(values[names.index("OutDatagrams")])


def read_thread_counters(nodes: list[Node]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            with contextlib.suppress(OSError):  # The thread has exited.
                status = (task / "status").read_text()
                name = f"{node['role']} {status.split()[1]}"
                counts[f"wake-ups: {name}"] += parse_field(
                    status, r"voluntary_ctxt_switches:\s*")
                run_time_ns = int((task / "schedstat").read_text().split()[0])
                counts[f"CPU us: {name}"] += run_time_ns // 1000
    return counts


def measure_rates(cluster: harness.Cluster, duration_seconds: int) -> Report:
    nodes = list_nodes(cluster)
    readers: list[Callable[[], Counter[str]]] = [
        lambda: count_tcp_packets(nodes), lambda: read_thread_counters(nodes),
        lambda: Counter({"packets: UDP": count_udp_packets()})]
    samples = [(read(), time.monotonic()) for read in readers]
    time.sleep(duration_seconds)
    worker_count = len(list_nodes(cluster, "worker"))
    rates: Counter[str] = Counter()
    for read, (earlier_counts, start_time) in zip(readers, samples):
        counts = read() - earlier_counts
        worker_seconds = worker_count * (time.monotonic() - start_time)
        for key, count in counts.items():
            rates[key] = round(count / worker_seconds)
            if "client" not in key and "retransmissions" not in key:
                rates[f"{key.split(':')[0]}: all"] += rates[key]
    return {key: rate for key, rate in sorted(rates.items()) if rate > 0}


def measure_load(cluster: harness.Cluster, rate_per_worker: int, duration_seconds: int) -> Report:
    worker_count = len(list_nodes(cluster, "worker"))
    deactivation_count = count_deactivations(cluster)
    with ThreadPoolExecutor() as executor, contextlib.redirect_stdout(sys.stderr):
        load = executor.submit(
            harness.run_bench, "--dir", cluster.directory, "--no-verify-placements",
            f"--rate={rate_per_worker * worker_count}", f"--duration={duration_seconds + 5}",
            "--reference-writes=4", warmup_seconds=WARMUP_SECONDS,
            connection_count=CONNECTIONS_PER_WORKER * worker_count)
        time.sleep(WARMUP_SECONDS + 2)
        rates = measure_rates(cluster, duration_seconds)
        return {"latency": load.result()["windows"]["whole_run"]["all"], **rates,
                "deactivation_count": count_deactivations(cluster) - deactivation_count}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=40)
    parser.add_argument("--coordinators", type=int, default=9)
    parser.add_argument("--read-proof", default="parallel_confirmation")
    parser.add_argument("--seconds", type=int, default=10, help="for each rate")
    parser.add_argument("rates", type=int, nargs="*", default=[0, 170, 300],
                        help="operations/s for each worker")
    arguments = parser.parse_args()
    # The harness's block of ports is too small for many coordinators.
    ports = SimpleNamespace(base_port=BASE_PORT, release=lambda: None)
    with create_cluster(coordinators=arguments.coordinators, workers=arguments.workers, racks=20,
                        busy_poll_us=0, cache_size_bytes=128 << 20,
                        read_proof=arguments.read_proof, ports=ports) as cluster:
        cluster.start()
        load_parcels(cluster, SHARDS_PER_WORKER * arguments.workers,
                     PARCELS_PER_WORKER * arguments.workers)
        cluster.wait_for_redundancy()
        time.sleep(WARMUP_SECONDS)
        for rate in arguments.rates:
            report = (measure_load(cluster, rate, arguments.seconds) if rate > 0
                      else measure_rates(cluster, arguments.seconds))
            print(json.dumps({"rate_per_worker": rate, **report}), flush=True)


if __name__ == "__main__":
    main()
