"""The parcel mix on data that exceeds the machine's memory, page cache included.

The scenario occupies all but MEMORY_LIMIT_BYTES of the memory, so run it on a machine without swap
or other work, and give the servers caches that fit.
"""

import mmap
import os

from scenarios.faults import summarize_incident
from system_run import Figures, Run, Scenarios

MEMORY_LIMIT_BYTES = 2 << 30


def occupy_memory() -> mmap.mmap:
    size_bytes = os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE - MEMORY_LIMIT_BYTES
    memory = mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    memory.madvise(mmap.MADV_DONTFORK)
    for offset in range(0, size_bytes, mmap.PAGESIZE):
        memory[offset] = 1
    return memory


def measure_limited_memory(run: Run) -> Figures:
    with occupy_memory():
        peak = run.run_bench("limited-memory-peak", "--no-verify-placements", "--warmup=40")
        open_loop = run.run_open_loop("limited-memory", "--no-verify-placements")
    figures = {"peak operations/s": peak["throughput"],
               "server CPU per operation, us": peak["server_cpu_us_per_operation"] or 0,
               "offered operations/s": open_loop["offered_rate"]}
    for percentile in ("p50", "p99"):
        figures[f"{percentile}, ms"] = open_loop["windows"]["whole_run"]["all"][f"{percentile}_ms"]
    return {f"limited memory, {label}": value for label, value in figures.items()}


def measure_rack_loss(run: Run) -> Figures:
    """A stand-in for the reference scenario, in which the workers share one disk's operations."""
    if not run.system.is_kintsugi:
        return {}
    with occupy_memory():
        report = run.run_open_loop("limited-memory-rack-loss", "--no-verify-placements",
                                   "--warmup=15", "--pause=rack-1")
    return summarize_incident("limited memory, pause rack-1", report)


SCENARIOS: Scenarios = {"limited-memory": measure_limited_memory,
                        "limited-memory-rack-loss": measure_rack_loss}
