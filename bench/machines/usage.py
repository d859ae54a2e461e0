"""What a machine's cores, disk and network did between two points in time."""

import contextlib
import os
import time
from pathlib import Path

from local_nodes import LocalNode
from machine import Report

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_SIZE_BYTES = 512
Counters = dict[str, float]


def read_cpu_seconds(task_directory: Path) -> float:
    fields = (task_directory / "stat").read_text().rsplit(") ", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


class UsageSample:
    def __init__(self, nodes: list[LocalNode]):
        self.time = time.monotonic()
        user, nice, system, _, _, irq, soft_irq, steal = (
            int(field) / TICKS_PER_SECOND for field in Path("/proc/stat").read_text().split()[1:9])
        disks = [(path.parent / "stat").read_text().split()
                 for path in Path("/sys/block").glob("*/device")]
        self.counters: Counters = {
            "busy_cores": user + nice + system + irq + soft_irq,
            "stolen_cores": steal,
            "read_mb_per_second": sum(int(disk[2]) for disk in disks) * SECTOR_SIZE_BYTES / 1e6,
            "write_mb_per_second": sum(int(disk[6]) for disk in disks) * SECTOR_SIZE_BYTES / 1e6,
            "disk_operations_per_second": sum(int(disk[0]) + int(disk[4]) for disk in disks),
            "sent_mb_per_second": sum(
                int((path.parent / "statistics/tx_bytes").read_text())
                for path in Path("/sys/class/net").glob("*/device")) / 1e6,
        }
        self.thread_seconds: Counters = {}
        for node in nodes:
            with contextlib.suppress(OSError):  # The node is not running.
                for task in Path(f"/proc/{node.get_pid()}/task").iterdir():
                    self.thread_seconds[task.name] = read_cpu_seconds(task)

    def compute_rates(self, earlier: "UsageSample") -> Counters:
        threads = [seconds - earlier.thread_seconds.get(thread_id, 0)
                   for thread_id, seconds in self.thread_seconds.items()]
        differences = {key: value - earlier.counters[key] for key, value in self.counters.items()}
        differences.update(node_cores=sum(threads), busiest_thread_cores=max(threads, default=0))
        return {key: value / (self.time - earlier.time) for key, value in differences.items()}


def summarize_rates(machines: list[Counters]) -> Report:
    """Returns the mean and the maximum of each rate."""
    return {key: [round(sum(rates[key] for rates in machines) / len(machines), 2),
                  round(max(rates[key] for rates in machines), 2)] for key in machines[0]}
