"""Each statement, and each REPEATABLE READ transaction, reads one snapshot of the cluster."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from accounts import (INITIAL_BALANCE, TransferLoad, add_to_balance, create_accounts,
                      get_balance, get_placement_nodes)
from harness import wait_until

ACCOUNT_COUNT = 100
TOTAL = ACCOUNT_COUNT * INITIAL_BALANCE
SUM = "SELECT sum(balance) FROM accounts"
# `id + 0` makes the planner read the table in two steps.
HAS_NO_MATCH = "(id + 0, balance) NOT IN (SELECT id + 0, balance FROM accounts)"
# Always true, and takes milliseconds for each value of the column.
SLOW_CONDITION = "(SELECT max(n + {}) FROM generate_series(1, 20000) n) > 0"
SLOW_MAX_RATE = ("(SELECT max(rate) FROM accounts, rates "
                 f"WHERE id <= 2 AND {SLOW_CONDITION.format('id')})")
BEGIN_REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"


def fetch_value(connection, sql):
    [(value,)] = connection.execute(sql).fetchall()
    return value


@contextlib.contextmanager
def repeat_in_background(cluster, write):
    """Calls write(connection, round_number) until the block ends, on the second coordinator."""
    stop_event = threading.Event()

    def run_rounds():
        with cluster.connect(1) as connection:
            for round_number in itertools.takewhile(lambda _: not stop_event.is_set(),
                                                    itertools.count(1)):
                write(connection, round_number)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(run_rounds)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


@pytest.fixture
def bank(module_cluster):
    create_accounts(module_cluster, ACCOUNT_COUNT, shard_count=8)
    module_cluster.query("DROP TABLE IF EXISTS audits;"
                         "CREATE TABLE audits (id bigint, balance bigint);"
                         "SELECT create_distributed_table('audits', 'id', colocate_with => 'none')")
    return module_cluster


def sum_copied_rows(connection):
    with connection.cursor().copy("COPY accounts (balance) TO STDOUT") as copy:
        return sum(int(balance) for balance, in copy.rows())


def sum_cursor_rows(connection):
    with connection.transaction(), connection.cursor("balances") as cursor:
        cursor.itersize = 30
        return sum(balance for balance, in cursor.execute("SELECT balance FROM accounts"))


def sum_inserted_rows(connection):
    return sum(balance for balance, in connection.execute(
        "INSERT INTO audits SELECT * FROM accounts RETURNING balance"))


def sum_in_two_statements(connection):
    connection.execute(BEGIN_REPEATABLE_READ)
    total = sum(fetch_value(connection, f"{SUM} WHERE id {operator} 1") for operator in ("=", "<>"))
    connection.execute("COMMIT")
    return total


def sum_in_aggregate(connection):
    return fetch_value(connection, SUM)


@pytest.mark.parametrize("read_total", [sum_in_aggregate, sum_copied_rows, sum_cursor_rows,
                                        sum_inserted_rows, sum_in_two_statements])
def test_the_total_is_conserved_beside_transfers(bank, read_total):
    with TransferLoad(bank, ACCOUNT_COUNT, client_count=6) as load, bank.connect() as connection:
        load.wait_for_commits(10)
        assert {read_total(connection) for _ in range(100)} == {TOTAL}


@pytest.mark.parametrize("sql", [
    f"SELECT id FROM accounts WHERE {HAS_NO_MATCH}",
    f"SELECT id FROM accounts WHERE {HAS_NO_MATCH} FOR UPDATE",
    f"UPDATE accounts SET balance = balance WHERE {HAS_NO_MATCH} RETURNING id",
    f"UPDATE accounts SET balance = balance WHERE id = 1 AND {HAS_NO_MATCH} RETURNING id",
    "UPDATE accounts SET balance = balance WHERE id = (SELECT id FROM accounts WHERE id <= 10 "
    f"ORDER BY random() LIMIT 1) AND {HAS_NO_MATCH} RETURNING id",
    f"DELETE FROM accounts WHERE {HAS_NO_MATCH} RETURNING id",
])
def test_a_table_joins_with_itself_beside_transfers(bank, sql):
    with TransferLoad(bank, ACCOUNT_COUNT, client_count=1) as load, bank.connect() as connection:
        load.wait_for_commits(10)
        results = []
        while len(results) < 100:
            # Transfers lock their accounts in any order.
            with (contextlib.suppress(errors.DeadlockDetected),
                  connection.transaction(force_rollback=True)):
                results.append(connection.execute(sql).fetchall())
        assert [rows for rows in results if rows] == []


def test_a_restarted_write_is_applied_once_and_keeps_earlier_writes(bank):
    sql = ("WITH copied AS (INSERT INTO audits SELECT -id, balance FROM accounts RETURNING id) "
           "UPDATE accounts SET balance = balance WHERE -id IN (SELECT id FROM copied)")

    def touch_account(connection, _):
        add_to_balance(connection, 1, 0)

    with repeat_in_background(bank, touch_account), bank.connect() as connection:
        for _ in range(30):
            with connection.transaction(force_rollback=True):
                connection.execute("INSERT INTO audits VALUES (-1, 0)")
                assert connection.execute(sql).rowcount == ACCOUNT_COUNT
                assert fetch_value(connection,
                                   "SELECT count(*) FROM audits WHERE id < 0") == ACCOUNT_COUNT + 1


def test_the_writes_of_a_session_become_visible_in_order(module_cluster):
    tables = ["steps"] * 4 + ["plain_steps", "reference_steps"] + ["steps"] * 2
    for table in sorted(set(tables)):
        module_cluster.query(f"CREATE TABLE {table} (key integer PRIMARY KEY, value integer)")
    module_cluster.query("SELECT create_distributed_table('steps', 'key'), "
                         "create_reference_table('reference_steps')")
    for key, table in enumerate(tables):
        module_cluster.query(f"INSERT INTO {table} VALUES ({key}, 0)")

    def write_in_key_order(connection, value):
        for key, table in enumerate(tables):
            connection.execute(f"UPDATE {table} SET value = {value} WHERE key = {key}")

    with (repeat_in_background(module_cluster, write_in_key_order),
          module_cluster.connect() as connection):
        for _ in range(200):
            values = [value for _, value in connection.execute(
                f"SELECT * FROM steps WHERE {SLOW_CONDITION.format('key')} "
                "UNION ALL TABLE plain_steps UNION ALL TABLE reference_steps ORDER BY key")]
            assert values == sorted(values, reverse=True) and values[0] - values[-1] <= 1
    assert values[-1] > 0


@pytest.mark.parametrize("sql", [
    f"SELECT rate, {SLOW_MAX_RATE} FROM accounts, rates WHERE rate >= {SLOW_MAX_RATE} - 1000",
    f"SELECT rate, {SLOW_MAX_RATE} FROM rates",
    f"UPDATE accounts SET balance = {SLOW_MAX_RATE} FROM rates RETURNING rate, balance",
])
def test_every_shard_reads_one_version_of_a_reference_table(bank, sql):
    bank.query("DROP TABLE IF EXISTS rates; CREATE TABLE rates (rate integer);"
               "SELECT create_reference_table('rates')")
    bank.query("INSERT INTO rates VALUES (0)")

    def change_rate(connection, rate):
        connection.execute(f"UPDATE rates SET rate = {rate}")

    with repeat_in_background(bank, change_rate), bank.connect() as connection:
        results = [set(itertools.chain(*connection.execute(sql))) for _ in range(200)]
    assert [rates for rates in results if len(rates) != 1] == []
    assert results[0] != results[-1]


@pytest.mark.parametrize("condition", ["true", "k.id = 1"])
def test_an_interrupted_cascade_is_visible_wholly_or_not_at_all(start_cluster, condition):
    cluster = start_cluster(workers=3, default_shard_count=4, session_lease_ms=1500)
    cluster.query("CREATE TABLE parents (id integer PRIMARY KEY); CREATE TABLE keys (id integer);"
                  "CREATE TABLE children (id integer, parent_id integer);"
                  "SELECT create_reference_table('parents'),"
                  "create_distributed_table('keys', 'id'),"
                  "create_distributed_table('children', 'id');"
                  "ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents "
                  "ON DELETE CASCADE")
    cluster.query("INSERT INTO parents VALUES (7)")
    cluster.query("INSERT INTO keys SELECT generate_series(1, 20);"
                  "INSERT INTO children SELECT id, 7 FROM keys")
    victim, reader = set(cluster.get_node_names("coordinator")) - {cluster.get_primary_name()}
    cluster.kill(victim)
    cluster.start_node(victim, fault="kill:reference.cascade_decided")
    with pytest.raises(errors.OperationalError):
        cluster.query("DELETE FROM parents", coordinator=victim)
    assert cluster.query(
        "SELECT DISTINCT p.id, c.parent_id FROM keys k LEFT JOIN children c USING (id) "
        f"LEFT JOIN parents p ON true WHERE {condition}", coordinator=reader) == [(None, None)]


def test_reads_restart_after_a_failover(start_cluster):
    cluster = start_cluster(workers=3)
    create_accounts(cluster, ACCOUNT_COUNT, shard_count=12)

    def check_total(connection, _):
        assert sum_copied_rows(connection) == sum_in_aggregate(connection) == TOTAL

    with (TransferLoad(cluster, ACCOUNT_COUNT, client_count=4) as load,
          repeat_in_background(cluster, check_total)):
        for name, fail, recover in [("worker-1", cluster.kill, cluster.start_node),
                                    ("worker-2", cluster.pause, cluster.resume)]:
            load.wait_for_commits(50)
            fail(name)
            cluster.wait_for_redundancy(name)
            load.wait_for_commits(50)
            recover(name)
    load.assert_consistent()


def test_a_single_shard_statement_sends_one_request(start_cluster):
    # A shared cluster would still be sending the deferred requests of earlier two-phase commits.
    bank = start_cluster(coordinators=1, workers=2)
    for table in ["accounts", "ledger"]:
        bank.query(f"CREATE TABLE {table} (id bigint PRIMARY KEY, balance bigint)")
        bank.query(f"SELECT create_distributed_table('{table}', 'id')")
        bank.query(f"INSERT INTO {table} VALUES (1, 0)")

    def count_requests():
        return sum(value for name, value in bank.get_metrics("coordinator-1").items()
                   if name.startswith("kintsugi_shard_requests_total"))

    statements = ["SELECT * FROM accounts WHERE id = 1",
                  "SELECT * FROM accounts JOIN ledger USING (id) WHERE id = ANY ('{1, 1}')",
                  "UPDATE accounts SET balance = balance WHERE id = 1"]
    expected_count = count_requests() + len(statements)
    for sql in statements:
        bank.query(sql)
    wait_until(lambda: count_requests() >= expected_count, description="updated metrics")
    assert count_requests() == expected_count


@pytest.mark.parametrize("begin", [
    [BEGIN_REPEATABLE_READ],
    ["BEGIN", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY"],
    ["SET default_transaction_isolation = 'repeatable read'", "BEGIN"],
])
def test_repeatable_read_keeps_the_snapshot_of_its_first_query(module_cluster, begin):
    tables = ["notes", "plain_notes", "reference_notes"]
    for table in tables:
        module_cluster.query(f"DROP TABLE IF EXISTS {table}; CREATE TABLE {table} (id integer)")
    module_cluster.query("SELECT create_distributed_table('notes', 'id'), "
                         "create_reference_table('reference_notes')")

    def insert_rows():
        for table in tables:
            module_cluster.query(f"INSERT INTO {table} VALUES (1)", coordinator=1)

    def count_rows():
        return {fetch_value(connection, f"SELECT count(*) FROM {source}")
                for source in [*tables, "notes WHERE id = 1", "notes, reference_notes"]}

    with module_cluster.connect() as connection:
        for sql in begin:
            connection.execute(sql)
        insert_rows()
        connection.execute("SELECT 1")
        insert_rows()
        assert count_rows() == {1}
        connection.execute("SAVEPOINT before_error")
        with pytest.raises(errors.DivisionByZero):
            connection.execute("SELECT id / 0 FROM notes")
        connection.execute("ROLLBACK TO before_error")
        assert count_rows() == {1}
        connection.execute("COMMIT AND CHAIN")
        assert count_rows() == {2, 4}


@pytest.mark.parametrize("sql", ["UPDATE accounts SET balance = 0", "TRUNCATE audits",
                                 "SELECT * FROM accounts FOR UPDATE"])
def test_read_only_transaction_refuses_writes(bank, sql):
    with bank.connect() as connection:
        connection.execute(BEGIN_REPEATABLE_READ)
        with pytest.raises(errors.ReadOnlySqlTransaction):
            connection.execute(sql)


def test_repeatable_read_refuses_schema_changes(bank):
    with bank.connect() as connection, pytest.raises(errors.FeatureNotSupported):
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TRUNCATE audits")


def test_repeatable_read_locks_the_tables_that_it_has_read_and_no_others(module_cluster):
    for table in ("read_rows", "unread_rows"):
        module_cluster.query(f"CREATE TABLE {table} (id integer);"
                             f"SELECT create_distributed_table('{table}', 'id')")
        module_cluster.query(f"INSERT INTO {table} SELECT generate_series(1, 20)")
    with module_cluster.connect() as reader, module_cluster.connect(1) as writer:
        reader.execute(BEGIN_REPEATABLE_READ)
        assert fetch_value(reader, "SELECT count(*) FROM read_rows") == 20
        writer.execute("ALTER TABLE unread_rows ADD COLUMN added integer DEFAULT 2")
        for table in ("read_rows", "unread_rows"):
            writer.execute(f"DELETE FROM {table}")
        assert fetch_value(reader, "SELECT count(*) FROM read_rows") == 20
        writer.execute("SET lock_timeout = 200")
        with pytest.raises(errors.LockNotAvailable):
            writer.execute("TRUNCATE read_rows")
        with pytest.raises(errors.SerializationFailure, match='"unread_rows" was altered'):
            reader.execute("SELECT added FROM unread_rows")


def update_and_fail_placements(cluster, loses_both):
    """Returns a context manager that expects the outcome of reading account 1's old balance."""
    cluster.query("UPDATE accounts SET balance = 0", coordinator=1)
    leader, follower = get_placement_nodes(cluster, 1)
    if not loses_both:
        cluster.kill(leader)
        return contextlib.nullcontext()
    cluster.restart(leader, follower)
    return pytest.raises(errors.SerializationFailure, match="snapshot")


@pytest.mark.parametrize("loses_both", [False, True])
def test_a_partly_sent_result_continues_only_from_its_own_snapshot(start_cluster, loses_both):
    cluster = start_cluster(workers=2, racks=2)
    create_accounts(cluster, account_count=2000, shard_count=4)
    with cluster.connect() as reader:
        rows = reader.cursor().stream("SELECT balance, repeat(id::text, 10000) FROM accounts")
        next(rows)
        with update_and_fail_placements(cluster, loses_both):
            assert [balance for balance, _ in rows] == [INITIAL_BALANCE] * 1999


@pytest.mark.parametrize("loses_both", [False, True])
def test_repeatable_read_lasts_as_long_as_one_placement(start_cluster, loses_both):
    cluster = start_cluster(workers=2, racks=2)
    create_accounts(cluster, ACCOUNT_COUNT, shard_count=4)
    with cluster.connect() as reader:
        reader.execute(BEGIN_REPEATABLE_READ)
        assert get_balance(reader, 1) == INITIAL_BALANCE
        with update_and_fail_placements(cluster, loses_both):
            assert get_balance(reader, 1) == INITIAL_BALANCE
