"""The parcel mix at 65% of saturation through a fault."""

import time
from pathlib import Path
from typing import Any

from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_command, run_sql

DISK_TEST_MEBIBYTES = 512


def summarize_incident(title: str, report: Any) -> Figures:
    before, incident = report["windows"]["before_fault"], report["windows"]["incident"]
    figures = {"offered operations/s": report["offered_rate"],
               "disruption, s of traffic": report["disruption_seconds"],
               "failed requests": report["windows"]["whole_run"]["all"]["failed_count"],
               "slowest request, ms": incident["all"]["max_ms"],
               "p99 of the worst second, ms": incident["all"]["worst_second_p99_ms"],
               "restore, s": report["restore_seconds"] or 0,
               "copied, MB": report["repairs"]["bytes_copied"] / 1e6,
               "cutover wait p99, ms": report["repairs"]["cutover_wait_p99_ms"],
               "longest cutover wait, ms": report["repairs"]["cutover_wait_max_ms"]}
    for group in (group for group in incident if "affected" in group):
        figures[f"{group} p99 before, ms"] = before[group]["p99_ms"]
        figures[f"{group} p99 during, ms"] = incident[group]["p99_ms"]
    return {f"{title}, {label}": value for label, value in figures.items()}


def measure_write_rate(path: Path) -> float:
    start_time = time.monotonic()
    run_command("dd", "if=/dev/zero", f"of={path}", "bs=1M", f"count={DISK_TEST_MEBIBYTES}",
                "oflag=direct", "conv=fsync")
    seconds = time.monotonic() - start_time
    path.unlink()
    return (DISK_TEST_MEBIBYTES << 20) / seconds


def measure_disk_share(title: str, system: Kintsugi, since: str) -> Figures:
    """Compares the finished repairs with one sequential writer on the disk, after the load."""
    copy_rate = float(run_sql(
        system.urls[0], "SELECT sum(bytes_copied) / extract(epoch FROM max(ended_at) - "
        f"min(started_at)) FROM kintsugi.repairs WHERE phase = 'done' AND started_at > '{since}'"))
    system.wait_for_checkpoints()
    disk_rate = max(measure_write_rate(system.directory / "disk-test") for _ in range(3))
    return {f"{title}, repair rate, MB/s": copy_rate / 1e6,
            f"{title}, idle disk's write rate, MB/s": disk_rate / 1e6,
            f"{title}, repair's share of that, %": 100 * copy_rate / disk_rate}


def measure_fault(run: Run, option: str, name: str, *arguments: str) -> Figures:
    if not isinstance(run.system, Kintsugi):
        return {}
    start_time = run_sql(run.system.urls[0], "SELECT now()")
    title = f"{option} {name}"
    figures = summarize_incident(title, run.run_open_loop(option, f"--{option}", name, *arguments))
    return figures | measure_disk_share(title, run.system, start_time)


def measure_primary_loss(run: Run) -> Figures:
    """Kills the primary coordinator while all clients use the other two."""
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    primary = run_sql(system.urls[0], "SELECT node_name FROM kintsugi.nodes WHERE is_primary")
    urls = [f"--url={node['url']}" for node in system.read_nodes()
            if "url" in node and node["name"] != primary]
    report = run.run_open_loop("kill-primary", *urls, "--kill", primary)
    before, incident = report["windows"]["before_fault"], report["windows"]["incident"]
    figures = {"offered operations/s": report["offered_rate"],
               "disruption, s of traffic": report["disruption_seconds"],
               "failed requests": incident["all"]["failed_count"],
               "slowest request before, ms": before["all"]["max_ms"],
               "slowest request after, ms": incident["all"]["max_ms"],
               "p99 before, ms": before["all"]["p99_ms"],
               "p99 after, ms": incident["all"]["p99_ms"]}
    return {f"kill primary, {label}": value for label, value in figures.items()}


SCENARIOS: Scenarios = {
    "kill-rack": lambda run: measure_fault(run, "kill", "rack-1"),
    "kill-rack-with-scans": lambda run: measure_fault(run, "kill", "rack-1", "--transactions"),
    "pause-rack": lambda run: measure_fault(run, "pause", "rack-1"),
    "kill-primary": measure_primary_loss,
}
