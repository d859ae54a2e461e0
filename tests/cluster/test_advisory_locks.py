"""Advisory locks: PostgreSQL's behaviour, across coordinators and through their failures."""

import select
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from schema_scripts import get_outcome, get_sqlstate

# Each line names the session that runs it.
SCRIPT = """
0 SELECT pg_advisory_lock(1), pg_advisory_lock(1), pg_advisory_lock_shared(-2, -3)
1 SELECT pg_try_advisory_lock(1), pg_try_advisory_lock_shared(1), pg_try_advisory_lock(0, 1)
1 SELECT pg_try_advisory_lock(-2, -3), pg_try_advisory_lock_shared(-2, -3)
1 SELECT classid, objid, objsubid, mode, granted FROM pg_locks WHERE locktype = 'advisory'
1 SELECT pg_advisory_unlock(1), pg_advisory_lock(NULL), pg_try_advisory_lock(1, NULL)
0 SELECT pg_try_advisory_lock_shared(1), pg_advisory_unlock_shared(1), pg_advisory_unlock(1)
1 SELECT pg_try_advisory_xact_lock(1)
1 SET lock_timeout = 50
1 SELECT pg_advisory_lock(1)
1 SET lock_timeout = 0; SET statement_timeout = 200
1 SELECT pg_advisory_lock_shared(1)
1 RESET statement_timeout; SELECT pg_advisory_xact_lock(99)
0 SELECT pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(-2, -3)
1 SELECT pg_try_advisory_xact_lock(1)
0 SELECT pg_try_advisory_xact_lock_shared(1)
0 SELECT pg_advisory_unlock_all()
1 DISCARD ALL
0 BEGIN
0 SELECT pg_advisory_xact_lock(1), pg_advisory_lock(2), pg_advisory_unlock(1)
0 SAVEPOINT a; SELECT pg_advisory_xact_lock_shared(3); RELEASE a
0 SAVEPOINT b; SELECT pg_advisory_xact_lock(4), pg_advisory_xact_lock(1), pg_advisory_lock(5)
1 SELECT i, pg_try_advisory_xact_lock(i) FROM generate_series(1, 6) i
0 ROLLBACK TO b
1 SELECT i, pg_try_advisory_xact_lock(i) FROM generate_series(1, 6) i
0 SELECT pg_advisory_xact_lock(6); SELECT missing
1 SELECT i, pg_try_advisory_xact_lock(i) FROM generate_series(1, 6) i
0 ROLLBACK
1 SELECT i, pg_try_advisory_xact_lock(i) FROM generate_series(1, 6) i
"""


def wait_for_waiters(cluster, count, coordinator=0):
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    wait_until(lambda: cluster.query_value(query, coordinator=coordinator) == count)


def test_sessions_of_two_coordinators_behave_as_in_postgres(module_cluster, postgres_url):
    with (module_cluster.connect(0) as first, module_cluster.connect(1) as second,
          psycopg.connect(postgres_url, autocommit=True) as postgres_first,
          psycopg.connect(postgres_url, autocommit=True) as postgres_second):
        pairs = (first, postgres_first), (second, postgres_second)
        for line in SCRIPT.strip().splitlines():
            actual, expected = pairs[int(line[0])]
            assert get_outcome(actual, line[2:]) == get_outcome(expected, line[2:]), line


def test_lock_serializes_read_modify_write_across_coordinators(module_cluster):
    module_cluster.query("CREATE TABLE counter (value integer)")
    module_cluster.query("INSERT INTO counter VALUES (0)")

    def increment_counter(index):
        with module_cluster.connect(index % 3) as connection:
            for _ in range(15):
                with connection.transaction():
                    connection.execute("SELECT pg_advisory_xact_lock(10)")
                    value, = connection.execute("SELECT value FROM counter").fetchone()
                    connection.execute("UPDATE counter SET value = %s", [value + 1])

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(increment_counter, range(6)))
    assert module_cluster.query_value("SELECT value FROM counter") == 90


def test_deadlock_fails_the_last_request_and_disconnect_releases(module_cluster):
    with ThreadPoolExecutor() as pool, module_cluster.connect(0) as first:
        with module_cluster.connect(1) as second:
            first.execute("SELECT pg_advisory_lock(20)")
            second.execute("SELECT pg_advisory_lock_shared(21)")
            waiter = pool.submit(get_sqlstate, first, "SELECT pg_advisory_lock(21)")
            wait_for_waiters(module_cluster, 1)
            assert not module_cluster.query_value("SELECT pg_try_advisory_lock_shared(21)")
            assert get_sqlstate(second, "SELECT pg_advisory_lock(20)") == "40P01"
            assert not waiter.done()
        assert waiter.result(timeout=30) is None


def test_deadlock_with_row_or_table_locks_is_detected(start_cluster):
    cluster = start_cluster(workers=2, racks=2, request_timeout_ms=2000)
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1);"
                  "CREATE TABLE zones (id int); SELECT create_reference_table('zones')")
    options = "-c statement_timeout=30s"
    with (ThreadPoolExecutor() as pool, cluster.connect(0, options=options) as holder,
          cluster.connect(1, options=options) as waiter, cluster.connect(2) as unrelated):
        holder.execute("SELECT pg_advisory_lock(1)")
        unrelated.execute("BEGIN; SELECT * FROM items")
        unlimited_wait = pool.submit(get_sqlstate, unrelated, "SELECT pg_advisory_xact_lock(1)")
        for locking_sql, blocked_sql in [
                ("BEGIN; UPDATE items SET id = 2", "ALTER TABLE items ADD size int"),
                ("BEGIN; INSERT INTO zones VALUES (1)", "INSERT INTO zones VALUES (2)"),
                ("BEGIN; ALTER TABLE items ADD a int; UPDATE items SET a = 1", "TABLE items"),
                ("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE items", "DROP TABLE items")]:
            waiter.execute(locking_sql)
            blocked = pool.submit(get_sqlstate, holder, blocked_sql)
            assert get_sqlstate(waiter, "SELECT pg_advisory_lock(1)") == "40P01", locking_sql
            assert blocked.result() is None
            waiter.execute("ROLLBACK")
        holder.execute("SELECT pg_advisory_unlock(1)")
        assert unlimited_wait.result() is None


@pytest.mark.parametrize("is_killed", [False, True])
def test_lock_survives_the_primary_and_ends_with_its_own_coordinator(start_cluster, is_killed):
    cluster = start_cluster(workers=2, racks=2)
    names = cluster.get_node_names("coordinator")
    primary_name = cluster.get_primary_name()
    holder_index, other_index = (i for i, name in enumerate(names) if name != primary_name)
    holder = cluster.connect(holder_index)
    holder.execute("SELECT pg_advisory_lock(1)")
    (cluster.kill if is_killed else cluster.pause)(primary_name)
    assert not cluster.query_value("SELECT pg_try_advisory_lock(1)", coordinator=other_index)
    (cluster.start_node if is_killed else cluster.resume)(primary_name)
    assert not cluster.query_value("SELECT pg_try_advisory_lock(1)",
                                   coordinator=names.index(primary_name))
    cluster.kill(names[holder_index])
    with cluster.connect(other_index) as other:
        assert get_sqlstate(other, "SET lock_timeout = '30s'; SELECT pg_advisory_lock(1)") is None
    holder.close()


def test_holder_is_disconnected_when_its_coordinator_loses_the_lease(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    names = cluster.get_node_names("coordinator")
    with cluster.connect(0) as holder, cluster.connect(0) as other, cluster.connect(1) as successor:
        holder.execute("SELECT pg_advisory_lock(1)")
        cluster.pause(names[0])
        successor.execute("SELECT pg_advisory_lock(1)")
        cluster.resume(names[0])
        with pytest.raises(psycopg.OperationalError):
            holder.execute("SELECT 1")
        assert holder.closed
        assert other.execute("SELECT pg_try_advisory_lock(1)").fetchone() == (False,)

        # Without a majority, the coordinator cannot learn that its session has expired.
        cluster.pause(names[0], names[2])
        wait_until(lambda: select.select([successor.fileno()], [], [], 0)[0])
        with pytest.raises(psycopg.OperationalError, match="advisory locks ended"):
            successor.execute("SELECT 1")
        cluster.resume(names[0], names[2])
