"""A COPY of many batches per shard: its memory, its failures and its recovery."""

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
        for row_id in row_ids:
            copy.write(f"{row_id}\t{NOTE}\n")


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
