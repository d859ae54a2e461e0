"""Copies of a shard that differ, although every page has a valid checksum."""

import psycopg
import pytest

from harness import wait_until
from test_backup import query_with_timeout, start_backup
from test_replaced_files import revert_page
from test_shard_files import (PAGE_SIZE, ROW_COUNT, SUM_QUERY, accept_data_loss,
                              convert_to_version_0_4, create_shard, get_shard_path,
                              list_active_nodes, list_copy_targets, start_pair, trim_log,
                              update_until_checkpoint, wait_for_file, wait_for_unavailability,
                              write_page)

REASON = "its copies differ"


def start_with_reverted_page(start_cluster, wrong_role):
    """Returns a cluster, a shard whose amounts are all 2, its right copy and its wrong one."""
    cluster = start_pair(start_cluster, log_retention_bytes=1 << 20, failure_timeout_ms=20000)
    shard_id, *names = create_shard(cluster)
    create_shard(cluster, "other", 1)
    right, wrong = names[::-1] if wrong_role == "leader" else names
    path, offset = wait_for_file(cluster, wrong, shard_id), 500 * PAGE_SIZE
    old_page = update_until_checkpoint(cluster, path, offset)
    trim_log(cluster, wrong)
    cluster.pause(*names)
    cluster.kill(*names)
    convert_to_version_0_4(path)
    write_page(path, offset, old_page)
    cluster.start_node(*names)
    cluster.query(SUM_QUERY)
    assert list_active_nodes(cluster, shard_id) == names
    return cluster, shard_id, right, wrong


def choose_copy(cluster, shard_id, right, wrong):
    wait_for_unavailability(cluster, shard_id, REASON)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="differ"):
        cluster.query(SUM_QUERY)
    assert list_copy_targets(cluster, shard_id, "done") == []
    assert "quarantined" in accept_data_loss(cluster, shard_id, right)
    cluster.wait_for_redundancy()
    assert get_shard_path(cluster, wrong, shard_id).with_suffix(".quarantined").exists()
    assert cluster.query_value("SELECT bool_and(is_consistent) FROM kintsugi.verify_placements()")


# The right follower skips the statement that it cannot repeat.
@pytest.mark.parametrize(("wrong_role", "expected_amount"), [("leader", 2), ("follower", 12)])
def test_a_digest_mismatch_stops_the_shard_until_an_operator_chooses(
        start_cluster, wrong_role, expected_amount):
    cluster, shard_id, right, wrong = start_with_reverted_page(start_cluster, wrong_role)
    cluster.query("UPDATE items SET amount = amount + 10")
    wait_for_unavailability(cluster, shard_id, REASON)
    cluster.stop()
    cluster.start()
    choose_copy(cluster, shard_id, right, wrong)
    assert cluster.query_value(SUM_QUERY) == expected_amount * ROW_COUNT


def test_a_returning_placement_that_differs_is_not_replaced(start_cluster):
    cluster, shard_id, right, wrong = start_with_reverted_page(start_cluster, "leader")
    row_id = cluster.query_value("SELECT min(id) FROM items WHERE amount = 1")
    cluster.terminate(right)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [wrong])
    cluster.query("UPDATE items SET amount = amount + 10 WHERE id = %s", [row_id])
    cluster.start_node(right)
    choose_copy(cluster, shard_id, right, wrong)
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT


def test_a_diverged_shard_can_be_restored_from_a_backup(start_cluster, tmp_path):
    cluster, shard_id, _, _ = start_with_reverted_page(start_cluster, "follower")
    start_backup(cluster, tmp_path)
    cluster.query("UPDATE items SET amount = amount + 10")
    wait_for_unavailability(cluster, shard_id, REASON)
    query_with_timeout(cluster, "SELECT kintsugi.restore_shard(%s, true)", [shard_id])
    assert cluster.query_value(SUM_QUERY) in (2 * ROW_COUNT, 12 * ROW_COUNT)
    cluster.wait_for_redundancy()
    assert cluster.query_value("SELECT bool_and(is_consistent) FROM kintsugi.verify_placements()")


VERIFY_QUERY = "SELECT bool_and(is_consistent) FROM kintsugi.verify_placements()"


def test_a_disputed_shard_is_not_split(start_cluster):
    cluster, shard_id, _, _ = start_with_reverted_page(start_cluster, "leader")
    assert not cluster.query_value(VERIFY_QUERY)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="placements differ"):
        cluster.query("SELECT kintsugi.split_shard(%s)", [shard_id])
    assert not cluster.query_value(VERIFY_QUERY)


def test_a_table_of_a_disputed_shard_is_not_distributed(start_cluster):
    cluster = start_pair(start_cluster, log_retention_bytes=1 << 20, failure_timeout_ms=20000)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, amount int, content text);"
                  "CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds VALUES (1)")
    cluster.query("INSERT INTO items SELECT n, 1, repeat(md5(n::text), 25) "
                  f"FROM generate_series(1, {ROW_COUNT}) n")
    cluster.wait_for_redundancy()
    shard_id = cluster.query_value("SELECT shard_id FROM kintsugi.shards")
    names = list_active_nodes(cluster, shard_id)
    revert_page(cluster, shard_id, names[0])
    cluster.start_node(*names)
    assert not cluster.query_value(VERIFY_QUERY)
    for sql in ("SELECT create_distributed_table('items', 'id')",
                "SELECT create_reference_table('kinds')",
                "SELECT create_distributed_table('kinds', 'id'); INSERT INTO kinds VALUES (2)"):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="placements differ"):
            cluster.query(sql)
    assert not cluster.query_value(VERIFY_QUERY)
