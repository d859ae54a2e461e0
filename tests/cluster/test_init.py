"""Only `kintsugi init` creates a cluster."""

import shutil

import psycopg
import pytest

from harness import POSTGRES_BINARIES, run_command, run_kintsugi, wait_until
from metadata_loss import wait_for_refusal


def erase_nodes(cluster, *names):
    cluster.kill(*cluster.get_node_names())
    for name in names or cluster.get_node_names():
        shutil.rmtree(cluster.get_node(name)["data_directory"])


def run_init(cluster, *arguments):
    return run_kintsugi("init", "--config", cluster.get_node("worker-1")["config_file"],
                        *arguments, check=False)


def is_awaiting_init(cluster, name):
    return cluster.fetch_health(name) == (503, "waiting for kintsugi init\n")


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_init_creates_a_cluster_once(start_cluster, coordinator_count):
    cluster = start_cluster(coordinators=coordinator_count, workers=1)
    erase_nodes(cluster)
    names = cluster.get_node_names("coordinator")
    cluster.start_node(*names)
    wait_until(lambda: all(is_awaiting_init(cluster, name) for name in names))
    assert not any(cluster.get_metrics(name)["kintsugi_ready"] for name in names)
    assert run_init(cluster).returncode == 0
    cluster.start_node("worker-1")
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    result = run_init(cluster)
    assert result.returncode == 1 and "already exists" in result.stderr
    assert cluster.query("TABLE items") == [(1,)]


def test_an_empty_coordinator_and_an_empty_worker_create_no_second_cluster(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    erase_nodes(cluster, "coordinator-1", "worker-1")
    cluster.start_node("coordinator-1", "worker-1", request_timeout_ms=3000)
    wait_for_refusal(cluster, "run kintsugi init")


def test_init_refuses_once_a_node_with_data_has_connected(start_cluster):
    cluster = start_cluster(workers=1)
    erase_nodes(cluster, *cluster.get_node_names("coordinator"))
    cluster.start_node(*cluster.get_node_names(), request_timeout_ms=500)
    wait_for_refusal(cluster, "waits for a node that has the metadata")
    assert "already exists" in run_init(cluster).stderr


def test_a_failed_init_names_the_cause_and_creates_nothing(start_cluster):
    cluster = start_cluster(workers=1)
    erase_nodes(cluster)
    cluster.start_node("coordinator-1", "coordinator-2", request_timeout_ms=1000)
    assert "cannot reach coordinator-3 at" in run_init(cluster, "--timeout=3").stderr
    cluster.start_node("coordinator-3")
    assert "cluster_secret differs" in run_init(
        cluster, "--timeout=2", "--set=cluster_secret=0123456789abcdef").stderr
    assert 'setting "coordinators" is required' in run_kintsugi("init", check=False).stderr
    wait_for_refusal(cluster, "run kintsugi init")


def test_cluster_start_creates_a_cluster_if_all_nodes_are_empty(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1)
    erase_nodes(cluster)
    cluster.start()
    assert cluster.query_value("SELECT 1") == 1


def test_a_waiting_coordinator_refuses_logins_and_names_the_cause(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1)
    other = start_cluster(coordinators=1, workers=1)
    erase_nodes(cluster)
    cluster.start_node("coordinator-1", session_lease_ms=1000, request_timeout_ms=600_000)
    with pytest.raises(psycopg.OperationalError, match="run kintsugi init"):
        psycopg.connect(cluster.url, connect_timeout=30)
    assert "rejecting connections" in run_command(
        POSTGRES_BINARIES / "pg_isready", "--timeout=30", "-d", cluster.url, check=False).stdout
    wait_until(lambda: "run kintsugi init" in run_kintsugi(
        "status", "--dir", cluster.directory, check=False).stderr)
    ports = [psycopg.conninfo.conninfo_to_dict(url)["port"] for url in (cluster.url, other.url)]
    other.connect(host="127.0.0.1,127.0.0.1", port=",".join(ports)).close()
