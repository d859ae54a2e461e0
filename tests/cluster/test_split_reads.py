"""A retired parent stays while a read of only that shard streams from it."""

import pytest

from harness import wait_until
from test_splits import count_worker_placements, create_items, split_shard

ROW_COUNT = 60000
SHARD_COUNT = 4  # That of the plain tables, the parent and its children.


def test_a_parent_outlives_the_read_that_streams_from_it(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    create_items(cluster, "items")
    cluster.query(f"INSERT INTO items SELECT i, 0 FROM generate_series(1001, {ROW_COUNT}) i")
    sql = "SELECT id, repeat('x', 1000 + value::int) FROM items"
    with cluster.connect() as reader, reader.cursor().copy(f"COPY ({sql}) TO STDOUT") as copy:
        assert copy.read()
        split_shard(cluster, "items", 1)
        wait_until(lambda: count_worker_placements(cluster) == 2 * SHARD_COUNT)
        with pytest.raises(TimeoutError):
            wait_until(lambda: count_worker_placements(cluster) < 2 * SHARD_COUNT, timeout=12)
        assert 1 + sum(1 for _ in copy) == ROW_COUNT
    wait_until(lambda: count_worker_placements(cluster) < 2 * SHARD_COUNT)
