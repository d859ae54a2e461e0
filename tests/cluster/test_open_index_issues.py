"""Open bugs of damaged indexes."""

import psycopg

from open_bugs import expect_fixed, mark_open_bug
from test_page_recovery import INDEX_LEAF_PAGE_TYPE, wait_for_checkpoint
from test_shard_files import PAGE_SIZE, ROW_COUNT, flip_bit, list_active_nodes, start_pair

SEARCHED_TAGS = ",".join(f"tag-{number}" for number in range(1, ROW_COUNT, 25))


@mark_open_bug("lost-page-failover-loop")
def test_a_lost_page_of_a_gin_index_is_rebuilt(start_cluster):
    cluster = start_pair(start_cluster, coordinators=1, request_timeout_ms=10000)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, tags text[], content text)")
    cluster.query("SELECT create_distributed_table('items', 'id', shard_count => 1)")
    cluster.query("CREATE INDEX ON items USING gin (tags)")
    cluster.query("INSERT INTO items SELECT n, ARRAY['tag-' || n], repeat('CONTENT-', 100) "
                  f"FROM generate_series(1, {ROW_COUNT}) n")
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('items', 1)")
    names = list_active_nodes(cluster, shard_id)
    paths = [wait_for_checkpoint(cluster, name, shard_id) for name in names]
    cluster.kill(*names)
    for path in paths:
        content = path.read_bytes()
        pages = [content[offset:offset + PAGE_SIZE] for offset in range(0, len(content), PAGE_SIZE)]
        # Bytes 3 and 4 are the cell count. The GIN index has the only full index leaves.
        _, index = max((page[3:5], index) for index, page in enumerate(pages)
                       if page[0] == INDEX_LEAF_PAGE_TYPE)
        flip_bit(path, page_number=index + 1)
    cluster.start_node(*names)
    try:
        outcome = cluster.query(f"SELECT count(*) FROM items WHERE tags && '{{{SEARCHED_TAGS}}}'")
    except psycopg.Error as error:
        outcome = error
    expect_fixed(outcome == [(ROW_COUNT // 25,)], f"the search returned {outcome!r}")
