"""Placements that differ, although nobody has called verify_placements()."""

import os
import shutil
import sqlite3

import pytest

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from test_shard_files import (PAGE_SIZE, ROW_COUNT, SUM_QUERY, convert_to_version_0_4, create_shard,
                              get_shard_path, list_active_nodes, list_copy_targets, start_pair,
                              trim_log, update_until_checkpoint, wait_for_file, write_page)

DIFFERENCE_MESSAGE = "placements of an earlier version differ"


def convert_to_version_0_5(path):
    write_page(path, 72, bytes(8))


def revert_page(cluster, shard_id, name):
    """Kills the shard's workers, and gives one an outdated page in a file of version 0.4."""
    names = list_active_nodes(cluster, shard_id)
    path, offset = wait_for_file(cluster, name, shard_id), 500 * PAGE_SIZE
    old_page = update_until_checkpoint(cluster, path, offset)
    create_shard(cluster, "other", 1)
    for worker in names:
        trim_log(cluster, worker)
    cluster.pause(*names)
    cluster.kill(*names)
    convert_to_version_0_4(path)
    write_page(path, offset, old_page)


def read_sum(cluster, path):
    table_id = cluster.query_value("SELECT 'items'::regclass::oid")
    with sqlite3.connect(f"file:{path}?mode=ro&immutable=1", uri=True) as database:
        return database.execute(f"SELECT sum(c2) FROM t{table_id}").fetchone()[0]


def has_logged(cluster, message):
    return any(message in path.read_text() for path in cluster.directory.glob("logs/*.log"))


def replace_by_copy(cluster, shard_id, stopped_name, source_name):
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [source_name])
    # These exceed log_retention_bytes, so the stopped worker cannot catch up from the log.
    for row_id in range(-40, 0):
        cluster.query("INSERT INTO items VALUES (%s, 0, %s)", [row_id, os.urandom(100_000).hex()])
    trim_log(cluster, source_name)
    cluster.start_node(stopped_name)
    cluster.wait_for_redundancy()
    assert list_copy_targets(cluster, shard_id, "done") == [stopped_name]


def copy_wrong_file_over_right_one(start_cluster):
    """Returns the cluster, and the path that the right file had."""
    cluster = start_pair(start_cluster, log_retention_bytes=1 << 20, failure_timeout_ms=20000)
    shard_id, right, wrong = create_shard(cluster)
    path, offset = wait_for_file(cluster, wrong, shard_id), 500 * PAGE_SIZE
    old_page = update_until_checkpoint(cluster, path, offset)
    create_shard(cluster, "other", 1)
    trim_log(cluster, right)
    cluster.terminate(right)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [wrong])
    trim_log(cluster, wrong)
    cluster.kill(wrong)
    convert_to_version_0_4(path)
    write_page(path, offset, old_page)
    cluster.start_node(wrong)
    replace_by_copy(cluster, shard_id, right, wrong)
    return cluster, get_shard_path(cluster, right, shard_id)


def test_the_right_file_outlives_a_copy_of_the_wrong_one(start_cluster):
    cluster, path = copy_wrong_file_over_right_one(start_cluster)
    assert cluster.query_value(SUM_QUERY) < 2 * ROW_COUNT
    (kept,) = path.parent.glob(f"{path.stem}-*.replaced")
    assert read_sum(cluster, kept) == 2 * ROW_COUNT


@mark_open_bug("backup-keeps-rejected-placement", is_strict=True)
def test_a_copy_does_not_spread_the_wrong_rows(start_cluster):
    cluster, _ = copy_wrong_file_over_right_one(start_cluster)
    total = cluster.query_value(SUM_QUERY)
    expect_fixed(total == 2 * ROW_COUNT, f"the sum is {total}")


@pytest.mark.parametrize("is_running", [True, False], ids=["moved", "rebuilt"])
def test_a_removed_file_stays_until_its_space_is_needed(start_cluster, is_running):
    cluster = start_pair(start_cluster, workers=3, racks=3)
    shard_id, leader, follower = create_shard(cluster)
    (spare,) = set(cluster.get_node_names("worker")) - {leader, follower}
    path = wait_for_file(cluster, follower, shard_id)
    if not is_running:
        cluster.kill(follower)
        wait_until(lambda: follower not in list_active_nodes(cluster, shard_id))
    cluster.query("SELECT kintsugi.repair_placement(%s, %s)", [shard_id, spare])
    if not is_running:
        # After another change of the placements, the stopped worker no longer gets its own back.
        cluster.query("SELECT kintsugi.deactivate_placement(%s, %s)", [shard_id, spare])
        cluster.query("SELECT kintsugi.repair_placement(%s, %s)", [shard_id, spare])
        cluster.start_node(follower)
    wait_until(lambda: not path.exists(), description="the removal")
    (kept,) = path.parent.glob("*.replaced")
    assert read_sum(cluster, kept) == ROW_COUNT

    cluster.restart(follower)
    assert kept.exists()
    cluster.kill(follower)
    cluster.start_node(follower, min_free_disk_bytes=2 * shutil.disk_usage(kept).total)
    wait_until(lambda: not kept.exists(), description="the deletion")


def test_the_files_of_a_dropped_table_are_not_kept(start_cluster):
    cluster = start_pair(start_cluster)
    shard_id, *names = create_shard(cluster)
    paths = [wait_for_file(cluster, name, shard_id) for name in names]
    cluster.query("DROP TABLE items")
    wait_until(lambda: not any(path.exists() for path in paths), description="the removal")
    assert list(cluster.directory.glob("*/shards/*.replaced")) == []


@pytest.mark.parametrize("wrong_role", ["leader", "follower"])
def test_a_reverted_page_of_an_earlier_version_is_found(start_cluster, wrong_role):
    cluster = start_pair(start_cluster, log_retention_bytes=1 << 20, failure_timeout_ms=20000)
    shard_id, *names = create_shard(cluster)
    right, wrong = names[::-1] if wrong_role == "leader" else names
    revert_page(cluster, shard_id, wrong)
    cluster.start_node(*names)
    wait_until(lambda: has_logged(cluster, DIFFERENCE_MESSAGE), description="the report")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_cluster_disputed_shards"])

    cluster.terminate(right)
    replace_by_copy(cluster, shard_id, right, wrong)
    path = get_shard_path(cluster, right, shard_id).with_suffix(".quarantined")
    assert read_sum(cluster, path) == 2 * ROW_COUNT


@pytest.mark.parametrize("convert", [convert_to_version_0_4, convert_to_version_0_5])
def test_a_file_of_an_earlier_version_awaits_its_peer_across_restarts(start_cluster, convert):
    cluster = start_pair(start_cluster)
    shard_id, *names = create_shard(cluster)
    paths = [wait_for_file(cluster, name, shard_id) for name in names]
    marks = [path.with_suffix(".unverified") for path in paths]
    assert not any(mark.exists() for mark in marks)
    cluster.terminate(names[1])
    cluster.terminate(names[0])
    for path in paths:
        convert(path)
    cluster.start_node(names[0])
    wait_until(marks[0].exists, description="the mark")
    # A sole placement proves nothing.
    cluster.query("SELECT * FROM kintsugi.verify_placements()")
    cluster.restart(names[0])
    assert marks[0].exists()
    cluster.start_node(names[1])
    wait_until(lambda: not any(mark.exists() for mark in marks), description="the verification")
    assert not has_logged(cluster, DIFFERENCE_MESSAGE)
