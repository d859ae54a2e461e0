"""A follower with too little memory for a row loses that placement, and keeps running."""

from harness import wait_until
from limit_checks import MIB
from process_status import has_exited
from test_memory_limits import limit_growth
from test_shard_files import create_shard, start_pair

VALUE_BYTES = 100 * MIB


def test_a_follower_survives_a_row_that_it_cannot_replay(start_cluster):
    cluster = start_pair(start_cluster, cache_size_bytes=32 * MIB)
    _, _, follower = create_shard(cluster, row_count=1)
    cluster.assert_placements_match()
    process_id = cluster.get_node(follower)["pid"]
    limit_growth(process_id, 3 * VALUE_BYTES // 2)
    cluster.query(f"INSERT INTO items SELECT 2, 1, repeat('x', {VALUE_BYTES} + id) FROM items")
    wait_until(lambda: has_exited(process_id) or any(
        "out of memory" in fault for fault in cluster.list_placement_faults()))
    assert not has_exited(process_id)
    assert cluster.query_value("SELECT length(content) FROM items WHERE id = 2") == VALUE_BYTES + 1
