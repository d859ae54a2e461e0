"""A row lock protects everything that its transaction writes, on any shard or reference table."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from accounts import NOT_APPLIED_SQLSTATES, create_accounts, find_accounts_on_distinct_shards
from background_session import open_sessions


@pytest.fixture
def cluster(module_cluster):
    """Has `accounts`, whose rows reference row 1 of the reference table `branches`."""
    create_accounts(module_cluster, account_count=40, shard_count=4)
    module_cluster.query("""
        DROP TABLE IF EXISTS branches, counters;
        CREATE TABLE branches (id int PRIMARY KEY, value int);
        SELECT create_reference_table('branches')""")
    module_cluster.query("INSERT INTO branches VALUES (1, 0), (2, 0)")
    module_cluster.query(
        "ALTER TABLE accounts ADD branch_id int DEFAULT 1 REFERENCES branches ON UPDATE CASCADE")
    return module_cluster


def increment_under_lock(cluster, coordinator, table_name, commit_count):
    with cluster.connect(coordinator) as connection:
        while commit_count > 0:
            try:
                with connection.transaction():
                    connection.execute("SELECT 1 FROM accounts WHERE id = 1 FOR UPDATE")
                    [value] = connection.execute(
                        f"SELECT value FROM {table_name} WHERE id = 1").fetchone()
                    connection.execute(f"UPDATE {table_name} SET value = {value + 1} WHERE id = 1")
                commit_count -= 1
            except psycopg.Error as error:
                if error.sqlstate not in NOT_APPLIED_SQLSTATES:
                    raise


def test_a_row_lock_lasts_until_the_reference_write_is_published(cluster):
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda index: increment_under_lock(cluster, index, "branches", 8), range(3)))
    assert cluster.query_value("SELECT value FROM branches WHERE id = 1") == 24


def test_holders_of_different_row_locks_write_a_reference_table_in_turn(cluster):
    with open_sessions(cluster, 2) as writers:
        for key, writer in enumerate(writers, 1):
            writer.execute(f"BEGIN; SELECT FROM accounts, branches WHERE accounts.id = {key} "
                           "FOR UPDATE OF accounts")
        for key, writer in enumerate(writers, 1):
            assert writer.execute(f"UPDATE branches SET value = 1 WHERE id = {key}") == "UPDATE 1"
            assert writer.execute("COMMIT") == "COMMIT"


def test_statements_that_lock_a_row_and_write_a_reference_table_do_not_starve(cluster):
    def run_updates(index):
        with cluster.connect(index % 3) as connection:
            for _ in range(40):
                connection.execute("UPDATE branches SET value = value + 1 WHERE id IN "
                                   "(SELECT id FROM accounts WHERE id = 1 FOR UPDATE)")

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(run_updates, range(6)))
    assert cluster.query_value("SELECT value FROM branches WHERE id = 1") == 240


def test_a_row_lock_lost_during_the_commit_still_protects_the_reference_write(start_cluster):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=30000)
    create_accounts(cluster, account_count=2, shard_count=1)
    cluster.query("CREATE TABLE branches (value int); SELECT create_reference_table('branches')")
    cluster.query("INSERT INTO branches VALUES (0)")
    cluster.terminate("coordinator-3")
    cluster.start_node("coordinator-3", fault="pause:reference.row_locks_checked")
    lock = "BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE"
    with open_sessions(cluster, 1, "coordinator-3") as [first], \
            open_sessions(cluster, 1, "coordinator-1") as [second]:
        first.execute(lock + "; UPDATE branches SET value = 1")
        try:
            commit = first.start_statement("COMMIT")
            # The worker aborts the silent holder.
            second.execute(lock)
            read = second.start_statement("SELECT value FROM branches")
        finally:
            cluster.resume("coordinator-3")
        assert (commit.result(20), read.result(20)) == ("COMMIT", [(1,)])


def test_a_deadlock_of_a_row_lock_and_a_reference_table_ends(cluster):
    with open_sessions(cluster, 2) as (holder, remover):
        holder.execute("BEGIN; SELECT 1 FROM accounts WHERE id = 1 FOR UPDATE")
        removal = remover.start_statement("DELETE FROM branches WHERE id = 2")
        outcome = holder.execute("UPDATE branches SET value = 1 WHERE id = 1")
        assert outcome in ("UPDATE 1", "40P01")
        holder.execute("ROLLBACK")
        assert removal.result(20) == "DELETE 1"


def test_a_reference_write_is_not_retried_without_its_locks(cluster):
    cluster.query("CREATE TABLE counters (id int PRIMARY KEY); INSERT INTO counters VALUES (1)")
    first_id, second_id = find_accounts_on_distinct_shards(cluster, 2)
    update = "UPDATE accounts SET balance = 0 WHERE id = {}".format
    with open_sessions(cluster, 4) as (early, late, renumberer, visitor):
        # `early` delays the cascade until `late` can deadlock with it.
        early.execute("BEGIN; " + update(first_id))
        renumbering = renumberer.start_statement(
            "UPDATE branches SET id = 3 WHERE id = (SELECT id FROM counters FOR UPDATE)")
        late.start_statement("BEGIN; " + update(second_id))
        early.execute("COMMIT")
        late.start_statement("SELECT pg_sleep(0.3)")
        late.start_statement(update(first_id))
        visit = visitor.start_statement("UPDATE branches SET value = value + 1")
        late.execute("COMMIT")
        assert visit.result(20) == "UPDATE 2"
        assert renumbering.result(20) in ("UPDATE 1", *NOT_APPLIED_SQLSTATES)
    assert cluster.query("SELECT value FROM branches") == [(1,), (1,)]
