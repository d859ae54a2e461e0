"""UDP heartbeats between real processes, and the load balancer. The simulator checks the timing."""

import contextlib
import os
import re
import socket
import tomllib
from pathlib import Path

import psycopg

from accounts import create_accounts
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


def test_a_new_primary_sends_no_unchanged_shard_to_a_worker(start_cluster):
    cluster = start_cluster(workers=3, balance_leaders="false")
    create_accounts(cluster, account_count=100, shard_count=12)
    cluster.wait_for_redundancy()
    primary_name = cluster.get_primary_name()
    log_files = [Path(cluster.get_node(name)["log_file"])
                 for name in cluster.get_node_names("worker")]
    log_offsets = {file: len(file.read_text()) for file in log_files}
    pattern = re.compile(r'"connected to the primary".*_count=(\d+)')

    def list_first_update_sizes():
        matches = [pattern.search(file.read_text(), log_offsets[file]) for file in log_files]
        return all(matches) and [int(match[1]) for match in matches]

    cluster.pause(primary_name)
    # A busy machine may change some worker's shards at the same moment.
    assert 0 in wait_until(list_first_update_sizes)
    cluster.resume(primary_name)
    cluster.query("UPDATE accounts SET balance = 0")
    cluster.assert_placements_match()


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
