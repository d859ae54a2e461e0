"""Statement shapes outside the parcel mix, through one coordinator."""

from pathlib import Path

from scenarios.connections import measure_connection_rate
from system_run import WORKLOAD, Figures, Run, Scenarios

SCRIPTS = Path(__file__).resolve().parents[1] / "scripts"


def measure_corners(run: Run) -> Figures:
    clients = ["--client=32", "--jobs=8"]
    read = WORKLOAD / "get_status.sql"
    figures = {
        "simple protocol reads/s": run.run_pgbench(read, *clients, "--protocol=simple"),
        "unnamed statement reads/s": run.run_pgbench(read, *clients, "--protocol=extended"),
        "connections/s of one client": run.run_pgbench(read, "--connect"),
        "connections/s": measure_connection_rate(run),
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
    return figures | {label: run.time_query(sql) for label, sql in queries.items()}


def measure_multi_shard_updates(run: Run) -> Figures:
    return {f"multi-shard updates/s, {client_count} clients": run.run_pgbench(
        SCRIPTS / "multi_shard_update.sql", f"--client={client_count}", "--jobs=2")
        for client_count in (1, 32, 256)}


SCENARIOS: Scenarios = {"corners": measure_corners,
                        "multi-shard-updates": measure_multi_shard_updates}
