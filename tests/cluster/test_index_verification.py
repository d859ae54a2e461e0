"""An index whose entries differ from its table's rows is found, and never gives an answer if its
pages have checksums."""

import contextlib
import sqlite3

import pytest

from harness import wait_until
from test_shard_files import (PAGE_SIZE, convert_to_version_0_4, create_shard, get_shard_path,
                              list_active_nodes, start_pair, trim_log)


def list_leaf_offsets(path, name_pattern):
    with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as connection:
        return [(number - 1) * PAGE_SIZE for number, in connection.execute(
            "SELECT pageno FROM dbstat WHERE name GLOB ? AND pagetype = 'leaf'", [name_pattern])]


@pytest.mark.parametrize("has_checksums", [True, False])
def test_a_reverted_index_leaf_is_found(start_cluster, has_checksums):
    cluster = start_pair(start_cluster, log_retention_bytes=1 << 20, failure_timeout_ms=20000)
    shard_id, leader, follower = create_shard(cluster, row_count=10)
    cluster.query("CREATE INDEX ON items (amount)")
    create_shard(cluster, "other", 1)
    path = get_shard_path(cluster, leader, shard_id)

    def store_amount(amount):
        """Returns the content of the leader's file, with both workers stopped."""
        cluster.query(f"UPDATE items SET amount = {amount} WHERE id = 1")
        cluster.wait_for_redundancy()
        trim_log(cluster, leader)
        cluster.stop()
        return path.read_bytes()

    old_content = store_amount(6)
    cluster.start()
    new_content = store_amount(7)
    [offset] = list_leaf_offsets(path, "i[0-9]*")
    old_page = old_content[offset:offset + PAGE_SIZE]
    assert old_page != new_content[offset:offset + PAGE_SIZE]
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(old_page)
    if not has_checksums:
        convert_to_version_0_4(path)
    cluster.start()

    def is_consistent():
        wait_until(lambda: len(list_active_nodes(cluster, shard_id)) == 2, timeout=60)
        return cluster.query_value("SELECT is_consistent FROM kintsugi.verify_placements() "
                                   "WHERE shard_id = %s", [shard_id])

    if not has_checksums:
        assert is_consistent() is False
        return
    assert cluster.query_value("SELECT count(*) FROM items WHERE amount = 7") == 1
    wait_until(is_consistent, timeout=60)
    assert cluster.list_placement_faults() != []
