"""A COPY of many batches per shard: its memory, its failures and its recovery."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from process_status import read_peak_memory_bytes

CACHE_SIZE_BYTES = 64 << 20
NOTE = "x" * 900


def create_table(cluster, shard_count):
    cluster.query("CREATE TABLE notes (id bigint PRIMARY KEY, note text)")
    cluster.query(f"SELECT create_distributed_table('notes', 'id', shard_count => {shard_count})")


def copy_rows(connection, row_ids):
    with connection.cursor().copy("COPY notes FROM STDIN") as copy:
        for index in range(0, len(row_ids), 1000):
            copy.write("".join(f"{row_id}\t{NOTE}\n" for row_id in row_ids[index:index + 1000]))


def assert_row_ids(cluster, expected_ids):
    assert cluster.query("SELECT count(*), sum(id) FROM notes WHERE note = %s", [NOTE]) == [
        (len(expected_ids), sum(expected_ids))]
    cluster.assert_placements_match()


def test_copy_of_several_times_the_cache_stays_within_the_memory_limit(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, cache_size_bytes=CACHE_SIZE_BYTES)
    create_table(cluster, shard_count=2)
    with cluster.connect() as connection:
        copy_rows(connection, range(200_000))
    assert_row_ids(cluster, range(200_000))
    for name in cluster.get_node_names("worker"):
        assert read_peak_memory_bytes(cluster.get_node(name)["pid"]) < CACHE_SIZE_BYTES + 100e6


@pytest.mark.parametrize("shard_count", [1, 2])
def test_failure_in_a_late_batch_undoes_only_that_copy(cluster, shard_count):
    create_table(cluster, shard_count)
    with cluster.connect() as connection, connection.transaction():
        copy_rows(connection, range(0, 16_000, 2))
        with pytest.raises(psycopg.errors.UniqueViolation) as failure, connection.transaction():
            copy_rows(connection, [*range(1, 16_000, 2), 4])
        assert failure.value.diag.context == "COPY notes, line 8001"
        copy_rows(connection, range(1, 16_000, 2))
    assert_row_ids(cluster, range(16_000))


def test_rolled_back_copies_leave_no_row_after_a_crash(cluster):
    create_table(cluster, shard_count=2)
    with cluster.connect() as connection:
        with connection.transaction():
            copy_rows(connection, range(0, 16_000, 2))
            with connection.transaction(force_rollback=True):
                copy_rows(connection, range(1, 16_000, 2))
        with connection.transaction(force_rollback=True):
            copy_rows(connection, range(1, 16_000, 2))
    assert_row_ids(cluster, range(0, 16_000, 2))
    cluster.kill(*cluster.get_node_names())
    cluster.start()
    cluster.wait_for_redundancy()
    assert_row_ids(cluster, range(0, 16_000, 2))


def test_each_copy_is_atomic_while_workers_crash(start_cluster):
    cluster = start_cluster(workers=3, cache_size_bytes=CACHE_SIZE_BYTES)
    create_table(cluster, shard_count=3)
    max_copy_count, row_count = 1000, 12_000
    has_finished = threading.Event()

    def repeat_copies():
        allowed_counts = []
        with cluster.connect() as connection:
            while not has_finished.is_set() and len(allowed_counts) < max_copy_count:
                try:
                    copy_rows(connection, range(len(allowed_counts), max_copy_count * row_count,
                                                max_copy_count))
                    allowed_counts.append({row_count})
                except psycopg.Error as error:
                    allowed_counts.append({"40001": {0}, "08007": {0, row_count}}[error.sqlstate])
        return allowed_counts

    with ThreadPoolExecutor() as executor:
        future = executor.submit(repeat_copies)
        try:
            for index, name in enumerate(4 * cluster.get_node_names("worker")):
                time.sleep(0.02 * index)  # Varies the phase of the COPY that the crash hits.
                cluster.restart(name)
                cluster.wait_for_redundancy()
        finally:
            has_finished.set()
    counts = dict(cluster.query(f"SELECT id % {max_copy_count}, count(*) FROM notes GROUP BY 1"))
    assert {row_count} in future.result()
    for index, allowed in enumerate(future.result()):
        assert counts.get(index, 0) in allowed, index
    cluster.assert_placements_match()
