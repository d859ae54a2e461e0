"""The step that runs checked load, with or without a fault."""

import contextlib
import copy
import json
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from degradation import CONDITIONS
from local_nodes import find_nodes, signal_nodes
from machine import Machine, Report
from packet_filter import accept_node_packets, drop_node_packets
from timeline import Timeline, record_timeline
from usage import Counters, UsageSample, summarize_rates

DEFAULT_OPTIONS = {"reference_writes": "4", "schema_change_interval": "10"}
# Prefixes of the lines of `kintsugi bench` at which a window begins or ends.
FIRST_SECOND_LINE = "     0 "
FAULT_LINE = "--- "
END_LINE = "Verifying"


def run_bench(machine: Machine, options: dict[str, str], log_file: Path,
              prefixes: list[str]) -> Iterator[str]:
    """Yields each of `prefixes` when the load generator prints a line that starts with it."""
    remaining = list(prefixes)
    is_running = False  # The measurement of saturation is over.
    with log_file.open("w", buffering=1) as log, subprocess.Popen(
            machine.build_bench_command(options), stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT, text=True) as process:
        assert process.stdout is not None
        for line in process.stdout:
            log.write(line)
            is_running |= line.startswith("Running")
            if is_running and remaining and line.startswith(remaining[0]):
                yield remaining.pop(0)
    if process.returncode != 0:
        raise RuntimeError(f"kintsugi bench exited with {process.returncode}: see {log_file}")


def resolve_names(machine: Machine, names: str) -> list[str]:
    primary_name = None
    if machine.is_client:
        machine.wait_for_redundancy()
        [[primary_name]] = machine.query_rows(
            "SELECT node_name FROM kintsugi.nodes WHERE is_primary")
    values = machine.barrier.gather_values(primary_name)
    return names.replace("primary", values[machine.client_host]).split("+")


def exclude_coordinators(machine: Machine, names: list[str]) -> Machine:
    result = copy.copy(machine)
    result.urls = [url for index, url in enumerate(machine.urls)
                   if f"coordinator-{index + 1}" not in names]
    return result


def summarize_usage(machine: Machine, rates: dict[str, Counters]) -> Report:
    groups = {"client": [machine.client_host], "coordinators": machine.coordinator_hosts,
              "workers": [host for host in machine.worker_hosts
                          if host in rates and rates[host]["node_cores"] > 0]}
    return {name: summarize_rates([rates[host] for host in set(hosts) & set(rates)])
            for name, hosts in groups.items()}


def describe_repairs(machine: Machine, start_time: float) -> Report:
    """Returns how many machines sent and received copies, and the bytes of the busiest."""
    report = {}
    for side in ["source", "target"]:
        rows = machine.query_rows(
            f"SELECT sum(bytes_copied) FROM kintsugi.repairs JOIN kintsugi.nodes "
            f"ON node_name = {side}_node_name WHERE started_at > to_timestamp({start_time}) "
            "GROUP BY split_part(address, ':', 1)")
        report[f"{side}_machine_count"] = len(rows)
        report[f"busiest_{side}_bytes"] = max((int(row[0]) for row in rows), default=0)
    return report


def run_traffic(machine: Machine, kill: str = "", pause: str = "", cut: str = "",
                heal_after: str = "", external: str = "", degrade: str = "",
                condition: str = "loss", avoid: str = "", **options: str) -> Report | None:
    """Runs `kintsugi bench` with the options, such as `rate`, `duration` and `fault_at`. The fault
    is `kill`, `pause` or `cut` (all packets are dropped): nodes, racks or `primary`, joined by +.
    A cut ends after `heal_after` seconds. Without that, the nodes are killed after the run. The
    script exits on the machines of `external`, so that you can destroy them during the run.
    The fault `degrade` imposes a `condition` until the run ends: loss or inbound-loss (10%),
    inbound-cut, delay (150 ms), slow-disk (20 writes/s), stuck-disk, cpu, restart (one machine
    every 3 s), or command (KINTSUGI_DEGRADE_COMMAND, and then KINTSUGI_RESTORE_COMMAND).
    Clients do not use the coordinators of `avoid`.
    Reports the mean and maximum usage of the machines in each role, and writes a file for
    timeline.py."""
    nodes = [node for node in find_nodes(machine.directory) if node.role != "ballast"]
    victims = find_nodes(machine.directory, resolve_names(machine, kill or pause or cut))
    is_degraded = bool(find_nodes(machine.directory, resolve_names(machine, degrade)))
    client = exclude_coordinators(machine, resolve_names(machine, avoid))
    if find_nodes(machine.directory, external.split("+")):
        raise SystemExit()
    start_time = time.time()
    report_file = machine.output_directory / time.strftime("traffic-%Y%m%d-%H%M%S.json")
    options = {**DEFAULT_OPTIONS, **options, "json": str(report_file)}
    prefixes, windows = [FIRST_SECOND_LINE, END_LINE], ["whole_run"]
    if kill or pause or cut or degrade:
        options["fault_command"] = "true"  # Each machine signals its own nodes.
        prefixes, windows = [FIRST_SECOND_LINE, FAULT_LINE, END_LINE], ["before_fault", "incident"]

    samples = []
    timelines: dict[str, Timeline] = {}
    conditions = contextlib.ExitStack()
    try:
        for prefix in (run_bench(client, options, report_file.with_suffix(".log"), prefixes)
                       if machine.is_client else prefixes):
            machine.barrier.gather_values()
            if prefix == FIRST_SECOND_LINE:
                timelines = conditions.enter_context(record_timeline(nodes))
            elif prefix == FAULT_LINE and cut and victims:
                drop_node_packets(machine)
                if heal_after:
                    threading.Timer(float(heal_after), accept_node_packets).start()
            elif prefix == FAULT_LINE and is_degraded:
                conditions.enter_context(CONDITIONS[condition](machine))
            elif prefix == FAULT_LINE:
                signal_nodes(victims, signal.SIGKILL if kill else signal.SIGSTOP)
            samples.append(UsageSample(nodes))
    finally:
        conditions.close()
        if not heal_after:
            signal_nodes(victims, signal.SIGKILL)
        if cut and victims:
            accept_node_packets()
    usage = {
        window: summarize_usage(machine, machine.barrier.gather_values(end.compute_rates(start)))
        for window, start, end in zip(windows, samples, samples[1:])}
    for values in machine.barrier.gather_values(timelines).values():
        timelines |= values
    if not machine.is_client:
        return None
    report_file.with_suffix(".timeline").write_text(json.dumps(timelines))
    report: Report = json.loads(report_file.read_text())
    del report["seconds"]
    report["repairs"].update(describe_repairs(machine, start_time))
    return {**report, "usage": usage, "report_file": report_file.name}
