"""A write that reads its own table through other shards loses no concurrent update."""

import pytest

from background_session import open_sessions


@pytest.mark.parametrize("first_statement", ["SELECT 1", "INSERT INTO audit_log VALUES (1)"])
@pytest.mark.parametrize("update", [
    "UPDATE accounts SET balance = source.balance + 1 FROM accounts source "
    "WHERE source.alias = accounts.id AND accounts.id = 1",
    "UPDATE accounts SET balance = (SELECT balance + 1 FROM accounts source "
    "WHERE source.alias = accounts.id) WHERE id = 1",
    "UPDATE accounts SET balance = (SELECT balance + 1 FROM accounts WHERE alias = 1) WHERE id = 1",
    "MERGE INTO accounts USING accounts source ON source.alias = accounts.id AND accounts.id = 1 "
    "WHEN MATCHED THEN UPDATE SET balance = source.balance + 1",
], ids=["join", "correlated", "subquery", "merge"])
def test_update_that_waited_for_a_row_reads_its_new_version(module_cluster, first_statement,
                                                            update):
    module_cluster.query("DROP TABLE IF EXISTS audit_log, accounts")
    module_cluster.query(
        "CREATE TABLE audit_log (id int);"
        "CREATE TABLE accounts (id int PRIMARY KEY, alias int, balance int);"
        "SELECT create_distributed_table('accounts', 'id');"
        "INSERT INTO accounts SELECT n, n, 0 FROM generate_series(1, 20) n")
    with open_sessions(module_cluster, 2) as [holder, waiter]:
        holder.execute("BEGIN; UPDATE accounts SET balance = balance + 10 WHERE id = 1")
        waiter.execute(f"BEGIN; {first_statement}")
        outcome = waiter.start_statement(f"{update}; COMMIT")
        assert (holder.execute("COMMIT"), outcome.result(20)) == ("COMMIT", "COMMIT")
    assert module_cluster.query_value("SELECT balance FROM accounts WHERE id = 1") == 11
