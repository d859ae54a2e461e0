"""A worker whose disk is much smaller than its peers' neither exits nor stops their shards."""

import contextlib
import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest

from harness import LONG_TIMEOUTS, wait_until
from limit_checks import MIB, create_table, start_pair
from test_disk_limits import (insert_rows, list_active_workers, overwrite_row,  # noqa: F401
                              restart_on_volume, try_insert_rows)


def measure_log(cluster, name):
    size_bytes = 0
    for path in Path(cluster.get_node(name)["data_directory"]).glob("log/*.log"):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes


def test_entries_that_are_too_large_to_relocate_do_not_pin_the_log(
        start_cluster, restart_on_volume):  # noqa: F811
    cluster = start_pair(start_cluster, coordinators=3,
                         log_retention_bytes=MIB, min_free_disk_bytes=2 * MIB)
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
    wait_until(lambda: measure_log(cluster, name) < 11 * MIB, 10, "a trimmed log")

    cluster.kill(leader, name)
    cluster.start_node(name)
    wait_until(lambda: cluster.query("SELECT node_name FROM kintsugi.nodes "
                                     "WHERE role = 'worker' AND is_up") == [(name,)])
    cluster.query("SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)", [shard_id, name])
    assert cluster.query_value("SELECT content = %b FROM blobs", [content])


def start_with_one_row(start_cluster):
    """Returns the cluster, and the follower of the table items."""
    cluster = start_pair(start_cluster, min_free_disk_bytes=8 * MIB, cache_size_bytes=8 * MIB)
    create_table(cluster, "items", shard_count=1)
    insert_rows(cluster, 1, 1)
    return cluster, list_active_workers(cluster)[1]


def assert_intact_placements(cluster):
    cluster.wait_for_redundancy(timeout=60)
    cluster.assert_placements_match()
    assert all("out of disk space" in line for line in cluster.list_placement_faults())


def test_a_follower_catches_up_on_a_log_that_exceeds_its_disk(start_cluster,
                                                              restart_on_volume):  # noqa: F811
    cluster, follower = start_with_one_row(start_cluster)
    cluster.kill(follower)
    with cluster.connect() as connection:
        for _ in range(200):
            connection.execute("UPDATE items SET content = %s", [os.urandom(100_000).hex()])
    with mock.patch.object(cluster, "wait_for_redundancy"):
        restart_on_volume(cluster, [follower], 24 * MIB)
    assert_intact_placements(cluster)


@pytest.mark.parametrize("is_leader", [False, True], ids=["follower", "sole_leader"])
def test_a_worker_outlives_a_disk_that_another_program_fills(start_cluster, is_leader,
                                                             restart_on_volume):  # noqa: F811
    cluster, name = start_with_one_row(start_cluster)
    other_name = list_active_workers(cluster)[0]
    restart_on_volume(cluster, [name], 40 * MIB)
    wait_until(lambda: cluster.query(
        "SELECT FROM kintsugi.repairs WHERE phase = 'done' AND shard_id = %s",
        [cluster.query_value("SELECT get_shard_id_for_distribution_column('items', 1)")]))
    if is_leader:
        cluster.kill(other_name)
        wait_until(lambda: list_active_workers(cluster) == [name])
    node = cluster.get_node(name)
    foreign_path = Path(node["data_directory"]) / "foreign"
    content = os.urandom(3 * MIB).hex()
    with cluster.connect() as connection, ThreadPoolExecutor() as executor:
        # The write passes its check of the free space before the disk fills.
        connection.execute("BEGIN")
        connection.execute("UPDATE items SET content = %s WHERE id = 1", [content])
        with foreign_path.open("wb") as file:
            file.truncate(40 * MIB)
        commit = executor.submit(connection.execute, "COMMIT")
        try:
            wait_until(lambda: re.search("(waits for|is out of) disk space",
                                         Path(node["log_file"]).read_text()), timeout=30)
            if not is_leader:
                commit.result(timeout=60)
        finally:
            foreign_path.unlink()
        commit.result()
    if is_leader:
        cluster.start_node(other_name)
    assert_intact_placements(cluster)
    assert cluster.query_value("SELECT content = %s FROM items", [content])


@pytest.mark.parametrize("worker_count", [2, 4])
def test_a_write_to_many_shards_fits_their_follower_or_is_refused(
        start_cluster, restart_on_volume, worker_count):  # noqa: F811
    cluster = start_cluster(coordinators=3, workers=worker_count, racks=worker_count,
                            min_free_disk_bytes=8 * MIB, cache_size_bytes=8 * MIB, **LONG_TIMEOUTS)
    create_table(cluster, "items", shard_count=32)
    cluster.kill("worker-1")
    wait_until(lambda: not cluster.query("SELECT FROM kintsugi.placements "
                                         "WHERE node_name = 'worker-1' AND state = 'active'"))
    restart_on_volume(cluster, ["worker-1"], 24 * MIB)
    # It fits only if repairs have given the worker's placements to others.
    row_count = 80000 if try_insert_rows(cluster, 1, 80000) else 0
    assert cluster.query_value("SELECT count(*) FROM items") == row_count
    # The refused write releases its claims.
    wait_until(lambda: row_count or try_insert_rows(cluster, 1, 2000), 30)
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []


@pytest.mark.parametrize("coordinator_count", [1, 3], ids=["voting", "plain"])
def test_a_worker_starts_on_a_full_disk(start_cluster, restart_on_volume,  # noqa: F811
                                        coordinator_count):
    cluster = start_pair(start_cluster, coordinators=coordinator_count, min_free_disk_bytes=MIB)
    create_table(cluster, "items")
    insert_rows(cluster, 1, 10)
    cluster.wait_for_redundancy(timeout=30)
    cluster.kill("worker-1")
    foreign_path = Path(cluster.get_node("worker-1")["data_directory"]) / "foreign"
    with foreign_path.open("wb") as file:
        file.truncate(40 * MIB)
    with mock.patch.object(cluster, "wait_for_redundancy"), mock.patch.object(cluster, "kill"):
        restart_on_volume(cluster, ["worker-1"], 40 * MIB)
    assert cluster.query_value("SELECT count(*) FROM items") == 10
    foreign_path.unlink()
    assert_intact_placements(cluster)

    wait_until(lambda: try_insert_rows(cluster, 11, 10), 30)
    cluster.kill("worker-1")
    cluster.start_node("worker-1")
    assert "log is damaged" not in Path(cluster.get_node("worker-1")["log_file"]).read_text()
    assert cluster.query_value("SELECT count(*) FROM items") == 20
