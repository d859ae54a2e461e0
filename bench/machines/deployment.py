"""Steps that start, stop and rebalance the cluster."""

import signal
import subprocess

from local_nodes import LocalNode, erase_nodes, find_nodes, stop_nodes
from machine import (COORDINATOR_PORT_OFFSET, METRICS_PORT_OFFSET, SQL_PORT_OFFSET,
                     WORKER_PORT_OFFSET, Machine)

VOTER_COUNT = 3


def start_cluster(machine: Machine, racks: str = "3", machines: str = "",
                  workers_per_machine: str = "1", zones: str = "", **settings: str) -> None:
    """Starts the nodes that are not running. The first `machines` hosts of --workers are assigned
    to `racks` racks in turn, and run `workers_per_machine` workers. Coordinators beyond three join
    the running cluster. Racks and coordinators are assigned to `zones` zones in turn. Other options
    are settings."""
    hosts = machine.worker_hosts[:int(machines)] if machines else machine.worker_hosts
    local_count = int(workers_per_machine)
    worker_ports = [machine.port + WORKER_PORT_OFFSET + index for index in range(local_count)]
    coordinator_endpoints = [(host, machine.port + COORDINATOR_PORT_OFFSET + index)
                             for index, host in enumerate(machine.coordinator_hosts)]
    coordinators = [f"coordinator-{index + 1}={host}:{port}"
                    for index, (host, port) in enumerate(coordinator_endpoints)]
    flags = [f"--set={key}={value}" for key, value in settings.items()]
    init_config_file = None
    # A baseline of version 0.5 or earlier has neither that command nor the setting.
    has_init = b"\n  init " in subprocess.check_output([machine.binary, "--help"])
    version_settings = {"allow_plaintext": True} if has_init else {}

    def start_node(name: str, port: int, zone_index: int, **role_settings: object) -> None:
        if zones:
            role_settings["zone"] = f"zone-{zone_index % int(zones) + 1}"
        node = LocalNode(machine.directory / name)
        command = [str(machine.binary), node.role, f"--config={node.config_file}", *flags]
        node.start_process(command, {
            "name": name, "data_directory": str(node.directory / "data"),
            "coordinators": coordinators[:VOTER_COUNT], "cluster_secret": machine.secret,
            "listen_address": f"0.0.0.0:{port}", **version_settings,
            "metrics_listen_address": f"127.0.0.1:{port + METRICS_PORT_OFFSET}", **role_settings,
        })

    if machine.host in hosts:
        host_index = hosts.index(machine.host)
        rack_index = host_index % int(racks)
        for index, port in enumerate(worker_ports):
            start_node(f"worker-{host_index * local_count + index + 1}", port, rack_index,
                       rack=f"rack-{rack_index + 1}", advertise_address=f"{machine.host}:{port}")
    for index, (host, port) in enumerate(coordinator_endpoints):
        if host != machine.host:
            continue
        if index >= VOTER_COUNT:
            machine.wait_until("SELECT count(*) = 1 FROM kintsugi.nodes WHERE is_primary")
        members = dict.fromkeys([*coordinators[:VOTER_COUNT], coordinators[index]])
        node = LocalNode(machine.directory / f"coordinator-{index + 1}")
        is_empty = not (node.directory / "data").exists()
        start_node(f"coordinator-{index + 1}", port, index, coordinators=list(members),
                   rack="default", admin_password=machine.secret,
                   sql_listen_address=f"0.0.0.0:{machine.port + SQL_PORT_OFFSET + index}")
        if index == 0 and is_empty:
            init_config_file = node.config_file
    if init_config_file and has_init:
        result = subprocess.run(
            [str(machine.binary), "init", f"--config={init_config_file}", *flags],
            capture_output=True, text=True)
        # The cluster exists if only this coordinator was erased.
        if result.returncode != 0 and "already exists" not in result.stderr:
            raise RuntimeError(result.stderr)
    if machine.is_client:
        machine.wait_until(f"SELECT count(*) = {len(hosts) * local_count + len(coordinators)} "
                           "FROM kintsugi.nodes WHERE is_up", timeout_seconds=120)
        machine.wait_for_redundancy()


def stop_cluster(machine: Machine) -> None:
    """Stops the coordinators and then the workers, and keeps their data."""
    for role in ["coordinator", "worker", "ballast"]:
        nodes = [node for node in find_nodes(machine.directory) if node.role == role]
        stop_nodes(nodes, signal.SIGTERM)
        machine.barrier.gather_values()


def erase_cluster(machine: Machine, nodes: str = "") -> None:
    """Kills `nodes` (nodes or racks joined by +; by default all), and deletes their data."""
    erase_nodes(find_nodes(machine.directory, nodes.split("+") if nodes else None))


def rebalance_cluster(machine: Machine) -> None:
    """Evens out the placements, after a lost rack or more machines were started."""
    if machine.is_client:
        machine.query_rows("SELECT kintsugi.rebalance()")
