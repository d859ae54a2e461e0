"""The parcel mix at 65% of saturation through a fault."""

from typing import Any

from system_run import Figures, Run, Scenarios
from systems import Kintsugi


def summarize_incident(title: str, report: Any) -> Figures:
    before, incident = report["windows"]["before_fault"], report["windows"]["incident"]
    figures = {"offered operations/s": report["offered_rate"],
               "disruption, s of traffic": report["disruption_seconds"],
               "failed requests": report["windows"]["whole_run"]["all"]["failed_count"],
               "slowest request, ms": incident["all"]["max_ms"],
               "restore, s": report["restore_seconds"] or 0,
               "copied, MB": report["repairs"]["bytes_copied"] / 1e6,
               "longest cutover wait, ms": report["repairs"]["cutover_wait_max_ms"]}
    for group in sorted({"unaffected_reads", "unaffected_writes"} & incident.keys()):
        figures[f"{group} p99 before, ms"] = before[group]["p99_ms"]
        figures[f"{group} p99 during, ms"] = incident[group]["p99_ms"]
    return {f"{title}, {label}": value for label, value in figures.items()}


def measure_fault(run: Run, option: str, name: str) -> Figures:
    if not isinstance(run.system, Kintsugi):
        return {}
    return summarize_incident(f"{option} {name}", run.run_open_loop(option, f"--{option}", name))


SCENARIOS: Scenarios = {
    "kill-rack": lambda run: measure_fault(run, "kill", "rack-1"),
    "pause-rack": lambda run: measure_fault(run, "pause", "rack-1"),
}
