"""The step that runs checked load, with or without a fault."""

import collections
import contextlib
import copy
import json
import signal
import threading
import time

from degradation import CONDITIONS
from generators import run_generators
from local_nodes import find_nodes, signal_nodes
from machine import Machine, Report
from packet_filter import PacketFilter
from timeline import Timeline, record_timeline
from usage import Counters, UsageSample, summarize_rates

DEFAULT_OPTIONS = {"reference_writes": "4", "schema_change_interval": "10"}
# Prefixes of the lines of `kintsugi bench` at which a window begins or ends.
FIRST_SECOND_LINE = "     0 "
FAULT_LINE = "--- "
END_LINE = "Verifying"
NAME_QUERIES = {
    "primary": "SELECT node_name FROM kintsugi.nodes WHERE is_primary",
    "primary-zone": "SELECT node_name FROM kintsugi.nodes "
                    "WHERE zone = (SELECT zone FROM kintsugi.nodes WHERE is_primary)"}


def resolve_names(machine: Machine, names: str) -> list[str]:
    resolved_names = []
    if machine.is_client:
        machine.wait_for_redundancy()
        for name in names.split("+"):
            resolved_names += ([row[0] for row in machine.query_rows(NAME_QUERIES[name])]
                               if name in NAME_QUERIES else [name])
    return list(machine.barrier.gather_values(resolved_names)[machine.client_host])


def select_coordinators(machine: Machine, count: int, excluded_names: list[str],
                        victim_names: list[str]) -> Machine:
    """The generator's monitoring and checks use the first and the last URL without a short timeout,
    so those of `victim_names` go between them. Each --client starts with another URL."""
    urls = {f"coordinator-{index + 1}": url for index, url in enumerate(machine.urls[:count])}
    names = [name for name in urls if name not in excluded_names]
    result = copy.copy(machine)
    survivors = collections.deque(urls[name] for name in names if name not in victim_names)
    if len(machine.client_hosts) > 1 and machine.host in machine.client_hosts:
        survivors.rotate(machine.client_hosts.index(machine.host) + 1)
    result.urls = list(survivors)
    result.urls[1:1] = [urls[name] for name in names if name in victim_names]
    return result


def summarize_usage(machine: Machine, rates: dict[str, Counters]) -> Report:
    groups = {"client": machine.client_hosts, "coordinators": machine.coordinator_hosts,
              "workers": [host for host in machine.worker_hosts
                          if host in rates and rates[host]["node_cores"] > 0]}
    return {name: summarize_rates([rates[host] for host in set(hosts) & set(rates)])
            for name, hosts in groups.items() if hosts}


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
                condition: str = "loss", avoid: str = "", coordinators: str = "",
                **options: str) -> Report | None:
    """Runs `kintsugi bench` with the options, such as `rate`, `duration` and `fault_at`. The fault
    is `kill`, `pause` or `cut` (all packets are dropped): nodes, racks, `primary` or
    `primary-zone`, joined by +. A cut ends after `heal_after` seconds. Without that, the nodes are
    killed after the run. The script exits on the machines of `external`, so that you can destroy
    them during the run.
    The fault `degrade` imposes a `condition` until the run ends: loss or inbound-loss (10%),
    inbound-cut, delay (150 ms), slow-disk (20 writes/s), stuck-disk, cpu, restart (one machine
    every 3 s), or command (KINTSUGI_DEGRADE_COMMAND, and then KINTSUGI_RESTORE_COMMAND).
    Clients use the first `coordinators` coordinators (by default all), except those of `avoid`.
    `rate` is for all --client machines together, and `connections` for each.
    Reports the mean and maximum usage of the machines in each role, and writes a file for
    timeline.py."""
    nodes = [node for node in find_nodes(machine.directory) if node.role != "ballast"]
    victim_names = resolve_names(machine, kill or pause or cut)
    victims = find_nodes(machine.directory, victim_names)
    is_degraded = bool(find_nodes(machine.directory, resolve_names(machine, degrade)))
    client = select_coordinators(machine, int(coordinators or len(machine.urls)),
                                 resolve_names(machine, avoid), victim_names)
    if find_nodes(machine.directory, external.split("+")):
        raise SystemExit()
    start_time = time.time()
    report_file = machine.output_directory / time.strftime("traffic-%Y%m%d-%H%M%S.json")
    options = {**DEFAULT_OPTIONS, **options}
    prefixes, windows = [FIRST_SECOND_LINE, END_LINE], ["whole_run"]
    if kill or pause or cut or degrade:
        options["fault_command"] = "true"  # Each machine signals its own nodes.
        prefixes, windows = [FIRST_SECOND_LINE, FAULT_LINE, END_LINE], ["before_fault", "incident"]

    samples = []
    timelines: dict[str, Timeline] = {}
    conditions = contextlib.ExitStack()
    packet_filter = PacketFilter(machine)
    try:
        for prefix in run_generators(client, options, report_file, prefixes):
            machine.barrier.gather_values()
            if prefix == FIRST_SECOND_LINE:
                timelines = conditions.enter_context(record_timeline(nodes))
            elif prefix == FAULT_LINE and cut and victims:
                packet_filter.drop_packets()
                print(json.dumps({"cut_at": time.time()}), flush=True)  # To align the nodes' logs.
                if heal_after:
                    timer = threading.Timer(float(heal_after), packet_filter.accept_packets)
                    timer.start()
                    conditions.callback(timer.cancel)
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
            packet_filter.accept_packets()
    usage = {
        window: summarize_usage(machine, machine.barrier.gather_values(end.compute_rates(start)))
        for window, start, end in zip(windows, samples, samples[1:])}
    for values in machine.barrier.gather_values(timelines, should_broadcast=False).values():
        timelines |= values
    if not machine.is_client:
        return None
    report_file.with_suffix(".timeline").write_text(json.dumps(timelines))
    report: Report = json.loads(report_file.read_text())
    del report["seconds"]
    report["repairs"].update(describe_repairs(machine, start_time))
    return {**report, "usage": usage, "report_file": report_file.name}
