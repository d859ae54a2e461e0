"""What /proc says about a process or thread. The benchmarks use it too."""

import contextlib
import os
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_stat_fields(task_directory):
    """Returns the fields after the command name; the first is the state."""
    return (Path(task_directory) / "stat").read_text().rsplit(") ", 1)[1].split()


def read_cpu_seconds(task_directory, includes_reaped_children=False):
    end_index = 15 if includes_reaped_children else 13
    return sum(map(int, read_stat_fields(task_directory)[11:end_index])) / TICKS_PER_SECOND


def read_peak_memory_bytes(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) * 1024


def list_thread_names(pid):
    names = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            names.append((task / "comm").read_text().strip())
    return names


def has_exited(pid):
    """Whether the last thread has exited, which leaves no task or a zombie."""
    try:
        fields = read_stat_fields(f"/proc/{pid}")
    except (FileNotFoundError, ProcessLookupError):
        return True
    state, thread_count = fields[0], int(fields[17])
    return state in "ZX" and thread_count <= 1


def is_stopped(pid):
    """Whether no thread can run. Threads keep running for a while after SIGSTOP is sent."""
    try:
        return all(read_stat_fields(task)[0] in "TZX"
                   for task in Path(f"/proc/{pid}/task").iterdir())
    except (FileNotFoundError, ProcessLookupError):
        return has_exited(pid)
