"""A worker whose disk is much smaller than its peers' neither exits nor stops their shards."""

import contextlib
import os
from pathlib import Path
from unittest import mock

from harness import wait_until
from limit_checks import MIB, create_table, start_pair
from test_disk_limits import insert_rows, overwrite_row, restart_on_volume  # noqa: F401


def measure_log(cluster, name):
    size_bytes = 0
    for path in Path(cluster.get_node(name)["data_directory"]).glob("log/*.log"):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes


def test_entries_that_are_too_large_to_relocate_do_not_pin_the_log(
        start_cluster, restart_on_volume):  # noqa: F811
    cluster = start_pair(start_cluster, log_retention_bytes=MIB, min_free_disk_bytes=2 * MIB)
    cluster.query("CREATE TABLE blobs (content bytea)")
    (shard_id, name), (_, leader) = cluster.query(
        "SELECT shard_id, node_name FROM kintsugi.placements ORDER BY is_leader")
    cluster.query("SELECT kintsugi.pause_repairs()")
    content = os.urandom(8 * MIB)
    cluster.query("INSERT INTO blobs VALUES (%b)", [content])
    cluster.kill(name)
    wait_until(lambda: cluster.query("SELECT FROM kintsugi.placements WHERE state = 'inactive'"))
    # The entry exceeds half of the free space. Only the new table's shard becomes redundant.
    with mock.patch.object(cluster, "wait_for_redundancy"), mock.patch.object(cluster, "kill"):
        restart_on_volume(cluster, [name], 20 * MIB)
    wait_until(lambda: not cluster.query("SELECT FROM kintsugi.nodes WHERE NOT is_up"))
    create_table(cluster, "items", shard_count=1)
    insert_rows(cluster, 1, 1)
    overwrite_row(cluster, "items", 6 * MIB)
    wait_until(lambda: measure_log(cluster, name) < 11 * MIB, 20, "a trimmed log")

    cluster.kill(leader, name)
    cluster.start_node(name)
    wait_until(lambda: cluster.query("SELECT node_name FROM kintsugi.nodes "
                                     "WHERE role = 'worker' AND is_up") == [(name,)])
    cluster.query("SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)", [shard_id, name])
    assert cluster.query_value("SELECT content = %b FROM blobs", [content])
