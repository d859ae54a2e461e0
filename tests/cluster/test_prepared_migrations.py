"""Schema changes on a healthy shard whose prepared transaction cannot learn its outcome."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from accounts import (INITIAL_BALANCE, add_to_balance, create_accounts,
                      find_accounts_on_distinct_shards, get_balance, get_placement_nodes,
                      get_shard_id)
from harness import wait_until
from process_status import is_stopped


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(workers=4, racks=2, request_timeout_ms=8000, balance_leaders=False)
    create_accounts(cluster, account_count=100, shard_count=8)
    for table in ["notes", "tags"]:
        cluster.query(f"CREATE TABLE {table} (id bigint REFERENCES accounts ON DELETE CASCADE, "
                      "value int)")
        cluster.query("SELECT create_distributed_table(%s, 'id', colocate_with => 'accounts')",
                      [table])
        cluster.query(f"INSERT INTO {table} SELECT id, 0 FROM accounts")
    return cluster


def choose_accounts(cluster):
    """Returns one account, and three of a shard that shares no worker with it."""
    deciding_id, other_id = next(
        pair for pair in itertools.combinations(find_accounts_on_distinct_shards(cluster, 8), 2)
        if len({name for key in pair for name in get_placement_nodes(cluster, key)}) == 4)
    with cluster.connect() as connection:
        shard_id = get_shard_id(connection, other_id)
        return deciding_id, [account_id for account_id in range(1, 101)
                             if get_shard_id(connection, account_id) == shard_id][:3]


@contextlib.contextmanager
def hide_commit_decision(cluster, deciding_id, statements):
    """Commits `statements`, whose shard stays prepared until the deciding shard resumes on exit."""
    deciding_nodes = get_placement_nodes(cluster, deciding_id)
    cluster.kill("coordinator-3")
    cluster.start_node("coordinator-3", fault="pause:coordinator.two_phase_commit_decided")
    with contextlib.closing(cluster.connect("coordinator-3")) as connection:
        connection.execute("BEGIN")
        add_to_balance(connection, deciding_id, -1)
        for statement in statements:
            connection.execute(statement)
        with ThreadPoolExecutor() as pool:
            pool.submit(connection.execute, "COMMIT")
            wait_until(lambda: is_stopped(cluster.get_node("coordinator-3")["pid"]))
            cluster.pause(*deciding_nodes)
            cluster.kill("coordinator-3")
    yield
    cluster.resume(*deciding_nodes)
    cluster.wait_for_redundancy()
    cluster.query("SELECT FROM accounts FOR UPDATE")
    cluster.assert_placements_match()


def test_other_keys_stay_available_and_the_transaction_precedes_the_changes(cluster):
    deciding_id, (written_id, deleted_id, other_id) = choose_accounts(cluster)
    statements = [
        f"UPDATE accounts SET balance = balance + 1 WHERE id = {written_id}",
        f"DELETE FROM accounts WHERE id = {deleted_id}",
        f"INSERT INTO ledger SELECT {written_id}, g, 1 FROM generate_series(1, 1000) g",
        f"UPDATE ledger SET amount = 2 WHERE id = {written_id} AND transfer_id <= 10",
        f"INSERT INTO notes VALUES ({written_id}, 1)",
        f"UPDATE notes SET value = 2 WHERE id = {written_id}",
        f"INSERT INTO tags VALUES ({written_id}, 1)"]
    changes = ["ALTER TABLE accounts ADD COLUMN level int DEFAULT 7",
               "ALTER TABLE ledger ADD COLUMN fee int DEFAULT 3",
               "TRUNCATE notes",
               "DROP TABLE tags"]
    with hide_commit_decision(cluster, deciding_id, statements), cluster.connect() as connection:
        connection.execute("SET statement_timeout = '5s'")
        for change_count, change in enumerate(changes):
            cluster.query(change)
            assert get_balance(connection, other_id) == INITIAL_BALANCE + change_count
            add_to_balance(connection, other_id, 1)
        connection.execute("INSERT INTO notes VALUES (%s, 5)", [other_id])
        with pytest.raises(errors.LockNotAvailable):
            connection.execute(f"SELECT FROM accounts WHERE id = {written_id} FOR UPDATE NOWAIT")
    assert cluster.query(f"SELECT id, level FROM accounts WHERE balance = {INITIAL_BALANCE + 1} "
                         f"OR id = {deleted_id}") == [(written_id, 7)]
    assert cluster.query("SELECT sum(amount), sum(fee) FROM ledger") == [(1010, 3000)]
    assert cluster.query("SELECT * FROM notes") == [(other_id, 5)]


def test_an_index_build_passes_the_transaction_and_gets_its_rows(cluster):
    deciding_id, (written_id, deleted_id, other_id) = choose_accounts(cluster)
    statements = [f"UPDATE accounts SET balance = balance + 1 WHERE id = {written_id}",
                  f"DELETE FROM accounts WHERE id = {deleted_id}"]
    with ThreadPoolExecutor(1) as pool:
        with hide_commit_decision(cluster, deciding_id, statements), cluster.connect() as client:
            client.execute("SET statement_timeout = '5s'")
            build = pool.submit(cluster.query,
                                "SET statement_timeout = '90s'; CREATE INDEX ON accounts (balance)")
            wait_until(lambda: cluster.query(
                "SELECT 1 FROM kintsugi.index_builds WHERE shards_done = (SELECT count(*) "
                "FROM kintsugi.shards JOIN kintsugi.tables USING (colocation_id) "
                "WHERE is_available AND table_name = 'accounts')"))
            assert get_balance(client, other_id) == INITIAL_BALANCE
            add_to_balance(client, other_id, 2)
        build.result(60)
    assert cluster.query(f"SELECT id FROM accounts WHERE balance > {INITIAL_BALANCE} "
                         "ORDER BY balance") == [(written_id,), (other_id,)]
    assert cluster.query_value("SELECT count(*) FROM accounts WHERE balance > 0") == 99


def test_a_wait_to_rebuild_a_table_of_the_transaction_ends_with_an_error(cluster):
    deciding_id, (written_id, _, other_id) = choose_accounts(cluster)
    statements = [f"INSERT INTO ledger SELECT {written_id}, g, 1 FROM generate_series(1, 100) g"]
    with hide_commit_decision(cluster, deciding_id, statements), cluster.connect() as connection:
        connection.execute("ALTER TABLE ledger DROP CONSTRAINT ledger_pkey")
        connection.execute("SET statement_timeout = '5s'; SET lock_timeout = 200")
        with pytest.raises(errors.LockNotAvailable, match="prepared transaction"):
            connection.execute(f"INSERT INTO ledger VALUES ({other_id}, 1, 1)")
        add_to_balance(connection, other_id, 1)
    assert cluster.query_value("SELECT count(*) FROM ledger") == 100
