"""A rack that is killed under load, and restarts with its disks a minute later."""

import shlex

from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_sql

ABSENCE_SECONDS = 60
CATCH_UP_TIMEOUT_SECONDS = 300
# The time that the copy of a 40 GB shard takes.
SLOW_COPY_SECONDS = 180
RACK_WORKERS = "(SELECT node_name FROM kintsugi.nodes WHERE rack = 'rack-1')"
COUNT_PLACEMENTS = ("SELECT count(*) FROM kintsugi.placements "
                    f"WHERE state = 'active' AND node_name IN {RACK_WORKERS}")


def format_fault_command(system: Kintsugi) -> str:
    """The command ends when the rack has all its placements again, and the load lasts as long."""
    url = system.urls[0]
    pids = [str(node["pid"]) for node in system.read_nodes() if node.get("rack") == "rack-1"]
    restart = shlex.join(["taskset", "--cpu-list", system.cores, str(system.binary),
                          "cluster", "start", "--dir", str(system.directory)])
    count = shlex.join(["psql", "-XAtq", "--command", COUNT_PLACEMENTS, url])
    wait = f"until [ $({count}) = {run_sql(url, COUNT_PLACEMENTS)} ]; do sleep 0.5; done"
    return (f"kill -KILL {' '.join(pids)} && sleep {ABSENCE_SECONDS} && {restart} && "
            f"timeout {CATCH_UP_TIMEOUT_SECONDS} sh -c {shlex.quote(wait)}")


def measure_returning_rack(run: Run, name: str, slows_copies: bool) -> Figures:
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    url = system.urls[0]
    size_bytes = int(run_sql(url, "SELECT max(size_bytes) FROM kintsugi.shards"))
    concurrency = int(run_sql(url, "SELECT concurrency FROM kintsugi.get_repair_settings()"))
    bytes_per_second = size_bytes * concurrency // SLOW_COPY_SECONDS if slows_copies else 0
    run_sql(url, f"SELECT kintsugi.set_repair_bandwidth({bytes_per_second})")
    start_time = run_sql(url, "SELECT now()")
    report = run.run_open_loop(name, "--fault-command", format_fault_command(system))
    requests = report["windows"]["whole_run"]["all"]
    figures = {"offered operations/s": report["offered_rate"],
               "failed requests": requests["failed_count"],
               "requests over 100 ms, s of traffic":
                   requests["slow_count"] / report["offered_rate"],
               "copied to all workers, MB": report["repairs"]["bytes_copied"] / 1e6}
    for label, expression in {
            "placements caught up from logs": "count(*) FILTER (WHERE bytes_copied = 0)",
            "placements copied": "count(*) FILTER (WHERE bytes_copied > 0)",
            "copied to the rack, bytes": "sum(bytes_copied)",
            "catch-up, s": "extract(epoch FROM max(ended_at) - min(started_at))"}.items():
        figures[label] = float(run_sql(
            url, f"SELECT {expression} FROM kintsugi.repairs WHERE phase = 'done' "
            f"AND started_at > '{start_time}' AND target_node_name IN {RACK_WORKERS}"))
    return {f"{name}, {label}": value for label, value in figures.items()}


SCENARIOS: Scenarios = {
    "return-rack": lambda run: measure_returning_rack(run, "return-rack", slows_copies=False),
    "return-rack-during-copy":
        lambda run: measure_returning_rack(run, "return-rack-during-copy", slows_copies=True),
}
