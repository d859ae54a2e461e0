"""Two workers vote beside a sole coordinator, so that its disk is not the metadata's only copy."""

import shutil

import pytest

from harness import wait_until
from metadata_loss import get_log_path, roll_back_logs, try_query, wait_for_refusal

CREATE_KINDS = "CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')"


def list_voters(cluster):
    return [name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.nodes WHERE is_voter ORDER BY 1")]


def assert_row_is_kept(cluster):
    assert wait_until(lambda: try_query(cluster, "SELECT count(*) FROM kinds")) == [(1,)]


def test_an_old_disk_is_not_served_beside_a_worker_that_missed_the_later_entries(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    assert list_voters(cluster) == ["coordinator-1", "worker-1", "worker-2"]
    cluster.query(CREATE_KINDS)
    cluster.kill("worker-1")
    with roll_back_logs(cluster, "coordinator-1", stopped_names=["worker-2"]):
        cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.start_node("coordinator-1", "worker-1", request_timeout_ms=2000)
    wait_for_refusal(cluster, "has not heard from worker-2;")
    cluster.start_node("worker-2")
    assert_row_is_kept(cluster)


@pytest.mark.parametrize("restarts_workers", [False, True])
def test_an_empty_disk_loses_nothing(start_cluster, restarts_workers):
    cluster = start_cluster(coordinators=1, workers=3)
    cluster.query(CREATE_KINDS)
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.kill(*cluster.get_node_names(None if restarts_workers else "coordinator"))
    shutil.rmtree(cluster.get_node("coordinator-1")["data_directory"])
    cluster.start()
    assert_row_is_kept(cluster)


def stop_before_workers_vote(start_cluster):
    """Returns a cluster whose stopped coordinator lists two workers as up, and votes alone."""
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.query(CREATE_KINDS)
    cluster.terminate("coordinator-1")
    cluster.start_node("coordinator-1", fault="kill:metadata.voters_chosen")
    cluster.add_worker("rack-2")
    wait_until(lambda: not cluster.send_signal(0, "coordinator-1"))
    return cluster


def test_a_disk_from_before_the_workers_voted_loses_nothing(start_cluster):
    cluster = stop_before_workers_vote(start_cluster)
    with roll_back_logs(cluster, "coordinator-1", stopped_names=["worker-1", "worker-2"]):
        cluster.start()
        cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.start_node("coordinator-1", "worker-1", request_timeout_ms=2000)
    wait_for_refusal(cluster, "has not heard from worker-2;")
    cluster.start_node("worker-2")
    assert_row_is_kept(cluster)


def test_an_operator_ends_the_wait_of_a_sole_voter_for_a_worker(start_cluster):
    cluster = stop_before_workers_vote(start_cluster)
    cluster.kill("worker-2")
    cluster.start_node("coordinator-1", request_timeout_ms=2000)
    wait_for_refusal(cluster, 'lost_coordinator = "worker-2"')
    cluster.kill("coordinator-1")
    cluster.start_node("coordinator-1", lost_coordinator="worker-2")
    assert wait_until(lambda: try_query(cluster, "SELECT count(*) FROM kinds")) == [(0,)]


def test_a_disk_that_lists_no_running_worker_leaves_the_voters_logs_intact(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.kill("worker-1")
    wait_until(lambda: cluster.query("SELECT FROM kintsugi.nodes WHERE NOT is_up"))
    with roll_back_logs(cluster, "coordinator-1"):
        cluster.add_worker("rack-2")
        cluster.start()
        cluster.query(CREATE_KINDS)
        cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.start_node("coordinator-1", request_timeout_ms=3000)
    wait_for_refusal(cluster)
    cluster.kill("coordinator-1")
    get_log_path(cluster, "coordinator-1").unlink()
    cluster.start_node("coordinator-1")
    assert_row_is_kept(cluster)


def test_a_restart_does_not_wait_for_a_removed_voter(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    cluster.query(CREATE_KINDS)
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    cluster.wait_for_redundancy()
    cluster.kill("worker-2")
    wait_until(lambda: try_query(cluster, "SELECT kintsugi.remove_worker('worker-2')"))
    cluster.restart("coordinator-1")
    assert_row_is_kept(cluster)
