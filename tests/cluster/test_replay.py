"""A logged write has the same effect wherever and whenever it is applied."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from accounts import (INITIAL_BALANCE, create_accounts, find_accounts_on_distinct_shards,
                      get_placement_nodes, get_shard_id)
from harness import wait_until
from process_status import read_cpu_seconds
from single_shard import Repeater, create_one_shard, read_from_each_placement


@pytest.fixture
def pair(start_cluster):
    """A cluster of two workers. No placement may become faulty, even if repair hides that."""
    cluster = start_cluster(workers=2, racks=2)
    yield cluster
    for log_file in cluster.directory.glob("logs/*.log"):
        assert "placement is faulty" not in log_file.read_text()


def create_colocated_table(cluster, name, columns):
    cluster.query(f"CREATE TABLE {name} ({columns})")
    cluster.query(f"SELECT create_distributed_table('{name}', 'id', colocate_with => 'accounts')")


def format_slow_update(account_id, row_count):
    return (f"UPDATE accounts SET balance = (SELECT count(md5(g::text)) FROM "
            f"generate_series(1, {row_count} + id - id) g) WHERE id = {account_id}")


def test_rows_without_a_primary_key_keep_their_identity_through_an_eviction(pair):
    create_one_shard(pair, padding_row_count=0)
    create_colocated_table(pair, "marks", "id bigint, value int")
    pair.query("CREATE TABLE removed (value int)")
    pair.query("INSERT INTO removed VALUES (7)")
    aborted_count = 0
    with (Repeater(pair, lambda other: other.execute("INSERT INTO marks VALUES (2, 0)")) as writer,
          pair.connect() as connection):
        for _ in range(300):
            try:
                with connection.transaction():
                    connection.execute("INSERT INTO marks VALUES (1, 7)")
                    connection.execute("DELETE FROM marks WHERE id = 1 AND EXISTS "
                                       "(SELECT FROM removed WHERE removed.value = marks.value)")
            except errors.SerializationFailure:
                aborted_count += 1
    rows = read_from_each_placement(pair, "SELECT id, count(*) FROM marks GROUP BY id")
    assert rows == [(2, writer.success_count)]
    assert aborted_count == 0


def test_rows_without_a_primary_key_are_stored_in_insertion_order(pair):
    pair.query("CREATE TABLE marks (value int)")
    pair.query("INSERT INTO marks SELECT g FROM generate_series(1, 3) g ORDER BY g DESC")
    assert pair.query("SELECT value FROM marks") == [(3,), (2,), (1,)]


def test_checked_rows_without_a_primary_key_get_the_same_identity_on_the_follower(pair):
    create_one_shard(pair, padding_row_count=0)
    create_colocated_table(pair, "marks", "id bigint NOT NULL, value serial CHECK (value > 0)")
    with pair.connect() as connection:
        for rows in ["VALUES (1)", "VALUES (1), (2)", "SELECT 3", "SELECT id FROM accounts"]:
            connection.execute(f"INSERT INTO marks {rows}")
        with connection.cursor().copy("COPY marks (id) FROM STDIN") as copy:
            copy.write("4\n" * 1000)
        connection.execute("DELETE FROM marks WHERE value % 2 = 0")
    assert read_from_each_placement(pair, "SELECT count(*) FROM marks") == [(507,)]


@pytest.mark.parametrize("delayed_index", [0, 1])
def test_prepared_transaction_commits_after_an_insert_of_another_key(pair, delayed_index):
    create_accounts(pair, account_count=20, shard_count=2)
    create_colocated_table(pair, "items", "item int, id bigint, n int, PRIMARY KEY (item, id)")
    keys = find_accounts_on_distinct_shards(pair, 2)
    with pair.connect() as connection, ThreadPoolExecutor(2) as pool:
        neighbors = [next(key for key in range(20, 0, -1)
                          if get_shard_id(connection, key) == get_shard_id(connection, own_key))
                     for own_key in keys]
        insert = "INSERT INTO items SELECT g, %s, 0 FROM generate_series(1, 100) g"
        for key in keys:
            connection.execute(insert, [key])
        connection.execute("BEGIN")
        expected = sorted(row for key in keys for row in connection.execute(
            f"UPDATE items SET n = n + 1 WHERE random() < 0.5 AND id = {key} RETURNING id, item"))
        # One shard is busy, so the other stays prepared while its insert arrives.
        slow_write = pool.submit(pair.query, format_slow_update(neighbors[delayed_index], 1500000))
        time.sleep(0.15)
        commit = pool.submit(connection.execute, "COMMIT")
        time.sleep(0.15)
        pair.query(insert, [neighbors[1 - delayed_index]])
        slow_write.result()
        try:
            commit.result(timeout=30)
        except TimeoutError:
            pair.kill(*pair.get_node_names("coordinator"))
            raise
        connection.execute("SET statement_timeout = '30s'")
        assert connection.execute(
            "SELECT id, item FROM items WHERE n = 1 ORDER BY 1, 2").fetchall() == expected
    pair.assert_placements_match()


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_large_rows_are_deleted_while_their_pages_are_on_disk(pair, key):
    pair.stop()
    pair.start(log_retention_bytes=16 << 10)
    create_one_shard(pair, padding_row_count=0)
    create_colocated_table(pair, "documents", f"id bigint {key}, content text")
    pair.query("INSERT INTO documents SELECT g, repeat(md5(g::text), 190) "
               "FROM generate_series(1, 1000) g")
    padding_ids = itertools.count()

    def fill_logs_until_checkpoint():
        pair.query("INSERT INTO padding VALUES (%s, %s)", [next(padding_ids), "marker" * 30000])
        paths = list(pair.directory.glob("worker-*/shards/*.db"))
        return sum(b"marker" in path.read_bytes() for path in paths) == 2 and paths

    paths = wait_until(fill_logs_until_checkpoint)
    pair.stop()
    pair.start()
    assert pair.query_value("SELECT count(*) FROM documents") == 1000
    # Short reads bring each row's first page, but not its overflow page, into the leader's cache.
    for offset in range(0, 1000, 100):
        pair.query(f"SELECT 1 FROM documents OFFSET {offset + 99} LIMIT 1")
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    pair.query("DELETE FROM documents WHERE id % 333 = 0")
    assert read_from_each_placement(
        pair, "SELECT count(*) FROM documents WHERE content = repeat(md5(id::text), 190)"
    ) == [(997,)]


def test_follower_with_another_math_library_stores_the_leaders_values(pair, monkeypatch):
    create_one_shard(pair, padding_row_count=0)
    create_colocated_table(pair, "waves", "id bigint PRIMARY KEY, x float8, y float8")
    pair.query("INSERT INTO waves SELECT g, g / 7.0 FROM generate_series(1, 20000) g")
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4")
    pair.restart(get_placement_nodes(pair, 1)[1])
    pair.query("UPDATE waves SET y = 0 WHERE id = 1")
    pair.wait_for_redundancy()
    expected = sorted(pair.query("UPDATE waves SET y = sin(x) RETURNING id, y"))
    assert read_from_each_placement(pair, "SELECT id, y FROM waves ORDER BY id") == expected


def test_follower_does_not_repeat_the_work_of_a_slow_write(pair):
    create_one_shard(pair, padding_row_count=0)
    names = get_placement_nodes(pair, 1)
    directories = [f"/proc/{pair.get_node(name)['pid']}" for name in names]
    start_seconds = [read_cpu_seconds(directory) for directory in directories]
    pair.query(format_slow_update(1, 3000000))
    pair.assert_placements_match()
    leader_seconds, follower_seconds = (
        read_cpu_seconds(directory) - start for directory, start in zip(directories, start_seconds))
    assert follower_seconds < leader_seconds / 4
    assert read_from_each_placement(
        pair, "SELECT balance FROM accounts WHERE id <= 2 ORDER BY id") == [(3000000,),
                                                                            (INITIAL_BALANCE,)]


def test_mass_writes_survive_savepoints_evictions_and_cascades(pair):
    create_accounts(pair, account_count=10, shard_count=2)
    create_colocated_table(pair, "items", "id bigint, item int, content text")
    pair.query("ALTER TABLE items ADD FOREIGN KEY (id) REFERENCES accounts ON DELETE CASCADE")
    summary = "SELECT count(*), md5(string_agg(content, '' ORDER BY item)) FROM items"
    with pair.connect() as connection, connection.transaction():
        connection.execute(
            "INSERT INTO items SELECT 1 + g % 10, g FROM generate_series(1, 50000) g")
        connection.execute("UPDATE items SET content = md5(random()::text)")
        connection.execute("DELETE FROM accounts WHERE id = 2")
        expected = connection.execute(summary).fetchall()
        with connection.transaction(force_rollback=True):
            connection.execute("UPDATE items SET content = md5(content)")
        assert pair.query(summary) == [(0, None)]
    assert expected[0][0] == 45000
    assert read_from_each_placement(pair, summary) == expected
