"""The locks of a transaction of many small statements stay bounded."""

import pytest
from psycopg import errors

from limit_checks import MIB, assert_no_failover, create_table, start_pair

BATCH_ROW_COUNT = 9000
# Two locks for each row, and half of the rows on each worker, exceed 500,000 locks.
BATCH_COUNT = 64


def insert_batch(connection, first_id):
    connection.execute("INSERT INTO items SELECT n, '' "
                       f"FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) n")


def test_batched_inserts_escalate_to_their_own_table(start_cluster):
    cluster = start_pair(start_cluster)
    create_table(cluster, "items")
    create_table(cluster, "notes", colocated_table="items")
    with assert_no_failover(cluster), cluster.connect() as loader, cluster.connect() as other:
        with loader.transaction():
            for index in range(BATCH_COUNT):
                insert_batch(loader, index * BATCH_ROW_COUNT)
            other.execute("INSERT INTO notes VALUES (-1, '')")
            other.execute("SET lock_timeout = '100ms'")
            with pytest.raises(errors.LockNotAvailable):
                other.execute("INSERT INTO items SELECT -n, '' FROM generate_series(1, 100) n")
    assert cluster.query_value("SELECT count(*) FROM items") == BATCH_COUNT * BATCH_ROW_COUNT


def test_load_does_not_escalate_other_tables(start_cluster):
    cluster = start_pair(start_cluster)
    create_table(cluster, "items")
    create_table(cluster, "colocated_jobs", colocated_table="items")
    create_table(cluster, "jobs")
    job_tables = ("colocated_jobs", "jobs")
    for table in job_tables:
        cluster.query(f"INSERT INTO {table} SELECT n, '' FROM generate_series(1, 40) n")
    with cluster.connect(options="-c lock_timeout=5s") as loader, cluster.connect() as other:
        with loader.transaction(), other.transaction():
            for table in job_tables:
                other.execute(f"UPDATE {table} SET content = 'claimed' WHERE id BETWEEN 2 AND 20")
            for index in range(BATCH_COUNT):
                insert_batch(loader, index * BATCH_ROW_COUNT)
            for table in job_tables:
                loader.execute(f"UPDATE {table} SET content = 'done' WHERE id = 1")
                rows = other.execute(f"SELECT id FROM {table} ORDER BY id FOR UPDATE SKIP LOCKED")
                assert [row[0] for row in rows] == list(range(2, 41))


def test_small_batches_escalate_in_their_table(start_cluster):
    cluster = start_pair(start_cluster)
    create_table(cluster, "items")
    create_table(cluster, "notes")
    with cluster.connect() as loader, cluster.connect(options="-c lock_timeout=100ms") as other:
        with loader.transaction():
            for index in range(BATCH_COUNT):
                insert_batch(loader, index * BATCH_ROW_COUNT)
            for first_id in range(0, 4000, 100):
                loader.execute("INSERT INTO notes SELECT n, '' "
                               f"FROM generate_series({first_id}, {first_id + 99}) n")
            with pytest.raises(errors.LockNotAvailable):
                other.execute("INSERT INTO notes VALUES (-1, '')")


def test_two_concurrent_loads_do_not_deadlock(start_cluster):
    cluster = start_pair(start_cluster)
    create_table(cluster, "items")
    with cluster.connect(options="-c lock_timeout=10s") as first, \
            cluster.connect(options="-c lock_timeout=10s") as second:
        with first.transaction(), second.transaction():
            for index in range(8):
                insert_batch(second, -(index + 1) * BATCH_ROW_COUNT)
            for index in range(BATCH_COUNT):
                insert_batch(first, index * BATCH_ROW_COUNT)


def test_locks_are_charged(start_cluster):
    cluster = start_pair(start_cluster, max_statement_memory_bytes=32 * MIB)
    create_table(cluster, "items")
    with assert_no_failover(cluster), cluster.connect() as loader:
        with pytest.raises(errors.OutOfMemory, match="locks on one worker"), loader.transaction():
            for index in range(BATCH_COUNT):
                insert_batch(loader, index * BATCH_ROW_COUNT)
        insert_batch(loader, 0)
