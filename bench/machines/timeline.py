#!/usr/bin/python3
"""Each machine's resource usage in each second of a `traffic` step. As a command, prints the means
of a timeline file by node for each range of seconds, or one column by node and second."""

import argparse
import collections
import contextlib
import json
import statistics
import threading
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from local_nodes import LocalNode
from usage import Counters, read_machine_counters, subtract_counters

# Columns, with the source of each and the factor that gives it a few significant digits.
MACHINE_COLUMNS = {
    "busy%": ("busy_cores", 100), "steal%": ("stolen_cores", 100),
    "reads": ("disk_reads_per_second", 1), "disk_ops": ("disk_operations_per_second", 1),
    "write_mb": ("write_mb_per_second", 1), "sent_mb": ("sent_mb_per_second", 1),
    "packets": ("sent_packets_per_second", 1)}
COUNTER_COLUMNS = {
    "requests": ("kintsugi_worker_requests_total", 1),
    "iterations": ("kintsugi_event_loop_iterations_total", 1),
    "copy_mb": ("kintsugi_repair_sent_bytes_total", 1e-6)}
GAUGE_COLUMNS = {
    "delay_us": "kintsugi_scheduler_loop_delay_us", "limit%": "kintsugi_scheduler_thread_percent",
    "limit_ops": "kintsugi_scheduler_disk_operations_per_second",
    "leaders": "kintsugi_worker_leaders", "limit_bytes": "kintsugi_scheduler_disk_bytes_per_second"}
NANOSECONDS_PER_PERCENT = 1e7

Timeline = list[Counters]


def read_metrics(node: LocalNode) -> Counters:
    address = tomllib.loads(node.config_file.read_text())["metrics_listen_address"]
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=0.5) as response:
        lines = response.read().decode().splitlines()
    return {line.split()[0]: float(line.split()[-1]) for line in lines if not line.startswith("#")}


def read_thread_counters(node: LocalNode) -> Counters:
    """Returns CPU time by thread name, and the time for which the busiest waited for a core."""
    counters: Counters = collections.defaultdict(float)
    busiest = (0.0, 0.0)
    for task in Path(f"/proc/{node.get_pid()}/task").iterdir():
        running, waiting = (int(field) / NANOSECONDS_PER_PERCENT
                            for field in (task / "schedstat").read_text().split()[:2])
        counters["node%"] += running
        counters[(task / "comm").read_text().strip() + "%"] += running
        busiest = max(busiest, (running, waiting))
    return {**counters, "wait%": busiest[1]}


def sample_seconds(node: LocalNode, timeline: Timeline, is_stopping: threading.Event) -> None:
    start_time = time.monotonic()
    previous: Counters = {}
    while not is_stopping.wait(start_time + len(timeline) - time.monotonic()):
        timeline.append({})
        with contextlib.suppress(OSError):  # The node is down, paused or cut off.
            metrics, machine = read_metrics(node), read_machine_counters()
            counters = {"time": time.monotonic(), **read_thread_counters(node)}
            for column, (name, factor) in (MACHINE_COLUMNS | COUNTER_COLUMNS).items():
                counters[column] = (machine | metrics).get(name, 0) * factor
            differences, previous = subtract_counters(counters, previous), counters
            if seconds := differences.pop("time"):
                timeline[-1] = {column: round(value / seconds, 1)
                                for column, value in differences.items()}
                timeline[-1] |= {column: metrics.get(name, 0)
                                 for column, name in GAUGE_COLUMNS.items()}


@contextlib.contextmanager
def record_timeline(nodes: list[LocalNode]) -> Iterator[dict[str, Timeline]]:
    """Samples the machine's only node. Gives no timeline for a machine with none or several."""
    if len(nodes) != 1:
        yield {}
        return
    timeline: Timeline = []
    is_stopping = threading.Event()
    thread = threading.Thread(target=sample_seconds, args=(nodes[0], timeline, is_stopping))
    thread.start()
    try:
        yield {nodes[0].name: timeline}
    finally:
        is_stopping.set()
        thread.join()


def print_table(title: str, rows: dict[str, Counters]) -> None:
    """Omits columns in which all values are below 1."""
    columns = dict.fromkeys(column for row in rows.values() for column in row if row[column] >= 1)
    widths = {column: max(len(column), *(len(f"{row.get(column, 0):.0f}") for row in rows.values()))
              for column in columns}
    name_width = max(map(len, [title, *rows]))
    print(title.ljust(name_width), *(column.rjust(width) for column, width in widths.items()))
    for name, row in rows.items():
        print(name.ljust(name_width),
              *(f"{row.get(column, 0):{width}.0f}" for column, width in widths.items()))


def compute_means(seconds: Timeline) -> Counters:
    seconds = [second for second in seconds if second]
    return {column: statistics.fmean(second.get(column, 0) for second in seconds)
            for column in (seconds[-1] if seconds else {})}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("ranges", nargs="+", metavar="FIRST:END[:COLUMN]")
    parser.add_argument("--role", default="worker")
    arguments = parser.parse_args()
    timelines = {name.split("-")[1]: timeline
                 for name, timeline in json.loads(arguments.file.read_text()).items()
                 if name.startswith(arguments.role)}
    names = sorted(timelines, key=int)
    for text in arguments.ranges:
        first, end, *columns = text.split(":")
        seconds = {name: timelines[name][int(first):int(end)] for name in names}
        rows: dict[str, Counters] = collections.defaultdict(dict)
        for name in names:
            if not columns:
                rows[name] = compute_means(seconds[name])
                continue
            for index, second in enumerate(seconds[name], int(first)):
                rows[str(index)][name] = second.get(columns[0], 0)
        print_table(text, rows)


if __name__ == "__main__":
    main()
