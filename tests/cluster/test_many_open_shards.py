"""A statement on many shards keeps no more of them open than the worker has memory for."""

from limit_checks import MIB, create_table, start_pair
from test_multiplied_memory import assert_growth_below, limit_growth

SHARD_COUNT = 4000
ROW_COUNT = 5 * SHARD_COUNT


def test_a_write_of_many_shards_closes_them_before_its_commit(start_cluster):
    cluster = start_pair(start_cluster, max_open_shard_count=100, cache_size_bytes=16 * MIB,
                         max_node_memory_bytes=64 * MIB)
    limit_growth(cluster, "worker-1", 2048 * MIB)  # Skips the test under a sanitizer.
    create_table(cluster, "items", shard_count=SHARD_COUNT)
    cluster.wait_for_redundancy()
    with assert_growth_below(cluster, "worker-1", 200 * MIB):
        cluster.query(f"INSERT INTO items SELECT n, '' FROM generate_series(1, {ROW_COUNT}) n")
    assert cluster.query_value("SELECT count(*) FROM items") == ROW_COUNT
    assert cluster.list_placement_faults() == []
