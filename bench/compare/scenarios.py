"""The measurements of a comparison. Each returns figures by name."""

import json
import re
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from systems import REPOSITORY, Kintsugi, System, run_command, run_sql

WORKLOAD = REPOSITORY / "workloads" / "parcel"
SCRIPTS = Path(__file__).resolve().parent / "scripts"
ROWS_PER_PARCEL = 11
Figures = dict[str, float]


@dataclass
class Run:
    """One system in one round."""

    system: System
    shard_count: int
    parcel_count: int
    seconds: int
    client_cores: str
    report_prefix: Path

    def run_bench(self, name: str, *arguments: object) -> Any:
        report_file = Path(f"{self.report_prefix}-{name}.json")
        run_command(REPOSITORY / "build/kintsugi", "bench", *self.system.bench_arguments,
                    "--json", report_file, "--duration", self.seconds, *arguments,
                    cores=self.client_cores)
        return json.loads(report_file.read_text())

    def run_pgbench(self, script: Path, *arguments: object) -> float:
        """Returns transactions per second."""
        output = run_command(
            "pgbench", "--no-vacuum", f"--define=parcel_count={self.parcel_count}",
            f"--file={script}", f"--time={max(self.seconds // 5, 2)}", "--protocol=prepared",
            "--max-tries=10", *arguments, self.system.urls[0], cores=self.client_cores)
        return float(re.findall(r"tps = ([0-9.]+)", output)[0])

    def time_psql(self, sql: str) -> float:
        """Returns the seconds that `sql` takes, without the start of psql and its login."""
        output = run_command("psql", "-XAtq", "--set=ON_ERROR_STOP=1", "--output=/dev/null",
                             "--command=\\timing on", "--command", sql, self.system.urls[0],
                             cores=self.client_cores)
        return float(re.findall(r"Time: ([0-9.]+) ms", output)[0]) / 1000


def measure_load(run: Run) -> Figures:
    start_time = time.monotonic()
    run_command(WORKLOAD / "load_data", run.system.urls[0], run.shard_count, run.parcel_count,
                cores=run.client_cores)
    rate = run.parcel_count * ROWS_PER_PARCEL / (time.monotonic() - start_time)
    run_sql(run.system.urls[0], "ANALYZE")
    if isinstance(run.system, Kintsugi):
        # This also waits for the followers to apply the load.
        run_sql(run.system.urls[0], "SELECT count(*) FROM kintsugi.verify_placements()")
    else:
        run_sql(run.system.urls[0], "CHECKPOINT")
    return {"bulk load, rows/s": rate}


def measure_one_client(run: Run) -> Figures:
    return {"one client, read, ms": 1000 / run.run_pgbench(WORKLOAD / "get_status.sql"),
            "one client, insert, ms": 1000 / run.run_pgbench(WORKLOAD / "insert_event.sql")}


def measure_peak(run: Run) -> Figures:
    report = run.run_bench("peak", "--no-verify-placements")
    return {"peak, operations/s": report["throughput"],
            "peak, server CPU per operation, us": report["server_cpu_us_per_operation"] or 0}


def measure_fault(run: Run, option: str, name: str) -> Figures:
    if not isinstance(run.system, Kintsugi):
        return {}
    report = run.run_bench(option, "--saturation-fraction", 0.65, f"--{option}", name)
    before, incident = report["windows"]["before_fault"], report["windows"]["incident"]
    figures = {"offered operations/s": report["offered_rate"],
               "disruption, s of traffic": report["disruption_seconds"],
               "failed requests": report["windows"]["whole_run"]["all"]["failed_count"],
               "slowest request, ms": incident["all"]["max_ms"],
               "restore, s": report["restore_seconds"] or 0,
               "copied, MB": report["repairs"]["bytes_copied"] / 1e6,
               "longest cutover wait, ms": report["repairs"]["cutover_wait_max_ms"]}
    for group in {"unaffected_reads", "unaffected_writes"} & incident.keys():
        figures[f"{group} p99 before, ms"] = before[group]["p99_ms"]
        figures[f"{group} p99 during, ms"] = incident[group]["p99_ms"]
    return {f"{option} {name}, {label}": value for label, value in figures.items()}


def measure_copy(run: Run) -> Figures:
    """Rebuilds the largest shard's follower on another worker of an idle cluster."""
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    url = system.urls[0]
    shard_id, follower = run_sql(
        url, "SELECT shard_id, node_name FROM kintsugi.shards JOIN kintsugi.placements "
        "USING (shard_id) WHERE NOT is_leader ORDER BY size_bytes DESC LIMIT 1").split("|")
    target = run_sql(
        url, "SELECT min(node_name) FROM kintsugi.nodes WHERE role = 'worker' AND rack NOT IN "
        "(SELECT rack FROM kintsugi.nodes JOIN kintsugi.placements USING (node_name) "
        f"WHERE shard_id = {shard_id})")
    start_cpu_seconds = system.read_cpu_seconds()
    seconds = run.time_psql(f"SELECT kintsugi.deactivate_placement({shard_id}, '{follower}'); "
                            f"SELECT kintsugi.repair_placement({shard_id}, '{target}')")
    cpu_seconds = system.read_cpu_seconds() - start_cpu_seconds
    size_bytes = int(run_sql(url, "SELECT max(bytes_copied) FROM kintsugi.repairs"))
    return {"idle copy, MB": size_bytes / 1e6,
            "idle copy, MB/s": size_bytes / 1e6 / seconds,
            "idle copy, CPU s/GB": cpu_seconds / (size_bytes / 1e9)}


def measure_corners(run: Run) -> Figures:
    """Statement shapes outside the parcel mix, through one coordinator."""
    clients = ["--client=32", "--jobs=8"]
    read = WORKLOAD / "get_status.sql"
    figures = {
        "simple protocol reads/s": run.run_pgbench(read, *clients, "--protocol=simple"),
        "unnamed statement reads/s": run.run_pgbench(read, *clients, "--protocol=extended"),
        "connections/s": run.run_pgbench(read, "--client=8", "--jobs=8", "--connect"),
    }
    for script in sorted(SCRIPTS.glob("*.sql")):
        figures[f"{script.stem}, transactions/s"] = run.run_pgbench(script, *clients)
    queries = {
        "count of events, s": "SELECT count(*) FROM parcel_events",
        "grouped sum of parcels, s":
            "SELECT depot_id, sum(weight_kg), max(updated_at) FROM parcels GROUP BY 1 ORDER BY 1",
        "all parcels as a result, s": "SELECT * FROM parcels",
        "COPY parcels out, s": "COPY parcels TO STDOUT",
    }
    return figures | {label: run.time_psql(sql) for label, sql in queries.items()}


SCENARIOS: dict[str, Callable[[Run], Figures]] = {
    "one-client": measure_one_client,
    "copy": measure_copy,
    "peak": measure_peak,
    "corners": measure_corners,
    "kill-rack": lambda run: measure_fault(run, "kill", "rack-1"),
    "pause-rack": lambda run: measure_fault(run, "pause", "rack-1"),
}
