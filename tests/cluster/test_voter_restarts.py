"""A voter stops on SIGTERM and starts again, while another voter is down."""

import socket
import subprocess
from urllib.parse import urlsplit

from harness import BINARY, wait_until


def create_reference_table(cluster):
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    wait_until(lambda: not any(cluster.get_metrics(name)["kintsugi_raft_is_recovering"]
                               for name in cluster.get_node_names("coordinator")))


def test_each_voter_restarts_cleanly_while_the_third_is_down(start_cluster):
    cluster = start_cluster(workers=1)
    create_reference_table(cluster)
    cluster.kill("coordinator-3", "worker-1")  # No node can take the vote.
    for number, name in enumerate(["coordinator-1", "coordinator-2"]):
        cluster.query("INSERT INTO kinds VALUES (%s)", [number])
        cluster.terminate(name)
        cluster.start_node(name)
        wait_until(lambda: cluster.get_metrics(name)["kintsugi_ready"])
    assert cluster.query("SELECT id FROM kinds ORDER BY id") == [(0,), (1,)]


def test_a_voting_worker_restarts_cleanly_while_a_coordinator_is_down(start_cluster):
    cluster = start_cluster(coordinators=2, workers=1)
    create_reference_table(cluster)
    wait_until(lambda: cluster.query_value(
        "SELECT bool_and(is_voter) FROM kintsugi.nodes"))
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.kill("coordinator-2")
    cluster.query("INSERT INTO kinds VALUES (2)")
    cluster.terminate("worker-1")
    cluster.start_node("worker-1")
    cluster.query("INSERT INTO kinds VALUES (3)")


def test_a_failed_start_does_not_end_a_clean_restart(start_cluster):
    cluster = start_cluster(workers=1)
    create_reference_table(cluster)
    cluster.kill("coordinator-3", "worker-1")
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.terminate("coordinator-2")
    node = cluster.get_node("coordinator-2")
    url = urlsplit(node["url"])
    with socket.create_server((url.hostname, url.port)):
        result = subprocess.run([BINARY, "coordinator", "--config", node["config_file"]],
                                capture_output=True, text=True, timeout=60)
    assert "sql_listen_address" in result.stderr
    cluster.start_node("coordinator-2")
    wait_until(lambda: cluster.get_metrics("coordinator-2")["kintsugi_ready"])
