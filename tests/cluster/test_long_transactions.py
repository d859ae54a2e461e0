"""A transaction with many writes on a shard shares that shard with other clients."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from accounts import INITIAL_BALANCE, add_to_balance, create_accounts, get_balance
from harness import LONG_TIMEOUTS
from single_shard import Repeater


def test_reads_are_answered_after_each_write_of_a_growing_transaction(cluster):
    create_accounts(cluster, account_count=10, shard_count=1)
    with cluster.connect(0) as reader:
        reader.execute("SET statement_timeout = '10s'")
        for write_count in range(62, 68):
            add_to_balance(reader, 1, 1)
            with cluster.connect(1, autocommit=False) as writer:
                for _ in range(write_count):
                    add_to_balance(writer, 2, 1)
                assert get_balance(reader, 2) == INITIAL_BALANCE
                writer.rollback()


@pytest.mark.sanitizers
def test_a_large_transaction_stays_exact_beside_writers_conflicts_and_failures(start_cluster):
    row_count = 12_000  # Few enough for row locks.
    cluster = start_cluster(coordinators=1, workers=2, racks=2, **LONG_TIMEOUTS)
    cluster.query("CREATE TABLE prices (id integer PRIMARY KEY, amount integer)")
    cluster.wait_for_redundancy()
    cluster.query(f"INSERT INTO prices SELECT id, 0 FROM generate_series(-1, {row_count}) AS id")

    def increment_own_row(connection):
        connection.execute("UPDATE prices SET amount = amount + 1 WHERE id = -1")

    with cluster.connect() as owner, cluster.connect() as holder, \
            Repeater(cluster, increment_own_row) as writer, ThreadPoolExecutor(1) as executor:
        owner.execute("BEGIN")
        owner.execute("UPDATE prices SET amount = amount + 1 WHERE id > 0")
        for row_id in range(1, 21):
            writer.wait_for_successes(2)
            owner.execute(f"UPDATE prices SET amount = amount + 1 WHERE id = {row_id}")
            owner.execute("SAVEPOINT attempt")
            owner.execute(f"DELETE FROM prices WHERE id = {row_id}")
            with pytest.raises(psycopg.errors.UniqueViolation):
                owner.execute(f"INSERT INTO prices VALUES ({row_id + 1}, 0)")
            owner.execute("ROLLBACK TO attempt")

        holder.execute("BEGIN; UPDATE prices SET amount = 100 WHERE id = 0")
        update = executor.submit(
            owner.execute, "UPDATE prices SET amount = amount + 1 WHERE id IN (0, 1)")
        writer.wait_for_successes()
        assert not update.done()
        holder.execute("COMMIT")
        assert update.result().rowcount == 2

        owner.execute("SAVEPOINT attempt; SET statement_timeout = 500")
        with pytest.raises(psycopg.errors.QueryCanceled):
            owner.execute("""DELETE FROM prices WHERE id = 2 OR id > 2 AND
                             (SELECT count(*) FROM generate_series(1, 1000000000000 + id)) > 0""")
        owner.execute("ROLLBACK TO attempt")
        total_sql = "SELECT count(*), sum(amount) FROM prices WHERE id >= 0"
        expected_total = (row_count + 1, row_count + 20 + 102)
        assert owner.execute(total_sql).fetchone() == expected_total
        owner.execute("COMMIT")
    assert cluster.query(total_sql) == [expected_total]
    cluster.assert_placements_match()
