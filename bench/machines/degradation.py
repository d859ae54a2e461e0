"""Makes this machine's nodes slow."""

import contextlib
import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from functools import partial

from machine import Machine
from packet_filter import accept_node_packets, drop_node_packets

BUSY_PROCESSES_PER_CORE = 16


@contextlib.contextmanager
def lose_packets(machine: Machine, percent: int, hooks: tuple[str, ...]) -> Iterator[None]:
    drop_node_packets(machine, percent, hooks)
    try:
        yield
    finally:
        accept_node_packets()


@contextlib.contextmanager
def starve_cpu(_machine: Machine) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for _ in range(BUSY_PROCESSES_PER_CORE * len(os.sched_getaffinity(0))):
            # The kernel may share the cores between sessions rather than processes.
            process = subprocess.Popen(["sha1sum", "/dev/zero"], start_new_session=True)
            stack.callback(stack.enter_context(process).kill)
        yield


@contextlib.contextmanager
def run_fault_commands(_machine: Machine) -> Iterator[None]:
    subprocess.run(os.environ["KINTSUGI_DEGRADE_COMMAND"], shell=True, check=True)
    try:
        yield
    finally:
        subprocess.run(os.environ["KINTSUGI_RESTORE_COMMAND"], shell=True, check=True)


CONDITIONS: dict[str, Callable[[Machine], AbstractContextManager[None]]] = {
    "loss": partial(lose_packets, percent=10, hooks=("input", "output")),
    "inbound-loss": partial(lose_packets, percent=10, hooks=("input",)),
    "inbound-cut": partial(lose_packets, percent=100, hooks=("input",)),
    "cpu": starve_cpu,
    "command": run_fault_commands,
}
