"""GIN indexes narrow searches, and equal their tables after builds, replays and repairs."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

ROW_COUNT = 6000
TAG_COUNT = 40


def create_items(cluster, key):
    cluster.query("DROP TABLE IF EXISTS items")
    cluster.query(f"CREATE TABLE items (id int, name text, tags int[], {key})")
    cluster.query("SELECT create_distributed_table('items', 'id', shard_count => 2)")
    cluster.query(f"INSERT INTO items SELECT n, md5(n::text), ARRAY[n % 7, n % {TAG_COUNT}] "
                  f"FROM generate_series(1, {ROW_COUNT}) n")


def assert_index_matches_table(cluster):
    scanned_rows = cluster.query("SELECT tag, count(DISTINCT id), sum(DISTINCT id) "
                                 "FROM items, unnest(tags) tag GROUP BY 1")
    assert len(scanned_rows) == TAG_COUNT
    with cluster.connect() as connection:
        for tag, *totals in scanned_rows:
            query = f"SELECT count(*), sum(id) FROM items WHERE tags @> '{{{tag}}}'"
            assert list(connection.execute(query).fetchone()) == totals


def write_until(cluster, is_done):
    with cluster.connect() as connection:
        while not is_done.is_set():
            action = random.choice(["DELETE FROM items", "UPDATE items SET tags = NULL",
                                    "UPDATE items SET tags = ARRAY[tags[1], 3]"])
            connection.execute(f"{action} WHERE id = {random.randint(1, ROW_COUNT)} "
                               "AND tags IS NOT NULL")


@pytest.mark.parametrize("key", ["PRIMARY KEY (id)", "PRIMARY KEY (name, id)", "UNIQUE (id)"])
def test_index_has_the_writes_that_ran_during_its_build(module_cluster, key):
    create_items(module_cluster, key)
    is_built = threading.Event()
    with ThreadPoolExecutor(2) as pool:
        writers = [pool.submit(write_until, module_cluster, is_built) for _ in range(2)]
        try:
            module_cluster.query("CREATE INDEX ON items USING gin (tags)")
        finally:
            is_built.set()
    for writer in writers:
        writer.result()
    assert_index_matches_table(module_cluster)
    module_cluster.assert_placements_match()


@pytest.mark.parametrize("key", ["PRIMARY KEY (id)", "PRIMARY KEY (name, id)", "UNIQUE (id)"])
def test_search_reads_only_the_rows_that_have_its_tokens(module_cluster, key):
    create_items(module_cluster, key)
    # The division fails on a row that has not the tag 5, if the query reads that.
    query = "SELECT count(*) FROM items WHERE 1 / (id - 1) >= 0 AND tags @> '{5, 6}'"
    with pytest.raises(errors.DivisionByZero):
        module_cluster.query(query)
    module_cluster.query("CREATE INDEX ON items USING gin (tags)")
    assert module_cluster.query_value(query) == sum(
        {n % 7, n % TAG_COUNT} == {5, 6} for n in range(1, ROW_COUNT + 1))


def test_followers_and_repaired_placements_have_the_postings(start_cluster):
    cluster = start_cluster(coordinators=3, workers=3)
    create_items(cluster, "PRIMARY KEY (id)")
    cluster.query("CREATE INDEX ON items USING gin (tags)")
    cluster.query("UPDATE items SET tags = ARRAY[id % 11] WHERE id % 3 = 0")
    with cluster.connect() as connection:
        with connection.transaction():
            connection.execute("DELETE FROM items WHERE tags @> '{1, 2}'")
            connection.execute("UPDATE items SET tags = '{1}' WHERE id IN (1, 2, 3, 4, 5)")
        with connection.transaction(force_rollback=True):
            connection.execute("UPDATE items SET tags = '{}'")
    leader_name = cluster.query_value(
        "SELECT node_name FROM kintsugi.placements WHERE is_leader ORDER BY shard_id DESC LIMIT 1")
    cluster.kill(leader_name)
    cluster.wait_for_redundancy(leader_name)
    assert_index_matches_table(cluster)
    cluster.assert_placements_match()
