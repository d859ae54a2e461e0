"""The step that leaves the workers' machines little page cache."""

import mmap
import re
import signal
import sys
import time
from pathlib import Path

from local_nodes import LocalNode, stop_nodes
from machine import Machine

POLL_SECONDS = 0.2


def read_available_bytes() -> int:
    return int(re.findall(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[0]) << 10


def limit_memory(machine: Machine, available_mb: str = "") -> None:
    """Occupies all but `available_mb` of the available memory of each worker machine, until `stop`
    or `erase`. Without the option it frees that memory. The machines must have no swap."""
    if machine.host not in machine.worker_hosts:
        return
    node = LocalNode(machine.directory / "ballast-1")
    stop_nodes([node], signal.SIGKILL)
    if not available_mb:
        return
    ready_file = node.directory / "ready"
    ready_file.unlink(missing_ok=True)
    size_bytes = read_available_bytes() - int(available_mb) * 10**6
    node.start_process([sys.executable, str(Path(__file__).resolve()), str(size_bytes)], {})
    while not ready_file.exists():
        time.sleep(POLL_SECONDS)
        if node.get_pid() is None:
            raise RuntimeError(f"could not occupy {size_bytes} bytes: see {node.directory}/log")


def hold_memory(size_bytes: int) -> None:
    Path("/proc/self/oom_score_adj").write_text("1000")
    with mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
        Path("ready").touch()
        signal.pause()


if __name__ == "__main__":
    hold_memory(int(sys.argv[1]))
