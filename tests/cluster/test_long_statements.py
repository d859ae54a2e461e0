"""Long statements run beside short ones, and stop on every node when they are cancelled."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from accounts import (INITIAL_BALANCE, add_to_balance, create_accounts, get_balance,
                      get_placement_nodes)
from harness import wait_until
from process_status import read_cpu_seconds

ENDLESS_SCAN = "SELECT count(*) FROM accounts, generate_series(1, 1000000000000 + id)"
QUADRATIC_LIKE = "repeat('a', 20000000 + {}) LIKE '%' || repeat('a', 100000) || 'b'"
# Each would run for hours, and all but the first inside a few calls of a function.
ENDLESS_STATEMENTS = {
    "scan": ENDLESS_SCAN,
    "regular-expressions": r"""SELECT count(*) FROM accounts, generate_series(1, 1000000 + id) AS n
                               WHERE 'a' ~ ('\w{100}-' || n)""",
    "read": f"SELECT {QUADRATIC_LIKE.format('balance::int')} FROM accounts WHERE id = 2",
    "constant": f"SELECT {QUADRATIC_LIKE.format(0)}",
    "coordinator": f"SELECT {QUADRATIC_LIKE.format('n')} FROM generate_series(1, 2) AS n",
    "reference-write": f"DELETE FROM rates WHERE {QUADRATIC_LIKE.format('id')}",
    "read-in-transaction":
        f"BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2; {ENDLESS_SCAN}",
}


def read_cluster_cpu_seconds(nodes):
    return sum(read_cpu_seconds(f"/proc/{node['pid']}") for node in nodes)


def is_idle(nodes):
    seconds = read_cluster_cpu_seconds(nodes)
    time.sleep(0.5)
    return read_cluster_cpu_seconds(nodes) - seconds < 0.15


@contextlib.contextmanager
def run_until_cancelled(cluster, sql, session_count=1):
    """Runs `sql` during the block, and requires that only the cancel request ends it."""
    connections = [cluster.connect() for _ in range(session_count)]
    cpu_seconds = read_cluster_cpu_seconds(cluster.nodes)
    executor = ThreadPoolExecutor(session_count)
    futures = [executor.submit(connection.execute, sql) for connection in connections]
    wait_until(lambda: read_cluster_cpu_seconds(cluster.nodes) > cpu_seconds + 0.5)
    yield
    for connection, future in zip(connections, futures):
        connection.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            future.result(timeout=30)
        connection.close()


def connect_with_timeout(cluster, coordinator=0):
    return cluster.connect(coordinator, options="-c statement_timeout=20s")


@pytest.mark.parametrize("name", ENDLESS_STATEMENTS)
def test_an_endless_statement_blocks_nobody_and_stops_when_cancelled(start_cluster, name):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, sql_thread_count=1)
    create_accounts(cluster, account_count=10, shard_count=1)
    cluster.query("CREATE TABLE rates (id integer); SELECT create_reference_table('rates')")
    cluster.query("INSERT INTO rates VALUES (1)")
    with run_until_cancelled(cluster, ENDLESS_STATEMENTS[name]):
        with connect_with_timeout(cluster) as connection:
            add_to_balance(connection, 1, 5)
            assert get_balance(connection, 1) == INITIAL_BALANCE + 5
    wait_until(lambda: is_idle(cluster.nodes), timeout=20)


def test_an_endless_write_leaves_its_shard_readable(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    create_accounts(cluster, account_count=10, shard_count=1)
    sql = f"DELETE FROM accounts WHERE id = 2 AND {QUADRATIC_LIKE.format('balance::int')}"
    with connect_with_timeout(cluster) as connection:
        add_to_balance(connection, 1, 5)
        with run_until_cancelled(cluster, sql):
            assert get_balance(connection, 1) == INITIAL_BALANCE + 5
    wait_until(lambda: is_idle(cluster.nodes), timeout=20)


def test_more_reports_than_threads_allow_another_report_and_a_failover(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, background_thread_count=1,
                            long_statement_thread_count=1)
    create_accounts(cluster, account_count=100, shard_count=4)
    with connect_with_timeout(cluster) as connection:
        with run_until_cancelled(cluster, ENDLESS_SCAN, session_count=4):
            report = "SELECT count(*) FROM accounts, generate_series(1, balance)"
            assert connection.execute(report).fetchall() == [(100 * INITIAL_BALANCE,)]
            add_to_balance(connection, 1, 5)
            leader, follower = get_placement_nodes(cluster, 1)
            cluster.kill(leader)
            add_to_balance(connection, 1, 5)
            assert get_balance(connection, 1) == INITIAL_BALANCE + 10
    wait_until(lambda: is_idle([cluster.get_node(follower)]), timeout=20)


def test_a_wide_prepared_statement_is_compiled_again_after_a_schema_change(module_cluster):
    create_accounts(module_cluster, account_count=10, shard_count=2)
    branches = " ".join(f"WHEN balance = {number} THEN {-number}" for number in range(5000))
    sql = f"SELECT CASE {branches} END FROM accounts WHERE id = %s"
    with module_cluster.connect() as connection:
        for column_name in ("first_note", "second_note"):
            assert connection.execute(sql, [1], prepare=True).fetchall() == [(-INITIAL_BALANCE,)]
            module_cluster.query(f"ALTER TABLE accounts ADD COLUMN {column_name} text")


def test_a_snapshot_read_repeats_own_writes_that_exceed_its_cache(module_cluster):
    create_accounts(module_cluster, account_count=2, shard_count=2)
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE pages (id bigint, body text)")
        connection.execute(
            "SELECT create_distributed_table('pages', 'id', colocate_with => 'accounts')")
        with connection.transaction():
            connection.execute(
                "INSERT INTO pages SELECT 1, repeat('x', 1000000) FROM generate_series(1, 30)")
            rows = connection.execute(
                "WITH added AS (INSERT INTO ledger VALUES (1, 1, 1)) SELECT count(*) FROM pages")
            assert rows.fetchall() == [(30,)]


def test_a_promoted_follower_enforces_the_constraints_of_many_tables(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    create_accounts(cluster, account_count=1, shard_count=1)
    cluster.query("".join(
        f"CREATE TABLE extra_{index} (id bigint PRIMARY KEY, amount integer CHECK (amount > 0));"
        f"SELECT create_distributed_table('extra_{index}', 'id', colocate_with => 'accounts');"
        for index in range(100)))
    cluster.query("INSERT INTO extra_0 VALUES (1, 1)")
    cluster.assert_placements_match()
    cluster.kill(get_placement_nodes(cluster, 1)[0])
    with pytest.raises(psycopg.errors.CheckViolation):
        cluster.query("INSERT INTO extra_99 VALUES (1, 0)")
    cluster.query("ALTER TABLE extra_99 DROP CONSTRAINT extra_99_amount_check; DROP TABLE extra_1")
    cluster.query("INSERT INTO extra_99 VALUES (1, 0)")
