"""How waits for key and shard locks end."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from psycopg import errors

from accounts import (INITIAL_BALANCE, add_to_balance, create_accounts,
                      find_accounts_on_distinct_shards, get_balance)
from background_session import BLOCKING_TIMEOUT_S, open_sessions

# Runs on the shard for minutes.
LONG_WRITE = """UPDATE accounts SET balance = (
    SELECT count(*) FROM ledger a, ledger b, ledger c WHERE a.id = 1 AND b.id = 1 AND c.id = 1
    AND a.transfer_id + b.transfer_id + c.transfer_id > 0) WHERE id = 1"""


@contextlib.contextmanager
def run_long_write(cluster, coordinator, is_in_block):
    """Yields the future of LONG_WRITE, and cancels the write on exit."""
    create_accounts(cluster, account_count=10, shard_count=1)
    cluster.query("INSERT INTO ledger SELECT 1, g, 0 FROM generate_series(1, 2000) g")
    with contextlib.closing(cluster.connect(coordinator)) as connection:
        with ThreadPoolExecutor() as pool:
            if is_in_block:
                connection.execute("BEGIN")
            future = pool.submit(connection.execute, LONG_WRITE)
            time.sleep(1)
            try:
                assert not future.done()
                yield future
            finally:
                cluster.resume(coordinator)
                connection.cancel()


@pytest.mark.parametrize("is_in_block", [True, False])
def test_a_paused_coordinator_loses_the_locks_of_its_running_write(start_cluster, is_in_block):
    cluster = start_cluster(workers=2, racks=2)
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    with run_long_write(cluster, paused, is_in_block), cluster.connect(primary) as connection:
        connection.execute("SET statement_timeout = '10s'")
        cluster.pause(paused)
        add_to_balance(connection, 1, 1)
        assert get_balance(connection, 1) == INITIAL_BALANCE + 1


@pytest.mark.parametrize("is_in_block", [True, False])
def test_lock_timeouts_end_a_wait_for_a_running_write(start_cluster, is_in_block):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    with run_long_write(cluster, "coordinator-1", is_in_block) as write:
        with cluster.connect() as connection:
            connection.execute("SET statement_timeout = '10s'")
            with pytest.raises(errors.LockNotAvailable):
                connection.execute("SELECT * FROM accounts WHERE id = 1 FOR UPDATE NOWAIT")
            connection.execute("SET lock_timeout = 300")
            with pytest.raises(errors.LockNotAvailable):
                add_to_balance(connection, 1, 1)
        assert not write.done()
    assert cluster.query("SELECT DISTINCT balance FROM accounts") == [(INITIAL_BALANCE,)]


def test_request_timeout_ends_a_lock_wait_unless_lock_timeout_is_set(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, request_timeout_ms=2000)
    create_accounts(cluster, account_count=10, shard_count=2)
    with cluster.connect() as holder, ThreadPoolExecutor() as pool:
        holder.execute("BEGIN")
        add_to_balance(holder, 1, 0)
        *limited_waits, longer_wait = [pool.submit(cluster.query, sql) for sql in [
            "UPDATE accounts SET balance = 0 WHERE id = 1",
            "UPDATE accounts SET balance = 0",
            "SET lock_timeout = '60s'; UPDATE accounts SET balance = balance + 1 WHERE id = 1"]]
        for _ in range(20):
            add_to_balance(holder, 1, 0)
            time.sleep(0.2)
        holder.execute("COMMIT")
        for limited_wait in limited_waits:
            with pytest.raises(errors.LockNotAvailable, match="request_timeout_ms"):
                limited_wait.result()
        longer_wait.result()
        assert get_balance(holder, 1) == INITIAL_BALANCE + 1


def test_copy_waits_for_locks_beyond_request_timeout(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, request_timeout_ms=2000)
    cluster.query("CREATE TABLE scans (id int)")

    def copy_row():
        with cluster.connect() as connection:
            with connection.cursor().copy("COPY scans FROM STDIN") as copy:
                copy.write_row([2])

    with cluster.connect() as holder, ThreadPoolExecutor() as pool:
        holder.execute("BEGIN; INSERT INTO scans VALUES (1)")
        waiting_copy = pool.submit(copy_row)
        time.sleep(3.5)
        holder.execute("COMMIT")
        waiting_copy.result()
    assert cluster.query("SELECT id FROM scans ORDER BY id") == [(1,), (2,)]


def test_an_idle_transaction_ends_at_idle_transaction_timeout(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, idle_transaction_timeout_ms=2500)
    create_accounts(cluster, account_count=10, shard_count=1)
    with cluster.connect() as idle, cluster.connect() as busy:
        for account_id, connection in enumerate([idle, busy], 1):
            connection.execute("BEGIN")
            add_to_balance(connection, account_id, 1)
        for _ in range(25):
            busy.execute("SELECT 1")
            time.sleep(0.2)
        busy.execute("COMMIT")
        with pytest.raises(errors.SerializationFailure, match="idle_transaction_timeout_ms"):
            idle.execute("COMMIT")
    assert cluster.query(f"SELECT id FROM accounts WHERE balance > {INITIAL_BALANCE}") == [(2,)]


@pytest.mark.parametrize("shard_count", [8, 128])
def test_concurrent_statements_that_lock_every_shard_do_not_deadlock(module_cluster, shard_count):
    def claim_accounts(_):
        account_ids = []
        with module_cluster.connect() as connection:
            for _ in range(5):
                with connection.transaction():
                    account_ids += connection.execute(
                        "UPDATE accounts SET balance = 0 WHERE id = (SELECT id FROM accounts "
                        "WHERE balance > 0 LIMIT 1 FOR UPDATE) RETURNING id").fetchone()
        return account_ids

    create_accounts(module_cluster, account_count=40, shard_count=shard_count)
    with ThreadPoolExecutor(8) as pool:
        assert sorted(sum(pool.map(claim_accounts, range(8)), [])) == list(range(1, 41))


def test_restarted_claim_does_not_wait_out_of_shard_order(module_cluster):
    create_accounts(module_cluster, account_count=100, shard_count=8)
    low_id, middle_id, high_id, *other_ids = find_accounts_on_distinct_shards(module_cluster, 5)
    # The third attempt locks the key of high_id, and the fourth locks it again before its snapshot.
    taken_ids = [*other_ids, high_id]
    for balance, account_id in enumerate([*taken_ids, low_id], start=1):
        module_cluster.query(f"UPDATE accounts SET balance = {balance} WHERE id = {account_id}")
    with open_sessions(module_cluster, 6) as (claimer, writer, blocker, *holders):
        for holder, account_id in zip(holders, taken_ids):
            holder.execute(f"BEGIN; UPDATE accounts SET balance = 0 WHERE id = {account_id}")
        blocker.execute(f"BEGIN; SELECT FROM accounts WHERE id = {middle_id} FOR UPDATE")
        # It holds the shard of low_id, and asks for that of high_id after the blocker's commit.
        write = writer.start_statement(
            "BEGIN; UPDATE accounts SET balance = balance WHERE random() < 2; COMMIT")
        # Outside a block, the coordinator would repeat the victim of a deadlock.
        claim = claimer.start_statement(
            "BEGIN; UPDATE accounts SET balance = 0 WHERE id = (SELECT id FROM accounts "
            "WHERE balance > 0 ORDER BY balance LIMIT 1 FOR UPDATE) RETURNING id")
        for holder in [*holders, blocker]:
            holder.execute("COMMIT")
            wait([claim], timeout=BLOCKING_TIMEOUT_S)
        assert [write.result(20), claim.result(20)] == ["COMMIT", [(low_id,)]]


def test_schema_changes_of_a_colocated_table_do_not_restart_lock_timeout(module_cluster):
    create_accounts(module_cluster, account_count=1, shard_count=1)
    with open_sessions(module_cluster, 3) as (holder, waiter, loader):
        holder.execute("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1")
        holder.start_statement("SELECT pg_sleep(60)")
        waiter.execute("SET lock_timeout = 1500")
        update = waiter.start_statement("UPDATE accounts SET balance = 1 WHERE id = 1")
        deadline = time.monotonic() + 15
        while not update.done() and time.monotonic() < deadline:
            loader.execute("TRUNCATE ledger")
            loader.execute("INSERT INTO ledger VALUES (2, 1, 0)")
            time.sleep(0.2)
        assert update.result(0) == "55P03"


@pytest.mark.parametrize("is_prepared", [False, True])
def test_statement_timeout_includes_the_wait_for_a_migration(module_cluster, is_prepared):
    module_cluster.query("DROP TABLE IF EXISTS rates; CREATE TABLE rates (id int)")
    module_cluster.query("INSERT INTO rates VALUES (1)")
    with open_sessions(module_cluster, 2) as (migration, reader):
        migration.execute("BEGIN; ALTER TABLE rates ADD city text; UPDATE rates SET city = ''")
        reader.connection.prepare_threshold = 0 if is_prepared else None
        reader.execute("SET statement_timeout = '4s'")
        result = reader.start_statement("SELECT pg_sleep(3) FROM rates")
        migration.execute("SELECT pg_sleep(2); COMMIT")
        assert result.result(20) == "57014"


def test_each_statement_of_a_query_has_its_own_timeout(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("SET statement_timeout = '5s'")
        connection.execute("SELECT pg_sleep(0.5);" * 11)
