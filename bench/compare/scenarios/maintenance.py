"""Workers that leave and return under load: absences, rolling restarts and drains."""

import os
import signal
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from system_run import Figures, Run, Scenarios
from systems import REPOSITORY, Kintsugi, run_command, run_sql

TIMEOUT_SECONDS = 300
BALANCE_TIMEOUT_SECONDS = 60
DRAIN_CLIENT_COUNT = 200
DRAIN_LOAD_SECONDS = 30
# Longer than the default failure_timeout_ms, and shorter than repair_grace_ms.
SUSPICION_SECONDS = 0.5
RACK = "rack-1"
ACTIVE_PLACEMENTS = "FROM kintsugi.placements WHERE state = 'active'"
IS_REDUNDANT = "SELECT min(active_placement_count) = 2 FROM kintsugi.shards"
# The differences between the workers with the most and the fewest placements, and leaderships.
SPREADS = ("SELECT max(placements) - min(placements) AS placements, max(leaders) - min(leaders) "
           "AS leaders FROM (SELECT count(shard_id) AS placements, count(*) FILTER (WHERE "
           f"is_leader) AS leaders FROM kintsugi.nodes LEFT JOIN (SELECT * {ACTIVE_PLACEMENTS}) p "
           "USING (node_name) WHERE role = 'worker' GROUP BY node_name) counts")


def wait_until_true(system: Kintsugi, sql: str, timeout_seconds: float = TIMEOUT_SECONDS) -> bool:
    """Returns whether `sql` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while run_sql(system.urls[0], sql) != "t":
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def wait_for_redundancy(system: Kintsugi) -> None:
    if not wait_until_true(system, IS_REDUNDANT):
        raise RuntimeError(f"a shard had one active placement for {TIMEOUT_SECONDS} s")


def measure_balance(system: Kintsugi, start_time: float) -> Figures:
    wait_for_redundancy(system)
    wait_until_true(system, f"SELECT greatest(placements, leaders) <= 2 FROM ({SPREADS}) spreads",
                    BALANCE_TIMEOUT_SECONDS)
    placement_spread, leader_spread = map(int, run_sql(system.urls[0], SPREADS).split("|"))
    return {"time until balanced, s": time.monotonic() - start_time,
            "spread of placements": placement_spread, "spread of leaderships": leader_spread}


def list_workers(system: Kintsugi, rack: str | None = None) -> list[Any]:
    return [node for node in system.read_nodes()
            if node["role"] == "worker" and rack in (None, node["rack"])]


def pause_workers(workers: list[Any], seconds: float) -> None:
    for worker in workers:
        os.kill(worker["pid"], signal.SIGSTOP)
    time.sleep(seconds)
    for worker in workers:
        os.kill(worker["pid"], signal.SIGCONT)


def return_silent_rack(system: Kintsugi, absence_seconds: int) -> Figures:
    pause_workers(list_workers(system, RACK), absence_seconds)
    return measure_balance(system, time.monotonic())


def restart_each_worker(system: Kintsugi) -> Figures:
    start_time = time.monotonic()
    for worker in list_workers(system):
        os.kill(worker["pid"], signal.SIGTERM)
        wait_until_true(system, "SELECT NOT is_up FROM kintsugi.nodes "
                        f"WHERE node_name = '{worker['name']}'")
        time.sleep(1)
        run_command(system.binary, "cluster", "start-node", "--dir", system.directory,
                    worker["name"], cores=system.cores)
        wait_for_redundancy(system)
    system.pids = [int(node["pid"]) for node in system.read_nodes()]
    return measure_balance(system, start_time)


def suspect_each_worker(system: Kintsugi) -> Figures:
    url = system.urls[0]
    rejoin_times_ms = []
    for worker in list_workers(system):
        pause_workers([worker], SUSPICION_SECONDS)
        resume_time = time.time()
        wait_for_redundancy(system)
        end_time = run_sql(url, "SELECT extract(epoch FROM max(ended_at)) FROM kintsugi.repairs")
        if not end_time or float(end_time) < resume_time:
            raise RuntimeError(f"{worker['name']} lost no placement in {SUSPICION_SECONDS} s")
        rejoin_times_ms.append(1000 * (float(end_time) - resume_time))
        measure_balance(system, time.monotonic())
    return {"median time until all placements have rejoined, ms":
            statistics.median(rejoin_times_ms),
            "longest such time, ms": max(rejoin_times_ms)}


def measure_under_load(run: Run, name: str, operate: Callable[[Kintsugi], Figures],
                       ignored_seconds: int = 0) -> Figures:
    """Runs `operate` as the fault of `kintsugi bench`, and counts the requests of all but its first
    `ignored_seconds`. A healthy run of the same length follows, for comparison."""
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    marker = system.directory / "fault"
    command = f"touch {marker}; while [ -e {marker} ]; do sleep 0.1; done"
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(run.run_open_loop, name, "--fault-command", command,
                               f"--restore-timeout={ignored_seconds + 2 * TIMEOUT_SECONDS}")
        while not marker.exists() and not load.done():
            time.sleep(0.01)
        try:
            figures = {} if load.done() else operate(system)
        finally:
            marker.unlink(missing_ok=True)
    report = load.result()
    first_second = int(report["fault_time_seconds"]) + ignored_seconds
    seconds = [second["all"] for second in report["seconds"][first_second:]]
    healthy = run.run_bench(f"{name}-healthy", f"--rate={report['offered_rate']:.0f}",
                            f"--duration={len(seconds)}")["windows"]["whole_run"]["all"]
    figures |= {"offered operations/s": report["offered_rate"],
                "failed requests": report["windows"]["whole_run"]["all"]["failed_count"],
                "requests over 100 ms": sum(second["slow_count"] for second in seconds),
                "healthy requests over 100 ms": healthy["slow_count"],
                "slowest healthy request, ms": healthy["max_ms"],
                "slowest request, ms": max(second["max_ms"] for second in seconds),
                "copied, MB": report["repairs"]["bytes_copied"] / 1e6}
    return {f"{name}, {label}": value for label, value in figures.items()}


def measure_drain(run: Run) -> Figures:
    """Drains a worker while each client keeps a transaction open for 200 ms at a time."""
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    url = system.urls[0]
    remaining = f"SELECT count(*) {ACTIVE_PLACEMENTS} AND node_name = 'worker-1'"
    with ThreadPoolExecutor(1) as executor:
        # The rate gives the transactions random start times.
        load = executor.submit(
            run_command, "pgbench", "--no-vacuum", f"--define=parcel_count={run.parcel_count}",
            f"--file={REPOSITORY}/bench/compare/scripts/slow_transaction.sql", "--jobs=4",
            f"--client={DRAIN_CLIENT_COUNT}", f"--rate={DRAIN_CLIENT_COUNT * 4.5}",
            f"--time={DRAIN_LOAD_SECONDS}", url, cores=run.client_cores)
        time.sleep(5)
        start_time = time.monotonic()
        run_sql(url, "SELECT kintsugi.drain_worker('worker-1', wait => false)")
        wait_until_true(system, f"SELECT ({remaining}) = 0", DRAIN_LOAD_SECONDS - 6)
        figures = {"drain, duration, s": time.monotonic() - start_time,
                   "drain, placements left then": float(run_sql(url, remaining))}
    run_sql(url, "SELECT kintsugi.undrain_worker('worker-1')")
    run_sql(url, "SELECT kintsugi.rebalance()")
    failed_count = load.result().split("number of failed transactions: ")[1].split()[0]
    return figures | {"drain, failed transactions": float(failed_count)}


SCENARIOS: Scenarios = {
    "drain": measure_drain,
    "rejoin": partial(measure_under_load, name="rejoin", operate=suspect_each_worker),
    "rolling-restart":
        partial(measure_under_load, name="rolling-restart", operate=restart_each_worker),
    **{f"resume-rack-{seconds}s":
       partial(measure_under_load, name=f"resume-rack-{seconds}s", ignored_seconds=seconds,
               operate=partial(return_silent_rack, absence_seconds=seconds))
       for seconds in (10, 120, 600)},
}
