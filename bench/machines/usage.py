"""What a machine's cores, disk and network did between two points in time."""

import contextlib
import time
from pathlib import Path

from local_nodes import LocalNode, process_status
from machine import Report

SECTOR_SIZE_BYTES = 512
USER_TIME_FIELD_INDEX = 11
Counters = dict[str, float]


def read_network_counter(name: str) -> int:
    """Returns the counter of the busiest interface, because a tunnel's traffic passes several."""
    values = []
    for path in Path("/sys/class/net").glob("*/"):
        # The interface that delays packets may be removed meanwhile.
        with contextlib.suppress(OSError):
            if path.name != "lo":
                values.append(int((path / "statistics" / name).read_text()))
    return max(values)


def subtract_counters(later: Counters, earlier: Counters) -> Counters:
    return {key: value - earlier.get(key, value) for key, value in later.items()}


def read_machine_counters() -> Counters:
    user, nice, system, idle, io_wait, irq, soft_irq, steal = (
        int(field) / process_status.TICKS_PER_SECOND
        for field in Path("/proc/stat").read_text().split()[1:9])
    disks = [(path.parent / "stat").read_text().split()
             for path in Path("/sys/block").glob("*/device")]
    return {
        "busy_cores": user + nice + system + irq + soft_irq,
        "stolen_cores": steal,
        "idle_cores": idle,
        "disk_wait_cores": io_wait,
        "read_mb_per_second": sum(int(disk[2]) for disk in disks) * SECTOR_SIZE_BYTES / 1e6,
        "write_mb_per_second": sum(int(disk[6]) for disk in disks) * SECTOR_SIZE_BYTES / 1e6,
        "disk_reads_per_second": sum(int(disk[0]) for disk in disks),
        "disk_operations_per_second": sum(int(disk[0]) + int(disk[4]) for disk in disks),
        "sent_mb_per_second": read_network_counter("tx_bytes") / 1e6,
        "sent_packets_per_second": read_network_counter("tx_packets"),
        "received_packets_per_second": read_network_counter("rx_packets"),
    }


class UsageSample:
    def __init__(self, nodes: list[LocalNode]):
        self.time = time.monotonic()
        self.counters = read_machine_counters()
        self.thread_seconds: Counters = {}
        self.user_seconds: Counters = {}
        self.other_process_seconds: Counters = {}  # Such as those of a virtual network.
        node_pids = {str(node.get_pid()) for node in nodes}
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):  # The process has exited.
                if process.name not in node_pids:
                    seconds = process_status.read_cpu_seconds(process)
                    self.other_process_seconds[process.name] = seconds
                    continue
                user_ticks = int(process_status.read_stat_fields(process)[USER_TIME_FIELD_INDEX])
                self.user_seconds[process.name] = user_ticks / process_status.TICKS_PER_SECOND
                for task in (process / "task").iterdir():
                    self.thread_seconds[task.name] = process_status.read_cpu_seconds(task)

    def compute_rates(self, earlier: "UsageSample") -> Counters:
        threads = subtract_counters(self.thread_seconds, earlier.thread_seconds).values()
        others = subtract_counters(self.other_process_seconds, earlier.other_process_seconds)
        user_seconds = subtract_counters(self.user_seconds, earlier.user_seconds).values()
        differences = subtract_counters(self.counters, earlier.counters)
        differences.update(node_cores=sum(threads), busiest_thread_cores=max(threads, default=0),
                           node_user_cores=sum(user_seconds),
                           other_busiest_process_cores=max(others.values()))
        return {key: value / (self.time - earlier.time) for key, value in differences.items()}


def summarize_rates(machines: list[Counters]) -> Report:
    """Returns the mean and the maximum of each rate."""
    return {key: [round(sum(rates[key] for rates in machines) / len(machines), 2),
                  round(max(rates[key] for rates in machines), 2)] for key in machines[0]}
