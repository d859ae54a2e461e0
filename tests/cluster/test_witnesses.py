"""A shard with one active placement stores its new writes on a witness too."""

import shutil

import psycopg
import pytest

from harness import wait_until
from test_backup import query_with_timeout, start_backup
from test_page_recovery import wait_for_checkpoint
from test_shard_files import (SUM_QUERY, create_shard, flip_bit, list_active_nodes, start_pair,
                              wait_for_unavailability)

ROW_COUNT = 100
LARGE_ROW_COUNT = 6000  # Enough for a checkpoint after two quiet seconds.


def wait_for_witness(cluster, shard_id, min_epoch=0):
    """Returns the witness's name and appointment epoch."""
    return wait_until(lambda: cluster.query(
        "SELECT node_name, appointment_epoch FROM kintsugi.witnesses WHERE shard_id = %s "
        "AND appointment_epoch >= %s", [shard_id, min_epoch]), description="a witness")[0]


def start_degraded(start_cluster, lost_role="follower", row_count=ROW_COUNT, **settings):
    """Returns a cluster, a shard whose amounts are all 2, its sole placement and its former one."""
    cluster = start_cluster(workers=4, racks=4, balance_leaders=False,
                            failure_timeout_ms=3000, **settings)
    shard_id, *names = create_shard(cluster, row_count=row_count)
    sole, former = names if lost_role == "follower" else names[::-1]
    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.kill(former)
    cluster.query("UPDATE items SET amount = 2")
    return cluster, shard_id, sole, former


def wait_for_takeover(cluster, shard_id, name):
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [name], description="a takeover")


@pytest.mark.parametrize("lost_role", ["leader", "follower"])
def test_a_returning_placement_replaces_the_lost_sole_one(start_cluster, lost_role):
    cluster, shard_id, sole, former = start_degraded(start_cluster, lost_role)
    cluster.kill(sole)
    cluster.start_node(former)
    wait_for_takeover(cluster, shard_id, former)
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT
    cluster.query("SELECT kintsugi.resume_repairs()")
    cluster.wait_for_redundancy(sole)
    cluster.assert_placements_match()


def test_a_former_placement_replaces_a_sole_one_with_an_empty_disk(start_cluster):
    cluster, shard_id, sole, former = start_degraded(start_cluster)
    cluster.kill(sole)
    shutil.rmtree(cluster.get_node(sole)["data_directory"])
    cluster.start_node(sole)
    wait_for_unavailability(cluster, shard_id, "empty disk")
    cluster.start_node(former)
    wait_for_takeover(cluster, shard_id, former)
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT


def test_a_draining_worker_is_a_witness_if_there_is_no_other(start_cluster):
    cluster = start_pair(start_cluster, workers=3, racks=3)
    shard_id, leader, follower = create_shard(cluster, row_count=ROW_COUNT)
    other, = set(cluster.get_node_names("worker")) - {leader, follower}
    cluster.query("SELECT kintsugi.drain_worker(%s)", [other])
    cluster.kill(follower)
    assert wait_for_witness(cluster, shard_id)[0] == other
    cluster.query("UPDATE items SET amount = 2")
    cluster.kill(leader)
    cluster.start_node(follower)
    wait_for_takeover(cluster, shard_id, follower)
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT


def test_a_shard_outlives_the_removal_of_its_drained_witness(start_cluster):
    cluster = start_pair(start_cluster, workers=3, racks=3)
    shard_id, leader, follower = create_shard(cluster, row_count=ROW_COUNT)
    other, = set(cluster.get_node_names("worker")) - {leader, follower}
    cluster.query("SELECT kintsugi.drain_worker(%s)", [other])
    cluster.kill(follower)
    wait_for_witness(cluster, shard_id)
    cluster.query("SELECT kintsugi.remove_worker(%s)", [other])
    cluster.query("UPDATE items SET amount = 2")
    wait_until(lambda: not cluster.query("TABLE kintsugi.witnesses"))
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT


def start_with_restart(start_cluster, has_damage=False):
    """Restarts the sole placement from a file with a write that the former one lacks."""
    cluster, shard_id, sole, former = start_degraded(start_cluster, row_count=LARGE_ROW_COUNT)
    path = wait_for_checkpoint(cluster, sole, shard_id)
    cluster.kill(sole)
    if has_damage:
        flip_bit(path, page_number=1)
    cluster.start_node(sole)
    return cluster, shard_id, sole, former


def test_the_witness_keeps_its_log_when_the_sole_placement_restarts(start_cluster):
    cluster, shard_id, sole, former = start_with_restart(start_cluster)
    cluster.query("UPDATE items SET amount = amount + 1")
    cluster.kill(sole)
    cluster.start_node(former)
    wait_for_takeover(cluster, shard_id, former)
    assert cluster.query_value(SUM_QUERY) == 3 * LARGE_ROW_COUNT


def test_a_former_placement_replaces_a_sole_one_that_cannot_recover(start_cluster):
    cluster, shard_id, sole, former = start_with_restart(start_cluster, has_damage=True)
    wait_for_unavailability(cluster, shard_id, "cannot recover its placement")
    cluster.start_node(former)
    wait_for_takeover(cluster, shard_id, former)
    assert cluster.query_value(SUM_QUERY) == 2 * LARGE_ROW_COUNT


def test_the_witness_of_an_unavailable_shard_is_not_removed(start_cluster):
    cluster, shard_id, sole, former = start_degraded(start_cluster)
    witness, _ = wait_for_witness(cluster, shard_id)
    cluster.kill(sole)
    wait_for_unavailability(cluster, shard_id, "is down")
    with pytest.raises(psycopg.errors.ObjectInUse, match=f"witness of shard {shard_id}"):
        cluster.query("SELECT kintsugi.remove_worker(%s)", [witness])
    cluster.start_node(former)
    wait_for_takeover(cluster, shard_id, former)
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT


def test_a_replacement_witness_gets_the_earlier_writes(start_cluster):
    cluster, shard_id, sole, former = start_degraded(start_cluster)
    witness, epoch = wait_for_witness(cluster, shard_id)
    cluster.kill(witness)
    assert wait_for_witness(cluster, shard_id, epoch + 1)[0] != witness
    cluster.query("UPDATE items SET amount = amount + 1")
    cluster.kill(sole)
    cluster.start_node(former)
    wait_for_takeover(cluster, shard_id, former)
    assert cluster.query_value(SUM_QUERY) == 3 * ROW_COUNT


def test_a_witness_that_follows_a_restart_of_its_leader_gets_the_earlier_writes(start_cluster):
    cluster, shard_id, sole, former = start_with_restart(start_cluster)
    cluster.query("UPDATE items SET amount = amount + 1")
    witness, epoch = wait_for_witness(cluster, shard_id)
    cluster.kill(witness)
    wait_for_witness(cluster, shard_id, epoch + 1)
    cluster.query("UPDATE items SET amount = amount + 1")
    cluster.kill(sole)
    cluster.start_node(former)
    wait_for_takeover(cluster, shard_id, former)
    assert cluster.query_value(SUM_QUERY) == 4 * LARGE_ROW_COUNT


def test_a_shard_without_a_witness_is_reported(start_cluster):
    cluster, shard_id, sole, former = start_degraded(start_cluster)

    def count_unwitnessed():
        return cluster.get_metrics(cluster.get_primary_name())["kintsugi_shards_without_witness"]

    others = set(cluster.get_node_names("worker")) - {sole, former}
    cluster.kill(*others)
    cluster.query("UPDATE items SET amount = 3")
    wait_until(count_unwitnessed)
    cluster.start_node(*others)
    wait_for_witness(cluster, shard_id)
    wait_until(lambda: count_unwitnessed() == 0)


@pytest.mark.parametrize("has_gap", [False, True], ids=["continuous", "gap"])
def test_a_restore_adds_the_entries_of_the_witness(start_cluster, tmp_path, has_gap):
    cluster = start_cluster(workers=4, racks=4, balance_leaders=False, failure_timeout_ms=3000)
    shard_id, sole, former = create_shard(cluster, row_count=ROW_COUNT)
    start_backup(cluster, tmp_path)
    cluster.query("SELECT kintsugi.stop_backup()")
    cluster.query("SELECT kintsugi.pause_repairs()")
    archive_path = tmp_path.with_name(tmp_path.name + "-copy")
    shutil.copytree(tmp_path, archive_path)
    if has_gap:
        cluster.query("UPDATE items SET amount = 2")
    cluster.kill(former)
    cluster.query("UPDATE items SET amount = amount + 10")
    cluster.kill(sole)
    wait_for_unavailability(cluster, shard_id, "is down")
    assert "witness" in query_with_timeout(
        cluster, "SELECT kintsugi.restore_shard(%s, true, %s)", [shard_id, str(archive_path)])
    assert cluster.query_value(SUM_QUERY) == (1 if has_gap else 11) * ROW_COUNT
