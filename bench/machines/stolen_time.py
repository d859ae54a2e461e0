"""Imitates hosts that withhold CPU time from their virtual machines, by pausing the nodes."""

import contextlib
import math
import os
import random
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from local_nodes import find_nodes
from machine import Machine

# Of the mean share. Measured hosts withheld 25% on average, and 70% on the worst.
MIN_SHARE_FACTOR = 0.48
MAX_SHARE_FACTOR = 2.8
RUN_SECONDS = 0.015
# The standard deviations of the logarithms of a pause, and of a factor that lasts for a period.
PAUSE_SIGMA = 0.5
PERIOD_SIGMA = 0.6
MEAN_PERIOD_SECONDS = 1


def assign_stolen_shares(machine: Machine, mean_share: float, seed: int,
                         fastest_hosts: list[str]) -> dict[str, float]:
    """Returns a share of the time for each host. Most are near the minimum."""
    hosts = sorted({*machine.coordinator_hosts, *machine.worker_hosts} - set(fastest_hosts))
    random.Random(seed).shuffle(hosts)
    spread = MAX_SHARE_FACTOR - MIN_SHARE_FACTOR
    exponent = spread / (1 - MIN_SHARE_FACTOR) - 1
    factors = dict.fromkeys(fastest_hosts, MIN_SHARE_FACTOR) | {
        host: MIN_SHARE_FACTOR + spread * ((index + 1) / len(hosts)) ** exponent
        for index, host in enumerate(hosts)}
    return {host: mean_share * factor for host, factor in factors.items()}


def draw_pause_seconds(generator: random.Random, share: float) -> Iterator[float]:
    def draw_factor(sigma: float) -> float:
        return math.exp(generator.gauss(-sigma ** 2 / 2, sigma))

    while True:
        mean_seconds = RUN_SECONDS * share / (1 - share) * draw_factor(PERIOD_SIGMA)
        end_time = time.monotonic() + generator.expovariate(1 / MEAN_PERIOD_SECONDS)
        while time.monotonic() < end_time:
            yield mean_seconds * draw_factor(PAUSE_SIGMA)


@contextlib.contextmanager
def steal_cpu_time(machine: Machine, share: float, seed: int) -> Iterator[None]:
    """Pauses this machine's nodes for about that `share` of the time."""
    pids = [pid for node in find_nodes(machine.directory) if (pid := node.get_pid())]
    is_stopped = threading.Event()

    def pause_repeatedly() -> None:
        for seconds in draw_pause_seconds(random.Random(f"{seed} {machine.host}"), share):
            if not share or is_stopped.wait(RUN_SECONDS):
                return
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(seconds)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(pause_repeatedly)
        try:
            yield
        finally:
            is_stopped.set()
    result.result()
