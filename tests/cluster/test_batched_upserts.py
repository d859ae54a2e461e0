"""An upsert, or an INSERT into a table that references itself, may exceed a statement's memory."""

import pytest
from psycopg import errors

from harness import LONG_TIMEOUTS, manage_clusters
from limit_checks import MIB

ROW_COUNT = 5000
# DISTINCT makes the coordinator send the rows, which have 20 MB.
ROWS = ("SELECT DISTINCT 1, {id}, {parent_id}, repeat('x', 4000) || n, n "
        f"FROM generate_series(1, {ROW_COUNT}) n, sources ORDER BY n")
UPSERT = "ON CONFLICT (topic, id) DO UPDATE SET version = comments.version + 100000"


@pytest.fixture(scope="module")
def cluster():
    with manage_clusters() as start:
        cluster = start(coordinators=1, workers=2, racks=2, max_statement_memory_bytes=32 * MIB,
                        **LONG_TIMEOUTS)
        cluster.query("CREATE TABLE sources (id int); INSERT INTO sources VALUES (1);"
                      "SELECT create_distributed_table('sources', 'id', shard_count => 3)")
        yield cluster


@pytest.fixture(params=[None, 2], ids=["plain", "distributed"])
def connection(cluster, request):
    with cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS comments")
        connection.execute("CREATE TABLE comments (topic int, id int, parent_id int, body text, "
                           "version int, UNIQUE (topic, id), FOREIGN KEY (topic, parent_id) "
                           "REFERENCES comments (topic, id) ON DELETE CASCADE)")
        if request.param:
            connection.execute("SELECT create_distributed_table('comments', 'topic', "
                               f"shard_count => {request.param})")
        yield connection
    cluster.assert_placements_match()


def insert_comments(connection, clause="", id="n", parent_id="NULL::int"):
    return connection.execute(
        f"INSERT INTO comments {ROWS.format(id=id, parent_id=parent_id)} {clause}")


def count_comments(connection, condition="true"):
    return connection.execute(f"SELECT count(*) FROM comments WHERE {condition}").fetchone()[0]


def test_each_upsert_of_a_transaction_updates_each_row_once(connection):
    with connection.transaction():
        assert insert_comments(connection, UPSERT).rowcount == ROW_COUNT
        rows = insert_comments(connection, f"{UPSERT} RETURNING id", id="n + 2000").fetchall()
    assert rows == [(row_id + 2000,) for row_id in range(1, ROW_COUNT + 1)]
    assert count_comments(connection, "version BETWEEN 100000 AND 199999") == ROW_COUNT - 2000
    assert count_comments(connection) == ROW_COUNT + 2000


@pytest.mark.parametrize("condition", ["", "WHERE comments.version < 0"])
def test_a_key_that_repeats_in_a_later_batch_is_refused(connection, condition):
    with connection.transaction():
        with pytest.raises(errors.CardinalityViolation), connection.transaction():
            insert_comments(connection, f"{UPSERT} {condition}", id=f"n % {ROW_COUNT - 1}")
        assert insert_comments(connection, f"{UPSERT} {condition}").rowcount == ROW_COUNT
    assert count_comments(connection) == ROW_COUNT


@pytest.mark.parametrize("clause", ["", UPSERT], ids=["insert", "upsert"])
def test_only_a_parent_that_never_arrives_is_a_violation(connection, clause):
    with pytest.raises(errors.ForeignKeyViolation, match=f"=\\(1, {ROW_COUNT + 1}\\)"):
        insert_comments(connection, clause, parent_id=f"{ROW_COUNT} + (n = 1)::int")
    assert count_comments(connection) == 0
    assert insert_comments(connection, clause, parent_id=ROW_COUNT).rowcount == ROW_COUNT


def test_a_subquery_without_tables_runs_in_each_batch(connection):
    insert_comments(connection)
    clause = ("ON CONFLICT (topic, id) DO UPDATE SET version = "
              "(SELECT sum(n) FROM unnest(ARRAY[comments.version, excluded.version]) n) "
              "RETURNING (SELECT max(n) FROM generate_series(version - 1, version) n)")
    assert insert_comments(connection, clause).fetchall() == [
        (2 * n,) for n in range(1, ROW_COUNT + 1)]
    assert count_comments(connection, "version = 2 * id") == ROW_COUNT


def test_a_subquery_does_not_see_the_rows_of_earlier_batches(connection):
    cursor = insert_comments(connection, "RETURNING (SELECT count(*) FROM comments other WHERE "
                             "other.topic = comments.topic AND other.id = comments.id - 2000)")
    assert cursor.fetchall() == [(0,)] * ROW_COUNT
