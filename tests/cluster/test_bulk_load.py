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


def test_each_copy_is_applied_once_while_workers_crash(start_cluster):
    cluster = start_cluster(workers=3, cache_size_bytes=CACHE_SIZE_BYTES)
    create_table(cluster, shard_count=3)
    max_copy_count, row_count = 1000, 12_000
    has_finished = threading.Event()

    def repeat_copies():
        row_ids = []
        with cluster.connect() as connection:
            for first_id in range(max_copy_count):
                new_ids = range(first_id, max_copy_count * row_count, max_copy_count)
                copy_rows(connection, new_ids)
                row_ids += new_ids
                if has_finished.is_set():
                    break
        return row_ids

    with ThreadPoolExecutor() as executor:
        future = executor.submit(repeat_copies)
        try:
            for index, name in enumerate(4 * cluster.get_node_names("worker")):
                time.sleep(0.02 * index)  # Varies the phase of the COPY that the crash hits.
                cluster.restart(name)
                cluster.wait_for_redundancy()
        finally:
            has_finished.set()
    assert_row_ids(cluster, future.result())


@pytest.mark.parametrize("row_index", [700, 7700])
@pytest.mark.parametrize("values, sqlstate, constraint_name", [
    ("1\t\\N\t\\N", "23502", None),
    ("3\t1\ta", "23503", "items_owner_id_fkey"),
    ("1\t3\ta", "23503", "items_kind_id_fkey")])
def test_one_violation_among_many_rows_is_found(module_cluster, row_index, values, sqlstate,
                                                constraint_name):
    for sql in ["DROP TABLE IF EXISTS items, owners, kinds",
                "CREATE TABLE kinds (id numeric PRIMARY KEY)",
                "SELECT create_reference_table('kinds')",
                "CREATE TABLE owners (id int PRIMARY KEY)",
                "SELECT create_distributed_table('owners', 'id', shard_count => 1)",
                "CREATE TABLE items (unused int, id int, owner_id int, kind_id numeric, "
                "note text NOT NULL, PRIMARY KEY (owner_id, id))",
                "SELECT create_distributed_table('items', 'owner_id', colocate_with => 'owners')",
                "ALTER TABLE items DROP unused",
                "ALTER TABLE items ADD FOREIGN KEY (owner_id) REFERENCES owners",
                "ALTER TABLE items ADD FOREIGN KEY (kind_id) REFERENCES kinds",
                "INSERT INTO kinds VALUES (1)", "INSERT INTO owners VALUES (1)"]:
        module_cluster.query(sql)
    kind_ids = ["1", "1.0", "\\N"]
    lines = [f"{index}\t1\t{kind_ids[index % 3]}\t{NOTE}\n" for index in range(8000)]
    with module_cluster.connect() as connection:
        with pytest.raises(psycopg.IntegrityError) as failure:
            with connection.cursor().copy("COPY items FROM STDIN") as copy:
                copy.write("".join([*lines[:row_index], f"-1\t{values}\n", *lines[row_index:]]))
        assert failure.value.sqlstate == sqlstate
        assert failure.value.diag.constraint_name == constraint_name
        with connection.cursor().copy("COPY items FROM STDIN") as copy:
            copy.write("".join(lines))
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute("INSERT INTO items VALUES (-1, 1, 3, 'a')")
    assert module_cluster.query_value("SELECT count(*) FROM items") == len(lines)
    module_cluster.assert_placements_match()


@pytest.mark.parametrize("is_distributed", [False, True])
def test_rows_of_a_large_statement_may_reference_its_last_row(module_cluster, is_distributed):
    row_count = 24_000
    with module_cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS nodes")
        connection.execute("CREATE TABLE nodes (tree int, id int, parent int, note text, "
                           "PRIMARY KEY (tree, id), FOREIGN KEY (tree, parent) REFERENCES nodes)")
        if is_distributed:
            connection.execute("SELECT create_distributed_table('nodes', 'tree', shard_count => 2)")
        with connection.cursor().copy("COPY nodes FROM STDIN") as copy:
            for row_id in range(1, row_count + 1):
                copy.write_row((0, row_id, row_count, NOTE))
        insert = "INSERT INTO nodes SELECT tree + 1, id, %s, note FROM nodes ORDER BY id"
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute(insert, [row_count + 1])
        assert connection.execute(insert, [row_count]).rowcount == row_count
    module_cluster.assert_placements_match()


def test_large_upsert_refuses_a_key_that_its_last_row_repeats(cluster):
    create_table(cluster, shard_count=2)
    with cluster.connect() as connection:
        copy_rows(connection, range(24_001))
        with pytest.raises(psycopg.errors.CardinalityViolation):
            connection.execute("INSERT INTO notes SELECT id % 24000, note FROM notes ORDER BY id "
                               "ON CONFLICT (id) DO UPDATE SET note = excluded.note")
