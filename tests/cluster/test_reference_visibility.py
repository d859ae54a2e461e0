"""When, and together with which shard rows, a statement sees a reference write."""

import contextlib

import pytest
from psycopg import errors

from background_session import open_sessions
from harness import wait_until
from schema_scripts import drop_all_objects

SCHEMA = """
    CREATE TABLE rates (id int PRIMARY KEY, value int);
    CREATE TABLE zones (id int PRIMARY KEY, value int);
    CREATE TABLE items (id int PRIMARY KEY, value int);
    SELECT create_reference_table('rates'), create_reference_table('zones'),
           create_distributed_table('items', 'id', shard_count => 2)"""


def create_tables(cluster):
    cluster.query(SCHEMA)
    for table in ("rates", "zones", "items"):
        cluster.query(f"INSERT INTO {table} VALUES (1, 0)")


@pytest.mark.parametrize("read, new_outcome", [
    ("SELECT value FROM rates", [(1,)]),
    ("SELECT rates.value FROM rates, items WHERE items.id = 1", [(1,)]),
    ("SELECT max(rates.value) FROM rates, items", [(1,)]),
    ("SELECT 1 / (1 - value) FROM rates", "22012"),
    ("INSERT INTO rates SELECT 2 - value FROM rates WHERE value = 1", "23505")])
def test_no_read_shows_a_write_that_a_serving_coordinator_lacks(start_cluster, read, new_outcome):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=2000)
    create_tables(cluster)
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    with open_sessions(cluster, 2, primary) as (writer, reader):
        cluster.pause(paused)
        try:
            writer.start_statement("UPDATE rates SET value = 1")
            wait_until(lambda: reader.execute(read) == new_outcome, description="the write")
            assert reader.execute(
                f"SELECT is_up FROM kintsugi.nodes WHERE node_name = '{paused}'") == [(False,)]
        finally:
            cluster.resume(paused)


@pytest.mark.parametrize("write", [
    "UPDATE rates SET value = 1", "INSERT INTO rates VALUES (3)", "DELETE FROM rates WHERE id = 2"])
def test_only_a_reference_write_waits_for_a_silent_coordinator(start_cluster, write):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=25000, failure_timeout_ms=3000)
    create_tables(cluster)
    cluster.query("ALTER TABLE items ADD rate_id int REFERENCES rates")
    cluster.query("INSERT INTO rates VALUES (2, 0)")
    primary = cluster.get_primary_name()
    paused, other = (name for name in cluster.get_node_names("coordinator") if name != primary)
    with open_sessions(cluster, 1, primary) as [writer], cluster.connect(other) as reader:
        cluster.pause(paused)
        try:
            outcome = writer.start_statement(write)
            assert reader.execute("SELECT sum(value), count(*) FROM rates").fetchall() == [(0, 2)]
            reader.execute("INSERT INTO items VALUES (2, 0, 1)")
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE rates; COMMIT")
            assert reader.execute("SELECT rates.value FROM items JOIN rates ON rates.id = rate_id "
                                  "WHERE items.id = 2").fetchall() == [(0,)]
            assert not outcome.done()
        finally:
            cluster.resume(paused)
        assert outcome.result(60).startswith(write.split()[0])


@pytest.mark.parametrize("read", ["SELECT FROM pg_class WHERE relname = 'notes'",
                                  "SELECT WHERE to_regclass('notes') IS NOT NULL"])
def test_no_catalog_shows_a_table_that_a_serving_coordinator_lacks(start_cluster, read):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=2000)
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    with open_sessions(cluster, 2, primary) as (writer, reader):
        cluster.pause(paused)
        try:
            writer.start_statement("CREATE TABLE notes (id int)")
            wait_until(lambda: reader.execute(f"SELECT EXISTS ({read})") == [(True,)],
                       description="the table")
            assert reader.execute(
                f"SELECT is_up FROM kintsugi.nodes WHERE node_name = '{paused}'") == [(False,)]
        finally:
            cluster.resume(paused)


def copy_child(connection):
    with connection.cursor().copy("COPY items (id, rate_id) FROM STDIN") as copy:
        copy.write_row([2, 2])
    return True


def stream_first_row(connection):
    rows = connection.cursor().stream(
        "SELECT id, repeat('x', 1000) FROM rates, generate_series(1, 20000) WHERE id = 2")
    with contextlib.closing(rows):
        return next(rows, None) is not None


@pytest.mark.parametrize("shows_key", [
    lambda connection: connection.execute("UPDATE items SET rate_id = 2 WHERE id = 1"),
    lambda connection: connection.execute("BEGIN; UPDATE items SET rate_id = 2; ROLLBACK"),
    lambda connection: connection.execute("UPDATE tariffs SET id = 2"),
    copy_child, stream_first_row], ids=["statement", "transaction", "cascade", "copy", "stream"])
def test_no_check_or_stream_shows_a_key_that_a_serving_coordinator_lacks(start_cluster, shows_key):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=2000)
    create_tables(cluster)
    cluster.query("ALTER TABLE items ADD rate_id int REFERENCES rates")
    cluster.query("CREATE TABLE tariffs (id int PRIMARY KEY); CREATE TABLE fees "
                  "(id int REFERENCES tariffs ON UPDATE CASCADE REFERENCES rates)")
    cluster.query("INSERT INTO tariffs VALUES (1); INSERT INTO fees VALUES (1)")
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)

    def is_key_shown():
        with cluster.connect(primary) as connection:
            with contextlib.suppress(errors.ForeignKeyViolation):
                return shows_key(connection)

    with open_sessions(cluster, 1, primary) as [writer]:
        cluster.pause(paused)
        try:
            writer.start_statement("INSERT INTO rates VALUES (2)")
            wait_until(is_key_shown, description="the key")
            assert not cluster.query_value("SELECT is_up FROM kintsugi.nodes WHERE node_name = %s",
                                           [paused], primary)
        finally:
            cluster.resume(paused)


@pytest.fixture
def cluster(module_cluster):
    create_tables(module_cluster)
    yield module_cluster
    drop_all_objects(module_cluster)


def test_a_reference_write_reads_other_reference_tables_from_its_snapshot(cluster):
    with open_sessions(cluster, 2) as (reader, writer):
        writer.execute("SELECT pg_advisory_lock(1)")
        update = reader.start_statement(
            "WITH seen AS MATERIALIZED (SELECT sum(value) AS total FROM items), "
            "gate AS MATERIALIZED (SELECT total, pg_advisory_xact_lock(least(total, 0) + 1)::text "
            "AS result FROM seen) UPDATE rates SET value = (SELECT value FROM zones) - "
            "(total + length(result)) FROM gate RETURNING value")
        writer.execute("UPDATE items SET value = 1")
        writer.execute("UPDATE zones SET value = 1")
        writer.execute("SELECT pg_advisory_unlock(1)")
        assert update.result(20) in ([(0,)], [(-1,)])


def test_a_transaction_with_reference_writes_reads_the_others_from_its_snapshot(cluster):
    with open_sessions(cluster, 2) as (reader, writer):
        writer.execute("SELECT pg_advisory_lock(1)")
        reader.execute("BEGIN; UPDATE rates SET value = 1")
        query = reader.start_statement(
            "WITH gate AS MATERIALIZED (SELECT length(pg_advisory_xact_lock(1)::text) AS zero) "
            "SELECT value - (SELECT sum(value) FROM items WHERE id > (SELECT zero FROM gate)) "
            "FROM zones")
        writer.execute("UPDATE zones SET value = 1")
        writer.execute("UPDATE items SET value = 1")
        writer.execute("SELECT pg_advisory_unlock(1)")
        assert query.result(20) == [(0,)]


@pytest.mark.parametrize("write", [
    "UPDATE rates SET id = 2",
    "BEGIN; UPDATE zones SET value = 1; UPDATE items SET value = 1; COMMIT",
    "BEGIN; SELECT FROM items FOR UPDATE; UPDATE zones SET value = 1; COMMIT"])
def test_a_reference_write_does_not_wait_for_a_repeatable_read_transaction(cluster, write):
    cluster.query("ALTER TABLE items ADD rate_id int DEFAULT 1 REFERENCES rates ON UPDATE CASCADE")
    read = "SELECT rates.id, zones.value, items.value, rate_id FROM rates, zones, items"
    with open_sessions(cluster, 2) as (reader, writer):
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert reader.execute(read) == [(1, 0, 0, 1)]
        assert writer.execute(write) in ("UPDATE 1", "COMMIT")
        assert reader.execute(read) == [(1, 0, 0, 1)] != writer.execute(read)
