"""Makes this machine's nodes slow."""

import contextlib
import os
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path

from local_nodes import find_nodes, signal_nodes, stop_nodes
from machine import Machine
from packet_delay import delay_packets
from packet_filter import PacketFilter

BUSY_PROCESSES_PER_CORE = 16
RESTART_INTERVAL_SECONDS = 3
QUOTA_PERIOD_SECONDS = 0.02
BLOCK_CGROUP = Path("/sys/fs/cgroup/blkio/kintsugi-bench")

Condition = Callable[[Machine], AbstractContextManager[None]]


@contextlib.contextmanager
def lose_packets(machine: Machine, percent: float, hooks: tuple[str, ...] = ("input", "output"),
                 spares_clients: bool = False) -> Iterator[None]:
    packet_filter = PacketFilter(machine)
    packet_filter.drop_packets(percent, hooks, spares_clients)
    try:
        yield
    finally:
        packet_filter.accept_packets()


@contextlib.contextmanager
def pause_nodes(machine: Machine) -> Iterator[None]:
    nodes = find_nodes(machine.directory)
    signal_nodes(nodes, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_nodes(nodes, signal.SIGCONT)


@contextlib.contextmanager
def limit_cpu(machine: Machine, core_count: float) -> Iterator[None]:
    """Pauses the nodes whenever they exceed that quota, so they are slow only under load."""
    is_stopped = threading.Event()
    # The clocks of clock_getcpuclockid(3).
    clock_ids = [~pid << 3 | 2 for node in find_nodes(machine.directory) if (pid := node.get_pid())]

    def enforce_quota() -> None:
        used_seconds = sum(map(time.clock_gettime, clock_ids))
        while not is_stopped.wait(QUOTA_PERIOD_SECONDS):
            previous_seconds, used_seconds = used_seconds, sum(map(time.clock_gettime, clock_ids))
            debt_seconds = (used_seconds - previous_seconds) / core_count - QUOTA_PERIOD_SECONDS
            if debt_seconds > 0:
                with pause_nodes(machine):
                    is_stopped.wait(debt_seconds)

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(enforce_quota)
        try:
            yield
        finally:
            is_stopped.set()
    result.result()


@contextlib.contextmanager
def starve_cpu(_machine: Machine) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for _ in range(BUSY_PROCESSES_PER_CORE * len(os.sched_getaffinity(0))):
            # The kernel may share the cores between sessions rather than processes.
            process = subprocess.Popen(["sha1sum", "/dev/zero"], start_new_session=True)
            stack.callback(stack.enter_context(process).kill)
        yield


@contextlib.contextmanager
def throttle_disk(machine: Machine, limit_name: str, limit: int) -> Iterator[None]:
    """Needs version 1 of cgroups, and a file system on a whole disk."""
    device = machine.directory.stat().st_dev
    limit_file = BLOCK_CGROUP / f"blkio.throttle.{limit_name}_device"
    BLOCK_CGROUP.mkdir(exist_ok=True)
    for node in find_nodes(machine.directory):
        (BLOCK_CGROUP / "cgroup.procs").write_text(str(node.get_pid()))
    limit_file.write_text(f"{os.major(device)}:{os.minor(device)} {limit}")
    try:
        yield
    finally:
        limit_file.write_text(f"{os.major(device)}:{os.minor(device)} 0")


@contextlib.contextmanager
def restart_in_turn(machine: Machine) -> Iterator[None]:
    """Restarts this machine's workers at a time that depends on its index."""
    def restart_nodes() -> None:
        time.sleep(RESTART_INTERVAL_SECONDS * machine.worker_hosts.index(machine.host))
        machine.wait_for_redundancy()
        for node in find_nodes(machine.directory):
            command = Path(f"/proc/{node.get_pid()}/cmdline").read_text().split("\0")[:-1]
            stop_nodes([node], signal.SIGTERM)
            node.start_process(command, tomllib.loads(node.config_file.read_text()))

    with ThreadPoolExecutor(1) as executor:
        restart = executor.submit(restart_nodes)
        yield
    restart.result()


@contextlib.contextmanager
def run_fault_commands(_machine: Machine) -> Iterator[None]:
    subprocess.run(os.environ["KINTSUGI_DEGRADE_COMMAND"], shell=True, check=True)
    try:
        yield
    finally:
        subprocess.run(os.environ["KINTSUGI_RESTORE_COMMAND"], shell=True, check=True)


CONDITIONS: dict[str, Condition] = {
    "loss": partial(lose_packets, percent=10),
    "inbound-loss": partial(lose_packets, percent=10, hooks=("input",)),
    "inbound-cut": partial(lose_packets, percent=100, hooks=("input",)),
    "delay": partial(delay_packets, delay_seconds=0.15),
    "slow-disk": partial(throttle_disk, limit_name="write_iops", limit=20),
    "stuck-disk": partial(throttle_disk, limit_name="write_bps", limit=1),
    "cpu": starve_cpu,
    "restart": restart_in_turn,
    "command": run_fault_commands,
}
