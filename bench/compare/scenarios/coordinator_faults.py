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
from scenarios.maintenance import wait_for_redundancy, wait_until_true
from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_command, run_sql

COPY_SECONDS = 10
SECONDS_BETWEEN_FAULTS = 30
SERVICE_TIMEOUT_SECONDS = 30


def find_node(system: Kintsugi, name: str) -> Any:
    return next(node for node in system.read_nodes() if node["name"] == name)


def restart_node(system: Kintsugi, name: str, erases_disk: bool = False) -> None:
    node = find_node(system, name)
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    if erases_disk:
        shutil.rmtree(node["data_directory"])
    run_command("timeout", SERVICE_TIMEOUT_SECONDS, system.binary, "cluster", "start-node",
                "--dir", system.directory, name, cores=system.cores)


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
    """Calls `interrupt` with the target's name when half of a throttled repair is copied."""
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    url = system.urls[0]
    shard_id, size_bytes, source, follower = run_sql(
        url, "SELECT shard_id, size_bytes, min(node_name) FILTER (WHERE is_leader), min(node_name) "
        "FILTER (WHERE NOT is_leader) FROM kintsugi.shards JOIN kintsugi.placements USING "
        "(shard_id) WHERE state = 'active' AND shard_id NOT IN (SELECT shard_id FROM "
        "kintsugi.repairs) GROUP BY 1, 2 ORDER BY 2 DESC LIMIT 1").split("|")
    copy = f"FROM kintsugi.repairs WHERE shard_id = {shard_id} AND phase = 'copy'"
    initial_bytes = read_sent_bytes(system, source)
    run_sql(url, f"SELECT kintsugi.set_repair_bandwidth({int(size_bytes) // COPY_SECONDS})")
    run_sql(url, f"SELECT kintsugi.deactivate_placement({shard_id}, '{follower}')")
    wait_until_true(system, f"SELECT bytes_copied * 2 > bytes_total {copy}")
    start_time = time.monotonic()
    interrupt(system, run_sql(url, f"SELECT target_node_name {copy}"))
    wait_for_redundancy(system)
    seconds = time.monotonic() - start_time
    run_sql(url, "SELECT kintsugi.set_repair_bandwidth(0)")
    sent_bytes = read_sent_bytes(system, source) - initial_bytes
    return {f"{title}, bytes sent, % of the shard": 100 * sent_bytes / int(size_bytes),
            f"{title}, rest of a {COPY_SECONDS} s copy, s": seconds}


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
