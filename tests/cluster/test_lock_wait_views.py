"""pg_stat_activity and pg_locks show which sessions wait for locks or for shards."""

import pytest

from background_session import open_sessions
from harness import wait_until


@pytest.mark.parametrize("holding_statement, waiting_statement, lock_type", [
    ("UPDATE items SET value = 1", "UPDATE items SET value = 2", "transactionid"),
    ("UPDATE items SET value = 1", "BEGIN; SELECT FROM items FOR UPDATE; COMMIT", "transactionid"),
    ("UPDATE items SET value = 1", "ALTER TABLE items ADD note text", "relation"),
    ("SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_xact_lock(1)", "advisory")])
def test_waiting_session_is_shown(module_cluster, holding_statement, waiting_statement, lock_type):
    module_cluster.query("DROP TABLE IF EXISTS items; CREATE TABLE items (value int)")
    module_cluster.query("INSERT INTO items VALUES (0)")
    with open_sessions(module_cluster, 2) as (holder, waiter):
        [(pid,)] = waiter.execute("SELECT pg_backend_pid()")
        query = ("SELECT pid, wait_event FROM pg_stat_activity WHERE wait_event_type = 'Lock' "
                 "UNION ALL SELECT pid, locktype FROM pg_locks WHERE NOT granted")
        holder.execute(f"BEGIN; {holding_statement}")
        assert holder.execute(query) == []
        statement = waiter.start_statement(waiting_statement)
        wait_until(lambda: holder.execute(query) == [(pid, lock_type)] * 2, description="the wait")
        holder.execute("COMMIT")
        statement.result(30)
        assert holder.execute(query) == []


@pytest.mark.parametrize("statement, mode", [
    ("TABLE items", "AccessShareLock"), ("SELECT FROM items FOR UPDATE", "RowShareLock"),
    ("DELETE FROM items", "RowExclusiveLock"), ("CREATE INDEX ON items (value)", "ShareLock"),
    ("DROP TABLE items", "AccessExclusiveLock")])
def test_wait_for_a_table_has_the_mode_of_postgres(module_cluster, statement, mode):
    module_cluster.query("DROP TABLE IF EXISTS items; CREATE TABLE items (value int)")
    module_cluster.query("INSERT INTO items VALUES (0)")
    with open_sessions(module_cluster, 2) as (holder, waiter):
        holder.execute("BEGIN; ALTER TABLE items ADD note text; UPDATE items SET note = ''")
        waiting_statement = waiter.start_statement(statement)
        assert wait_until(lambda: holder.execute("SELECT mode FROM pg_locks WHERE NOT granted"),
                          description="the wait") == [(mode,)]
        holder.execute("ROLLBACK")
        waiting_statement.result(30)


@pytest.mark.parametrize("source, expected", [
    ("pg_locks WHERE locktype = 'advisory' OR NOT granted", [(1,)]),
    ("pg_locks WHERE 'advisory' = locktype AND pid = pg_backend_pid()", [(1,)]),
    ("pg_locks WHERE locktype IN ('advisory')", [(1,)]),
    ("pg_locks WHERE objid = 7", [(1,)]),
    ("pg_locks WHERE granted = false", [(0,)]),
    ("(TABLE pg_locks) l JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory'", [(1,)]),
    ("(VALUES (7), (8)) jobs (id) WHERE EXISTS (SELECT FROM pg_locks WHERE objid = id)", [(1,)]),
    ("(VALUES (7), (8)) jobs (id) LEFT JOIN pg_locks ON locktype = 'advisory'", [(2,)]),
    ("pg_locks", "0A000"),
    ("pg_locks WHERE granted", "0A000"),
    ("pg_locks WHERE granted = true", "0A000"),
    ("pg_locks WHERE pid = pg_backend_pid()", "0A000"),
    ("pg_locks WHERE locktype = 'advisory' OR mode = 'AccessShareLock'", "0A000"),
    ("pg_locks LEFT JOIN (VALUES (7)) jobs (id) ON locktype = 'advisory'", "0A000"),
    ("pg_locks waiting JOIN pg_locks held USING (locktype) WHERE NOT waiting.granted", "0A000")])
def test_pg_locks_is_complete_or_refused(module_cluster, source, expected):
    with open_sessions(module_cluster, 1) as (session,):
        session.execute("BEGIN; SELECT pg_advisory_xact_lock(7)")
        assert session.execute(f"SELECT count(*) FROM {source}") == expected


ENDLESS_SUM = "SELECT sum(a.value # b.value # c.value) FROM items a, items b, items c"


@pytest.mark.parametrize("statement, kills_worker, event_name", [
    (ENDLESS_SUM, False, "ShardRead"),
    (f"INSERT INTO items {ENDLESS_SUM}", False, "ShardWrite"),
    ("TABLE items", True, "ShardLeader"), ("COMMIT", True, "ShardLeader")])
def test_wait_for_a_shard_is_shown_on_another_coordinator(start_cluster, statement, kills_worker,
                                                          event_name):
    cluster = start_cluster(workers=1, racks=1, request_timeout_ms=600_000)
    cluster.query("CREATE TABLE items (value bigint)")
    cluster.query("INSERT INTO items SELECT generate_series(1, 10000)")
    shard_id = cluster.query_value("SELECT shard_id FROM kintsugi.shards")
    with open_sessions(cluster, 2) as (observer, waiter):
        [(pid,)] = waiter.execute("SELECT pg_backend_pid()")
        query = ("SELECT wait_event_type, wait_event, wait_shard_id FROM pg_stat_activity "
                 f"WHERE pid = {pid}")
        if statement == "COMMIT":
            waiter.execute("BEGIN; INSERT INTO items VALUES (0)")
        if kills_worker:
            cluster.kill("worker-1")
        result = waiter.start_statement(statement)
        wait_until(lambda: observer.execute(query) == [("Shard", event_name, shard_id)],
                   description=event_name)
        observer.execute(f"SELECT pg_cancel_backend({pid})")
        result.result(30)
        wait_until(lambda: observer.execute(query) == [("Client", "ClientRead", None)])
