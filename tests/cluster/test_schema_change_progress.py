"""A schema change ends beside long transactions that always overlap, and aborts none of them."""

import time

import pytest

from accounts import create_accounts
from background_session import open_sessions
from schema_scripts import drop_all_objects

# Longer than an attempt at the exclusive lock lasts beside short transactions.
TRANSACTION_S = 2
MAX_TRANSACTION_COUNT = 25
ADD_COLUMN = "ALTER TABLE accounts ADD note text"
BEGIN = ("BEGIN; UPDATE counters SET value = value + 1 WHERE id = {0}; "
         "UPDATE accounts SET balance = balance + 1 WHERE id = {0}").format
COUNT_EXCLUSIVE_LOCKS = "SELECT count(*) FROM kintsugi.locks WHERE mode = 'exclusive'"


@pytest.fixture
def cluster(module_cluster):
    create_accounts(module_cluster, account_count=2, shard_count=1)
    module_cluster.query("CREATE TABLE counters (id int PRIMARY KEY, value int); "
                         "INSERT INTO counters VALUES (1, 0), (2, 0)")
    yield module_cluster
    drop_all_objects(module_cluster)


def overlap_until_blocked(cluster, waiter, holders):
    """Starts ADD_COLUMN, and then each transaction before the previous one's commit. Once the
    exclusive lock blocks one, returns the future of ADD_COLUMN, and that one's index and future."""
    holders[0].execute(BEGIN(1))
    alteration = waiter.start_statement(ADD_COLUMN)
    for step in range(1, MAX_TRANSACTION_COUNT):
        index = step % 2
        time.sleep(TRANSACTION_S)
        update = holders[index].start_statement(BEGIN(1 + index))
        if not update.done() and cluster.query_value(COUNT_EXCLUSIVE_LOCKS) != 0:
            return alteration, index, update
        assert update.result(20) == "UPDATE 1"
        assert holders[1 - index].execute("COMMIT") == "COMMIT"
    pytest.fail("the schema change has starved")


def test_schema_change_ends_beside_overlapping_transactions(cluster):
    with open_sessions(cluster, 3) as (waiter, *holders):
        alteration, index, update = overlap_until_blocked(cluster, waiter, holders)
        assert holders[1 - index].execute("COMMIT") == "COMMIT"
        assert update.result(20) == "UPDATE 1"
        assert holders[index].execute("COMMIT") == "COMMIT"
        assert alteration.result(20) == "ALTER TABLE"


def test_cycle_through_a_waiting_schema_change_has_no_victim(cluster):
    with open_sessions(cluster, 3) as (waiter, *holders):
        alteration, index, update = overlap_until_blocked(cluster, waiter, holders)
        commit = holders[1 - index].start_statement(
            f"UPDATE counters SET value = 0 WHERE id = {1 + index}; COMMIT")
        assert update.result(20) == "UPDATE 1"
        assert holders[index].execute("COMMIT") == "COMMIT"
        assert [commit.result(20), alteration.result(60)] == ["COMMIT", "ALTER TABLE"]
