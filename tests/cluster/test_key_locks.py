"""A statement locks only the keys that it finds, unless they are very many."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from accounts import INITIAL_BALANCE, add_to_balance, create_accounts, get_balance


def is_locked(cluster, account_id):
    try:
        cluster.query(f"SELECT FROM accounts WHERE id = {account_id} FOR UPDATE NOWAIT")
    except psycopg.errors.LockNotAvailable:
        return True
    return False


@pytest.mark.parametrize("sql, expected_ids", [
    ("UPDATE accounts SET balance = 0 WHERE id % 5 = 0", [5, 10]),
    ("DELETE FROM accounts WHERE id % 5 = 0", [5, 10]),
    ("SELECT balance FROM accounts WHERE id % 5 = 0 ORDER BY 1 FOR UPDATE", [5, 10]),
    ("UPDATE accounts SET balance = amount FROM ledger WHERE ledger.id = accounts.id", [3]),
    ("DELETE FROM accounts WHERE balance < 0", []),
])
def test_a_write_without_a_key_locks_the_keys_that_it_finds(module_cluster, sql, expected_ids):
    create_accounts(module_cluster, account_count=10, shard_count=2)
    module_cluster.query("INSERT INTO ledger VALUES (3, 1, 7)")
    with module_cluster.connect(autocommit=False) as writer:
        assert writer.execute(sql).rowcount == len(expected_ids)
        assert [key for key in range(1, 11) if is_locked(module_cluster, key)] == expected_ids


def test_a_write_without_a_key_locks_no_row_of_a_colocated_table(module_cluster):
    create_accounts(module_cluster, account_count=10, shard_count=2)
    module_cluster.query("INSERT INTO ledger VALUES (3, 1, 7)")
    with module_cluster.connect(autocommit=False) as writer:
        assert writer.execute("DELETE FROM ledger").rowcount == 1
        assert not any(is_locked(module_cluster, key) for key in range(1, 11))
        with pytest.raises(psycopg.errors.LockNotAvailable):
            module_cluster.query("SELECT FROM ledger FOR UPDATE NOWAIT")


def test_a_write_of_over_10000_rows_locks_its_shards(module_cluster):
    create_accounts(module_cluster, account_count=10_002, shard_count=2)
    with module_cluster.connect(autocommit=False) as writer:
        assert writer.execute("UPDATE accounts SET balance = 0 WHERE id > 1").rowcount == 10_001
        assert is_locked(module_cluster, 1)


def test_a_write_without_a_key_finds_the_rows_of_the_null_key(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE notes (id numeric, amount integer)")
        connection.execute("SELECT create_distributed_table('notes', 'id')")
        connection.execute("INSERT INTO notes VALUES (NULL, 1), (1.0, 2), (1.00, 2), (2, 3)")
        assert connection.execute("UPDATE notes SET amount = 0 WHERE amount = 2").rowcount == 2
        assert connection.execute("DELETE FROM notes WHERE amount < 3").rowcount == 3


def test_concurrent_writes_without_a_key_lose_no_update(module_cluster):
    create_accounts(module_cluster, account_count=20, shard_count=4)

    def add_to_even_accounts(session_index):
        with module_cluster.connect(session_index % 3) as connection:
            for _ in range(25):
                connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id % 2 = 0")
                add_to_balance(connection, 2, 1)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(add_to_even_accounts, range(4)))
    assert module_cluster.query(
        f"SELECT balance - {INITIAL_BALANCE}, count(*) FROM accounts GROUP BY 1 ORDER BY 1"
    ) == [(0, 10), (100, 9), (200, 1)]


def test_many_writes_of_one_key_leave_the_other_keys_unlocked(module_cluster):
    create_accounts(module_cluster, account_count=2, shard_count=1)
    with module_cluster.connect(autocommit=False) as writer:
        for _ in range(520):
            add_to_balance(writer, 1, 1)
        assert not is_locked(module_cluster, 2)
        writer.commit()
        assert get_balance(writer, 1) == INITIAL_BALANCE + 520
