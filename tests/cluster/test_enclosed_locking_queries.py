"""A locking subquery locks the same rows as in PostgreSQL, whichever keys its statement needs."""

import psycopg
import pytest

from harness import LONG_TIMEOUTS
from sql_outcomes import distribute_table, get_outcome

SYNC = "UPDATE mirror SET n = l.n FROM {} WHERE mirror.id = l.id AND mirror.n <> l.n"
KEYLESS_INSERT = ("WITH l AS ({0}) INSERT INTO mirror SELECT m.id, l.n FROM mirror m "
                  "LEFT JOIN l USING (id) ON CONFLICT DO NOTHING")
STATEMENTS = [
    "WITH l AS MATERIALIZED ({0}) SELECT n FROM l WHERE id = 3",
    "WITH l AS ({0}) SELECT n FROM l WHERE id IN (3, 4)",
    "WITH l AS ({0}) SELECT l.n FROM l JOIN mirror USING (id)",
    "WITH l AS ({0}) SELECT l.n FROM l JOIN mirror USING (id) WHERE mirror.id = 3",
    "WITH l AS ({0}) SELECT l.n FROM mirror LEFT JOIN l USING (id)",
    "WITH l AS ({0}) SELECT l.n FROM mirror JOIN l USING (id) WHERE mirror.n = 1",
    KEYLESS_INSERT,
    "WITH l AS ({0}) DELETE FROM mirror WHERE id IN (SELECT id FROM l) AND n = 1",
    "WITH l AS ({0}) SELECT count(*) FROM mirror WHERE id IN (SELECT id FROM l)",
    "WITH l AS ({0}) INSERT INTO mirror SELECT id + 100, n FROM l WHERE id = 3",
    "WITH l AS ({0}) " + SYNC.format("l"),
    "WITH l AS ({0}) " + SYNC.format("l") + " AND mirror.id IN (3, 4)",
    "WITH l AS ({0}) DELETE FROM mirror USING l WHERE mirror.id = l.id AND mirror.n <> l.n",
    "WITH l AS ({0}) UPDATE accounts a SET n = 1 FROM l, (VALUES (1), (2)) v (id) "
    "WHERE a.id = l.id AND a.id = v.id",
    SYNC.format("({0}) l"),
    SYNC.format("({0}) l") + " AND mirror.id = 3"]


def list_outcomes(holder, prober, kind, query):
    """Returns each statement's outcome, and the ids of the accounts that it leaves unlocked."""
    holder.execute("DROP TABLE IF EXISTS accounts, mirror")
    for table in ("accounts", "mirror"):
        holder.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, n int)")
        distribute_table(holder, table, kind, "id")
    holder.execute("INSERT INTO accounts SELECT id, 0 FROM generate_series(1, 9) id")
    holder.execute("INSERT INTO mirror VALUES (3, 1), (4, 0), (1, 0), (99, 0)")
    outcomes = {}
    for statement in STATEMENTS:
        with holder.transaction(force_rollback=True):
            outcomes[statement] = get_outcome(holder, statement.format(query)), [
                account_id for account_id in range(1, 10) if prober.execute(
                    "SELECT FROM accounts WHERE id = %s FOR UPDATE SKIP LOCKED",
                    [account_id]).rowcount]
    return outcomes


@pytest.mark.parametrize("kind", "pc")
@pytest.mark.parametrize("condition", ["id < 8", "id IN (1, 2, 3, 5)", "id = 1"])
@pytest.mark.parametrize("clause", ["FOR UPDATE", "FOR SHARE SKIP LOCKED"])
def test_locked_rows_are_those_of_postgres(module_cluster, postgres_url, kind, condition, clause):
    query = f"SELECT * FROM accounts WHERE {condition} {clause}"
    with psycopg.connect(postgres_url, autocommit=True) as holder, \
            psycopg.connect(postgres_url, autocommit=True) as prober:
        expected = list_outcomes(holder, prober, "p", query)
    with module_cluster.connect() as holder, module_cluster.connect() as prober:
        actual = list_outcomes(holder, prober, kind, query)
    if (kind, condition) == ("c", "id < 8") and "SKIP" in clause:
        # An INSERT ... SELECT that names no key locks its tables in all shards.
        expected[KEYLESS_INSERT] = expected[KEYLESS_INSERT][0], []
    differences = [f"{statement}\n expected {expected[statement]}\n got {actual[statement]}"
                   for statement in STATEMENTS if actual[statement] != expected[statement]]
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("statement", [
    "WITH l AS (SELECT * FROM accounts FOR UPDATE) "
    "UPDATE accounts a SET n = l.n + 1 FROM l WHERE l.id = a.id",
    "DELETE FROM accounts WHERE id IN (SELECT id FROM accounts WHERE n = 0 FOR UPDATE)",
    "WITH l AS (SELECT id FROM accounts WHERE id IN (1, 2, 3) FOR UPDATE) "
    "SELECT (SELECT sum(n) FROM mirror m WHERE m.id = l.id) FROM l"])
def test_query_that_cannot_be_skipped_shares_its_step(module_cluster, statement):
    with module_cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS accounts, mirror")
        for table in ("accounts", "mirror"):
            connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, n int)")
            distribute_table(connection, table, "c", "id")
        plans = [[line for line, in connection.execute(f"EXPLAIN {sql}") if line.startswith("Step")]
                 for sql in (statement, statement.replace(" FOR UPDATE", ""))]
        assert len(plans[0]) == len(plans[1]) > 0


LOCK_NOTES = "SELECT id, note FROM accounts WHERE id % 100 <> 0 FOR UPDATE"


@pytest.mark.parametrize("write", [
    f"UPDATE mirror m SET note = l.note FROM ({LOCK_NOTES}) l WHERE m.id = l.id",
    f"WITH l AS ({LOCK_NOTES}) UPDATE mirror m SET note = l.note FROM (VALUES (0), (1)) v (bit), l "
    "WHERE m.id = l.id AND m.id % 2 = v.bit",
    # Each shard needs all rows for the second reference.
    f"WITH l AS ({LOCK_NOTES}) UPDATE mirror m SET note = l.note FROM l WHERE m.id = l.id AND "
    "EXISTS (SELECT FROM l other WHERE other.id = 2000 - m.id)"],
    ids=["subquery", "second-input", "two-references"])
def test_write_joins_a_large_locking_query(module_cluster, write):
    with module_cluster.connect() as connection:
        create_notes(connection, row_count=2000, note_length=1000)
        assert connection.execute(write).rowcount == 1980
        assert count_equal_notes(connection) == 1980


def test_write_joins_a_locking_query_that_is_too_large_for_one_shard(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, default_shard_count=16,
                            **LONG_TIMEOUTS)
    with cluster.connect() as connection:
        create_notes(connection, row_count=3000, note_length=1)
        # The 297 MB of these rows exceed the limit on an input that each shard gets.
        assert connection.execute(
            "UPDATE mirror m SET note = right(l.note, 1) FROM (SELECT id, lpad(note, 100000) note "
            "FROM accounts WHERE id % 100 <> 0 FOR UPDATE) l WHERE m.id = l.id").rowcount == 2970
        assert count_equal_notes(connection) == 2970


def create_notes(connection, row_count, note_length):
    connection.execute("DROP TABLE IF EXISTS accounts, mirror")
    for table in ("accounts", "mirror"):
        connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, note text)")
        distribute_table(connection, table, "c", "id")
    connection.execute(f"INSERT INTO accounts SELECT id, lpad(id::text, {note_length}) "
                       f"FROM generate_series(1, {row_count}) id")
    connection.execute("INSERT INTO mirror SELECT id FROM accounts")


def count_equal_notes(connection):
    return connection.execute("SELECT count(*) FROM accounts JOIN mirror USING (id, note)"
                              ).fetchone()[0]
