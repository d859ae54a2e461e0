"""How latency, throughput, memory and disk use develop under sustained load and overload."""

import statistics
import time
from collections.abc import Callable
from typing import Any, TypeVar

from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_command, run_sql
from worker_usage import find_maxima, read_largest_usage, sample_usage

PERIOD_COUNT = 5
# 16 times the requests that saturate the cluster. An open loop would queue them in the client.
OVERLOAD_ARGUMENTS = ["--connections=8192", "--pipeline=8"]
Item = TypeVar("Item")


def split_into_periods(items: list[Item]) -> list[list[Item]]:
    return [items[len(items) * index // PERIOD_COUNT:len(items) * (index + 1) // PERIOD_COUNT]
            for index in range(PERIOD_COUNT)]


def sum_epochs(run: Run) -> int:
    """Every failover raises the sum."""
    return int(run_sql(run.system.urls[0],
                       "SELECT sum(epoch) FROM kintsugi.placements WHERE is_leader"))


def summarize_seconds(seconds: list[Any]) -> Figures:
    latencies_ms = [second["all"]["p99_ms"] for second in seconds if "all" in second]
    completed_counts = [second["completed_count"] for second in seconds]
    return {"operations/s": statistics.mean(completed_counts),
            "operations in the slowest second": min(completed_counts),
            "p99 of the median second, ms": statistics.median(latencies_ms),
            "p99 of the worst second, ms": max(latencies_ms)}


def measure_long_run(run: Run, name: str, generate_load: Callable[..., Any],
                     *arguments: str) -> Figures:
    if not isinstance(run.system, Kintsugi):
        return {}
    initial_epoch_sum = sum_epochs(run)
    thread_count = int(run_command("nproc", cores=run.client_cores))
    with sample_usage(run.system) as samples:
        report = generate_load(name, "--no-verify-placements", f"--threads={thread_count}",
                               *arguments)
    totals = report["windows"]["whole_run"]["all"]
    figures = {"offered operations/s": report["offered_rate"] or 0,
               "server CPU per operation, us": report["server_cpu_us_per_operation"],
               "failed requests": totals["failed_count"],
               "requests over 100 ms": totals["slow_count"],
               "p99, ms": totals["p99_ms"],
               "p99.9, ms": totals["p999_ms"],
               "slowest request, ms": totals["max_ms"],
               "epoch changes": sum_epochs(run) - initial_epoch_sum}
    periods = zip(split_into_periods(report["seconds"]), split_into_periods(samples))
    for number, (seconds, usages) in enumerate(periods, 1):
        sizes = {f"{label}, MB": size for label, size in find_maxima(usages).items()}
        for label, value in (summarize_seconds(seconds) | sizes).items():
            figures[f"{label}, period {number}"] = value
    return {f"{name}, {label}": value for label, value in sorted(figures.items())}


def measure_steady_state(run: Run) -> Figures:
    return measure_long_run(run, "steady-state", run.run_open_loop)


def measure_overload(run: Run) -> Figures:
    return measure_long_run(run, "overload", run.run_bench, *OVERLOAD_ARGUMENTS)


def measure_idle_memory(run: Run) -> Figures:
    if not isinstance(run.system, Kintsugi):
        return {}
    time.sleep(run.seconds)
    return {"idle worker, MB": read_largest_usage(run.system)["memory"]}


SCENARIOS: Scenarios = {
    "steady-state": measure_steady_state,
    "overload": measure_overload,
    "idle-memory": measure_idle_memory,
}
