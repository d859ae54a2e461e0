"""A cursor with FOR UPDATE never returns a row that PostgreSQL's would skip."""

import psycopg
import pytest

from schema_scripts import drop_all_objects
from sql_outcomes import distribute_table, get_outcome
from wire_client import SYNC, WireClient, encode_bind, encode_execute, encode_parse, encode_query

QUERY = "SELECT state, id, depot FROM jobs ORDER BY depot, id FOR UPDATE"
# The first two rows, ('a', 1) and ('a', 2), are fetched before each write.
WRITES_OF_FETCHED_ROWS = [
    "UPDATE jobs SET state = 1 WHERE depot = 'a' AND id = 2",
    "DELETE FROM jobs WHERE id IN (1, 2) AND depot = 'a'",
    "UPDATE jobs SET id = 9 WHERE id = ANY ('{2}'::bigint[])",
    "UPDATE jobs SET state = 1 FROM owners WHERE jobs.id = 2 AND owners.id = owner_id",
    "DELETE FROM jobs WHERE id > 100", "INSERT INTO jobs VALUES ('c', 1)",
    "UPDATE owners SET name = 'x'"]
WRITES_OF_UNFETCHED_ROWS = [
    "DELETE FROM jobs", "UPDATE jobs SET state = 1 WHERE id = 1",
    "UPDATE jobs SET state = 1 WHERE depot = 'b' AND id = 3",
    "UPDATE jobs SET state = 1 WHERE id = 2 OR depot = 'b'", "DELETE FROM jobs WHERE id = 3.0",
    "UPDATE jobs SET state = 1 WHERE owner_id = 1", "DELETE FROM owners",
    "INSERT INTO jobs VALUES ('b', 3) ON CONFLICT (depot, id) DO UPDATE SET state = 1",
    "WITH deleted AS (DELETE FROM jobs WHERE id = 3) SELECT 1 WHERE false",
    "EXPLAIN ANALYZE DELETE FROM jobs WHERE id = 3"]


@pytest.fixture(params="pd")
def sides(request, module_cluster, postgres_url):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        for side in (kintsugi, postgres):
            side.execute("DROP TABLE IF EXISTS jobs, owners;"
                         "CREATE TABLE owners (id int PRIMARY KEY, name text)")
        distribute_table(kintsugi, "owners", "r", "id")
        for side in (kintsugi, postgres):
            side.execute("CREATE TABLE jobs (depot varchar(9), id int, state int, owner_id int "
                         "REFERENCES owners ON DELETE CASCADE, PRIMARY KEY (depot, id))")
        distribute_table(kintsugi, "jobs", request.param, "depot")
        for side in (kintsugi, postgres):
            side.execute("INSERT INTO owners VALUES (1)")
            side.execute("INSERT INTO jobs VALUES ('a', 1, 0, 1), ('a', 2, 0, 1), ('b', 1, 0, 1), "
                         "('b', 3, 0, 1)")
        yield kintsugi, postgres
    drop_all_objects(module_cluster)


def fetch_after_write(side, write, query=QUERY):
    side.execute(f"BEGIN; DECLARE pending CURSOR FOR {query}; FETCH 2 pending")
    side.execute(write)
    outcome, _ = get_outcome(side, "FETCH ALL pending", is_ordered=True)
    side.execute("ROLLBACK")
    return outcome


def test_cursor_continues_after_a_write_of_fetched_rows(sides):
    for write in WRITES_OF_FETCHED_ROWS:
        assert fetch_after_write(sides[0], write) == fetch_after_write(sides[1], write), write


def test_cursor_refuses_a_row_that_its_transaction_has_changed(sides):
    for write in WRITES_OF_UNFETCHED_ROWS:
        assert fetch_after_write(sides[1], write)[0] != b"FETCH 2", write
        assert fetch_after_write(sides[0], write) == b"0A000", write
    query = "SELECT id, pg_try_advisory_xact_lock(id) FROM jobs FOR UPDATE"
    assert fetch_after_write(sides[0], "DELETE FROM jobs", query) == b"0A000"


def test_loop_may_update_each_row_after_its_fetch(sides):
    connection = sides[0]
    with connection.transaction(), connection.cursor("pending") as cursor:
        cursor.itersize = 1
        for _, job_id, depot in cursor.execute(QUERY):
            connection.execute("UPDATE jobs SET state = state + 1 WHERE depot = %s AND id = %s",
                               [depot, job_id])
    assert connection.execute("SELECT state FROM jobs").fetchall() == [(1,)] * 4


def test_portal_refuses_a_row_that_its_transaction_has_changed(sides, module_cluster):
    with WireClient(module_cluster.url) as client:
        client.log_in()
        client.exchange(encode_query("BEGIN"))
        client.exchange(encode_parse(QUERY) + encode_bind(portal="rows") +
                        encode_execute("rows", 1) + SYNC)
        client.exchange(encode_query("DELETE FROM jobs"))
        replies = client.exchange(encode_execute("rows") + SYNC)
        client.exchange(encode_query("ROLLBACK"))
    assert "0A000" in repr(replies)
