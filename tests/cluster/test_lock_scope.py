"""A statement locks only its own tables, and a fence waits only for their writers.

Every caller that locks keys or shards, or fences them, runs beside transactions of `invoices`,
which shares the shards and the keys of the other tables."""

import re

import pytest

from background_session import open_sessions
from harness import wait_until
from schema_scripts import drop_all_objects

TABLES = """
    CREATE TABLE depots (id int PRIMARY KEY, name text);
    SELECT create_reference_table('depots');
    CREATE TABLE invoices (id int PRIMARY KEY, total int);
    CREATE TABLE parcels (id int PRIMARY KEY, weight int, seen_at timestamptz,
        depot_id int REFERENCES depots ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE events (id int, kind int);
    CREATE TABLE notes (id int, body text)"""
DISTRIBUTION = """
    SELECT create_distributed_table('invoices', 'id', shard_count => 4);
    SELECT create_distributed_table('parcels', 'id', colocate_with => 'invoices');
    SELECT create_distributed_table('events', 'id', colocate_with => 'invoices')"""
ROWS = """
    INSERT INTO depots VALUES (1), (2), (3);
    INSERT INTO invoices SELECT generate_series(1, 100), 0;
    INSERT INTO parcels SELECT n, 1, now(), n % 2 + 1 FROM generate_series(1, 12000) n;
    INSERT INTO events SELECT generate_series(1, 100), 1;
    INSERT INTO notes SELECT generate_series(1, 100), ''"""
# Each has rows on every shard.
UPDATE_FIRST_INVOICES = "UPDATE invoices SET total = total + 1 WHERE id <= 30"
UPDATE_LAST_INVOICES = "UPDATE invoices SET total = total + 1 WHERE id > 70"
UPDATE_INVOICE = "UPDATE invoices SET total = total + 1 WHERE id = {}".format
STATEMENTS = {
    "cascade": "DELETE FROM depots WHERE id = 2",
    "key_update": "UPDATE depots SET id = 4 WHERE id = 2",
    "unreferenced_key": "DELETE FROM depots WHERE id = 3",
    "mixed_cascade": "UPDATE events SET kind = 2 WHERE id = 1; DELETE FROM depots WHERE id = 2",
    "check": "ALTER TABLE parcels ADD CHECK (weight > 0)",
    "check_after_write": "UPDATE events SET kind = 2; ALTER TABLE parcels ADD CHECK (weight > 0)",
    "not_null": "ALTER TABLE parcels ALTER weight SET NOT NULL",
    "foreign_key": "ALTER TABLE events ADD FOREIGN KEY (id) REFERENCES parcels",
    "primary_key": "ALTER TABLE events ADD PRIMARY KEY (id)",
    "index": "CREATE INDEX ON parcels (weight)",
    "expression_index": "CREATE INDEX ON parcels ((1 / weight))",
    "unique_index": "CREATE UNIQUE INDEX ON events (id, kind)",
    "global_index": "UPDATE events SET kind = id; CREATE UNIQUE INDEX ON events (kind)",
    "type_change": "ALTER TABLE parcels ALTER weight TYPE numeric",
    "table_copy": "ALTER TABLE events ALTER kind TYPE text; UPDATE events SET kind = 'lost'",
    "backfill": "ALTER TABLE parcels ADD city text; UPDATE parcels SET city = 'Oslo'",
    "truncate": "TRUNCATE parcels",
    "truncate_and_insert": "TRUNCATE events; INSERT INTO events SELECT generate_series(1, 50), 2",
    "drop": "DROP TABLE parcels",
    "move": "SELECT create_distributed_table('notes', 'id', shard_count => 4)",
    "move_and_write": "SELECT create_distributed_table('notes', 'id', shard_count => 4); "
                      "UPDATE notes SET body = 'moved'",
    "mass_insert": "INSERT INTO events SELECT generate_series(1, 30000), 2",
    "mass_update": "UPDATE parcels SET weight = 2",
    "mass_upsert": "INSERT INTO parcels SELECT generate_series(1, 15000), 2 "
                   "ON CONFLICT (id) DO UPDATE SET weight = 3",
    "insert_select": "INSERT INTO events SELECT id, weight FROM parcels",
    "volatile_delete": "DELETE FROM events WHERE random() < 0.5",
    "for_update": "SELECT count(*) FROM (SELECT FROM parcels FOR UPDATE) locked"}


@pytest.fixture(params=["distributed", "plain"])
def cluster(request, module_cluster):
    distribution = [DISTRIBUTION] if request.param == "distributed" else []
    for sql in (TABLES, *distribution, ROWS):
        module_cluster.query(sql)
    yield module_cluster
    drop_all_objects(module_cluster)


def assert_success(outcome):
    """`outcome` is rows or a command tag, and not a SQLSTATE."""
    assert isinstance(outcome, list) or not re.fullmatch(r"\d\w{4}|XX000", outcome), outcome


@pytest.mark.parametrize("name", STATEMENTS)
def test_statement_ignores_open_transactions_of_another_table(cluster, name):
    with open_sessions(cluster, 3) as (idle, busy, session):
        idle.execute(f"BEGIN; {UPDATE_FIRST_INVOICES}")
        busy.execute(f"BEGIN; {UPDATE_LAST_INVOICES}")
        sleep = busy.start_statement("SELECT pg_sleep(600)")
        assert_success(session.execute(STATEMENTS[name], timeout=60))
        assert not sleep.done()
        assert idle.execute(f"{UPDATE_FIRST_INVOICES}; COMMIT") == "COMMIT"
    assert cluster.query_value("SELECT sum(total) FROM invoices") == 60


@pytest.mark.parametrize("name", STATEMENTS)
def test_open_transaction_blocks_no_writer_of_another_table(cluster, name):
    with open_sessions(cluster, 2) as (session, writer):
        assert_success(session.execute(f"BEGIN; {STATEMENTS[name]}", timeout=60))
        sleep = session.start_statement("SELECT pg_sleep(600)")
        assert writer.execute(UPDATE_INVOICE(1)) == "UPDATE 1"
        assert writer.execute(f"BEGIN; {UPDATE_LAST_INVOICES}; COMMIT") == "COMMIT"
        assert writer.execute("UPDATE invoices SET total = 0 WHERE random() < 2") == "UPDATE 100"
        assert not sleep.done()


LOCK_WITHOUT_CHANGE = {
    "upsert": "INSERT INTO invoices SELECT id, 0 FROM events WHERE {} "
              "ON CONFLICT (id) DO UPDATE SET total = 1 WHERE false",
    "for_update": "INSERT INTO parcels SELECT id FROM invoices WHERE {} FOR UPDATE "
                  "ON CONFLICT DO NOTHING"}
LOCK_INVOICE = "SELECT id FROM invoices WHERE id = {} FOR UPDATE SKIP LOCKED".format


@pytest.mark.parametrize("name", LOCK_WITHOUT_CHANGE)
def test_idle_transaction_keeps_the_rows_that_it_locked_without_a_change(cluster, name):
    with open_sessions(cluster, 2) as (holder, other):
        statement = LOCK_WITHOUT_CHANGE[name].format("id IN (SELECT id FROM events)")
        assert holder.execute(f"BEGIN; {statement}") == "INSERT 0 0"
        # This waits until the idle transaction has given up the tables that it only read.
        assert other.execute("UPDATE events SET kind = 2") == "UPDATE 100"
        assert other.execute(LOCK_INVOICE(1)) == []


@pytest.mark.parametrize("name", LOCK_WITHOUT_CHANGE)
def test_write_after_a_bulk_load_locks_exactly_its_rows(cluster, name):
    with open_sessions(cluster, 2) as (holder, other):
        holder.execute("BEGIN")
        with holder.connection.cursor().copy("COPY events FROM STDIN") as copy:
            copy.write("".join(f"{key}\t2\n" for key in range(1000, 300000)))
        assert holder.execute(LOCK_WITHOUT_CHANGE[name].format("id = 1")) == "INSERT 0 0"
        assert holder.execute(UPDATE_INVOICE(2)) == "UPDATE 1"
        assert [other.execute(LOCK_INVOICE(key)) for key in (1, 2, 3)] == [[], [], [(3,)]]


def test_copy_and_expiry_ignore_open_transactions_of_another_table(cluster):
    with open_sessions(cluster, 1) as [busy], cluster.connect() as connection:
        busy.execute(f"BEGIN; {UPDATE_FIRST_INVOICES}")
        sleep = busy.start_statement("SELECT pg_sleep(600)")
        with connection.cursor().copy("COPY events FROM STDIN") as copy:
            copy.write("".join(f"{key}\t2\n" for key in range(30000)))
        connection.execute("UPDATE parcels SET seen_at = now() - interval '2 days' WHERE id <= 30")
        connection.execute(
            "ALTER TABLE parcels SET (expire_column = seen_at, expire_after = '1 day')")
        wait_until(lambda: cluster.query_value("SELECT min(id) FROM parcels") == 31, 60)
        assert not sleep.done()


def test_waiting_cascade_blocks_only_its_own_rows(cluster):
    with open_sessions(cluster, 3) as (holder, deleter, writer):
        holder.execute("BEGIN; SELECT FROM parcels WHERE id = 1 FOR UPDATE")
        deletion = deleter.start_statement("DELETE FROM depots WHERE id = 2")
        assert writer.execute(UPDATE_FIRST_INVOICES) == "UPDATE 30"
        for key in range(2, 20, 2):
            assert writer.execute(f"UPDATE parcels SET weight = 2 WHERE id = {key}") == "UPDATE 1"
        assert not deletion.done()
        assert holder.execute("COMMIT") == "COMMIT"
        assert deletion.result(60) == "DELETE 1"
    assert cluster.query("SELECT DISTINCT depot_id FROM parcels") == [(1,)]


def test_writer_of_a_table_under_validation_ignores_another_table(cluster):
    with open_sessions(cluster, 4) as (unrelated, earlier, migration, writer):
        unrelated.execute(f"BEGIN; {UPDATE_FIRST_INVOICES}")
        unrelated.start_statement("SELECT pg_sleep(600)")
        earlier.execute("BEGIN; UPDATE parcels SET weight = 2 WHERE id = 50")
        earlier.start_statement("SELECT pg_sleep(600)")
        change = migration.start_statement("ALTER TABLE events ADD FOREIGN KEY (id) "
                                           "REFERENCES parcels")
        # On the plain shard, such a write waits for the table that its new foreign key reads.
        if cluster.query_value("SELECT count(*) FROM kintsugi.shards") > 1:
            assert writer.execute("INSERT INTO events VALUES (1, 2)") == "INSERT 0 1"
        assert writer.execute(UPDATE_INVOICE(50)) == "UPDATE 1"
        assert not change.done()


@pytest.mark.parametrize("write, change, sqlstate", [
    ("UPDATE parcels SET weight = 0 WHERE id = 1", STATEMENTS["check"], "23514"),
    ("UPDATE parcels SET weight = 0", STATEMENTS["check"], "23514"),
    ("DELETE FROM parcels WHERE id = 1", STATEMENTS["foreign_key"], "23503"),
    ("INSERT INTO events VALUES (0, 1)", STATEMENTS["foreign_key"], "23503"),
    ("INSERT INTO events VALUES (1, 1)", STATEMENTS["unique_index"], "23505"),
    ("INSERT INTO events VALUES (1, 1)", STATEMENTS["primary_key"], "23505")])
def test_validation_sees_an_earlier_open_write(cluster, write, change, sqlstate):
    with open_sessions(cluster, 2) as (writer, migration):
        writer.execute(f"BEGIN; {write}")
        outcome = migration.start_statement(change)
        assert writer.execute("SELECT pg_sleep(0.5); COMMIT") == "COMMIT"
        assert outcome.result(60) == sqlstate


def test_validation_waits_for_a_cascade_into_its_table(cluster):
    cluster.query("ALTER TABLE parcels ADD UNIQUE (id, weight); ALTER TABLE events "
                  "ADD FOREIGN KEY (id, kind) REFERENCES parcels (id, weight) ON UPDATE CASCADE")
    with open_sessions(cluster, 2) as (writer, migration):
        writer.execute("BEGIN; UPDATE parcels SET weight = 0 WHERE id = 1")
        outcome = migration.start_statement("ALTER TABLE events ADD CHECK (kind > 0)")
        assert writer.execute("SELECT pg_sleep(0.5); COMMIT") == "COMMIT"
        assert outcome.result(60) == "23514"


@pytest.mark.parametrize("statement, write", [
    ("mass_update", "UPDATE parcels SET weight = 5 WHERE id = 1"),
    ("mass_upsert", "INSERT INTO parcels VALUES (14000, 1) ON CONFLICT DO NOTHING"),
    ("for_update", "DELETE FROM parcels WHERE id = 1"),
    ("backfill", "DELETE FROM parcels WHERE id = 1")])
def test_open_transaction_blocks_writers_of_its_own_table(cluster, statement, write):
    with open_sessions(cluster, 2) as (session, writer):
        assert_success(session.execute(f"BEGIN; {STATEMENTS[statement]}", timeout=60))
        assert writer.execute(f"SET lock_timeout = 300; {write}") == "55P03"


def test_write_that_meets_a_schema_change_ignores_another_table(cluster):
    with open_sessions(cluster, 3) as (unrelated, holder, writer):
        unrelated.execute(f"BEGIN; {UPDATE_FIRST_INVOICES}")
        unrelated.start_statement("SELECT pg_sleep(600)")
        holder.execute("BEGIN; UPDATE parcels SET weight = 2 WHERE id = 1")
        update = writer.start_statement("UPDATE parcels SET weight = weight + 1 WHERE id = 1")
        cluster.query("ALTER TABLE events ADD CHECK (kind > 0)")
        assert holder.execute("SELECT pg_sleep(0.2); COMMIT") == "COMMIT"
        assert update.result(20) == "UPDATE 1"
    assert cluster.query_value("SELECT weight FROM parcels WHERE id = 1") == 3


def test_large_insert_with_few_rows_for_each_shard_locks_only_its_rows(module_cluster):
    module_cluster.query("CREATE TABLE scans (id int PRIMARY KEY); "
                         "SELECT create_distributed_table('scans', 'id', shard_count => 100)")
    with open_sessions(module_cluster, 2) as (loader, writer):
        loader.execute("BEGIN; INSERT INTO scans SELECT generate_series(1, 12000)", timeout=60)
        assert writer.execute("INSERT INTO scans VALUES (0)") == "INSERT 0 1"
        assert writer.execute("SET lock_timeout = 300; INSERT INTO scans VALUES (1)") == "55P03"
    drop_all_objects(module_cluster)


@pytest.mark.parametrize("change", [
    "TRUNCATE rates", "BEGIN; ALTER TABLE rates ADD city text; UPDATE rates SET city = ''; COMMIT",
    "BEGIN; INSERT INTO rates VALUES (5); ALTER TABLE rates ADD city text; COMMIT"])
def test_schema_change_that_waits_for_a_silent_coordinator_blocks_no_statement(start_cluster,
                                                                               change):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=60_000, failure_timeout_ms=3000)
    cluster.query("CREATE TABLE rates (id int); INSERT INTO rates VALUES (1)")
    primary_name = cluster.get_primary_name()
    silent_name = next(name for name in cluster.get_node_names("coordinator")
                       if name != primary_name)
    with open_sessions(cluster, 2, primary_name) as (migration, writer):
        cluster.pause(silent_name)
        try:
            outcome = migration.start_statement(change)
            assert writer.execute("SELECT pg_sleep(0.5); UPDATE rates SET id = 2") == "UPDATE 1"
        finally:
            cluster.resume(silent_name)
        assert_success(outcome.result(60))
