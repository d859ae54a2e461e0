"""Open bugs of damaged pages and pinned logs."""

import os
from unittest import mock

from harness import wait_until
from limit_checks import MIB, create_table, start_pair
from open_bugs import expect_fixed, mark_open_bug
from test_disk_limits import insert_rows, overwrite_row, restart_on_volume  # noqa: F401
from test_open_outages import does_hold_soon
from test_page_recovery import wait_for_checkpoint
from test_shard_files import create_shard, flip_bit


@mark_open_bug("damaged-page-blocks-repair")
def test_a_sole_placement_with_a_damaged_table_gets_a_peer(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3, racks=3, cache_size_bytes=MIB,
                            balance_leaders=False, scrub_bytes_per_second=0, repair_grace_ms=200)
    shard_id, leader, follower = create_shard(cluster)
    flip_bit(wait_for_checkpoint(cluster, leader, shard_id))
    cluster.kill(follower)
    phases = wait_until(lambda: cluster.query(
        "SELECT phase FROM kintsugi.repairs WHERE shard_id = %s AND target_node_name <> %s "
        "AND (phase = 'done' OR strpos(end_reason, 'XX001') > 0)", [shard_id, follower]))
    expect_fixed(("done",) in phases, "the intact rows have one copy")


@mark_open_bug("idle-placement-pins-log")
def test_entries_that_are_too_large_to_relocate_do_not_pin_the_log(
        start_cluster, restart_on_volume):  # noqa: F811
    cluster = start_pair(start_cluster, log_retention_bytes=MIB, min_free_disk_bytes=2 * MIB)
    cluster.query("CREATE TABLE blobs (content bytea)")
    name = cluster.query_value("SELECT node_name FROM kintsugi.placements WHERE NOT is_leader")
    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.query("INSERT INTO blobs VALUES (%b)", [os.urandom(8 * MIB)])
    cluster.kill(name)
    wait_until(lambda: cluster.query("SELECT FROM kintsugi.placements WHERE state = 'inactive'"))
    # The entry exceeds half of the free space. Only the new table's shard becomes redundant.
    with mock.patch.object(cluster, "wait_for_redundancy"), mock.patch.object(cluster, "kill"):
        restart_on_volume(cluster, [name], 20 * MIB)
    wait_until(lambda: not cluster.query("SELECT FROM kintsugi.nodes WHERE NOT is_up"))
    create_table(cluster, "items", shard_count=1)
    insert_rows(cluster, 1, 1)
    overwrite_row(cluster, "items", 6 * MIB)
    expect_fixed(
        does_hold_soon(lambda: cluster.get_metrics(name)["kintsugi_worker_log_bytes"] < 11 * MIB),
        "the log keeps every later entry")
