"""Transaction semantics on a healthy cluster."""

import io
import time
from concurrent.futures import ThreadPoolExecutor, as_completed, wait

import psycopg
import pytest
from psycopg import errors

from accounts import (INITIAL_BALANCE, add_to_balance, create_accounts,
                      find_accounts_on_distinct_shards, get_balance, get_shard_id)

pytestmark = pytest.mark.sanitizers
ACCOUNT_COUNT = 200


@pytest.fixture
def bank(module_cluster):
    create_accounts(module_cluster, ACCOUNT_COUNT, shard_count=8)
    yield module_cluster
    module_cluster.assert_placements_match()


@pytest.fixture
def sessions(bank):
    """One connection to each coordinator."""
    connections = [bank.connect(index) for index in range(3)]
    yield connections
    for connection in connections:
        connection.close()


@pytest.fixture
def account_ids(bank):
    return find_accounts_on_distinct_shards(bank, 3)


@pytest.fixture
def pool():
    with ThreadPoolExecutor(16) as executor:
        yield executor


def get_changes(connection, account_ids):
    return [get_balance(connection, account_id) - INITIAL_BALANCE for account_id in account_ids]


def assert_blocks(future):
    assert not wait([future], timeout=0.3).done


@pytest.mark.parametrize("end, expected", [("COMMIT", [-5, 5, 0]), ("ROLLBACK", [0, 0, 0])])
def test_writes_are_private_until_the_commit(sessions, account_ids, end, expected):
    writer, reader, _ = sessions
    writer.execute("BEGIN")
    add_to_balance(writer, account_ids[0], -5)
    add_to_balance(writer, account_ids[1], 5)
    assert get_changes(writer, account_ids) == [-5, 5, 0]
    assert writer.execute("SELECT max(balance) FROM accounts").fetchone() == (INITIAL_BALANCE + 5,)
    assert get_changes(reader, account_ids) == [0, 0, 0]
    writer.execute(end)
    assert get_changes(reader, account_ids) == expected


def test_a_failed_multi_shard_statement_changes_nothing(sessions):
    with pytest.raises(errors.UniqueViolation) as failure:
        sessions[0].execute("INSERT INTO accounts SELECT g, 0 FROM generate_series(%s::int, 400) g",
                            [ACCOUNT_COUNT])
    assert failure.value.diag.constraint_name == "accounts_pkey"
    with pytest.raises(errors.DivisionByZero):
        sessions[0].execute("UPDATE accounts SET balance = 1 / (id - 77)")
    assert sessions[1].execute("SELECT count(*), min(balance) FROM accounts").fetchone() == (
        ACCOUNT_COUNT, INITIAL_BALANCE)


def test_savepoints_undo_later_writes_and_errors(sessions, account_ids):
    first, second, third = account_ids
    session = sessions[0]
    session.execute("BEGIN")
    add_to_balance(session, first, 1)
    session.execute("SAVEPOINT outer_point")
    add_to_balance(session, first, 10)
    add_to_balance(session, second, 10)
    session.execute("SAVEPOINT inner_point")
    with pytest.raises(errors.DivisionByZero):
        session.execute("UPDATE accounts SET balance = 1 / (id - 77)")
    with pytest.raises(errors.InFailedSqlTransaction):
        get_balance(session, first)
    session.execute("ROLLBACK TO inner_point")
    assert get_changes(session, account_ids) == [11, 10, 0]
    session.execute("ROLLBACK TO outer_point")
    sessions[1].execute("SET lock_timeout = '2s'")
    add_to_balance(sessions[1], second, 500)
    add_to_balance(session, third, 100)
    session.execute("COMMIT")
    assert get_changes(sessions[2], account_ids) == [1, 500, 100]


def test_for_update_blocks_only_writers_of_that_key(sessions, pool):
    holder, waiter, other = sessions
    neighbor_id = next(account_id for account_id in range(2, ACCOUNT_COUNT)
                       if get_shard_id(other, account_id) == get_shard_id(other, 1))
    holder.execute("BEGIN")
    holder.execute("SELECT * FROM accounts WHERE id = 1 FOR UPDATE")
    update = pool.submit(add_to_balance, waiter, 1, 1)
    assert_blocks(update)
    add_to_balance(other, neighbor_id, 1)
    assert get_balance(other, 1) == INITIAL_BALANCE
    with pytest.raises(errors.LockNotAvailable):
        other.execute("SELECT * FROM accounts WHERE id = 1 FOR UPDATE NOWAIT")
    holder.execute("UPDATE accounts SET balance = 7 WHERE id = 1")
    holder.execute("COMMIT")
    update.result(timeout=5)
    assert get_balance(other, 1) == 8


@pytest.mark.parametrize("cycle_length", [2, 3])
def test_a_deadlock_aborts_exactly_one_transaction(sessions, account_ids, pool, cycle_length):
    def finish(index):
        try:
            add_to_balance(sessions[index], account_ids[(index + 1) % cycle_length], 1)
        except errors.DeadlockDetected:
            return "40P01"
        sessions[index].execute("COMMIT")
        return "committed"

    for index in range(cycle_length):
        sessions[index].execute("BEGIN")
        add_to_balance(sessions[index], account_ids[index], -1)
    futures = [pool.submit(finish, index) for index in range(cycle_length)]
    # The youngest transaction is the victim, and the others do not wait for its ROLLBACK.
    assert [future.result(timeout=3) for future in futures] == (
        ["committed"] * (cycle_length - 1) + ["40P01"])
    assert sum(get_changes(sessions[0], account_ids)) == 0


def test_concurrent_multi_shard_statements_all_succeed(bank, pool):
    def run_updates(index):
        with bank.connect(index % 3) as connection:
            for _ in range(20):
                condition = "true" if index % 2 else "id IN (1, 2, 3, 4, 5, 6)"
                connection.execute(f"UPDATE accounts SET balance = balance + 1 WHERE {condition}")

    for future in as_completed([pool.submit(run_updates, index) for index in range(8)]):
        future.result()
    assert bank.query("SELECT balance, count(*) FROM accounts GROUP BY 1 ORDER BY 1") == [
        (INITIAL_BALANCE + 80, ACCOUNT_COUNT - 6), (INITIAL_BALANCE + 160, 6)]


@pytest.mark.parametrize("setting, error", [("lock_timeout", errors.LockNotAvailable),
                                            ("statement_timeout", errors.QueryCanceled)])
@pytest.mark.parametrize("condition", ["id = 1", "true"])
def test_timeouts_end_a_lock_wait(sessions, setting, error, condition):
    holder, waiter, reader = sessions
    holder.execute("BEGIN")
    add_to_balance(holder, 1, 1)
    waiter.execute(f"SET {setting} = '200ms'")
    start_time = time.monotonic()
    with pytest.raises(error):
        waiter.execute(f"UPDATE accounts SET balance = 0 WHERE {condition}")
    assert 0.2 <= time.monotonic() - start_time < 2
    holder.execute("COMMIT")
    assert reader.execute("SELECT min(balance) FROM accounts").fetchone() == (INITIAL_BALANCE,)


def test_a_cancelled_write_can_be_rolled_back_to_a_savepoint(sessions, account_ids, pool):
    holder, waiter, reader = sessions
    holder.execute("BEGIN")
    add_to_balance(holder, account_ids[0], 1)
    waiter.execute("BEGIN")
    add_to_balance(waiter, account_ids[1], 10)
    waiter.execute("SAVEPOINT point")
    update = pool.submit(add_to_balance, waiter, account_ids[0], 10)
    assert_blocks(update)
    waiter.cancel()
    with pytest.raises(errors.QueryCanceled):
        update.result(timeout=2)
    waiter.execute("ROLLBACK TO point")
    waiter.execute("COMMIT")
    holder.execute("COMMIT")
    assert get_changes(reader, account_ids) == [1, 10, 0]


@pytest.mark.parametrize("source", ["generate_series(1, 1000000) x", "accounts x"])
def test_statement_timeout_ends_a_long_query(sessions, source):
    sessions[0].execute("SET statement_timeout = '200ms'")
    start_time = time.monotonic()
    with pytest.raises(errors.QueryCanceled):
        sessions[0].execute(f"SELECT count(*) FROM {source}, generate_series(1, 1000000000) g")
    assert time.monotonic() - start_time < 2
    assert get_balance(sessions[0], 1) == INITIAL_BALANCE


def test_a_disconnect_releases_locks(sessions):
    sessions[0].execute("BEGIN")
    add_to_balance(sessions[0], 1, 1)
    sessions[0].close()
    sessions[1].execute("SET lock_timeout = '2s'")
    add_to_balance(sessions[1], 1, 10)
    assert get_balance(sessions[1], 1) == INITIAL_BALANCE + 10


def test_an_idle_holder_keeps_its_row_from_a_waiter_for_its_key(sessions, account_ids, pool):
    holder, waiter, reader = sessions
    holder.execute("BEGIN")
    add_to_balance(holder, account_ids[0], 1)
    # Outside a block, an UPDATE of several shards locks its keys.
    update = pool.submit(waiter.execute,
                         "UPDATE accounts SET balance = "
                         f"balance + 10 * (id = {account_ids[0]})::int "
                         f"WHERE id IN ({account_ids[0]}, {account_ids[2]})")
    time.sleep(8)
    assert not update.done()
    holder.execute("COMMIT")
    update.result(timeout=10)
    assert get_changes(reader, account_ids) == [11, 0, 0]


def test_copy_locks_no_shard_while_it_waits_for_the_client(sessions):
    loader, writer, _ = sessions
    writer.execute("SET lock_timeout = '1s'")
    with loader.cursor().copy("COPY accounts FROM STDIN") as copy:
        copy.write("".join(f"{account_id}\t1\n" for account_id in range(1000, 201000)))
        assert writer.execute("UPDATE accounts SET balance = 0").rowcount == ACCOUNT_COUNT
    assert writer.execute("SELECT sum(balance) FROM accounts").fetchone() == (200000,)


def test_concurrent_copies_are_atomic(bank, pool):
    def run_copy(index):
        first_id = (index + 1) * 1000000
        rows = io.StringIO()
        rows.writelines(f"{first_id + offset}\t{index}\n" for offset in range(50000))
        if index % 2:
            rows.write("1\t0\n")
        with bank.connect(index % 3) as connection:
            try:
                with connection.cursor().copy("COPY accounts FROM STDIN") as copy:
                    copy.write(rows.getvalue())
            except psycopg.Error as error:
                return error.sqlstate

    assert list(pool.map(run_copy, range(8))) == [None, "23505"] * 4
    assert bank.query("SELECT balance, count(*) FROM accounts WHERE id >= 1000000 GROUP BY 1 "
                      "ORDER BY 1") == [(index, 50000) for index in range(0, 8, 2)]


def test_a_merge_larger_than_memory_spills_to_disk(bank):
    with bank.connect() as connection:
        connection.execute("INSERT INTO ledger SELECT id, g, id * g FROM accounts, "
                           "generate_series(1, 500) g")
        rows = connection.execute("SELECT amount, repeat('x', 500) || transfer_id AS padding "
                                  "FROM ledger ORDER BY padding, amount").fetchall()
    expected = sorted(("x" * 500 + str(transfer_id), account_id * transfer_id)
                      for account_id in range(1, ACCOUNT_COUNT + 1)
                      for transfer_id in range(1, 501))
    assert [(padding, amount) for amount, padding in rows] == expected


def test_sequence_values_are_consecutive_across_coordinators(sessions):
    sessions[0].execute("CREATE TABLE tickets (id bigserial PRIMARY KEY, note text)")
    ticket_ids = [session.execute("INSERT INTO tickets (note) VALUES ('') RETURNING id").fetchone()
                  for session in sessions * 3]
    assert ticket_ids == [(ticket_id,) for ticket_id in range(1, 10)]
    assert sessions[0].execute("SELECT lastval()").fetchone() == (7,)
    sessions[0].execute("SELECT setval('tickets_id_seq', 100)")
    assert sessions[1].execute("SELECT nextval('tickets_id_seq')").fetchone() == (101,)


def test_sequence_values_stay_unique_when_blocks_are_reserved(bank, pool):
    def draw_values(index):
        with bank.connect(index % 2) as connection:
            return [connection.execute("SELECT nextval('serials')").fetchone()[0]
                    for _ in range(2500)]

    bank.query("CREATE SEQUENCE serials")
    drawn = list(pool.map(draw_values, range(4)))
    assert all(values == sorted(values) for values in drawn)
    assert len(set().union(*drawn)) == 10000


def test_an_unsplit_copy_above_the_size_limit_stores_nothing(sessions):
    sessions[0].execute("CREATE TABLE documents (content text, id int UNIQUE, "
                        "parent_id int REFERENCES documents (id))")
    with pytest.raises(errors.ProgramLimitExceeded):
        with sessions[0].cursor().copy("COPY documents (content) FROM STDIN") as copy:
            for _ in range(513):
                copy.write(b"x" * (1 << 20) + b"\n")
    assert sessions[0].execute("SELECT count(*) FROM documents").fetchone() == (0,)


@pytest.mark.parametrize("is_distributed", [False, True])
@pytest.mark.parametrize("row_count, bad_row", [(1, ",1,"), (50, "1,1,"), (60000, "7,1,"),
                                                (60000, "0,-1,")])
def test_a_constraint_violation_in_copy_names_its_line(module_cluster, postgres_url, is_distributed,
                                                       row_count, bad_row):
    def copy_rows(connection):
        with pytest.raises(errors.IntegrityError) as failure:
            with connection.cursor().copy("COPY notes FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write("\n".join(lines))
        assert connection.execute("SELECT count(*) FROM notes").fetchone() == (0,)
        return failure.value.sqlstate, failure.value.diag.context.split(":")[0]

    lines = ["id,size,note", '-1,1,"two\nlines"', *(f"{row_id},1,{'x' * 100}"
                                                    for row_id in range(1, row_count + 1))]
    lines.insert(len(lines) * 9 // 10, bad_row)
    expected = psycopg.connect(postgres_url, autocommit=True)
    with expected, module_cluster.connect() as actual:
        for connection in (actual, expected):
            connection.execute("DROP TABLE IF EXISTS notes")
            connection.execute("CREATE TABLE notes (id int PRIMARY KEY, size int CHECK (size > 0), "
                               "note text)")
        if is_distributed:
            actual.execute("SELECT create_distributed_table('notes', 'id')")
        assert copy_rows(actual) == copy_rows(expected)


@pytest.mark.parametrize("key_count", [8, 20000])
def test_a_statement_with_many_keys_finds_each_of_them_once(cluster, key_count):
    create_accounts(cluster, account_count=2 * key_count, shard_count=6)
    keys = list(range(2, 2 * key_count + 1, 2))
    padded_keys = [*keys, *keys[:3], None, -1]
    assert sorted(cluster.query("UPDATE accounts SET balance = 0 WHERE id = ANY (%s) RETURNING id",
                                [padded_keys])) == [(key,) for key in keys]
    assert cluster.query("SELECT count(*), sum(balance) FROM accounts WHERE id = ANY (%s)",
                         [padded_keys]) == [(key_count, 0)]
