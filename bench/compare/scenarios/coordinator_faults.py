"""Work that must survive the loss of a coordinator or of a connection."""

import math
import os
import re
import shutil
import signal
import time
import tomllib
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from scenarios.detection import find_primary
from scenarios.maintenance import list_workers, wait_for_redundancy, wait_until_true
from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_command, run_sql

BYTES_PER_SECOND = 10_000_000
SECONDS_BETWEEN_FAULTS = 30


def find_node(system: Kintsugi, name: str) -> Any:
    return next(node for node in system.read_nodes() if node["name"] == name)


def restart_node(system: Kintsugi, name: str, erases_disk: bool = False) -> None:
    node = find_node(system, name)
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    if erases_disk:
        shutil.rmtree(node["data_directory"])
    start_node(system, name)


def start_node(system: Kintsugi, name: str) -> None:
    run_command(system.binary, "cluster", "start-node", "--dir", system.directory, name,
                cores=system.cores)


def reset_connections(system: Kintsugi, name: str) -> None:
    """Resets the connections that the node has accepted. It needs root."""
    config = tomllib.loads(Path(find_node(system, name)["config_file"]).read_text())
    if not run_command("ss", "--tcp", "--kill", "--no-header", "dst", config["listen_address"]):
        raise RuntimeError(f"ss --kill has reset no connection to {name}")


def read_sent_bytes(system: Kintsugi, name: str) -> int:
    config = tomllib.loads(Path(find_node(system, name)["config_file"]).read_text())
    with urllib.request.urlopen(f"http://{config['metrics_listen_address']}/metrics") as response:
        text = response.read().decode()
    return int(re.findall(r"^kintsugi_repair_sent_bytes_total (\d+)", text, re.MULTILINE)[0])


def measure_interrupted_copy(run: Run, title: str,
                             interrupt: Callable[[Kintsugi, str], None]) -> Figures:
    """Kills a worker, and calls `interrupt` with the target's name when the first of its shards is
    half copied."""
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    url = system.urls[0]
    lost_name, *names = [worker["name"] for worker in list_workers(system)]
    wait_until_true(system, "SELECT bool_and(is_up) FROM kintsugi.nodes")
    run_sql(url, "SELECT kintsugi.rebalance()")
    start_time = run_sql(url, "SELECT now()")
    initial_bytes = sum(read_sent_bytes(system, name) for name in names)
    run_sql(url, f"SELECT kintsugi.set_repair_bandwidth({BYTES_PER_SECOND})")
    os.kill(find_node(system, lost_name)["pid"], signal.SIGKILL)
    half_copied = "FROM kintsugi.repairs WHERE phase = 'copy' AND bytes_copied * 2 > bytes_total"
    wait_until_true(system, f"SELECT count(*) > 0 {half_copied} AND bytes_total > 1000000")
    interrupt(system, run_sql(url, f"SELECT min(target_node_name) {half_copied}"))
    run_sql(url, "SELECT kintsugi.set_repair_bandwidth(0)")
    wait_for_redundancy(system)
    sent_bytes = sum(read_sent_bytes(system, name) for name in names) - initial_bytes
    image_bytes = int(run_sql(url, "SELECT sum(bytes_copied) FROM kintsugi.repairs "
                              f"WHERE phase = 'done' AND started_at > '{start_time}'"))
    start_node(system, lost_name)
    return {f"{title}, bytes sent, % of the images": 100 * sent_bytes / image_bytes}


def measure_second_coordinator_fault(run: Run) -> Figures:
    """Kills a coordinator, and 30 s later restarts another with an empty disk."""
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    os.kill(find_node(system, "coordinator-3")["pid"], signal.SIGKILL)
    time.sleep(SECONDS_BETWEEN_FAULTS)
    start_time = time.monotonic()
    try:
        restart_node(system, "coordinator-1", erases_disk=True)
        run_sql(system.urls[0], "UPDATE depots SET region = 'new' WHERE depot_id = 1")
        seconds = time.monotonic() - start_time
    except RuntimeError as error:
        print(error)
        seconds = math.inf
    return {"second coordinator fault, time until it commits a reference write, s": seconds}


SCENARIOS: Scenarios = {
    "copy-kill-primary": partial(
        measure_interrupted_copy, title="copy, primary killed",
        interrupt=lambda system, _target: restart_node(system, find_primary(system))),
    "copy-reset-connections": partial(
        measure_interrupted_copy, title="copy, connections reset", interrupt=reset_connections),
    "second-coordinator-fault": measure_second_coordinator_fault,
}
