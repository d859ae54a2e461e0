"""Latency and throughput of the parcel mix without faults."""

from system_run import WORKLOAD, Figures, Run, Scenarios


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


SCENARIOS: Scenarios = {
    "one-client": measure_one_client,
    "peak": lambda run: measure_peak(run, "peak"),
    "pipelined-peak": lambda run: measure_peak(run, "pipelined-peak", "--pipeline=4",
                                               "--connections=1024"),
    "open-loop": measure_open_loop,
}
