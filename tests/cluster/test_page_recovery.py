"""A sole placement replaces the damaged pages that hold no row, and is then repaired."""

import psycopg
import pytest

from harness import wait_until
from test_shard_files import (PAGE_SIZE, ROW_COUNT, SUM_QUERY, create_shard, flip_bit,
                              list_active_nodes, start_pair, wait_for_file)

INDEX_LEAF_PAGE_TYPE = 10
INDEX_QUERY = "SELECT id FROM items WHERE 'label-' || id::text = 'label-{}'".format


def find_index_entry(path):
    """Returns the offset of a key of the index on 'label-', or None before its checkpoint."""
    content = path.read_bytes()
    for offset in range(0, len(content), PAGE_SIZE):
        page = content[offset:offset + PAGE_SIZE]
        if page[0] == INDEX_LEAF_PAGE_TYPE and b"label-" in page:
            return offset + page.index(b"label-")
    return None


def wait_for_checkpoint(cluster, name, shard_id):
    """Returns the shard's path once the checkpoint of its rows has ended."""
    path = wait_for_file(cluster, name, shard_id)
    wait_until(lambda: int.from_bytes(path.read_bytes()[28:32], "big") * PAGE_SIZE > 4 << 20
               and not path.with_suffix(".redo").exists(), description="the end of a checkpoint")
    return path


def create_indexed_shard(cluster):
    shard_id, leader, follower = create_shard(cluster, row_count=1)
    cluster.query("CREATE INDEX ON items (('label-' || id::text))")
    cluster.query("INSERT INTO items SELECT n, 1, repeat(md5(n::text), 25) "
                  f"FROM generate_series(2, {ROW_COUNT}) n")
    return shard_id, leader, follower, wait_for_checkpoint(cluster, leader, shard_id)


def damage_index(path):
    offset = find_index_entry(path)
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"m")


def wait_for_new_placement(cluster, shard_id, *old_names):
    wait_until(lambda: set(list_active_nodes(cluster, shard_id)) - set(old_names), timeout=60,
               description="a new placement")


def test_a_sole_placement_with_a_damaged_index_is_repaired(start_cluster):
    cluster = start_pair(start_cluster, workers=3, racks=3)
    shard_id, leader, follower, path = create_indexed_shard(cluster)
    damage_index(path)
    cluster.kill(follower)
    wait_for_new_placement(cluster, shard_id, leader, follower)
    cluster.kill(leader)
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT
    assert cluster.query(INDEX_QUERY(1234)) == [(1234,)]


def test_a_sole_placement_replays_its_log_into_a_damaged_index(start_cluster):
    cluster = start_pair(start_cluster)
    shard_id, leader, follower, path = create_indexed_shard(cluster)
    cluster.kill(follower)
    # This changes each leaf of the index, but too few pages for a checkpoint.
    cluster.query("DELETE FROM items WHERE id % 30 = 7")
    cluster.kill(leader)
    damage_index(path)
    cluster.start_node(leader)
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT - 200
    assert cluster.query(INDEX_QUERY(37)) == []
    assert cluster.query(INDEX_QUERY(38)) == [(38,)]


def test_a_sole_placement_is_repaired_once_its_damaged_table_is_truncated(start_cluster):
    cluster = start_pair(start_cluster, workers=3, racks=3, cache_size_bytes=1 << 20)
    shard_id, leader, follower = create_shard(cluster)
    cluster.query("CREATE TABLE notes (id int PRIMARY KEY); "
                  "SELECT create_distributed_table('notes', 'id', colocate_with => 'items')")
    cluster.query("INSERT INTO notes VALUES (1)")
    flip_bit(wait_for_checkpoint(cluster, leader, shard_id))
    cluster.kill(follower)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [leader])
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.query(SUM_QUERY)
    cluster.query("TRUNCATE items")
    wait_for_new_placement(cluster, shard_id, leader, follower)
    cluster.kill(leader)
    assert cluster.query("SELECT id FROM notes") == [(1,)]
