"""The step that measures the main job's goals in one run, on machines whose hosts withhold CPU
time."""

import contextlib
import copy
import itertools
import json
import re
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from detection import fetch_metrics_text
from generators import run_generators
from local_nodes import find_nodes
from machine import Machine, Report
from packet_filter import PacketFilter
from stolen_time import assign_stolen_shares, steal_cpu_time
from traffic import END_LINE, FAULT_LINE, FIRST_SECOND_LINE

LOST_RACK = "rack-1"
SAMPLE_INTERVAL_SECONDS = 0.1
FAILOVER_SECONDS = 5
# The final check of the writes needs every shard, so the load may continue while the rack returns.
RETURN_SECONDS = 15
TRAFFIC_OPTIONS = {"reference_writes": "4", "connections": "384", "threads": "2", "warmup": "2",
                   "request_timeout": "5", "no_verify_placements": "true", "fault_command": "true"}
METRIC_PATTERN = re.compile(r"^kintsugi_(\w+) (\d+)$", re.MULTILINE)
ELECTION_PATTERN = re.compile(r"^time=(\S+) .*primary elected.* term=(\d+)", re.MULTILINE)
UNAVAILABLE_SHARD_COUNT = f"""
    SELECT (SELECT count(*) FROM kintsugi.shards) - count(DISTINCT shard_id)
    FROM kintsugi.placements JOIN kintsugi.nodes USING (node_name)
    WHERE state = 'active' AND rack <> '{LOST_RACK}'"""

Sample = dict[str, float]


@contextlib.contextmanager
def sample_metrics(machine: Machine) -> Iterator[list[Sample]]:
    """Yields a growing list of the metrics of this machine's coordinator, each with its `time`."""
    samples: list[Sample] = []
    is_stopped = threading.Event()

    def take_samples() -> None:
        while machine.host in machine.coordinator_hosts and not is_stopped.wait(
                SAMPLE_INTERVAL_SECONDS):
            matches = METRIC_PATTERN.findall(fetch_metrics_text(machine))
            samples.append({name: float(value) for name, value in matches} | {"time": time.time()})

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(take_samples)
        try:
            yield samples
        finally:
            is_stopped.set()
    result.result()


def sum_increases(samples: list[Sample]) -> Sample:
    """A binary without witnesses has one copy of each write to a degraded shard."""
    def get_increase(name: str) -> float:
        return samples[-1][name] - samples[0][name] if samples else 0

    degraded_seconds = get_increase("degraded_shard_milliseconds_total") / 1000
    single_copy_seconds = degraded_seconds
    if samples and "shards_without_witness" in samples[0]:
        single_copy_seconds = sum(
            earlier["shards_without_witness"] * (later["time"] - earlier["time"])
            for earlier, later in itertools.pairwise(samples))
    return {"degraded_seconds": degraded_seconds, "single_copy_seconds": single_copy_seconds,
            "deactivated_placements": get_increase("placements_deactivated_total"),
            "suspicions": get_increase("agreed_suspicions_total")}


def list_election_times(machine: Machine) -> list[float]:
    matches = [match for node in find_nodes(machine.directory) if node.role == "coordinator"
               for match in ELECTION_PATTERN.findall((node.directory / "log").read_text())]
    times_by_term = {term: datetime.fromisoformat(text).timestamp()
                     for values in machine.barrier.gather_values(matches).values()
                     for text, term in values}
    return sorted(times_by_term.values())


def list_non_voter_hosts(machine: Machine) -> list[str]:
    hosts = None
    if machine.is_client:
        machine.wait_for_redundancy()
        hosts = [row[0] for row in machine.query_rows(
            "SELECT split_part(address, ':', 1) FROM kintsugi.nodes "
            "WHERE role = 'coordinator' AND NOT is_voter")]
        if not hosts:
            raise RuntimeError("main-job needs a coordinator that does not vote, so at least six")
    return list(machine.barrier.gather_values(hosts)[machine.client_host])


def summarize_traffic(report: Report, cut_seconds: int) -> Report:
    fault_second = int(report["fault_time_seconds"])
    seconds = [second["all"] for second in report["seconds"]]

    def compute_disruption(window: list[Report]) -> float:
        count = sum(second["slow_count"] + second["failed_count"] for second in window)
        return float(count / report["offered_rate"])

    healthy_share = compute_disruption(seconds[:fault_second]) / fault_second
    incident = seconds[fault_second:fault_second + cut_seconds]
    restore_seconds = report["restore_seconds"] or cut_seconds
    return {
        "stall_seconds": max(second["p99_ms"] for second in incident[:FAILOVER_SECONDS]) / 1000,
        "excess_disruption_seconds": compute_disruption(incident) - healthy_share * len(incident),
        "restore_seconds": restore_seconds if restore_seconds < cut_seconds else None,
        "degraded_shards_at_end":
            report["seconds"][fault_second + len(incident) - 1]["degraded_shard_count"],
        "healthy_slow_percent": 100 * healthy_share,
        "healthy_p50_ms": report["windows"]["before_fault"]["all"]["p50_ms"],
        "healthy_p99_ms": report["windows"]["before_fault"]["all"]["p99_ms"],
        "failed_requests": report["windows"]["whole_run"]["all"]["failed_count"],
        "wrong_answers": report["wrong_answer_count"], "lost_writes": report["lost_write_count"]}


def run_main_job(machine: Machine, rate: str, healthy_seconds: str = "30",
                 restore_timeout: str = "30", steal: str = "0.25", seed: str = "1",
                 **options: str) -> Report | None:
    """Runs checked traffic at `rate` with four reference writes a second, through the coordinators
    that do not vote. Each machine's nodes are paused for a mean share `steal` of the time, and the
    slowest one's for 2.8 times that. After `healthy_seconds`, rack-1 and the primary are cut off
    until the restore or `restore_timeout`. Reports the shards without an active placement outside
    the rack 5 s after the cut; the share of the healthy time with one durable copy of a shard's
    writes; the changes of primary in that time; the stall, as the worst p99 of the 5 s after the
    cut; the disruption above the healthy rate; and the restore. Other options go to `kintsugi
    bench`. It needs root."""
    client_hosts = list_non_voter_hosts(machine)
    client = copy.copy(machine)
    client.urls = [url for url, host in zip(machine.urls, machine.coordinator_hosts)
                   if host in client_hosts]
    shares = assign_stolen_shares(machine, float(steal), int(seed), client_hosts)
    is_in_lost_rack = bool(find_nodes(machine.directory, [LOST_RACK]))
    report_file = machine.output_directory / time.strftime("main-job-%Y%m%d-%H%M%S.json")
    options = TRAFFIC_OPTIONS | options | {
        "rate": rate, "fault_at": healthy_seconds,
        "restore_timeout": str(int(restore_timeout) + RETURN_SECONDS),
        "duration": str(int(healthy_seconds) + FAILOVER_SECONDS + 1)}
    packet_filter = PacketFilter(machine)
    times = {}
    is_primary = False
    unavailable_count = 0
    with contextlib.ExitStack() as conditions:
        conditions.enter_context(steal_cpu_time(machine, shares.get(machine.host, 0), int(seed)))
        samples = conditions.enter_context(sample_metrics(machine))
        conditions.callback(packet_filter.accept_packets)
        for prefix in run_generators(client, options, report_file,
                                     [FIRST_SECOND_LINE, FAULT_LINE, END_LINE]):
            machine.barrier.gather_values()
            times[prefix] = time.time()
            if prefix == FAULT_LINE:
                is_primary = bool(samples and samples[-1]["is_primary"])
                if is_primary or is_in_lost_rack:
                    packet_filter.drop_packets()
                    timer = threading.Timer(int(restore_timeout), packet_filter.accept_packets)
                    timer.start()
                    conditions.callback(timer.cancel)
                if machine.is_client:
                    time.sleep(FAILOVER_SECONDS)
                    unavailable_count = int(client.query_rows(UNAVAILABLE_SHARD_COUNT)[0][0])
            elif prefix == END_LINE:
                conditions.close()
    start_time, fault_time = times[FIRST_SECOND_LINE], times[FAULT_LINE]
    sums = sum_increases([sample for sample in samples if start_time < sample["time"] < fault_time])
    all_sums = machine.barrier.gather_values(sums | {"cut_primaries": is_primary}).values()
    totals = {name: sum(values[name] for values in all_sums) for name in [*sums, "cut_primaries"]}
    election_times = [each for each in list_election_times(machine) if each > start_time]
    if not machine.is_client:
        return None
    shard_count = int(client.query_rows("SELECT count(*) FROM kintsugi.shards")[0][0])
    shard_seconds = shard_count * (fault_time - start_time)
    figures = {
        "unavailable_shards": unavailable_count,
        "single_copy_percent": 100 * totals.pop("single_copy_seconds") / shard_seconds,
        "healthy_primary_changes": sum(each < fault_time for each in election_times),
        **summarize_traffic(json.loads(report_file.read_text()), int(restore_timeout)),
        "degraded_percent": 100 * totals.pop("degraded_seconds") / shard_seconds,
        "later_primary_changes": sum(each >= fault_time for each in election_times), **totals}
    return {name: round(value, 4) if value else value for name, value in figures.items()}
