#!/usr/bin/python3
"""Prints when each step of a failover ran, in milliseconds after the fault, from the nodes' logs.
The machines' clocks must agree."""

import argparse
import collections
import re
from datetime import datetime
from pathlib import Path

LINE_PATTERN = re.compile(r'time=(\S+)Z level=\w+ node=(\S+) message="([^"]*)"(.*)')
COUNT_PATTERN = re.compile(r"\b(?:placement|shard)_count=(\d+)")
# In the order of a failover. The coordinators' steps are listed for each coordinator.
COORDINATOR_MESSAGES = [
    "suspecting the primary", "primary elected", "worker connected", "worker is suspected",
    "deactivating a worker's placements", "applied deactivations"]
WORKER_MESSAGES = ["connected to the primary", "lost a peer", "failover finished"]
PERCENTILES = [0, 50, 90, 100]

Step = tuple[str, str]


def read_steps(files: list[Path], start_time: float, seconds: float) -> dict[Step, list[float]]:
    """Returns the times by message and node. A line with a count stands for that many events."""
    steps: dict[Step, list[float]] = collections.defaultdict(list)
    for file in files:
        for time_text, node, message, fields in LINE_PATTERN.findall(file.read_text()):
            if message not in COORDINATOR_MESSAGES + WORKER_MESSAGES:
                continue
            offset = datetime.fromisoformat(time_text + "+00:00").timestamp() - start_time
            if 0 <= offset < seconds:
                count = COUNT_PATTERN.search(fields)
                step = (message, node if message in COORDINATOR_MESSAGES else "workers")
                steps[step] += [1000 * offset] * (int(count[1]) if count else 1)
    return steps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault_time", type=float, help="the earliest cut_at of a traffic step")
    parser.add_argument("files", nargs="+", type=Path, metavar="LOG_FILE")
    parser.add_argument("--seconds", type=float, default=2, help="how long after the fault")
    arguments = parser.parse_args()
    steps = read_steps(arguments.files, arguments.fault_time, arguments.seconds)
    print(f"{'':52}{'count':>6}", *(f"{f'p{percent}':>5}" for percent in PERCENTILES))
    for (message, node), times in sorted(steps.items(), key=lambda step: min(step[1])):
        times.sort()
        print(f"{message:36}{node:16}{len(times):6}",
              *(f"{times[(len(times) - 1) * percent // 100]:5.0f}" for percent in PERCENTILES))


if __name__ == "__main__":
    main()
