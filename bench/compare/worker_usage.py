"""Samples the memory and disk space that the workers of a local cluster use."""

import contextlib
import json
import re
import threading
from collections.abc import Iterator
from pathlib import Path

from systems import Kintsugi

SAMPLE_INTERVAL_SECONDS = 1
# Sizes in MB by name.
Usage = dict[str, float]


def sum_file_sizes(directory: Path, pattern: str) -> int:
    size_bytes = 0
    for path in directory.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes


def read_worker_usage(pid: int, data_directory: Path) -> Usage:
    status = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text()))
    sizes = {"memory": int(status["VmRSS"]) * 1024,
             "peak memory": int(status["VmHWM"]) * 1024,
             "log": sum_file_sizes(data_directory, "log/*.log"),
             "redo": sum_file_sizes(data_directory, "shards/*.redo")
             + sum_file_sizes(data_directory, "shards/*.tmp"),
             "data": sum_file_sizes(data_directory, "shards/*.db")}
    return {name: size_bytes / 1e6 for name, size_bytes in sizes.items()}


def find_maxima(samples: list[Usage]) -> Usage:
    return {name: max(sample[name] for sample in samples) for name in samples[0]}


def read_largest_usage(system: Kintsugi) -> Usage:
    """Returns the maximum of each size over all workers."""
    nodes = json.loads((system.directory / "cluster.json").read_text())["nodes"]
    return find_maxima([read_worker_usage(node["pid"], Path(node["data_directory"]))
                        for node in nodes if "url" not in node])


@contextlib.contextmanager
def sample_usage(system: Kintsugi) -> Iterator[list[Usage]]:
    """Yields a list that receives read_largest_usage() every second until the block ends."""
    samples: list[Usage] = []
    has_ended = threading.Event()

    def collect_samples() -> None:
        while not has_ended.wait(SAMPLE_INTERVAL_SECONDS):
            samples.append(read_largest_usage(system))

    thread = threading.Thread(target=collect_samples)
    thread.start()
    try:
        yield samples
    finally:
        has_ended.set()
        thread.join()
