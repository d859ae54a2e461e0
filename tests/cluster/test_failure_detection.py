"""UDP heartbeats between real processes, and the load balancer. The simulator checks the timing."""

import contextlib
import os
import socket
import tomllib
from pathlib import Path

import psycopg

from harness import PortBlock, run_command, wait_until
from load_balancer import run_haproxy


def wait_for_heartbeats(cluster):
    wait_until(lambda: all(cluster.get_metrics(name)["kintsugi_heartbeat_timeout_milliseconds"] > 0
                           for name in cluster.get_node_names()), description="heartbeats")


def test_nodes_exchange_heartbeats_despite_malformed_datagrams(start_cluster):
    cluster = start_cluster(workers=3)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for node in cluster.nodes:
            config = tomllib.loads(Path(node["config_file"]).read_text())
            host, port = config["listen_address"].rsplit(":", 1)
            for size_bytes in [0, 1, 16, 17, 1200, 60000]:
                sender.sendto(os.urandom(size_bytes), (host, int(port)))
    wait_for_heartbeats(cluster)
    cluster.restart("worker-1", "coordinator-3")
    wait_for_heartbeats(cluster)


def test_load_balancer_moves_clients_off_a_silent_coordinator(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    ports = PortBlock()
    with run_haproxy(cluster.nodes, ports.base_port) as url, contextlib.ExitStack() as stack:
        stack.callback(ports.release)

        def is_serving():
            return run_command("psql", "-Xc", "SELECT 1", url, check=False).returncode == 0

        wait_until(is_serving)
        connections = [stack.enter_context(psycopg.connect(url, autocommit=True)) for _ in range(6)]
        cluster.pause(cluster.get_primary_name())
        closed_count = 0
        for connection in connections:
            try:
                connection.execute("SELECT 1")
            except psycopg.OperationalError:
                closed_count += 1
                wait_until(is_serving)
        assert closed_count > 0
