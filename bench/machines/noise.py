"""The step that runs traffic while machines pause, and delay or lose packets, in seeded bursts."""

import contextlib
import random
import re
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from degradation import Condition, limit_cpu, lose_packets, pause_nodes
from detection import read_metrics, summarize_requests
from local_nodes import find_nodes
from machine import Machine, Report
from packet_delay import delay_packets
from traffic import run_traffic

# Ranges of log-uniform distributions.
PAUSE_SECONDS = (0.05, 0.5)
NETWORK_BURST_SECONDS = (0.2, 1.5)
DELAY_SECONDS = (0.01, 0.15)
LOSS_PERCENT = (2, 20)
ACTIVATION_PATTERN = re.compile(r"shard_id=(\d+) worker=(\S+) state=active")
ACTIVE_PLACEMENTS = "SELECT shard_id, node_name FROM kintsugi.placements WHERE state = 'active'"
CUT_TIMES = {"warmup": "2", "fault_at": "5", "duration": "10", "restore_timeout": "60",
             "request_timeout": "5"}


@dataclass
class Burst:
    host: str
    start_seconds: float
    duration_seconds: float
    condition: Condition


def draw_bursts(seed: int, hosts: list[str], interval_seconds: float) -> Iterator[Burst]:
    """Yields the bursts of all `hosts` by start time. `interval_seconds` is the mean for each."""
    generator = random.Random(seed)

    def draw_value(bounds: tuple[float, float]) -> float:
        return float(bounds[0] * (bounds[1] / bounds[0]) ** generator.random())

    start_seconds = 0.0
    while True:
        start_seconds += generator.expovariate(len(hosts) / interval_seconds)
        kinds: list[tuple[tuple[float, float], Condition]] = [
            (PAUSE_SECONDS, pause_nodes),
            (NETWORK_BURST_SECONDS,
             partial(delay_packets, delay_seconds=draw_value(DELAY_SECONDS))),
            (NETWORK_BURST_SECONDS, partial(lose_packets, percent=draw_value(LOSS_PERCENT)))]
        bounds, condition = generator.choice(kinds)
        yield Burst(generator.choice(hosts), start_seconds, draw_value(bounds), condition)


@contextlib.contextmanager
def impose_bursts(machine: Machine, seed: int, interval_seconds: float) -> Iterator[None]:
    hosts = sorted({*machine.coordinator_hosts, *machine.worker_hosts})
    is_stopped = threading.Event()
    start_time = time.monotonic()

    def run_bursts() -> None:
        for burst in draw_bursts(seed, hosts, interval_seconds):
            if is_stopped.wait(start_time + burst.start_seconds - time.monotonic()):
                return
            if burst.host == machine.host:
                with burst.condition(machine):
                    time.sleep(burst.duration_seconds)

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(run_bursts)
        try:
            yield
        finally:
            is_stopped.set()
    result.result()


def read_coordinator_logs(machine: Machine, pattern: re.Pattern[str]) -> set[tuple[str, ...]]:
    """Returns the groups of all matches of `pattern`, on every machine."""
    matches = [match.groups() for node in find_nodes(machine.directory)
               if node.role == "coordinator"
               for match in pattern.finditer((node.directory / "log").read_text())]
    return {tuple(groups) for values in machine.barrier.gather_values(matches).values()
            for groups in values}


def count_elections(machine: Machine) -> int:
    return len(read_coordinator_logs(machine, re.compile(r"primary elected.* term=(\d+)")))


def measure_without_fault(machine: Machine, options: dict[str, str]) -> Report:
    rows = machine.query_rows(ACTIVE_PLACEMENTS) if machine.is_client else []
    known_placements = read_coordinator_logs(machine, ACTIVATION_PATTERN)
    known_placements.update(tuple(row) for row in rows)
    initial_election_count = count_elections(machine)
    initial_metrics = read_metrics(machine)
    start_time = time.monotonic()
    report = run_traffic(machine, **options)
    metrics = read_metrics(machine)
    shard_seconds = len({row[0] for row in rows}) * (time.monotonic() - start_time)
    metrics.subtract(initial_metrics)
    new_placements = read_coordinator_logs(machine, ACTIVATION_PATTERN) - known_placements
    election_count = count_elections(machine) - initial_election_count
    if report is None:
        return {}
    return {"needless_rebuilds": len(new_placements),
            "degraded_percent": round(metrics["degraded_shard_ms"] / 10 / shard_seconds, 5),
            "primary_changes": election_count, **summarize_requests(report), **metrics}


def measure_cut(machine: Machine, cut: str, options: dict[str, str]) -> Report:
    avoid = "primary" if "primary" in cut else ""
    report = run_traffic(machine, cut=cut, avoid=avoid, heal_after=CUT_TIMES["restore_timeout"],
                         **(options | CUT_TIMES))
    if report is None:
        return {}
    return {**summarize_requests(report), "restore_seconds": report["restore_seconds"]}


def run_noise(machine: Machine, seed: str = "1", burst_interval: str = "20", loss: str = "0",
              slow_cores: str = "", slow_delay_ms: str = "", cut: str = "",
              **options: str) -> Report:
    """Runs `traffic` with the options, while each worker and coordinator machine has a burst every
    `burst_interval` seconds on average (0: never): a pause of 50 to 500 ms, or 0.2 to 1.5 s with
    10 to 150 ms of delay or 2 to 20% of packet loss. Each also loses `loss` percent of the packets
    that it receives from other nodes. The last worker machine gets a CPU quota of `slow_cores`, and
    delays its packets by `slow_delay_ms`. No node fails, so each rebuild counts as needless. A
    second run then cuts `cut` off during the same noise, until the restore or for 60 s. It needs
    root."""
    options = {"schema_change_interval": "0", **options}
    with contextlib.ExitStack() as conditions:
        if float(burst_interval):
            conditions.enter_context(impose_bursts(machine, int(seed), float(burst_interval)))
        if float(loss) and machine.host not in machine.client_hosts:
            conditions.enter_context(
                lose_packets(machine, float(loss), ("input",), spares_clients=True))
        if slow_cores and machine.host == machine.worker_hosts[-1]:
            conditions.enter_context(limit_cpu(machine, float(slow_cores)))
        if slow_delay_ms and machine.host == machine.worker_hosts[-1]:
            conditions.enter_context(delay_packets(machine, float(slow_delay_ms) / 1000))
        report = measure_without_fault(machine, options)
        if cut:
            report["cut"] = measure_cut(machine, cut, options)
    return report
