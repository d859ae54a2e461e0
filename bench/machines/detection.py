"""Steps that compare the failure detection of two binaries, which take turns on the machines."""

import copy
import json
import re
import shutil
import signal
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path

from data_set import load_parcels
from degradation import CONDITIONS
from deployment import erase_cluster, rebalance_cluster, start_cluster
from local_nodes import find_nodes, stop_nodes
from machine import COORDINATOR_PORT_OFFSET, METRICS_PORT_OFFSET, POLL_SECONDS, Machine, Report
from traffic import run_traffic

SHARD_COUNT = 240
RACK_COUNT = 6
LOAD_FRACTION = 0.65
CLIENT_OPTIONS = {"connections": "1024", "threads": "3"}
FAULT_TIMES = {"warmup": "3", "fault_at": "5", "duration": "12", "restore_timeout": "6",
               "request_timeout": "5"}
VICTIMS = {"worker": "worker-{number}", "rack": "rack-{number}", "primary": "primary"}
FAULTS = {
    "silent-rack": {"cut": "rack-{number}"},
    "silent-rack-and-primary": {"cut": "rack-{number}+primary"},
    "rolling-restart": {"degrade": "+".join(f"rack-{index + 1}" for index in range(RACK_COUNT)),
                        "condition": "restart", "duration": "45"},
    **{f"returning-rack-{seconds}s": {"cut": "rack-{number}", "heal_after": str(seconds),
                                      "duration": str(seconds + 20)} for seconds in (10, 120, 600)},
    **{f"{victim}-{condition}": {"degrade": names, "condition": condition}
       for victim, names in VICTIMS.items() for condition in CONDITIONS},
}
DEFAULT_FAULTS = ("silent-rack+silent-rack-and-primary+worker-delay+worker-loss+worker-slow-disk"
                  "+worker-stuck-disk+worker-cpu+rack-delay+primary-delay")
METRICS = {"suspicions": "kintsugi_agreed_suspicions_total",
           "deactivated_placements": "kintsugi_placements_deactivated_total",
           "degraded_shard_ms": "kintsugi_degraded_shard_milliseconds_total"}

IS_BALANCED = ("SELECT max(placement_count) - min(placement_count) <= 4 FROM (SELECT "
               "count(*) FILTER (WHERE placements.state = 'active') AS placement_count "
               "FROM kintsugi.nodes LEFT JOIN kintsugi.placements USING (node_name) "
               "WHERE role = 'worker' GROUP BY node_name) counts")

# Operations/s by the coordinator that the clients avoid.
Rates = dict[str, str]
# Gets the index of the round. Returns figures on the client.
Measurement = Callable[[Machine, Rates, int], Report]


def choose_rate(machine: Machine, rates: Rates, avoid: str = "") -> str:
    if avoid not in rates:
        report = run_traffic(machine, avoid=avoid, duration="10", **CLIENT_OPTIONS)
        throughputs = machine.barrier.gather_values(report and report["throughput"])
        rates[avoid] = f"{LOAD_FRACTION * throughputs[machine.client_host]:.0f}"
    return rates[avoid]


def fetch_metrics_text(machine: Machine) -> str:
    """Returns the metrics of this machine's coordinators."""
    texts = []
    for index, host in enumerate(machine.coordinator_hosts):
        if host == machine.host:
            port = machine.port + COORDINATOR_PORT_OFFSET + index + METRICS_PORT_OFFSET
            with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as response:
                texts.append(response.read().decode())
    return "".join(texts)


def read_metrics(machine: Machine) -> Counter[str]:
    """Returns the sums over the coordinators, without the metrics that the binary lacks."""
    text = "".join(machine.barrier.gather_values(fetch_metrics_text(machine)).values())
    return Counter({name: sum(map(int, values)) for name, metric in METRICS.items()
                    if (values := re.findall(rf"^{metric} (\d+)$", text, re.MULTILINE))})


def summarize_requests(report: Report) -> Report:
    requests = report["windows"].get("incident", report["windows"]["whole_run"])["all"]
    return {"throughput": round(report["throughput"]),
            "disruption_seconds": round(report["disruption_seconds"], 4),
            "slowest_request_ms": round(requests["max_ms"]),
            "failed_requests": report["windows"]["whole_run"]["all"]["failed_count"]}


def restore_balance(machine: Machine) -> None:
    start_cluster(machine, racks=str(RACK_COUNT))
    # A worker that has failed repeatedly gets no placement for a while.
    while machine.is_client and machine.query_rows(IS_BALANCED) != [["t"]]:
        rebalance_cluster(machine)
        time.sleep(POLL_SECONDS)


def measure_fault(name: str, index: int, options: dict[str, str], machine: Machine, rates: Rates,
                  round_index: int) -> Report:
    fault = {key: value.format(number=(round_index + index) % RACK_COUNT + 1)
             for key, value in FAULTS[name].items()}
    avoid = "primary" if "primary" in name else ""
    rate = choose_rate(machine, rates, avoid)
    report = run_traffic(machine, avoid=avoid, rate=rate,
                         **(CLIENT_OPTIONS | FAULT_TIMES | fault | options))
    # A restart ends the suspicion of a slow worker.
    stop_nodes(find_nodes(machine.directory, [fault.get("degrade", "")]), signal.SIGKILL)
    machine.barrier.gather_values()
    restore_balance(machine)
    if report is None:
        return {}
    # The incident ends with the restore, but a slow node stays slow until the end of the run.
    windows = {window: groups["all"] for window, groups in report["windows"].items()}
    slow_count = windows["whole_run"]["slow_count"] - windows["before_fault"]["slow_count"]
    figures = summarize_requests(report)
    if "heal_after" in fault:
        text = (machine.output_directory / report["report_file"]).read_text()
        first_second = int(report["fault_time_seconds"]) + int(fault["heal_after"])
        figures["slow_requests_after_return"] = sum(
            second["all"]["slow_count"] for second in json.loads(text)["seconds"][first_second:])
    return figures | {
        "disruption_seconds": round(max(slow_count / float(rate), report["disruption_seconds"]), 4),
        "healthy_disruption_seconds": round(windows["before_fault"]["slow_count"] / float(rate), 4),
        "restore_seconds": report["restore_seconds"],
        "report_file": report["report_file"]}


def measure_false_suspicion(seconds: str, is_overload: bool, machine: Machine, rates: Rates,
                            _round_index: int) -> Report:
    initial_metrics = read_metrics(machine)
    options = {"connections": "3072"} if is_overload else {"rate": choose_rate(machine, rates)}
    report = run_traffic(machine, duration=seconds, **(CLIENT_OPTIONS | options))
    metrics = read_metrics(machine)
    metrics.subtract(initial_metrics)
    if report is None:
        return {}
    figures = {**summarize_requests(report), **metrics,
               "copied_bytes": report["repairs"]["bytes_copied"]}
    if "degraded_shard_ms" in metrics:
        figures["degraded_percent"] = round(
            100 * metrics["degraded_shard_ms"] / 1000 / (SHARD_COUNT * int(seconds)), 5)
    return figures


def compare_binaries(machine: Machine, measurements: dict[str, Measurement], baseline: str,
                     rounds: str, rate: str) -> Report:
    """Each turn has a new cluster. The client prints each result at once, and returns all."""
    machines = {"baseline": copy.copy(machine)} if baseline else {}
    if baseline and not machine.is_client:
        machines["baseline"].binary = Path(baseline).resolve()
    machines["kintsugi"] = machine
    rates = {"": rate, "primary": rate} if rate else {}
    results: Report = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    for round_index in range(int(rounds)):
        for label, turn in machines.items():
            erase_cluster(turn)
            machine.barrier.gather_values()
            start_cluster(turn, racks=str(RACK_COUNT))
            load_parcels(turn, shards=str(SHARD_COUNT), parcels="400000")
            machine.barrier.gather_values()
            for name, measure in measurements.items():
                figures = measure(turn, rates, round_index)
                if figures:
                    print(json.dumps({"time": time.strftime("%X"), label: name, **figures}),
                          flush=True)
                for figure, value in figures.items():
                    results[name][figure][label].append(value)
            machine.barrier.gather_values()
            for node in find_nodes(machine.directory):
                log_name = time.strftime(f"{node.name}-%Y%m%d-%H%M%S-{label}.log")
                shutil.copy(node.directory / "log", machine.output_directory / log_name)
    return results


def compare_faults(machine: Machine, names: str = DEFAULT_FAULTS, baseline: str = "",
                   rounds: str = "3", rate: str = "", **options: str) -> Report:
    """Erases the cluster. Measures the disruption by each fault of `names`, joined by +:
    silent-rack, silent-rack-and-primary, rolling-restart, returning-rack-10s (or 120s or 600s), or
    worker-, rack- or primary- and a condition of `traffic`. The binary alternates with the one at
    `baseline`. The default `rate` is 65% of the first turn's saturation through the same
    coordinators. It needs 12 workers. Other options go to `traffic`."""
    measurements: dict[str, Measurement] = {name: partial(measure_fault, name, index, options)
                                            for index, name in enumerate(names.split("+"))}
    return compare_binaries(machine, measurements, baseline, rounds, rate)


def compare_false_suspicion(machine: Machine, seconds: str = "1800", overload_seconds: str = "1200",
                            baseline: str = "", rounds: str = "3", rate: str = "") -> Report:
    """Like `faults`, but without one: runs at `rate` for `seconds`, and then saturates the cluster
    with 3,072 connections. Reports the share of the time that shards have one placement."""
    durations = {"load": seconds, "overload": overload_seconds}
    return compare_binaries(
        machine, {name: partial(measure_false_suspicion, duration, name == "overload")
                  for name, duration in durations.items() if int(duration)}, baseline, rounds, rate)
