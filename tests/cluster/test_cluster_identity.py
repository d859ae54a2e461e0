"""Nodes meet the data directories and processes of another node or cluster."""

import contextlib
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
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
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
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
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is unavailable"):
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


def test_a_session_lasts_for_the_lease_of_its_holder(start_cluster):
    cluster = start_cluster(workers=2, session_lease_ms=1000)
    cluster.terminate("coordinator-3")
    cluster.start_node("coordinator-3", session_lease_ms=60000)
    with cluster.connect("coordinator-3") as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        cluster.pause("coordinator-3")
        time.sleep(3)
        assert not cluster.query_value("SELECT pg_try_advisory_lock(7)")
        cluster.resume("coordinator-3")


def test_a_new_primary_waits_for_the_running_worker_of_a_name(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    create_tables(cluster)
    cluster.terminate("coordinator-1")
    cluster.pause("worker-1")
    with SpareNode(cluster, "worker-1", is_new_machine=True) as duplicate:
        duplicate.wait_for_log("coordinator is unreachable")
        with SpareNode(cluster, "coordinator-1") as coordinator:
            coordinator.wait_for_log("worker connected")
            time.sleep(0.3)
            cluster.resume("worker-1")
            wait_until(lambda: duplicate.process.poll() is not None
                       or "connected to the primary" in duplicate.read_log())
            # On a slow machine, the paused worker may first have been found down.
            assert ("a worker of that name is running" in duplicate.read_log()
                    or "it sends no heartbeat" in coordinator.read_log())


def test_workers_follow_a_coordinator_to_its_new_address(start_cluster):
    cluster = start_cluster(coordinators=2, workers=2)
    create_tables(cluster)
    wait_until(lambda: cluster.query_value(
        "SELECT count(*) FROM kintsugi.nodes WHERE is_voter") == 3)
    cluster.terminate("coordinator-2")
    with SpareNode(cluster, "coordinator-2", is_new_machine=True) as replacement:
        replacement.wait_for_log("session opened")
        with replacement.connect() as connection:
            connection.execute("UPDATE kinds SET version = 2")
            time.sleep(1)
            cluster.kill("coordinator-1")
            for name in cluster.get_node_names("worker"):
                wait_until(lambda: re.findall(r'connected to the primary" coordinator=(\S+)',
                                              read_log(cluster, name))[-1] == "coordinator-2", 30)


def test_a_worker_becomes_a_voter_beside_a_coordinator_at_a_new_address(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.terminate("coordinator-3")
    with SpareNode(cluster, "coordinator-3", is_new_machine=True) as replacement:
        replacement.wait_for_log("session opened")

        def list_voters():
            with replacement.connect() as connection:
                return connection.execute("SELECT node_name FROM kintsugi.nodes "
                                          "WHERE is_voter AND is_up").fetchall()

        wait_until(lambda: ("coordinator-3",) in list_voters())
        # A session can precede the end of its recovery, which needs both other voters.
        wait_until(replacement.is_ready)
        cluster.kill(min({"coordinator-1", "coordinator-2"} - {cluster.get_primary_name()}))
        wait_until(lambda: ("worker-1",) in list_voters())


def test_an_awaited_voting_worker_is_found_at_a_new_address(start_cluster):
    cluster = start_cluster(coordinators=2, workers=3)
    create_tables(cluster)
    [(name,)] = wait_until(lambda: cluster.query(
        "SELECT node_name FROM kintsugi.nodes WHERE is_voter AND role = 'worker'"))
    cluster.query("UPDATE kinds SET version = 2")
    cluster.kill(name, "coordinator-2")
    with SpareNode(cluster, name, is_new_machine=True):
        cluster.start_node("coordinator-2")
        assert cluster.query("SELECT version FROM kinds", coordinator=1) == [(2,)]


@pytest.mark.parametrize("function", ["accept_data_loss", "restore_shard"])
def test_a_chosen_placement_serves_only_after_every_coordinator_knows(start_cluster, function,
                                                                      tmp_path):
    cluster = start_cluster(coordinators=4, workers=2, session_lease_ms=8000)
    create_tables(cluster)
    [(follower,), (leader,)] = cluster.query(
        "SELECT node_name FROM kintsugi.placements ORDER BY is_leader")
    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.query("SELECT kintsugi.deactivate_placement(1, %s)", [follower])
    cluster.query("SELECT kintsugi.start_backup(%s)", [str(tmp_path)])
    cluster.query("SELECT kintsugi.wait_for_backup()")
    cluster.pause(leader)
    is_up_sql = "SELECT is_up FROM kintsugi.nodes WHERE node_name = %s"
    wait_until(lambda: not cluster.query_value(is_up_sql, [leader]))
    cluster.pause("coordinator-4")
    arguments = f"1, '{follower}'" if function == "accept_data_loss" else "1"
    with ThreadPoolExecutor() as pool:
        call = pool.submit(cluster.query,
                           f"SELECT kintsugi.{function}({arguments}, confirm => true)")

        def try_update():
            with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState,
                                     psycopg.errors.TransactionResolutionUnknown):
                return cluster.query("UPDATE items SET id = 2 RETURNING id")

        wait_until(try_update)
        assert not cluster.query_value(is_up_sql, ["coordinator-4"])
        call.result()
