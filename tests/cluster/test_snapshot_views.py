"""What workers retain for a snapshot, and how they rebuild a shard's rows from it."""

import pytest
from psycopg import OperationalError, errors

from accounts import (INITIAL_BALANCE, add_to_balance, create_accounts,
                      find_accounts_on_distinct_shards, get_balance)
from harness import wait_until

ACCOUNT_COUNT = 2000
TOTAL = ACCOUNT_COUNT * INITIAL_BALANCE
BEGIN_REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
INSERT_LEDGER_ROWS = "INSERT INTO ledger SELECT n, %s, 0 FROM generate_series(1, 20000) n"


def get_total(connection):
    return connection.execute("SELECT sum(balance) FROM accounts").fetchone()[0]


def sum_worker_metric(cluster, name):
    return sum(value for worker in cluster.get_node_names("worker")
               for key, value in cluster.get_metrics(worker).items() if key.startswith(name))


def test_a_snapshot_outlives_commits_checkpoints_and_the_log_retention(start_cluster):
    cluster = start_cluster(workers=3, log_retention_bytes=65536)
    create_accounts(cluster, ACCOUNT_COUNT, shard_count=2)
    with cluster.connect() as reader, cluster.connect(1) as writer:
        # The snapshot needs this write from the log, because no file has committed it yet.
        add_to_balance(writer, 1, 5)
        reader.execute(BEGIN_REPEATABLE_READ)
        assert get_balance(reader, 2) == INITIAL_BALANCE
        for transfer_id in range(12):
            writer.execute("UPDATE accounts SET balance = balance + 1")
            writer.execute(INSERT_LEDGER_ROWS, [transfer_id])
            writer.execute("SELECT pg_sleep(0.25)")
            assert get_total(reader) == TOTAL + 5
        assert reader.execute("SELECT count(*) FROM ledger").fetchone() == (0,)
        pinned_log_bytes = sum_worker_metric(cluster, "kintsugi_worker_log_bytes")
    wait_until(
        lambda: sum_worker_metric(cluster, "kintsugi_worker_log_bytes") < pinned_log_bytes / 2,
        description="a trimmed log")


def test_a_snapshot_beyond_the_retention_limit_fails_and_writes_go_on(start_cluster):
    cluster = start_cluster(workers=3, snapshot_retention_bytes=1 << 20)
    create_accounts(cluster, ACCOUNT_COUNT, shard_count=2)
    with cluster.connect() as reader, cluster.connect(1) as writer:
        reader.execute(BEGIN_REPEATABLE_READ)
        assert get_total(reader) == TOTAL
        with pytest.raises(errors.SnapshotTooOld, match="snapshot_retention_bytes"):
            for transfer_id in range(500):
                writer.execute(INSERT_LEDGER_ROWS, [transfer_id])
                assert get_total(reader) == TOTAL
        add_to_balance(writer, 1, 1)
        reader.execute("ROLLBACK")
        assert get_total(reader) == TOTAL + 1


def test_a_result_that_the_client_does_not_read_is_subject_to_the_retention_limit(start_cluster):
    cluster = start_cluster(workers=3, snapshot_retention_bytes=8192)
    create_accounts(cluster, ACCOUNT_COUNT, shard_count=1)
    with cluster.connect() as reader:
        rows = reader.cursor().stream("SELECT balance, repeat(id::text, 30000) FROM accounts")
        next(rows)
        cluster.query("UPDATE accounts SET balance = 0")
        cluster.assert_placements_match()  # Commits the file.
        with pytest.raises(errors.SnapshotTooOld):
            for balance, _ in rows:
                assert balance == INITIAL_BALANCE


def test_workers_drop_the_snapshots_of_a_silent_coordinator_and_no_others(start_cluster):
    cluster = start_cluster(workers=3)
    create_accounts(cluster, ACCOUNT_COUNT, shard_count=6)
    cluster.query("UPDATE accounts SET balance = balance")

    def wait_for_snapshot_count(count):
        wait_until(lambda: sum_worker_metric(cluster, "kintsugi_worker_snapshots") == count,
                   description=f"{count} open snapshots")

    with cluster.connect(0) as live_reader, cluster.connect(1) as silent_reader:
        for reader in (live_reader, silent_reader):
            reader.execute(BEGIN_REPEATABLE_READ)
            assert get_total(reader) == TOTAL
        wait_for_snapshot_count(6)
        cluster.pause("coordinator-2")
        cluster.query("UPDATE accounts SET balance = 0")
        wait_for_snapshot_count(3)
        assert get_total(live_reader) == TOTAL
        cluster.resume("coordinator-2")
        with pytest.raises(errors.SerializationFailure):
            get_total(silent_reader)
    wait_for_snapshot_count(0)


@pytest.mark.parametrize(("probe", "expected_total"), [("two_phase_commit_prepared", TOTAL),
                                                       ("two_phase_commit_decided", TOTAL + 3)])
def test_a_prepared_transaction_is_visible_on_all_shards_once_it_is_decided(start_cluster, probe,
                                                                            expected_total):
    cluster = start_cluster(workers=3)
    create_accounts(cluster, ACCOUNT_COUNT, shard_count=6)
    account_ids = find_accounts_on_distinct_shards(cluster, 3)
    cluster.kill("coordinator-3")
    cluster.start_node("coordinator-3", fault=f"kill:coordinator.{probe}")
    with cluster.connect() as reader, cluster.connect("coordinator-3") as writer:
        writer.execute("BEGIN")
        for account_id in account_ids:
            add_to_balance(writer, account_id, 1)
        with pytest.raises(OperationalError):
            writer.execute("COMMIT")
        assert get_total(reader) == expected_total


def test_a_cursor_sees_its_transaction_s_earlier_writes_over_its_snapshot(start_cluster):
    cluster = start_cluster(workers=3)
    create_accounts(cluster, ACCOUNT_COUNT, shard_count=200)
    with cluster.connect() as reader, cluster.connect(1) as writer, reader.transaction():
        for account_id in range(1, 501):
            add_to_balance(reader, account_id, 1)
        with reader.cursor("balances") as cursor:
            cursor.execute("SELECT balance, repeat(id::text, 3000) FROM accounts")
            first_balance, _ = cursor.fetchone()
            for account_id in range(501, 1001):
                add_to_balance(writer, account_id, 1000)
            assert first_balance + sum(balance for balance, _ in cursor) == TOTAL + 500


def test_a_follower_that_takes_over_excludes_the_writes_that_it_inherited(start_cluster):
    cluster = start_cluster(workers=3)
    create_accounts(cluster, ACCOUNT_COUNT, shard_count=6)
    with cluster.connect() as reader:
        reader.execute(BEGIN_REPEATABLE_READ)
        assert get_total(reader) == TOTAL
        cluster.query("UPDATE accounts SET balance = 0")
        cluster.assert_placements_match()  # Commits the files.
        cluster.kill("worker-1")
        assert get_total(reader) == TOTAL


def test_a_read_of_a_large_value_sees_the_logged_writes_of_its_snapshot(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    cluster.query("CREATE TABLE documents (id int PRIMARY KEY, version int, content text)")
    cluster.query("INSERT INTO documents VALUES (1, 0, 'x'), (2, 0, repeat('x', 9000000))")
    with cluster.connect() as reader, cluster.connect() as writer:
        for version in range(1, 6):
            # No file has committed this write yet, and the snapshot must exclude the next one.
            writer.execute("UPDATE documents SET version = %s WHERE id = 1", [version])
            reader.execute(BEGIN_REPEATABLE_READ + "; SELECT FROM documents WHERE id = 1")
            writer.execute("UPDATE documents SET version = -1 WHERE id = 1")
            # A worker tries only an unknown statement with the memory of a short read.
            query = f"SELECT sum(version) FROM documents WHERE md5(content) <> '{version}'"
            assert reader.execute(query + " AND id > 0" * version).fetchone() == (version,)
            reader.execute("COMMIT")
