"""Workers that vote are restarted, moved and removed, and former voters return."""

import os
import re
import shutil
import time
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from metadata_loss import get_log_path, roll_back_logs, try_query, wait_for_refusal
from open_bugs import expect_fixed, mark_open_bug

CREATE_KINDS = "CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')"
VOTERS_QUERY = "SELECT node_name FROM kintsugi.nodes WHERE is_voter AND role = 'worker' ORDER BY 1"


def list_voting_workers(cluster, coordinator=0):
    return [name for name, in cluster.query(VOTERS_QUERY, coordinator=coordinator)]


def start_with_sole_coordinator(start_cluster, worker_count):
    cluster = start_cluster(coordinators=1, workers=worker_count, request_timeout_ms=3000)
    wait_until(lambda: len(list_voting_workers(cluster)) == 2)
    return cluster


def read_log(cluster, name):
    return (cluster.directory / "logs" / f"{name}.log").read_text()


def empty_disk(cluster, name):
    shutil.rmtree(cluster.get_node(name)["data_directory"])


def change_address(cluster, name):
    path = Path(cluster.get_node(name)["config_file"])
    host = f"127.1.1.{name.removeprefix('worker-')}"
    path.write_text(re.sub(r'(?m)^(listen_address = ")[^:]+', rf"\g<1>{host}", path.read_text()))


def give_votes_to_workers(cluster):
    """Replaces coordinator-3 and coordinator-2, and then inserts a row into kinds."""
    for count, name in enumerate(["coordinator-3", "coordinator-2"], start=1):
        cluster.terminate(name)
        wait_until(lambda: try_query(
            cluster, f"SELECT kintsugi.declare_coordinator_lost('{name}', confirm => true)"))
        wait_until(lambda: len(list_voting_workers(cluster)) == count and not cluster.query_value(
            "SELECT is_voter FROM kintsugi.nodes WHERE node_name = %s", [name]))
    cluster.query("INSERT INTO kinds VALUES (1)")


def test_former_voters_with_empty_disks_wait_for_the_current_ones(start_cluster):
    cluster = start_cluster(workers=3, request_timeout_ms=3000)
    cluster.query(CREATE_KINDS)
    give_votes_to_workers(cluster)
    cluster.kill(*cluster.get_node_names())
    empty_disk(cluster, "coordinator-1")
    empty_disk(cluster, "coordinator-2")
    cluster.start_node(*cluster.get_node_names("coordinator"))
    wait_for_refusal(cluster, "has not heard from worker-1 and worker-2 and worker-3;")
    cluster.start_node(*cluster.get_node_names("worker"))
    assert wait_until(lambda: try_query(cluster, "TABLE kinds")) == [(1,)]


def roll_back_coordinators(start_cluster):
    """Returns a cluster and its voting workers. The stopped coordinators' logs predate those."""
    cluster = start_cluster(workers=3, request_timeout_ms=3000)
    cluster.query(CREATE_KINDS)
    with roll_back_logs(cluster, *cluster.get_node_names("coordinator")):
        give_votes_to_workers(cluster)
        voting_names = list_voting_workers(cluster)
    return cluster, voting_names


def fetch_kinds_or_refusal(cluster, coordinator=0):
    try:
        return cluster.query("TABLE kinds", coordinator=coordinator)
    except psycopg.OperationalError as error:
        return "its metadata is older than" in str(error) and str(error)


def test_former_voters_with_old_disks_find_a_running_voter(start_cluster):
    cluster, voting_names = roll_back_coordinators(start_cluster)
    # The other one cannot lead alone, and so sends no entries.
    cluster.kill(voting_names[0])
    names = cluster.get_node_names("coordinator")
    cluster.start_node(*names)
    for name in names:
        wait_for_refusal(cluster, f"has not heard from {voting_names[0]};", name)
    cluster.start_node(voting_names[0])
    for name in names:
        assert wait_until(lambda: fetch_kinds_or_refusal(cluster, name)) == [(1,)]


@mark_open_bug("removed-voter-is-elected", is_strict=True)
def test_former_voters_with_old_disks_follow_voters_that_start_later(start_cluster):
    cluster, _ = roll_back_coordinators(start_cluster)
    cluster.kill(*cluster.get_node_names("worker"))
    cluster.start_node(*cluster.get_node_names("coordinator"))
    wait_until(lambda: cluster.fetch_health("coordinator-1") == (503, "waiting for a worker\n"))
    cluster.start_node(*cluster.get_node_names("worker"))
    outcome = wait_until(lambda: fetch_kinds_or_refusal(cluster))
    assert outcome == [(1,)] or isinstance(outcome, str)
    expect_fixed(outcome == [(1,)], outcome)


def test_voting_workers_find_each_other_at_new_addresses(start_cluster):
    cluster = start_with_sole_coordinator(start_cluster, 2)
    cluster.kill(*cluster.get_node_names())
    for name in cluster.get_node_names("worker"):
        change_address(cluster, name)
    cluster.start_node(*cluster.get_node_names())
    wait_until(lambda: try_query(cluster, "SELECT 1"))


def test_an_empty_worker_that_only_another_worker_awaits_is_found_at_a_new_address(start_cluster):
    cluster = start_with_sole_coordinator(start_cluster, 2)
    cluster.kill("worker-1", "worker-2")
    empty_disk(cluster, "worker-1")
    change_address(cluster, "worker-1")
    wait_until(lambda: not cluster.get_metrics("coordinator-1")["kintsugi_ready"])
    cluster.start_node("worker-2")
    wait_for_refusal(cluster, "a voter has restarted and has not heard from worker-1;")
    cluster.start_node("worker-1")
    wait_until(lambda: try_query(cluster, "SELECT 1"))


def deactivate_placements(cluster, name):
    cluster.wait_for_redundancy()
    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.query("SELECT kintsugi.deactivate_placement(shard_id, node_name) "
                  "FROM kintsugi.placements WHERE node_name = %s AND state = 'active'", [name])


@pytest.mark.parametrize("function", ["drain_worker", "remove_worker"])
def test_the_vote_has_moved_when_the_call_returns(start_cluster, function):
    cluster = start_with_sole_coordinator(start_cluster, 4)
    name, other_name = list_voting_workers(cluster)
    deactivate_placements(cluster, name)
    cluster.query(f"SELECT kintsugi.{function}(%s)", [name])
    cluster.kill(name, other_name)
    # Longer than a lease.
    time.sleep(3.5)
    wait_until(lambda: try_query(cluster, "SELECT 1"), timeout=20)


def test_removed_workers_do_not_stay_among_five_voters(start_cluster):
    cluster = start_cluster(coordinators=1, workers=4, racks=4, voter_count=5,
                            request_timeout_ms=3000)
    wait_until(lambda: len(list_voting_workers(cluster)) == 4)
    for name in ["worker-1", "worker-2"]:
        cluster.query("SELECT kintsugi.drain_worker(%s)", [name])
        cluster.query("SELECT kintsugi.remove_worker(%s)", [name])
    wait_until(lambda: list_voting_workers(cluster) == ["worker-3", "worker-4"])
    cluster.stop()
    cluster.start_node("coordinator-1", "worker-3", "worker-4")
    wait_until(lambda: try_query(cluster, "SELECT 1"), timeout=30)


def test_a_worker_that_the_majority_needs_is_not_removed(start_cluster):
    cluster = start_with_sole_coordinator(start_cluster, 2)
    deactivate_placements(cluster, "worker-2")
    cluster.kill("worker-1")
    wait_until(lambda: cluster.query("SELECT 1 FROM kintsugi.nodes WHERE NOT is_up"))
    with pytest.raises(psycopg.errors.ObjectInUse, match="majority of the voters"):
        cluster.query("SELECT kintsugi.remove_worker('worker-2')")


def test_a_voting_worker_is_not_ready_while_it_loads_the_metadata(start_cluster):
    cluster = start_with_sole_coordinator(start_cluster, 2)
    cluster.terminate("worker-1")
    # Opening it blocks the loading.
    fifo_path = get_log_path(cluster, "worker-1").with_name("used_declarations")
    os.mkfifo(fifo_path)
    cluster.start_node("worker-1")
    wait_until(lambda: read_log(cluster, "worker-1").count("connected to the primary") > 1)
    time.sleep(1)
    is_ready = cluster.get_metrics("worker-1")["kintsugi_ready"]
    fifo_path.write_bytes(b"")
    assert not is_ready
    wait_until(lambda: cluster.get_metrics("worker-1")["kintsugi_ready"])


def test_a_deposed_primary_reports_no_lost_metadata(start_cluster):
    cluster = start_cluster(workers=2)
    for _ in range(3):
        name = wait_until(cluster.get_primary_name)
        cluster.pause(name)
        time.sleep(1.5)
        cluster.resume(name)
        wait_until(lambda: try_query(cluster, "SELECT 1"))
    for name in cluster.get_node_names("coordinator"):
        assert "that this log lacks" not in read_log(cluster, name)
