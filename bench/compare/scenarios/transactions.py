"""Transactions of several statements. Each workload ends with checks of its tables."""

from dataclasses import dataclass
from pathlib import Path

from system_run import Figures, Run, Scenarios
from systems import run_sql

WORKLOADS = Path(__file__).parents[1] / "transactions"
PROCESS_COUNT = 3  # One pgbench for each coordinator.
CLIENT_COUNT = 36


@dataclass
class Case:
    label: str
    scripts: list[str]  # File names without ".sql", each with an optional "@WEIGHT".
    client_count: int = CLIENT_COUNT
    isolation_level: str = "read committed"


def run_case(run: Run, directory: Path, case: Case) -> Figures:
    """Runs the scripts, in which a BEGIN gets the case's isolation level."""
    script_arguments = []
    for script in case.scripts:
        name, _, weight = script.partition("@")
        path = Path(f"{run.report_prefix}-{name}.sql")
        path.write_text((directory / f"{name}.sql").read_text().replace(
            "BEGIN;", f"BEGIN ISOLATION LEVEL {case.isolation_level};"))
        script_arguments.append(f"{path}@{weight or 1}")
    process_count = min(PROCESS_COUNT, case.client_count)
    seconds = max(run.seconds // 3, 2)
    start_cpu_seconds = run.system.read_cpu_seconds()
    rate = run.run_pgbench_processes(
        process_count, Path(script_arguments[0]),
        *(f"--file={argument}" for argument in script_arguments[1:]), f"--time={seconds}",
        f"--client={case.client_count // process_count}", "--jobs=2", "--max-tries=100")
    cpu_seconds = run.system.read_cpu_seconds() - start_cpu_seconds
    return {f"{case.label}, /s": rate,
            f"{case.label}, server CPU, us": 1e6 * cpu_seconds / (rate * seconds)}


def load_schema(run: Run, directory: Path) -> None:
    schema = (directory / "schema.sql").read_text().replace(":shard_count", str(run.shard_count))
    for statement in schema.split(";\n"):
        run_sql(run.system.urls[0], statement)


def check_tables(run: Run, directory: Path) -> None:
    """Requires that no query of checks.sql returns a row."""
    for statement in (directory / "checks.sql").read_text().split(";\n"):
        if violations := run_sql(run.system.urls[0], statement).strip():
            raise RuntimeError(f"{statement} returned {violations[:500]}")


def measure_workload(run: Run, name: str, cases: list[Case]) -> Figures:
    directory = WORKLOADS / name
    load_schema(run, directory)
    figures: Figures = {}
    for case in cases:
        figures |= run_case(run, directory, case)
    check_tables(run, directory)
    return figures


def measure_shapes(run: Run) -> Figures:
    return measure_workload(run, "ledger", [
        Case("insert and update", ["deposit"]),
        Case("20 statements", ["twenty_deposits"]),
        Case("transfer between shards", ["transfer"]),
        Case("one tenant with 2 ms pauses, 1 client", ["slow_deposit"], client_count=1),
        Case("one tenant with 2 ms pauses, 33 clients", ["slow_deposit"], client_count=33)])


def measure_isolation_levels(run: Run) -> Figures:
    return measure_workload(run, "ledger", [
        Case("insert and update, REPEATABLE READ", ["deposit"], isolation_level="repeatable read"),
        Case("transfer, SERIALIZABLE", ["transfer"], isolation_level="serializable")])


def measure_orders(run: Run) -> Figures:
    mix = ["new_order@45", "payment@43", "order_status@4", "delivery@4", "stock_level@4"]
    return measure_workload(run, "orders", [Case("order entry", mix)])


def measure_read_write(run: Run) -> Figures:
    return measure_workload(run, "read_write", [Case("14 reads and 4 writes", ["read_write"])])


def measure_scan_mix(run: Run) -> Figures:
    report = run.run_bench("scans", "--transactions")
    return {"mix with transactional scans, operations/s": report["throughput"]}


SCENARIOS: Scenarios = {
    "transaction-shapes": measure_shapes, "isolation-levels": measure_isolation_levels,
    "order-entry": measure_orders, "read-write": measure_read_write, "scan-mix": measure_scan_mix}
