"""Raft's voters repair themselves, and coordinators are added and removed online."""

import re
import shutil
from pathlib import Path

import psycopg
import pytest

from counter_load import CounterLoad, create_counters
from harness import run_kintsugi, wait_until

REPLACEMENT_TIMEOUT = 30


def list_voters(cluster, coordinator):
    return {name for name, in cluster.query("SELECT node_name FROM kintsugi.nodes WHERE is_voter",
                                            coordinator=coordinator)}


def wait_for_replacement(cluster, dead_name, coordinator):
    """Returns the new voters."""
    wait_until(lambda: dead_name not in list_voters(cluster, coordinator), REPLACEMENT_TIMEOUT,
               f"replacement of {dead_name}")
    voters = list_voters(cluster, coordinator)
    assert len(voters) == 3
    return voters


def wait_for_recovery(cluster, name):
    wait_until(lambda: cluster.get_metrics(name)["kintsugi_ready"]
               and not cluster.get_metrics(name)["kintsugi_raft_is_recovering"],
               description=f"recovery of {name}")


@pytest.mark.parametrize("disk", ["current", "old", "empty"])
def test_coordinator_restarts_while_another_is_dead(cluster, tmp_path, disk):
    create_counters(cluster)
    dead, restarted, survivor = cluster.get_node_names("coordinator")
    data_directory = cluster.get_node(restarted)["data_directory"]
    shutil.copytree(data_directory, tmp_path / "old")
    with CounterLoad(cluster, [survivor]):
        cluster.kill(dead)
        substitute, = wait_for_replacement(cluster, dead, survivor) - {restarted, survivor}
        cluster.query("UPDATE kinds SET version = 7", coordinator=restarted)
        cluster.kill(restarted)
        if disk != "current":
            shutil.rmtree(data_directory)
        if disk == "old":
            shutil.move(tmp_path / "old", data_directory)
        cluster.query("CREATE TABLE notes (id int)", coordinator=survivor)
        cluster.start_node(restarted)
        assert cluster.query("SELECT version, (SELECT count(*) FROM notes) FROM kinds",
                             coordinator=restarted) == [(7, 0)]
        wait_for_recovery(cluster, restarted)

        cluster.start_node(dead)
        assert wait_for_replacement(cluster, substitute, dead) == {dead, restarted, survivor}
    if disk == "current":
        log_file = Path(cluster.get_node(substitute)["log_file"])
        wait_until(lambda: "standby voter stopped" in log_file.read_text())


def test_all_nodes_restart_while_a_worker_votes(cluster):
    create_counters(cluster)
    cluster.kill("coordinator-3")
    wait_for_replacement(cluster, "coordinator-3", 0)
    cluster.query("UPDATE kinds SET version = 7")
    names = set(cluster.get_node_names()) - {"coordinator-3"}
    cluster.kill(*names)
    shutil.rmtree(cluster.get_node("coordinator-1")["data_directory"])
    cluster.start_node(*names)
    assert cluster.query_value("SELECT version FROM kinds") == 7


def test_workers_keep_the_metadata_when_the_last_coordinator_loses_its_disk(cluster):
    create_counters(cluster)
    cluster.remove_coordinator("coordinator-3")
    cluster.kill("coordinator-2")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="two coordinators"):
        cluster.query("SELECT kintsugi.remove_coordinator('coordinator-2')")
    workers = wait_for_replacement(cluster, "coordinator-2", 0) - {"coordinator-1"}
    assert len({cluster.get_node(name)["rack"] for name in workers}) == len(workers) == 2
    cluster.query("UPDATE kinds SET version = 7")
    cluster.kill("coordinator-1")
    shutil.rmtree(cluster.get_node("coordinator-1")["data_directory"])
    cluster.start_node("coordinator-1")
    assert cluster.query_value("SELECT version FROM kinds") == 7


def test_spare_coordinator_takes_the_vote_before_any_worker(start_cluster):
    cluster = start_cluster(coordinators=5, workers=2)
    wait_until(lambda: len(list_voters(cluster, 0)) == 3)
    spares = set(cluster.get_node_names("coordinator")) - list_voters(cluster, 0)
    primary = cluster.get_primary_name()
    cluster.pause(primary)
    assert len(wait_for_replacement(cluster, primary, min(spares)) & spares) == 1


def test_added_coordinator_shares_locks_and_does_not_vote(cluster):
    cluster.query("CREATE TABLE notes (id int)")
    added = cluster.add_coordinator()
    assert cluster.add_worker("rack-1") == "worker-7"
    with cluster.connect(added) as holder, cluster.connect() as other:
        holder.execute("BEGIN; INSERT INTO notes VALUES (1)")
        other.execute("SET lock_timeout = '500ms'")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            other.execute("TRUNCATE notes")
        holder.execute("COMMIT")
        other.execute("ALTER TABLE notes ADD COLUMN body text DEFAULT 'new'")
        assert holder.execute("SELECT * FROM notes").fetchall() == [(1, "new")]
        with pytest.raises(psycopg.errors.ObjectInUse, match="stop it"):
            other.execute("SELECT kintsugi.remove_coordinator(%s)", [added])
        with pytest.raises(psycopg.errors.UndefinedObject):
            other.execute("SELECT kintsugi.remove_coordinator('worker-1')")
    assert added not in list_voters(cluster, added)


def test_every_coordinator_is_replaced_under_load(cluster):
    create_counters(cluster)
    original_names = cluster.get_node_names("coordinator")
    added_names = [cluster.add_coordinator() for _ in original_names]
    with CounterLoad(cluster, added_names):
        for name in original_names:
            cluster.remove_coordinator(name)
            assert name not in list_voters(cluster, added_names[0])
        # Only a primary that the workers' settings did not list can repair this.
        cluster.kill("worker-1")
        cluster.wait_for_redundancy("worker-1")
    wait_until(lambda: list_voters(cluster, 0) == set(added_names))
    cluster.stop()
    cluster.start()
    assert cluster.query("SELECT node_name FROM kintsugi.nodes WHERE role = 'coordinator' "
                         "ORDER BY 1") == [(name,) for name in added_names]


def test_single_coordinator_grows_to_three_voters(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    create_counters(cluster)
    result = run_kintsugi("cluster", "remove-coordinator", "--dir", cluster.directory,
                          "coordinator-1", check=False)
    assert result.returncode != 0 and "two coordinators" in result.stderr
    names = {"coordinator-1", cluster.add_coordinator(), cluster.add_coordinator()}
    wait_until(lambda: list_voters(cluster, 0) == names)
    cluster.kill("coordinator-1")
    cluster.query("UPDATE kinds SET version = 7", coordinator=1)
    assert cluster.query_value("SELECT version FROM kinds", coordinator=2) == 7


def test_worker_that_votes_can_be_declared_lost(start_cluster):
    cluster = start_cluster(coordinators=2, workers=3)
    coordinators = set(cluster.get_node_names("coordinator"))
    worker, = wait_until(lambda: list_voters(cluster, 0) - coordinators)
    create_counters(cluster)
    cluster.kill(worker)
    # A coordinator that still has its lease refuses to declare a node lost that it shows as up.
    wait_until(lambda: not cluster.query_value(
        "SELECT is_up FROM kintsugi.nodes WHERE node_name = %s", [worker]))
    cluster.restart("coordinator-2")
    wait_until(lambda: cluster.get_metrics("coordinator-2")["kintsugi_raft_is_recovering"])
    cluster.query("SELECT kintsugi.declare_coordinator_lost(%s, confirm => true)", [worker])
    assert coordinators < wait_for_replacement(cluster, worker, 1)


def test_coordinator_with_the_name_of_a_worker_does_not_join(start_cluster):
    cluster = start_cluster(workers=2, request_timeout_ms=1000)
    name = cluster.add_coordinator()
    cluster.terminate(name)
    config_file = Path(cluster.get_node(name)["config_file"])
    config_file.write_text(re.sub(f"(?<=['\"]){name}", "worker-1", config_file.read_text()))
    cluster.start_node(name)
    with pytest.raises(psycopg.Error, match="belongs to a worker"):
        cluster.query("SELECT count(*) FROM kintsugi.nodes", coordinator=name)
    assert cluster.query("SELECT role, is_up FROM kintsugi.nodes "
                         "WHERE node_name = 'worker-1'") == [("worker", True)]
