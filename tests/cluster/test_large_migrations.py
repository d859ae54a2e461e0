"""Migrations of tables that are too large for one read, one short write, or the disk."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import wait_until
from limit_checks import MIB, start_pair
from schema_scripts import drop_all_objects, get_sqlstate, run_script
from test_disk_limits import WORKERS, restart_on_volume  # noqa: F401


@pytest.fixture
def connection(module_cluster):
    with module_cluster.connect() as connection:
        yield connection
    drop_all_objects(module_cluster)


def test_a_backfill_commits_with_a_new_constraint_and_a_new_index(connection):
    run_script(connection, """
        CREATE TABLE parcels (id int PRIMARY KEY, weight int);
        DISTRIBUTE parcels;
        INSERT INTO parcels SELECT n, n FROM generate_series(1, 20000) n;
        SET statement_timeout = '30s';
        BEGIN;
        ALTER TABLE parcels ADD grams int;
        UPDATE parcels SET grams = weight * 1000;
        ALTER TABLE parcels ALTER grams SET NOT NULL;
        CREATE INDEX ON parcels (grams);
        COMMIT;
    """)
    assert connection.execute("SELECT id FROM parcels WHERE grams = 7000").fetchall() == [(7,)]


def test_an_evicted_transaction_continues_before_an_index_build_ends(module_cluster, connection):
    def measure_seconds(sql):
        start_time = time.monotonic()
        connection.execute(sql)
        return time.monotonic() - start_time

    def get_rows_done():
        return module_cluster.query_value("SELECT max(rows_done) FROM kintsugi.index_builds") or 0

    run_script(connection, """
        CREATE TABLE events (id int PRIMARY KEY, content text);
        CREATE TABLE users (id int PRIMARY KEY, name text);
        INSERT INTO events SELECT n, md5(n::text) FROM generate_series(1, 500000) n;
        INSERT INTO users SELECT n, n FROM generate_series(1, 100000) n;
        BEGIN;
    """)
    write_seconds = measure_seconds("UPDATE users SET name = md5(name)")
    with ThreadPoolExecutor() as pool:
        build = pool.submit(module_cluster.query, "CREATE INDEX ON events (content)")
        wait_until(lambda: build.done() or get_rows_done())
        return_seconds = measure_seconds("UPDATE users SET name = 'a' WHERE id = 1")
        connection.execute("COMMIT")
        build.result()
    # It repeats its writes once, not once for each slice.
    assert return_seconds < 2 + 3 * write_seconds


def test_wide_rows_after_narrow_ones_are_distributed(connection):
    run_script(connection, """
        CREATE TABLE labels (id int PRIMARY KEY, document text);
        INSERT INTO labels SELECT n, 'x' FROM generate_series(1, 256) n;
        INSERT INTO labels SELECT n, repeat('x', 100000) FROM generate_series(257, 1056) n;
        DISTRIBUTE labels;
    """)
    assert connection.execute("SELECT count(*), sum(length(document)) FROM labels").fetchall() == [
        (1056, 256 + 800 * 100000)]


@pytest.mark.parametrize("statement", [
    "UPDATE items SET added = 1",
    "ALTER TABLE items ALTER size TYPE text; SELECT count(*) FROM items",
    "DELETE FROM zones WHERE id = 2; INSERT INTO steps VALUES (0)"])
def test_a_savepoint_survives_a_timeout_at_any_point(connection, statement):
    run_script(connection, """
        CREATE TABLE zones (id int PRIMARY KEY);
        SELECT create_reference_table('zones');
        INSERT INTO zones VALUES (1), (2);
        CREATE TABLE steps (id int);
        DISTRIBUTE steps;
        CREATE TABLE items (id int, size int, zone_id int REFERENCES zones ON DELETE SET NULL);
        DISTRIBUTE items;
        INSERT INTO items SELECT n, n, 2 FROM generate_series(1, 2000) n;
    """)
    timeouts_ms = [1, 2, 3, 4, 6, 8, 11, 15, 20, 30]
    for timeout_ms in timeouts_ms:
        connection.execute("BEGIN; INSERT INTO steps SELECT generate_series(1, 20); "
                           "ALTER TABLE items ADD added int; SAVEPOINT attempt")
        connection.execute(f"SET LOCAL statement_timeout = {timeout_ms}")
        assert get_sqlstate(connection, statement) in (None, "57014")
        wait_until(lambda: get_sqlstate(connection, "ROLLBACK TO attempt") != "57014")
        connection.execute("COMMIT")
        connection.execute("ALTER TABLE items DROP added")
    assert connection.execute("SELECT count(*) FROM steps").fetchall() == [(20 * len(timeouts_ms),)]
    assert connection.execute("SELECT sum(zone_id) FROM items").fetchall() == [(4000,)]


def test_a_savepoint_survives_a_copy_that_fails_on_one_shard(module_cluster, connection):
    run_script(connection, """
        CREATE TABLE items (id int, size text);
        DISTRIBUTE items;
        INSERT INTO items SELECT n, n FROM generate_series(1, 40000) n;
        BEGIN;
        INSERT INTO items SELECT n, n FROM generate_series(1, 20) n;
        SAVEPOINT attempt;
        ALTER TABLE items ALTER size TYPE int USING size::int;
    """)
    module_cluster.query("INSERT INTO items VALUES (0, 'large')")
    assert get_sqlstate(connection, "SELECT count(*) FROM items") == "22P02"
    connection.execute("ROLLBACK TO attempt; COMMIT")
    assert connection.execute("SELECT count(*) FROM items").fetchall() == [(40021,)]


@pytest.mark.parametrize("change", [
    "ALTER TABLE events ADD PRIMARY KEY (id)",
    "ALTER TABLE events ALTER note TYPE int USING note::int",
    "ALTER TABLE events ALTER id TYPE smallint, ADD UNIQUE (id); SELECT 1; "
    "COMMIT; SELECT * FROM events; ALTER TABLE events DROP CONSTRAINT events_id_key"])
def test_a_snapshot_outlasts_the_repair_and_migration_of_another_table(module_cluster, connection,
                                                                       change):
    run_script(connection, """
        CREATE TABLE depots (id int);
        CREATE TABLE events (id int, note text);
        INSERT INTO depots VALUES (1);
        INSERT INTO events VALUES (1, '1'), (1, 'duplicate');
    """)
    with module_cluster.connect(1) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM depots")
        for sql in ["DELETE FROM events WHERE note = 'duplicate'", change, "TABLE events"]:
            connection.execute(sql)
        assert reader.execute("SELECT id FROM depots").fetchall() == [(1,)]


def test_a_rewrite_that_does_not_fit_on_the_disk_is_refused(start_cluster,
                                                            restart_on_volume):  # noqa: F811
    cluster = start_pair(start_cluster, min_free_disk_bytes=16 * MIB, cache_size_bytes=8 * MIB)
    restart_on_volume(cluster, WORKERS, volume_bytes=112 * MIB)
    with cluster.connect() as connection:
        run_script(connection, """
            CREATE TABLE items (id int NOT NULL, content text);
            CREATE TABLE notes (id int NOT NULL, content text);
            INSERT INTO notes SELECT n, repeat('x', 900) FROM generate_series(1, 2000) n;
        """)
        for first_id in range(0, 32000, 2000):
            wait_until(lambda: get_sqlstate(
                connection, "INSERT INTO items SELECT n, repeat(md5(n::text), 28) "
                f"FROM generate_series({first_id}, {first_id + 1999}) n") is None)
        wait_until(lambda: cluster.query_value(
            "SELECT max(size_bytes) FROM kintsugi.shards") > 28 * MIB)
        for change in ["ADD PRIMARY KEY (id)", "ALTER id TYPE text"]:
            with pytest.raises(errors.DiskFull):
                connection.execute(f"ALTER TABLE items {change}")
        connection.execute("ALTER TABLE notes ADD PRIMARY KEY (id)")
        assert connection.execute("SELECT count(*) FROM items").fetchall() == [(32000,)]
    assert cluster.list_placement_faults() == []
