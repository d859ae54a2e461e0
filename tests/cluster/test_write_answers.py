"""An answer to a write is final, also when the write had no effect."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import psycopg
from psycopg import errors

from accounts import create_accounts
from harness import wait_until

WRITE_COUNT = 60
ROUND_COUNT = 12


def count_changed_rows(connection, sql):
    try:
        return connection.execute(sql).rowcount
    except errors.CheckViolation:
        return 0


def test_a_write_answered_without_effect_during_a_restart_is_never_applied(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    create_accounts(cluster, account_count=0, shard_count=64)
    cluster.query("ALTER TABLE accounts ADD CHECK (balance >= 0)")
    connections = [cluster.connect() for _ in range(2 * WRITE_COUNT)]
    withdrawals = [f"UPDATE accounts SET balance = balance - 1 WHERE id = {account_id}"
                   for account_id in range(WRITE_COUNT)]
    # Before its deposit, an odd account is absent and an even one is empty.
    deposits = [f"INSERT INTO accounts VALUES ({account_id}, 1) ON CONFLICT (id) "
                "DO UPDATE SET balance = 1" for account_id in range(WRITE_COUNT)]
    with ThreadPoolExecutor(len(connections)) as pool:
        for _ in range(ROUND_COUNT):
            cluster.query("DELETE FROM accounts; INSERT INTO accounts "
                          f"SELECT g, 0 FROM generate_series(0, {WRITE_COUNT - 1}, 2) g")
            cluster.wait_for_redundancy()
            cluster.kill("worker-1", "worker-2")
            withdrawn_counts = pool.map(count_changed_rows, connections, withdrawals)
            time.sleep(0.1)
            deposited_counts = pool.map(count_changed_rows, connections[WRITE_COUNT:], deposits)
            cluster.start()
            assert list(deposited_counts) == [1] * WRITE_COUNT
            expected = [(1 - count,) for count in withdrawn_counts]
            assert cluster.query("SELECT balance FROM accounts ORDER BY id") == expected
    for connection in connections:
        connection.close()


def test_a_committed_write_whose_rows_are_unreadable_is_not_reported_as_failed(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, padding text)")
    cluster.query("SELECT create_distributed_table('items', 'id', shard_count => 16)")
    with closing(cluster.connect()) as connection:
        # The rows exceed the coordinator's memory for them, and the client does not read yet.
        connection.pgconn.send_query(b"INSERT INTO items SELECT generate_series(1, 600), 'x' "
                                     b"RETURNING repeat(padding, 100000)")
        wait_until(lambda: cluster.query_value("SELECT count(*) FROM items") == 600)
        descriptors = Path(f"/proc/{cluster.get_node('coordinator-1')['pid']}/fd").iterdir()
        spill_files = [path for path in descriptors if "/spill/" in os.path.realpath(path)]
        assert spill_files
        for path in spill_files:
            os.truncate(path, 0)
        result = connection.pgconn.get_result()
        assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"08007"
