"""A pytest plugin that gives each test process, and so its clusters, cores of their own.

One test's load then cannot starve another's nodes. If $JOBS is below the number of usable cores,
the machine is shared with other work, and the kernel chooses the cores. Fewer processes run where
the disk is short of space.
"""

import os
import shutil
import tempfile

import pytest

# Nodes stop writing when their disk is nearly full, which the reserve prevents.
DISK_RESERVE_BYTES = 4 << 30
DISK_BYTES_PER_PROCESS = 1 << 30


def get_core_budget():
    return int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))


def pytest_addoption(parser):
    parser.addoption("--cores-per-process", type=int, default=2)


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers(config):
    free_bytes = shutil.disk_usage(tempfile.gettempdir()).free
    count = max(min(get_core_budget() // config.option.cores_per_process,
                    (free_bytes - DISK_RESERVE_BYTES) // DISK_BYTES_PER_PROCESS), 1)
    print(f"{tempfile.gettempdir()} has {free_bytes >> 30} GiB free; test processes: {count}")
    return count


def pytest_configure(config):
    cores = sorted(os.sched_getaffinity(0))
    if hasattr(config, "workerinput") and get_core_budget() >= len(cores):
        index = int(config.workerinput["workerid"].removeprefix("gw"))
        core_count = max(len(cores) // config.workerinput["workercount"], 1)
        os.sched_setaffinity(0, cores[index * core_count % len(cores):][:core_count])
