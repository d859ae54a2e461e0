"""Latency and throughput of the parcel mix without faults."""

import time
from concurrent.futures import ThreadPoolExecutor

from system_run import WORKLOAD, Figures, Run, Scenarios
from systems import Kintsugi, read_process_tree_cpu_seconds

# Covers the load generator's start, and the opening of each shard.
SETTLING_SECONDS = 8


def measure_one_client(run: Run) -> Figures:
    return {"one client, read, ms": 1000 / run.run_pgbench(WORKLOAD / "get_status.sql"),
            "one client, insert, ms": 1000 / run.run_pgbench(WORKLOAD / "insert_event.sql")}


def measure_peak(run: Run, name: str, *arguments: str) -> Figures:
    report = run.run_bench(name, "--no-verify-placements", *arguments)
    return {f"{name}, operations/s": report["throughput"],
            f"{name}, server CPU per operation, us": report["server_cpu_us_per_operation"] or 0}


def measure_open_loop(run: Run) -> Figures:
    report = run.run_open_loop("open-loop", "--no-verify-placements")
    figures = {"offered operations/s": report["offered_rate"],
               "server CPU per operation, us": report["server_cpu_us_per_operation"] or 0}
    for group in ("reads", "writes"):
        latencies = report["windows"]["whole_run"][group]
        figures[f"{group} p50, ms"] = latencies["p50_ms"]
        figures[f"{group} p99, ms"] = latencies["p99_ms"]
    return {f"open loop, {label}": value for label, value in figures.items()}


def measure_low_rates(run: Run) -> Figures:
    return {f"{rate:,}/s, server CPU per operation, us": run.run_bench(
        f"rate-{rate}", f"--rate={rate}", "--no-verify-placements")["server_cpu_us_per_operation"]
        for rate in (5000, 20000)}


def measure_worker_cpu(run: Run) -> Figures:
    """Separates the workers' CPU time from the coordinators'. Requires --rate."""
    if not isinstance(run.system, Kintsugi) or run.rate is None:
        return {}
    pids = [node["pid"] for node in run.system.read_nodes() if node["role"] == "worker"]
    with ThreadPoolExecutor() as executor:
        load = executor.submit(run.run_open_loop, "worker-cpu", "--no-verify-placements",
                               f"--warmup={SETTLING_SECONDS}")
        time.sleep(SETTLING_SECONDS)
        start_cpu_seconds = sum(map(read_process_tree_cpu_seconds, pids))
        time.sleep(run.seconds)
        cpu_seconds = sum(map(read_process_tree_cpu_seconds, pids)) - start_cpu_seconds
    operation_count = load.result()["throughput"] * run.seconds
    return {"worker CPU per operation, us": cpu_seconds * 1e6 / operation_count}


SCENARIOS: Scenarios = {
    "one-client": measure_one_client,
    "peak": lambda run: measure_peak(run, "peak"),
    "pipelined-peak": lambda run: measure_peak(run, "pipelined-peak", "--pipeline=4",
                                               "--connections=1024"),
    "open-loop": measure_open_loop,
    "low-rates": measure_low_rates,
    "worker-cpu": measure_worker_cpu,
}
