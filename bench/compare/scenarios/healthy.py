"""Latency and throughput of the parcel mix without faults."""

from system_run import WORKLOAD, Figures, Run, Scenarios


def measure_one_client(run: Run) -> Figures:
    return {"one client, read, ms": 1000 / run.run_pgbench(WORKLOAD / "get_status.sql"),
            "one client, insert, ms": 1000 / run.run_pgbench(WORKLOAD / "insert_event.sql")}


def measure_peak(run: Run) -> Figures:
    report = run.run_bench("peak", "--no-verify-placements")
    return {"peak, operations/s": report["throughput"],
            "peak, server CPU per operation, us": report["server_cpu_us_per_operation"] or 0}


SCENARIOS: Scenarios = {"one-client": measure_one_client, "peak": measure_peak}
