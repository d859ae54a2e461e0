"""Indexes build beside traffic and through faults, and a waiting schema change delays nobody."""

import random
import select
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from counter_load import CounterLoad, create_counters
from harness import wait_until
from schema_scripts import get_sqlstate

ROW_COUNT = 300_000
CREATE_INDEX = "CREATE UNIQUE INDEX by_value ON counters (value, padding, id)"


def create_large_counters(cluster):
    create_counters(cluster, shard_count=3)
    cluster.query("INSERT INTO counters SELECT n, 0, 1, repeat(md5(n::text), 4) "
                  f"FROM generate_series(1000, {ROW_COUNT - 1}) n")


def wait_for_progress(cluster):
    """Returns the row of kintsugi.index_builds once some entries are written, and not all."""
    return wait_until(lambda: cluster.query(
        "SELECT table_name, index_name, phase, shards_total FROM kintsugi.index_builds "
        "WHERE rows_done > 0 AND shards_done < shards_total"), description="an index build")[0]


def assert_index_matches_table(cluster):
    query = "SELECT value, count(*), sum(id) FROM counters WHERE {} >= 0 GROUP BY 1 ORDER BY 1"
    scanned_rows = cluster.query(query.format("value + kind"))
    assert sum(count for _, count, _ in scanned_rows) == ROW_COUNT
    assert cluster.query(query.format("value")) == scanned_rows


def list_index_names(cluster):
    return cluster.query("SELECT indexname FROM pg_indexes WHERE indexname LIKE 'by%'")


@pytest.mark.parametrize("columns, definition, condition", [
    ("PRIMARY KEY (id)", "(amount DESC, name)", "amount >= 0"),
    ("PRIMARY KEY (id)", "(name, amount)", "name IS NULL"),
    ("PRIMARY KEY (amount, id)", "(id, id)", "id >= 0"),
    ("CHECK (true)", "(amount)", "amount >= 0"),
    ("PRIMARY KEY (id)", "(upper(name))", "upper(name) >= ''"),
    ("PRIMARY KEY (id)", "(name) WHERE id <> 7 AND 70 / (id - 7) >= 0",
     "id <> 7 AND 70 / (id - 7) >= 0 AND name >= ''"),
])
def test_an_index_has_the_writes_that_ran_during_its_build(module_cluster, columns, definition,
                                                           condition):
    cluster = module_cluster
    cluster.query("DROP TABLE IF EXISTS items")
    cluster.query(f"CREATE TABLE items (name text, id int, amount numeric, {columns})")
    cluster.query("SELECT create_distributed_table('items', 'id', shard_count => 2)")
    cluster.query("INSERT INTO items SELECT nullif(left(md5(n::text), n % 9), ''), n, "
                  "n % 97 / 4.0 FROM generate_series(1, 40000) n")
    is_built = threading.Event()

    def write_rows():
        with cluster.connect(1) as connection:
            while not is_built.is_set():
                action = random.choice(["DELETE FROM items", "UPDATE items SET name = NULL",
                                        "UPDATE items SET amount = amount + 0.50, name = 'x'"])
                connection.execute(f"{action} WHERE id = {random.randint(1, 40000)}")

    with ThreadPoolExecutor(4) as pool:
        writers = [pool.submit(write_rows) for _ in range(4)]
        try:
            cluster.query(f"CREATE INDEX by_key ON items {definition}")
        finally:
            is_built.set()
    for writer in writers:
        writer.result()
    query = f"SELECT * FROM items WHERE {condition} ORDER BY id + 0"
    indexed_rows = cluster.query(query)
    with cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute("DELETE FROM items")  # A missing entry would be a fault.
    cluster.query("DROP INDEX by_key")
    assert indexed_rows and indexed_rows == cluster.query(query)
    assert cluster.list_placement_faults() == []


def test_an_index_may_use_columns_of_its_own_transaction(module_cluster):
    cluster = module_cluster
    cluster.query("CREATE TABLE tags (id int PRIMARY KEY)")
    cluster.query("INSERT INTO tags SELECT generate_series(1, 5000)")
    cluster.query("ALTER TABLE tags ADD tag text DEFAULT 'c2', ADD price numeric DEFAULT 1.50; "
                  "CREATE UNIQUE INDEX ON tags (tag, price, id) WHERE tag <> 'c3'")
    assert cluster.query("SELECT tag, count(*) FROM tags WHERE tag = 'c2' AND price = 1.5 "
                         "AND tag <> 'c3' GROUP BY 1") == [("c2", 5000)]
    cluster.query("DELETE FROM tags")
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []


def test_an_older_snapshot_never_reads_a_new_index(module_cluster):
    cluster = module_cluster
    cluster.query("CREATE TABLE notes (id int PRIMARY KEY, rank int); CREATE TABLE other (id int)")
    cluster.query("INSERT INTO notes VALUES (1, 1), (2, 2); INSERT INTO other VALUES (1)")
    with cluster.connect() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM other")
        cluster.query("DELETE FROM notes WHERE id = 1; DELETE FROM other")
        cluster.query("CREATE INDEX ON notes (rank)")
        assert connection.execute("SELECT * FROM other").fetchall() == [(1,)]
        assert get_sqlstate(connection, "SELECT id FROM notes WHERE rank = 1") == "40001"


def test_a_build_survives_a_rack_loss_and_its_repair(cluster):
    create_large_counters(cluster)
    rack = cluster.query_value("SELECT rack FROM kintsugi.placements JOIN kintsugi.nodes USING "
                               "(node_name) WHERE is_leader ORDER BY shard_id DESC LIMIT 1")
    with CounterLoad(cluster), ThreadPoolExecutor(1) as pool:
        build = pool.submit(cluster.query, CREATE_INDEX, coordinator=1)
        assert wait_for_progress(cluster) == ("counters", "by_value", "building", 3)
        cluster.kill(rack)
        build.result(120)
        cluster.wait_for_redundancy(rack)
    assert_index_matches_table(cluster)
    cluster.query("DELETE FROM counters")  # Each placement must find each entry.
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []


@pytest.mark.parametrize("expected_outcome", ["57014", "connection lost"])
def test_an_interrupted_build_leaves_no_index(cluster, expected_outcome):
    create_large_counters(cluster)
    with CounterLoad(cluster, coordinators=(0, 1)), ThreadPoolExecutor(1) as pool:
        with cluster.connect("coordinator-3") as connection:
            outcome = pool.submit(get_sqlstate, connection, CREATE_INDEX)
            wait_for_progress(cluster)
            if expected_outcome == "57014":
                connection.cancel()
            else:
                cluster.kill("coordinator-3")
            assert outcome.result(60) == expected_outcome
        wait_until(lambda: not cluster.query("SELECT * FROM kintsugi.index_builds"))
        assert list_index_names(cluster) == []
        cluster.query(CREATE_INDEX)
    assert_index_matches_table(cluster)
    cluster.assert_placements_match()


def test_a_duplicate_that_commits_during_the_build_fails_it(module_cluster):
    cluster = module_cluster
    cluster.query("CREATE TABLE codes (id int, code int)")
    cluster.query("SELECT create_distributed_table('codes', 'id', shard_count => 2)")
    cluster.query("INSERT INTO codes VALUES (1, 1), (2, 2)")
    with ThreadPoolExecutor(1) as pool, cluster.connect() as connection:
        connection.execute("BEGIN; INSERT INTO codes VALUES (1, 1)")
        build = pool.submit(cluster.query, "CREATE UNIQUE INDEX ON codes (id, code)")
        wait_until(lambda: cluster.query("SELECT phase FROM kintsugi.index_builds")
                   == [("validating",)])
        cluster.query("INSERT INTO codes VALUES (3, 3)")
        with pytest.raises(errors.SerializationFailure):
            cluster.query("INSERT INTO codes VALUES (2, 2)")
        connection.execute("COMMIT")
        with pytest.raises(errors.UniqueViolation, match=r"\(id, code\)=\(1, 1\) is duplicated"):
            build.result(60)
    cluster.query("INSERT INTO codes VALUES (2, 2)")


@pytest.mark.parametrize("statement", [
    "BEGIN; UPDATE counters SET padding = '' WHERE id = -1",
    "SELECT repeat('x', 100000) FROM counters",
])
def test_a_waiting_schema_change_blocks_no_statement(cluster, statement):
    create_counters(cluster)
    with ThreadPoolExecutor(1) as pool, cluster.connect(1) as holder, cluster.connect() as client:
        holder.pgconn.send_query(statement.encode())  # Its result is not read.
        assert select.select([holder.pgconn.socket], [], [], 60)[0]
        change = pool.submit(cluster.query, "ALTER TABLE counters ADD extra int", coordinator=2)
        query = "SELECT mode FROM kintsugi.locks ORDER BY 1"
        wait_until(lambda: len(cluster.query(query)) > 1)
        client.execute("SET lock_timeout = 1")
        for counter_id in range(300):
            client.execute("UPDATE counters SET value = 1 WHERE id = %s", [counter_id])
        assert cluster.query(query) == [("drain",), ("schema",)]
        holder.close()
        change.result(60)
