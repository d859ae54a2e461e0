"""Nodes meet the data directories and processes of another node or cluster."""

import shutil
import time
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from spare_node import SpareNode, read_settings


def create_tables(cluster):
    cluster.query("CREATE TABLE kinds (version int); SELECT create_reference_table('kinds')")
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    cluster.wait_for_redundancy()


def read_log(cluster, name):
    return Path(cluster.get_node(name)["log_file"]).read_text()


def get_data_directory(cluster, name):
    return cluster.get_node(name)["data_directory"]


def test_a_worker_checks_its_directory_before_it_registers(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, request_timeout_ms=10000)
    create_tables(cluster)
    cluster.terminate("coordinator-1")
    cluster.terminate("worker-1", "worker-2")
    with SpareNode(cluster, "coordinator-1") as coordinator:
        for name, other in (("worker-1", "worker-2"), ("worker-2", "worker-1")):
            with SpareNode(cluster, name,
                           data_directory=get_data_directory(cluster, other)) as worker:
                assert worker.process.wait(30) != 0
                assert "belongs to another node" in worker.read_log()
        assert "worker connected" not in coordinator.read_log()
    cluster.start()
    assert cluster.query("SELECT id FROM items") == [(1,)]


def test_directories_of_another_cluster_change_nothing(start_cluster):
    other = start_cluster(workers=1)
    other.stop()
    cluster = start_cluster(workers=2)
    create_tables(cluster)
    cluster.terminate("coordinator-3")
    with SpareNode(cluster, "coordinator-3",
                   data_directory=get_data_directory(other, "coordinator-3")) as coordinator:
        coordinator.wait_for_log("coordinator-1 belongs to cluster")
        cluster.query("UPDATE kinds SET version = 2")
    cluster.start_node("coordinator-3")
    assert cluster.query("SELECT version FROM kinds", coordinator=2) == [(2,)]

    cluster.terminate("worker-1")
    incarnation_sql = "SELECT incarnation FROM kintsugi.nodes WHERE node_name = 'worker-1'"
    incarnation = cluster.query_value(incarnation_sql)
    with SpareNode(cluster, "worker-1",
                   data_directory=get_data_directory(other, "worker-1")) as worker:
        assert worker.process.wait(30) != 0
        assert "belongs to another cluster" in worker.read_log()
    assert cluster.query_value(incarnation_sql) == incarnation


def test_an_empty_coordinator_creates_no_cluster_beside_running_nodes(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    create_tables(cluster)
    cluster.terminate("coordinator-1")
    with SpareNode(cluster, "coordinator-1",
                   data_directory=str(cluster.directory / "unmounted")) as coordinator:
        coordinator.wait_for_log("waiting for the metadata of an existing cluster")
        time.sleep(2)
        assert "primary elected" not in coordinator.read_log()
    cluster.start_node("coordinator-1")
    assert cluster.query("SELECT id FROM items") == [(1,)]


def test_a_coordinator_does_not_use_the_workers_of_another_cluster(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, request_timeout_ms=3000)
    other = start_cluster(coordinators=1, workers=1,
                          cluster_secret=read_settings(cluster, "worker-1")["cluster_secret"])
    for each in (cluster, other):
        each.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    cluster.kill("worker-1")
    other.terminate("worker-1")
    with SpareNode(other, "worker-1",
                   listen_address=read_settings(cluster, "worker-1")["listen_address"]) as worker:
        worker.wait_for_log("connected to the primary")
        with pytest.raises(psycopg.errors.SerializationFailure):
            cluster.query("DELETE FROM items")
        worker.wait_for_log("coordinator-1 belongs to cluster")
        assert other.query("SELECT id FROM items") == [(1,)]


def test_a_second_process_waits_for_the_session_of_its_name(start_cluster):
    cluster = start_cluster(coordinators=4, workers=2, session_lease_ms=4000)
    create_tables(cluster)
    name = "coordinator-4"
    with cluster.connect(name) as holder, cluster.connect() as other:
        holder.execute("SELECT pg_advisory_lock(7)")
        cluster.pause(name)
        paused_at = time.monotonic()
        with SpareNode(cluster, name, is_new_machine=True):
            wait_until(lambda: other.execute("SELECT pg_try_advisory_lock(7)").fetchone()[0])
            has_expired = any("expiring a session" in read_log(cluster, coordinator)
                              for coordinator in cluster.get_node_names("coordinator"))
            assert has_expired, f"a second holder after {time.monotonic() - paused_at:.1f} s"
        cluster.kill(name)


def test_a_failed_declaration_leaves_no_waiver(start_cluster):
    cluster = start_cluster(workers=2, request_timeout_ms=2000)
    create_tables(cluster)
    with cluster.connect() as operator:
        cluster.kill("coordinator-2", "coordinator-3")
        wait_until(lambda: not cluster.get_metrics("coordinator-1")["kintsugi_ready"])
        with pytest.raises(psycopg.errors.SerializationFailure):
            operator.execute(
                "SELECT kintsugi.declare_coordinator_lost('coordinator-3', confirm => true)")
        shutil.rmtree(get_data_directory(cluster, "coordinator-2"))
        with SpareNode(cluster, "coordinator-2") as second:
            time.sleep(3)
            assert "primary elected" not in second.read_log()
            cluster.start_node("coordinator-3")
            second.wait_for_log("session opened")
