"""Open bugs that take lost disks, two faults at once, or a worker at a resource limit."""

import shutil

from metadata_loss import try_query
from open_bugs import expect_fixed, mark_open_bug
from test_open_outages import does_hold_soon
from test_shard_files import (PAGE_SIZE, ROW_COUNT, SUM_QUERY, convert_to_version_0_4, create_shard,
                              start_pair, update_until_checkpoint, wait_for_file, write_page)


@mark_open_bug("rollback-of-both-disks-and-coordinators")
def test_a_rollback_of_both_disks_is_detected_after_a_full_restart(start_cluster, tmp_path):
    cluster = start_pair(start_cluster, failure_timeout_ms=20000, request_timeout_ms=10000)
    _, *names = create_shard(cluster, row_count=1)
    cluster.pause(*names)
    for name in names:
        shutil.copytree(cluster.get_node(name)["data_directory"], tmp_path / name)
    cluster.resume(*names)
    cluster.query("UPDATE items SET amount = 2")
    cluster.kill(*cluster.get_node_names())
    for name in names:
        directory = cluster.get_node(name)["data_directory"]
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / name, directory)
    cluster.start()
    expect_fixed(try_query(cluster, "SELECT amount FROM items") != [(1,)], "the write is lost")


@mark_open_bug("reverted-page-is-served")
def test_a_reverted_page_of_an_earlier_version_is_not_served(start_cluster):
    cluster = start_pair(start_cluster)
    shard_id, leader, follower = create_shard(cluster)
    path, offset = wait_for_file(cluster, leader, shard_id), 500 * PAGE_SIZE
    old_page = update_until_checkpoint(cluster, path, offset)
    cluster.pause(leader, follower)
    cluster.kill(leader, follower)
    convert_to_version_0_4(path)
    write_page(path, offset, old_page)
    cluster.start_node(leader, follower)
    total = cluster.query_value(SUM_QUERY)
    expect_fixed(total == 2 * ROW_COUNT, f"the sum is {total}")


@mark_open_bug("second-voter-restart-stops-cluster")
def test_a_voter_that_restarts_while_another_is_down_serves_again(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    cluster.kill("coordinator-2", "coordinator-3")
    cluster.start_node("coordinator-2")
    expect_fixed(does_hold_soon(lambda: cluster.get_metrics("coordinator-2")["kintsugi_ready"]),
                 "two of three voters run with their disks, and do not serve")
