"""Runs all workloads through all coordinators, in several processes."""

import functools
import multiprocessing
import os
import random
import threading
import time
import traceback

from . import migration_workloads, monitor, row_workloads, snapshot_workloads, workloads
from .generated_workload import GeneratedWorkload
from .history import HistoryWriter
from .schema import COUNTERS_PER_SESSION, GUARDED_TABLES
from .workloads import LOCK_HOLDER_TIMEOUT, LONG_TIMEOUT, Session

SHORT_TIMEOUT = 3
GENERATED_SESSION_TIMEOUTS = [SHORT_TIMEOUT] * 3 + [LONG_TIMEOUT] * 6
STOP_FILE = "stop"


def plan_sessions(coordinator_count, rate):
    """Returns (step, steps per second, timeout) of each session. rate is about their total.

    Sessions with a short timeout keep up the load while a shard is unavailable. Those with a
    long one outlast request_timeout_ms, so they see every outcome.
    """
    partial = functools.partial
    groups = [(workloads.run_read, 0.45, 6, SHORT_TIMEOUT),
              (workloads.run_read, 0.1, 2, LONG_TIMEOUT),
              (workloads.run_append, 0.15, 3, SHORT_TIMEOUT),
              (workloads.run_append, 0.1, 3, LONG_TIMEOUT),
              (workloads.run_conditional_append, 0.04, 5, LONG_TIMEOUT),
              (workloads.run_multi_key_append, 0.02, 1, SHORT_TIMEOUT),
              (workloads.run_multi_key_append, 0.04, 2, LONG_TIMEOUT),
              (partial(workloads.run_append, table="plain_lists"), 0.01, 1, LONG_TIMEOUT),
              (workloads.run_plain_update, 0.02, 1, LONG_TIMEOUT),
              (partial(workloads.run_read, table="plain_lists"), 0.04, 1, SHORT_TIMEOUT),
              (partial(workloads.run_append, table="reference_lists"), 0.005, 1, LONG_TIMEOUT),
              (partial(workloads.run_read, table="reference_lists"), 0.07, 1, SHORT_TIMEOUT),
              (workloads.run_transfer, 0.01, 1, LONG_TIMEOUT),
              (snapshot_workloads.run_snapshot_read, 0.02, 1, SHORT_TIMEOUT),
              (snapshot_workloads.run_snapshot_read, 0.02, 1, LONG_TIMEOUT),
              (workloads.run_foreign_key_race, 0.002, 1, LONG_TIMEOUT),
              (migration_workloads.run_migration_read, 0.02, 1, LONG_TIMEOUT),
              (migration_workloads.run_deferred_insert, 0.01, 1, LONG_TIMEOUT),
              (row_workloads.run_event_insert, 0.02, 1, SHORT_TIMEOUT),
              (row_workloads.run_event_insert, 0.02, 1, LONG_TIMEOUT),
              (row_workloads.run_sequence, 0.005, 1, SHORT_TIMEOUT)]
    sessions = []
    for step, share, count_per_coordinator, timeout in groups:
        session_count = count_per_coordinator * coordinator_count
        sessions += [(step, rate * share / session_count, timeout)] * session_count
    for prefix in ("key_lock", "reference_lock"):
        step = partial(workloads.run_lock_holder, table_prefix=prefix)
        sessions += [(step, 100, LOCK_HOLDER_TIMEOUT)] * coordinator_count
    sessions += [(monitor.run_lock_poll, 10, monitor.POLL_TIMEOUT)] * coordinator_count
    sessions += [(partial(row_workloads.run_counter, first_key=index * COUNTERS_PER_SESSION),
                  rate * 0.06 / coordinator_count, SHORT_TIMEOUT)
                 for index in range(coordinator_count)]
    sessions.append((partial(row_workloads.run_event_insert,
                             methods=[(row_workloads.insert_large_row, 1)]), 0.3, LONG_TIMEOUT))
    sessions.append((snapshot_workloads.run_ordered_writes, 20, LONG_TIMEOUT))
    sessions.append((row_workloads.run_scan, 0.5, LONG_TIMEOUT))
    sessions.append((row_workloads.run_column_change, 0.3, LONG_TIMEOUT))
    sessions.append((workloads.run_default_change, 0.3, LONG_TIMEOUT))
    sessions.append((partial(monitor.run_repair_poll, known_repairs=set()), 1, SHORT_TIMEOUT))
    sessions.append((monitor.run_voter_poll, 2, monitor.POLL_TIMEOUT))
    sessions += [(monitor.run_outage_poll, 5, monitor.POLL_TIMEOUT)] * coordinator_count
    sessions += [(monitor.run_placement_poll, 5, monitor.POLL_TIMEOUT)]
    sessions.append((workloads.run_schema_change, 0.5, LONG_TIMEOUT))
    sessions += [(row_workloads.run_bulk_load, 0.2, LONG_TIMEOUT)] * 2
    sessions += [(row_workloads.run_session_state, 1, SHORT_TIMEOUT)] * coordinator_count
    sessions += [(GeneratedWorkload(), rate * 0.1 / len(GENERATED_SESSION_TIMEOUTS), timeout)
                 for timeout in GENERATED_SESSION_TIMEOUTS]
    sessions.append((partial(workloads.run_foreign_key_race, is_deferred=True), 3, LONG_TIMEOUT))
    for table, steps_per_second, hold_seconds in zip(GUARDED_TABLES, (30, 1), (0, 0.1)):
        step = partial(workloads.run_guarded_append, table=table, hold_seconds=hold_seconds)
        sessions += [(step, steps_per_second, LONG_TIMEOUT)] * coordinator_count
    sessions.append((migration_workloads.run_migration, 2, LONG_TIMEOUT))
    sessions += [(migration_workloads.run_advisory_lock, 2, LONG_TIMEOUT)] * (2 * coordinator_count)
    return sessions


def run_session(session, step, rate, stop_event):
    try:
        while not stop_event.is_set():
            next_time = time.monotonic() + random.uniform(0, 2 / rate)
            step(session)
            time.sleep(max(next_time - time.monotonic(), 0))
    except Exception:
        traceback.print_exc()
        os._exit(1)
    for client in session.clients:
        client.close()


def run_process(directory, urls, indexed_sessions, duration):
    writer, stop_event, start_time = HistoryWriter(directory), threading.Event(), time.monotonic()
    parent_pid = os.getppid()
    threads = [threading.Thread(target=run_session, args=(
        Session(index, urls, timeout, writer, start_time), step, rate, stop_event))
        for index, (step, rate, timeout) in indexed_sessions]
    for thread in threads:
        thread.start()
    while (time.monotonic() < start_time + duration and not (directory / STOP_FILE).exists()
           and os.getppid() == parent_pid):
        time.sleep(0.1)
    stop_event.set()
    for thread in threads:
        thread.join()


def record_history(directory, urls, duration, rate, process_count):
    """Runs for duration seconds or until STOP_FILE exists. Returns False if a process failed."""
    (directory / STOP_FILE).unlink(missing_ok=True)
    sessions = list(enumerate(plan_sessions(len(urls), rate)))
    processes = [multiprocessing.Process(
        target=run_process, args=(directory, urls, sessions[index::process_count], duration))
        for index in range(process_count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return all(process.exitcode == 0 for process in processes)
