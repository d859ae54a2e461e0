"""Transactions while workers and coordinators fail."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from accounts import (INITIAL_BALANCE, TransferLoad, add_to_balance, create_accounts,
                      find_accounts_on_distinct_shards, find_violations, get_balance,
                      get_placement_nodes)
from counter_load import CounterLoad, create_counters
from harness import wait_until

LOCK_RELEASE_TIMEOUT = 10


@pytest.mark.parametrize("outcome, balances, ledger_rows, expected", [
    ("committed", (990, 1010), [(1, 7, -10), (2, 7, 10)], None),
    ("unknown", (1000, 1000), [], None),
    ("committed", (1000, 1000), [], "is lost"),
    ("aborted", (990, 1010), [(1, 7, -10), (2, 7, 10)], "aborted transfer"),
    ("unknown", (990, 1000), [(1, 7, -10)], "partly applied"),
    ("committed", (980, 1010), [(1, 7, -10), (2, 7, 10)], "holds 980"),
])
def test_the_transfer_checker_finds_each_violation(outcome, balances, ledger_rows, expected):
    violations = find_violations({7: outcome}, dict(enumerate(balances, 1)), ledger_rows)
    assert [expected in violation for violation in violations] == ([True] if expected else [])


@pytest.mark.sanitizers
def test_transfers_keep_their_total_through_failures(cluster):
    create_accounts(cluster, account_count=1000, shard_count=48)
    with TransferLoad(cluster, account_count=1000, client_count=24) as load:
        load.wait_for_commits(300)
        for name in ["rack-1", cluster.get_primary_name(), "worker-2", "coordinator-2"]:
            cluster.kill(name)
            load.wait_for_commits(300)
            cluster.start_node(name)
            cluster.wait_for_redundancy()
            load.wait_for_commits(100)
        for name in ["rack-3", "coordinator-3", cluster.get_primary_name()]:
            cluster.pause(name)
            try:
                time.sleep(1)
                load.wait_for_commits(300)
            finally:
                cluster.resume(name)
            cluster.wait_for_redundancy()
            load.wait_for_commits(100)
        cluster.kill(*cluster.get_node_names())
        cluster.start()
        load.wait_for_commits(300)
    cluster.wait_for_redundancy()
    load.assert_consistent()


@pytest.mark.parametrize("last_statement", ["COMMIT", "SELECT * FROM accounts WHERE id = 1",
                                            "UPDATE accounts SET balance = 0 WHERE id = 1"])
def test_a_transaction_that_loses_its_leader_is_not_applied(cluster, last_statement):
    create_accounts(cluster, account_count=100, shard_count=6)
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        for account_id in range(1, 20):
            add_to_balance(connection, account_id, 1)
        cluster.kill(get_placement_nodes(cluster, 1)[0])
        with pytest.raises(errors.SerializationFailure):
            connection.execute(last_statement)
        connection.execute("ROLLBACK")
        assert connection.execute("SELECT DISTINCT balance FROM accounts").fetchall() == [
            (INITIAL_BALANCE,)]


def test_multi_shard_statements_and_streamed_reads_survive_a_failover(cluster):
    def run_updates():
        with cluster.connect(1) as connection:
            for _ in range(300):
                connection.execute("UPDATE accounts SET balance = balance + 1")

    create_accounts(cluster, account_count=100, shard_count=6)
    cluster.query("INSERT INTO ledger SELECT id, g, 0 FROM accounts, generate_series(1, 1000) g")
    with ThreadPoolExecutor() as pool, cluster.connect() as connection:
        with connection.cursor().copy(
                "COPY (SELECT id, transfer_id, repeat('x', 500) FROM ledger) TO STDOUT") as copy:
            rows = iter(copy)
            first_row = bytes(next(rows))
            updates = pool.submit(run_updates)
            wait_until(lambda: cluster.query_value("SELECT max(balance) FROM accounts")
                       > INITIAL_BALANCE)
            cluster.kill("rack-1")
            all_rows = [first_row, *map(bytes, rows)]
        updates.result()
    assert len(all_rows) == len(set(all_rows)) == 100000
    assert cluster.query("SELECT DISTINCT balance FROM accounts") == [(INITIAL_BALANCE + 300,)]


def test_cancel_and_timeouts_work_while_both_placements_are_frozen(cluster):
    read = "SELECT * FROM accounts WHERE id = 1"
    write = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
    cases = [([], read, {"57014"}), ([], write, {"57014", "08007"}), (["BEGIN"], write, {"57014"})]

    def run_case(preparation, statement, setting):
        with cluster.connect() as connection, ThreadPoolExecutor() as inner_pool:
            for preparing_statement in [*preparation, *([f"SET {setting} = 300"] * bool(setting))]:
                connection.execute(preparing_statement)
            execution = inner_pool.submit(connection.execute, statement)
            if not setting:
                time.sleep(0.3)
                connection.cancel()
            sqlstate = execution.exception(timeout=3).sqlstate
            connection.execute("ROLLBACK")
            return sqlstate

    create_accounts(cluster, account_count=10, shard_count=6)
    node_names = get_placement_nodes(cluster, 1)
    cluster.pause(*node_names)
    try:
        for preparation, statement, expected_sqlstates in cases:
            assert run_case(preparation, statement, None) in expected_sqlstates
            assert run_case(preparation, statement, "statement_timeout") in expected_sqlstates
        assert run_case(["BEGIN"], write, "lock_timeout") == "55P03"
    finally:
        cluster.resume(*node_names)
    with cluster.connect() as connection:
        connection.execute("SET lock_timeout = '10s'")
        add_to_balance(connection, 1, 0)
        # Only the two writes outside a transaction may have been applied.
        assert get_balance(connection, 1) - INITIAL_BALANCE in (0, 1, 2)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("probe, is_committed", [
    (None, False),
    ("coordinator.two_phase_commit_prepared", False),
    ("coordinator.two_phase_commit_decided", True),
])
@pytest.mark.parametrize("victim", ["coordinator-1", "coordinator-2", "coordinator-3"])
def test_a_failed_coordinator_s_transaction_is_resolved_without_it(cluster, fault, probe,
                                                                   is_committed, victim):
    create_accounts(cluster, account_count=100, shard_count=6)
    create_counters(cluster)
    survivors = [name for name in cluster.get_node_names("coordinator") if name != victim]
    account_ids = find_accounts_on_distinct_shards(cluster, 3)
    if probe:
        cluster.kill(victim)
        cluster.start_node(victim, fault=f"{fault}:{probe}")
    connection = cluster.connect(victim)
    connection.execute("BEGIN")
    for account_id in account_ids:
        add_to_balance(connection, account_id, 1)
    with ThreadPoolExecutor() as pool, cluster.connect(survivors[0]) as survivor, \
            CounterLoad(cluster, survivors):
        if not probe:
            getattr(cluster, fault)(victim)
        commit = pool.submit(connection.execute, "COMMIT")
        try:
            survivor.execute(f"SET statement_timeout = '{LOCK_RELEASE_TIMEOUT}s'")
            survivor.execute("UPDATE accounts SET balance = balance + 10")
        finally:
            cluster.resume(victim)
        error = commit.exception(timeout=30)
        if fault == "kill":
            assert isinstance(error, psycopg.OperationalError) and error.sqlstate is None
        else:
            assert (error and error.sqlstate) == (None if is_committed else "40001")
        assert [get_balance(survivor, account_id) for account_id in account_ids] == (
            [INITIAL_BALANCE + 10 + is_committed] * 3)
    connection.close()
    cluster.assert_placements_match(survivors[0])
