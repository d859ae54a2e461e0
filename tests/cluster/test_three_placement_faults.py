"""Shards with three placements serve through the loss of two."""

import os
import shutil
import signal

import psycopg
import pytest

from acknowledged_inserts import AcknowledgedInserts
from harness import wait_until
from test_diverged_placements import REASON
from test_shard_files import (PAGE_SIZE, ROW_COUNT, SUM_QUERY, convert_to_version_0_4, create_shard,
                              get_shard_path, list_active_nodes, list_copy_targets, start_pair,
                              trim_log, update_until_checkpoint, wait_for_file,
                              wait_for_unavailability, write_page)
from test_zones import SPREAD_QUERY, wait_for_tolerance


def list_workers(cluster, *racks):
    return [node["name"] for node in cluster.select_nodes(*racks) if node["role"] == "worker"]


def wait_until_down(cluster, name):
    wait_until(lambda: not cluster.query_value(
        "SELECT is_up FROM kintsugi.nodes WHERE node_name = %s", [name]))


def start_with_empty_disks(cluster, *names):
    cluster.kill(*names)
    for name in names:
        shutil.rmtree(cluster.get_node(name)["data_directory"])
    cluster.start_node(*names)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_loss_of_two_racks_fails_no_request(start_cluster, fault):
    cluster = start_cluster(workers=4, racks=4, default_placement_count=3)
    inserts = AcknowledgedInserts(cluster, shard_count=12)
    wait_for_tolerance(cluster, "2 failed racks")
    lost_names = list_workers(cluster, "rack-1", "rack-2")
    with inserts.run_clients():
        inserts.wait_for_inserts()
        getattr(cluster, fault)(*lost_names)
        inserts.wait_for_inserts()
        start_with_empty_disks(cluster, *lost_names)
        cluster.wait_for_redundancy()
    assert inserts.errors == []
    assert inserts.list_lost_ids() == []
    cluster.assert_placements_match()


def test_a_disk_destroyed_during_the_restore_of_a_zone_loses_nothing(start_cluster):
    cluster = start_cluster(workers=6, racks=6, zones=3, default_placement_count=3)
    inserts = AcknowledgedInserts(cluster, shard_count=12)
    wait_for_tolerance(cluster, "1 failed zone")
    cluster.query("SELECT kintsugi.pause_repairs()")
    with inserts.run_clients():
        inserts.wait_for_inserts()
        cluster.kill("zone-3")
        inserts.wait_for_inserts()
        wait_until(lambda: cluster.query_value(
            "SELECT bool_and(is_up) AND count(*) = 5 FROM kintsugi.nodes WHERE is_voter"))
        start_with_empty_disks(cluster, "worker-1")
        inserts.wait_for_inserts()
        cluster.query("SELECT kintsugi.resume_repairs()")
        cluster.wait_for_redundancy("zone-3")
    assert inserts.errors == []
    assert inserts.list_lost_ids() == []
    assert cluster.query(SPREAD_QUERY) == [(2,)]
    cluster.assert_placements_match()


def test_two_restarted_placements_serve_once_the_third_is_removed(start_cluster):
    cluster = start_pair(start_cluster, workers=3, racks=3, default_placement_count=3)
    shard_id, leader, *followers = create_shard(cluster, row_count=10)
    cluster.pause(leader, *followers)
    cluster.kill(leader, *followers)
    cluster.start_node(followers[0])
    wait_for_unavailability(cluster, shard_id, "has restarted")
    wait_until_down(cluster, leader)
    with pytest.raises(psycopg.errors.ObjectInUse):
        cluster.query("SELECT kintsugi.remove_worker(%s)", [leader])
    wait_until_down(cluster, followers[1])
    cluster.start_node(followers[1])
    wait_until(lambda: cluster.query_value("SELECT is_up FROM kintsugi.nodes WHERE node_name = %s",
                                           [followers[1]]))
    cluster.query("SELECT kintsugi.remove_worker(%s)", [leader])
    assert cluster.query_value(SUM_QUERY) == 10
    assert sorted(list_active_nodes(cluster, shard_id)) == sorted(followers)


def test_two_old_disks_do_not_outvote_the_third_placement(start_cluster, tmp_path):
    cluster = start_pair(start_cluster, workers=3, racks=3, default_placement_count=3,
                         voter_count=3, failure_timeout_ms=20000)
    shard_id, *old_names, third = create_shard(cluster, row_count=1)
    names = cluster.get_node_names()
    pids = [cluster.get_node(name)["pid"] for name in names]
    with cluster.connect() as connection:
        cluster.pause(*old_names)
        for name in old_names:
            shutil.copytree(cluster.get_node(name)["data_directory"], tmp_path / name)
        cluster.resume(*old_names)
        connection.execute("UPDATE items SET amount = 2")
        # The next heartbeats would report the positions of that write.
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
    cluster.kill(*names)
    for name in old_names:
        shutil.rmtree(cluster.get_node(name)["data_directory"])
        shutil.copytree(tmp_path / name, cluster.get_node(name)["data_directory"])
    cluster.start_node(*(name for name in names if name != third))
    wait_until_down(cluster, third)
    with pytest.raises(TimeoutError):
        wait_until(lambda: third not in list_active_nodes(cluster, shard_id), timeout=2)
    cluster.start_node(third)
    assert cluster.query_value(SUM_QUERY) == 2


@pytest.mark.parametrize("is_copied", [False, True], ids=["independent", "copied"])
def test_only_two_independent_files_outvote_a_third(start_cluster, is_copied):
    cluster = start_pair(start_cluster, workers=3, racks=3, default_placement_count=3,
                         log_retention_bytes=1 << 20, failure_timeout_ms=20000)
    shard_id, *names = create_shard(cluster)
    create_shard(cluster, "other", 1)
    _, right, wrong = names
    if is_copied:
        start_with_empty_disks(cluster, right)
        wait_until(lambda: list_copy_targets(cluster, shard_id, "done") == [right])
        cluster.wait_for_redundancy()
    path, offset = wait_for_file(cluster, wrong, shard_id), 500 * PAGE_SIZE
    old_page = update_until_checkpoint(cluster, path, offset)
    trim_log(cluster, wrong)
    cluster.pause(*names)
    cluster.kill(*names)
    convert_to_version_0_4(path)
    write_page(path, offset, old_page)
    cluster.start_node(wrong, *names[:2])
    cluster.query(SUM_QUERY)
    cluster.query("UPDATE items SET amount = amount + 10")
    if is_copied:
        wait_for_unavailability(cluster, shard_id, REASON)
        assert wrong not in list_copy_targets(cluster, shard_id, "done")
        return
    wait_until(lambda: list_copy_targets(cluster, shard_id, "done") == [wrong])
    assert get_shard_path(cluster, wrong, shard_id).with_suffix(".quarantined").exists()
    assert cluster.query_value(SUM_QUERY) == 12 * ROW_COUNT
    cluster.assert_placements_match()
