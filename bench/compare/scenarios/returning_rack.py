"""A rack that is killed under load, and restarts with its disks a minute later."""

import shlex

from scenarios.faults import summarize_incident
from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_sql

ABSENCE_SECONDS = 60
# The time that a 40 GB shard takes. At full speed a small shard is replaced within seconds.
COPY_SECONDS = 180
REPAIR_CONCURRENCY = 4


def measure_returning_rack(run: Run) -> Figures:
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    url = system.urls[0]
    size_bytes = int(run_sql(url, "SELECT max(size_bytes) FROM kintsugi.shards"))
    run_sql(url, f"SELECT kintsugi.set_repair_concurrency({REPAIR_CONCURRENCY})")
    run_sql(url, "SELECT kintsugi.set_repair_bandwidth("
            f"{size_bytes * REPAIR_CONCURRENCY // COPY_SECONDS})")
    start_time = run_sql(url, "SELECT now()")
    pids = [str(node["pid"]) for node in system.read_nodes() if node.get("rack") == "rack-1"]
    restart = shlex.join(["taskset", "--cpu-list", system.cores, str(system.binary),
                          "cluster", "start", "--dir", str(system.directory)])
    report = run.run_open_loop(
        "return-rack", "--fault-command",
        f"kill -KILL {' '.join(pids)} && sleep {ABSENCE_SECONDS} && {restart}")
    figures = {"from restart to restored, s": report["restore_seconds"] - ABSENCE_SECONDS}
    for label, expression in {
            "placements caught up from logs": "count(*) FILTER (WHERE bytes_copied = 0)",
            "placements copied": "count(*) FILTER (WHERE bytes_copied > 0)",
            "copied by finished repairs, MB": "sum(bytes_copied) / 1e6"}.items():
        figures[label] = float(run_sql(
            url, f"SELECT {expression} FROM kintsugi.repairs WHERE phase = 'done' "
            f"AND started_at > '{start_time}'"))
    return summarize_incident("return rack-1", report) | {
        f"return rack-1, {label}": value for label, value in figures.items()}


SCENARIOS: Scenarios = {"return-rack": measure_returning_rack}
