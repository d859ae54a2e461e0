"""The parcel mix beside continuous backups, and beside the expiry of old events."""

import time

from scenarios.faults import summarize_incident
from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_command, run_sql

TOTALS = ("SELECT (SELECT count(*) || ' ' || sum(event_id % 1000) FROM parcel_events), "
          "count(*), sum(scan_count) FROM parcels")
RESTORE_PORT_OFFSET = 10
EXPIRED_EVENT_COUNT = 1_000_000


def measure_restore(system: Kintsugi, directory: str) -> Figures:
    """Restores the latest point onto half as many workers, and compares the totals."""
    port = int(system.urls[0].rsplit(":", 1)[1].split("/")[0]) + RESTORE_PORT_OFFSET
    target = Kintsugi(system.binary, ["--workers=3"], port, system.cores)
    try:
        start_time = time.monotonic()
        run_sql(target.urls[0], f"SELECT kintsugi.restore_cluster('{directory}')")
        seconds = time.monotonic() - start_time
        actual, expected = (run_sql(cluster.urls[0], TOTALS) for cluster in (target, system))
        if actual != expected:
            raise RuntimeError(f"the restored totals are {actual}, expected {expected}")
    finally:
        target.destroy()
    size_bytes = int(run_sql(system.urls[0], "SELECT sum(size_bytes) FROM kintsugi.shards"))
    return {"cluster restore, s": seconds, "cluster restore, MB": size_bytes / 1e6}


def measure_backup(run: Run, option: str) -> Figures:
    """One backup follows another, so images are written before, during and after the fault."""
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    url, directory = system.urls[0], str(system.directory / "backups")
    run_sql(url, f"SELECT kintsugi.start_backup('{directory}', backup_interval => '1 second')")
    report = run.run_open_loop(f"backup-{option}", f"--{option}", "rack-1")
    run_sql(url, "SELECT kintsugi.wait_for_backup()")
    run_sql(url, "SELECT kintsugi.stop_backup()")
    figures = measure_restore(system, directory)
    run_command(system.binary, "backup", "verify", directory)
    return summarize_incident(f"backup, {option} rack-1", report) | figures


def measure_expiry(run: Run) -> Figures:
    """Runs the same load without expiry, and then with a backlog to delete."""
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    url = system.urls[0]
    count_old = "SELECT count(*) FROM old_events"
    # The load checks its own tables, so the old events get another one on the same shards.
    run_sql(url, "CREATE TABLE old_events (parcel_id bigint PRIMARY KEY, occurred_at timestamptz); "
            "CREATE INDEX ON old_events (occurred_at); SELECT "
            "create_distributed_table('old_events', 'parcel_id', colocate_with => 'parcels')")
    run_sql(url, "INSERT INTO old_events SELECT i, now() - (1 + random()) * interval '90 days' "
            f"FROM generate_series(1, {EXPIRED_EVENT_COUNT}) i")
    system.wait_for_checkpoints()
    reports = {"without": run.run_open_loop("without-expiry")}
    initial_count, start_time = int(run_sql(url, count_old)), time.monotonic()
    run_sql(url, "ALTER TABLE old_events "
            "SET (expire_column = occurred_at, expire_after = '90 days')")
    reports["with"] = run.run_bench("expiry", f"--rate={int(reports['without']['offered_rate'])}")
    run_sql(url, "ALTER TABLE old_events RESET (expire_after)")
    seconds = time.monotonic() - start_time
    figures = {"expired rows/s": (initial_count - int(run_sql(url, count_old))) / seconds}
    for name, report in reports.items():
        for label in ["p50_ms", "p99_ms", "max_ms"]:
            figures[f"{name} expiry, {label}"] = report["windows"]["whole_run"]["all"][label]
    return figures


SCENARIOS: Scenarios = {
    "backup-kill-rack": lambda run: measure_backup(run, "kill"),
    "backup-pause-rack": lambda run: measure_backup(run, "pause"),
    "expiry": measure_expiry,
}
