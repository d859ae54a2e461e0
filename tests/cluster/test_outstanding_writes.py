"""Schema changes while a request that has lost its table locks is prepared or in flight."""

import contextlib
import os
import socket

import pytest

from background_session import open_sessions
from node_proxy import NodeProxy
from schema_scripts import drop_all_objects

ENDLESS_WRITE = ("UPDATE orders SET note = (SELECT count(*) FROM generate_series(k, 1e15::bigint) "
                 "i WHERE i % 7 = k)::text WHERE k = 0")


def format_table(name, shard_count):
    return (f"CREATE TABLE {name} (k int PRIMARY KEY, note text); SELECT create_distributed_table("
            f"'{name}', 'k', shard_count => {shard_count}, colocate_with => 'none')")


def format_copy_migration(name):
    return (f"BEGIN; ALTER TABLE {name} RENAME TO old; {format_table(name, 3)}; "
            f"INSERT INTO {name} SELECT * FROM old; DROP TABLE old; COMMIT")


def create_tables(cluster):
    for table, shard_count in ("orders", 1), ("payments", 2):
        cluster.query(format_table(table, shard_count))
        cluster.query(f"INSERT INTO {table} VALUES (0)")


@contextlib.contextmanager
def interrupt_commit(cluster):
    """Yields a session while a payment is prepared, and the COMMIT of its order is queued behind a
    long write. That transaction has released its table locks."""
    create_tables(cluster)
    with open_sessions(cluster, 3) as (session, writer, long_writer):
        # The participant with the fewest bytes decides.
        writer.execute("BEGIN; INSERT INTO orders VALUES (1, ''); "
                       f"INSERT INTO payments VALUES (1, '{'x' * 500}')")
        long_writer.start_statement(ENDLESS_WRITE)
        commit = writer.start_statement("COMMIT")
        writer.connection.cancel()
        assert commit.result(20) in ("08007", "57014", "COMMIT")
        yield session, long_writer.connection.cancel


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    drop_all_objects(module_cluster)


def count_orders(session):
    # The lock waits for the queued COMMIT.
    return len(session.execute("SELECT k FROM orders WHERE k = 1 FOR UPDATE"))


@pytest.mark.parametrize("migration, table", [
    (format_copy_migration("payments"), "payments"),
    ("BEGIN; ALTER TABLE payments ADD memo text; UPDATE payments SET memo = note; "
     "ALTER TABLE payments DROP note; ALTER TABLE payments RENAME memo TO note; COMMIT",
     "payments"),
    ("BEGIN; ALTER TABLE payments ALTER note SET DEFAULT ''; CREATE TABLE archive (note text); "
     "INSERT INTO archive SELECT note FROM payments; TRUNCATE payments; COMMIT", "archive")],
    ids=["copy", "backfill", "archive"])
def test_a_migration_reads_the_row_of_an_interrupted_commit(cluster, migration, table):
    with interrupt_commit(cluster) as (session, resume_commit):
        outcome = session.start_statement(migration)
        resume_commit()
        assert outcome.result(20) == "COMMIT"
        order_count = count_orders(session)
        assert session.execute(f"SELECT count(note) FROM {table}") == [(order_count,)]


def test_no_commit_of_a_disconnected_client_follows_a_migration(cluster):
    create_tables(cluster)
    with open_sessions(cluster, 3) as (migration, writer, long_writer):
        # The payment's shard decides, once the order's has passed the long write and prepared.
        writer.execute(f"BEGIN; INSERT INTO orders VALUES (1, '{'x' * 500}'); "
                       "INSERT INTO payments VALUES (1, '')")
        long_writer.start_statement(ENDLESS_WRITE)
        writer.start_statement("COMMIT")
        with socket.socket(fileno=os.dup(writer.connection.fileno())) as client_socket:
            client_socket.shutdown(socket.SHUT_RDWR)
        outcome = migration.start_statement(
            "BEGIN; ALTER TABLE payments RENAME TO old; CREATE TABLE archive (k int); "
            "INSERT INTO archive SELECT k FROM old")
        long_writer.connection.cancel()
        outcome.result(20)
        order_count = count_orders(long_writer)
        assert migration.execute("SELECT count(*) FROM archive WHERE k = 1") == [(order_count,)]


def test_a_new_check_sees_the_row_of_an_interrupted_commit(cluster):
    with interrupt_commit(cluster) as (session, resume_commit):
        outcome = session.start_statement(
            "ALTER TABLE payments ADD CHECK (length(note) < 100); "
            "UPDATE payments SET note = '' WHERE k = 0")
        resume_commit()
        assert (outcome.result(20), count_orders(session)) in [("23514", 1), ("UPDATE 1", 0)]


def test_a_migration_waits_again_after_a_lock_timeout(cluster):
    with interrupt_commit(cluster) as (session, resume_commit):
        session.execute("BEGIN; ALTER TABLE payments RENAME TO old; SAVEPOINT s")
        session.execute("SET LOCAL lock_timeout = 100; SELECT FROM old")
        outcome = session.start_statement("ROLLBACK TO s; SELECT count(note) FROM old")
        resume_commit()
        assert outcome.result(20) == [(count_orders(session),)]


def test_a_migration_does_not_wait_for_the_writers_of_other_tables(cluster):
    cluster.query(format_table("orders", 1) + "; CREATE TABLE payments (k int PRIMARY KEY); "
                  "SELECT create_distributed_table('payments', 'k', colocate_with => 'orders')")
    cluster.query("INSERT INTO payments VALUES (0)")
    with open_sessions(cluster, 2) as (migration, writer):
        writer.execute("BEGIN; INSERT INTO orders VALUES (1); SAVEPOINT s; "
                       "INSERT INTO payments VALUES (1); ROLLBACK TO s")
        assert migration.execute("BEGIN; INSERT INTO payments VALUES (2); "
                                 "ALTER TABLE payments RENAME TO old; "
                                 "SELECT k FROM old ORDER BY k") == [(0,), (2,)]
        assert writer.execute("INSERT INTO orders VALUES (3); COMMIT") == "COMMIT"


def run_delayed_statements(start_cluster, schema, statements, migrations):
    """Holds `statements` between their coordinator and the workers until `migrations` have
    committed, which they do once its session has expired. Returns the cluster and the outcomes."""
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=1500)
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(contextlib.closing(NodeProxy(cluster, name)))
                   for name in cluster.get_node_names("worker")]
        cluster.wait_for_redundancy()
        primary = cluster.get_primary_name()
        silent_name = min(set(cluster.get_node_names("coordinator")) - {primary})
        sessions = stack.enter_context(open_sessions(cluster, len(statements), silent_name))
        for sql in schema:
            sessions[0].connection.execute(sql)
        for proxy in proxies:
            proxy.blocked_names.add(silent_name)
        futures = [session.start_statement(sql) for session, sql in zip(sessions, statements)]
        cluster.pause(silent_name)
        try:
            for sql in migrations:
                cluster.query(sql, coordinator=primary)
        finally:
            for proxy in proxies:
                proxy.blocked_names.clear()
            cluster.resume(silent_name)
        outcomes = [future.result(40) for future in futures]
        return outcomes, cluster.query("SELECT k FROM payments ORDER BY k", coordinator=primary)


def test_a_migration_keeps_the_delayed_first_write_of_a_shard(start_cluster):
    schema = [format_table("orders", 16),
              "CREATE TABLE payments (k int PRIMARY KEY, note text); "
              "SELECT create_distributed_table('payments', 'k', colocate_with => 'orders')",
              "INSERT INTO payments VALUES (0)", "SELECT count(*) FROM payments"]
    (outcome,), keys = run_delayed_statements(
        start_cluster, schema, ["INSERT INTO payments VALUES (1)"],
        [format_copy_migration("payments")])
    assert (outcome, keys) in [("INSERT 0 1", [(0,), (1,)]), ("40001", [(0,)])]


@pytest.mark.parametrize("migrations", [
    ["ALTER TABLE depots ALTER capacity TYPE numeric"],
    ["ALTER TABLE depots RENAME TO old; ALTER TABLE spare RENAME TO depots", "DELETE FROM old"]],
    ids=["conversion", "swap"])
def test_no_delayed_statement_reads_a_replaced_reference_table(start_cluster, migrations):
    schema = [f"CREATE TABLE {name} (id int PRIMARY KEY, capacity int); "
              f"SELECT create_reference_table('{name}'); INSERT INTO {name} VALUES (1, 100)"
              for name in ("depots", "spare")]
    condition = "k = 1 AND NOT EXISTS (SELECT FROM depots WHERE id = k)"
    statements = [f"DELETE FROM payments WHERE {condition}",
                  f"SELECT k FROM payments WHERE {condition}"]
    schema += [format_table("payments", 1), "INSERT INTO payments VALUES (1)", *statements]
    (deletion, read), keys = run_delayed_statements(start_cluster, schema, statements, migrations)
    assert deletion in ("DELETE 0", "40001") and read in ([], "40001") and keys == [(1,)]
