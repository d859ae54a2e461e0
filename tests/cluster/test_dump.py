"""Round trips of pg_dump and pg_restore between Kintsugi and PostgreSQL."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from dump_tools import normalize_dump, run_pg_dump, run_psql
from harness import run_command, wait_until
from schema_scripts import drop_all_objects, get_sqlstate

SCHEMA = (Path(__file__).parent / "dump" / "schema.sql").read_text()
ROLES = """
    CREATE ROLE dump_reader LOGIN PASSWORD 'secret';
    CREATE ROLE "Event Owner";
    GRANT dump_reader TO "Event Owner";
"""
DISTRIBUTION = """
    BEGIN;
    SELECT create_reference_table('depots');
    SELECT create_distributed_table('parcels', 'id', colocate_with => 'none', shard_count => 3);
    SELECT create_distributed_table('events', 'parcel_id', colocate_with => 'parcels');
    SELECT create_distributed_table('scans', 'id', shard_count => 3);
    COMMIT;
    ALTER TABLE parcels SET (expire_column = created_at, expire_after = '900 years 1.5 seconds');
"""
LIST_LAYOUT = """
    SELECT table_name, kind, distribution_column, shard_count, expire_column, expire_after::text,
           min(table_name) OVER (PARTITION BY colocation_id)
    FROM kintsugi.tables ORDER BY 1"""
USE_OBJECTS = """
    TABLE heavy_parcels ORDER BY 1; TABLE depot_loads ORDER BY 1; TABLE event_counts ORDER BY 1;
    INSERT INTO parcels (created_at) VALUES ('2027-01-01') RETURNING *;
    INSERT INTO events (parcel_id) VALUES (10) RETURNING *;
    INSERT INTO "Edge Values" DEFAULT VALUES RETURNING *;
"""


def describe_in_postgres(postgres, dump):
    """Loads `dump` into PostgreSQL. Returns that database's dump, with the rows of the views in
    place of their queries."""
    url = postgres.create_database()
    run_psql(url, dump)
    description = re.sub(r"(?s)(VIEW [^;]*? AS\n).*?;", r"\1", run_pg_dump(url))
    description = re.sub(r"ALTER .* SET \(n_distinct=0\);\n", "", description)
    return normalize_dump(description + run_psql(url, USE_OBJECTS))


@pytest.fixture(scope="module")
def postgres_dump(postgres):
    url = postgres.create_database()
    run_psql(url, ROLES + SCHEMA)
    return run_pg_dump(url)


@pytest.fixture(scope="module")
def source(module_cluster):
    run_psql(module_cluster.url, ROLES + SCHEMA + DISTRIBUTION)
    return module_cluster


@pytest.fixture
def target(start_cluster, source):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    roles = run_command("pg_dumpall", "--roles-only", "--no-role-passwords", "--database=kintsugi",
                        "--dbname", source.url).stdout
    run_psql(cluster.url, roles.replace("CREATE ROLE kintsugi;", ""))
    return cluster


def test_dump_loads_into_postgres_like_that_of_postgres(source, postgres, postgres_dump):
    reader_url = psycopg.conninfo.make_conninfo(source.url, user="dump_reader", password="secret")
    dump = run_pg_dump(reader_url)
    assert describe_in_postgres(postgres, dump) == describe_in_postgres(postgres, postgres_dump)


def test_dump_of_postgres_loads(target, postgres, postgres_dump):
    run_psql(target.url, postgres_dump)
    assert (describe_in_postgres(postgres, run_pg_dump(target.url))
            == describe_in_postgres(postgres, postgres_dump))


def test_restore_keeps_objects_rows_distribution_and_expiry(source, target, tmp_path):
    dump = run_pg_dump(source.url)
    archive = tmp_path / "archive"
    run_pg_dump(source.url, "--format=custom", f"--file={archive}")

    def restore_archive(*options):
        run_command("pg_restore", "--exit-on-error", "--dbname", target.url, *options, archive)

    def assert_target_equals_source():
        assert normalize_dump(run_pg_dump(target.url)) == normalize_dump(dump)
        assert target.query(LIST_LAYOUT) == source.query(LIST_LAYOUT)

    run_psql(target.url, dump)
    assert_target_equals_source()
    restore_archive("--clean", "--single-transaction")
    assert_target_equals_source()
    restore_archive("--clean", "--jobs=3")
    assert_target_equals_source()

    # An expired parcel would lose its cascade, and its events would fail the foreign key.
    drop_all_objects(target)
    first_part = dump[:dump.index("-- Name: events events_parcel_id_fkey")]
    run_psql(target.url, first_part)
    assert target.query_value("SELECT count(expire_after) FROM kintsugi.tables") == 0
    run_psql(target.url, dump[len(first_part):dump.index("-- PostgreSQL database dump complete")])
    assert_target_equals_source()


def test_dump_is_consistent_under_concurrent_writes(start_cluster, postgres):
    cluster = start_cluster(workers=3, default_shard_count=4)
    run_psql(cluster.url, """
        CREATE TABLE currencies (id serial PRIMARY KEY);
        CREATE TABLE accounts (id integer PRIMARY KEY, balance integer);
        CREATE TABLE deposits (id serial PRIMARY KEY, currency_id integer REFERENCES currencies);
        SELECT create_reference_table('currencies');
        SELECT create_distributed_table('accounts', 'id');
        SELECT create_distributed_table('deposits', 'id', colocate_with => 'none');
        INSERT INTO accounts SELECT i, 0 FROM generate_series(0, 29) i;""")
    is_stopped = threading.Event()

    def write_deposits(index):
        with cluster.connect(index) as connection:
            while not is_stopped.is_set():
                currency_id, = connection.execute(
                    "INSERT INTO currencies DEFAULT VALUES RETURNING id").fetchone()
                for account_id in range(index, 30, 3):
                    connection.execute(
                        f"UPDATE accounts SET balance = balance + 1 WHERE id = {account_id}; "
                        f"INSERT INTO deposits (currency_id) VALUES ({currency_id})")

    deposit_count = 0
    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write_deposits, index) for index in range(3)]
        try:
            for dumped_url in cluster.urls:
                wait_until(lambda: cluster.query_value("SELECT count(*) FROM deposits")
                           > deposit_count)
                url = postgres.create_database()
                run_psql(url, run_pg_dump(dumped_url))
                balance, count, last_id, next_id = map(int, run_psql(url, """
                    SELECT (SELECT sum(balance) FROM accounts), count(*), max(id),
                           nextval('deposits_id_seq') FROM deposits""").split("|"))
                assert balance == count > deposit_count and next_id > last_id
                deposit_count = count
        finally:
            is_stopped.set()
        for writer in writers:
            writer.result()


def test_dump_transaction_keeps_its_catalog_and_locks_its_tables(source):
    list_relations = "SELECT relname, pg_get_viewdef(oid) FROM pg_class ORDER BY oid"
    lock = "LOCK TABLE scans IN ACCESS SHARE MODE"
    with source.connect(0) as dumper, source.connect(1) as other:
        assert get_sqlstate(dumper, lock) == "25P01"
        dumper.execute("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
        relations = dumper.execute(list_relations).fetchall()
        dumper.execute(lock)
        other.execute("SET lock_timeout = 300")
        assert get_sqlstate(other, "ALTER TABLE scans DROP COLUMN code") == "55P03"
        other.execute("CREATE VIEW later AS SELECT 1")
        assert dumper.execute(list_relations).fetchall() == relations
        other.execute("DROP VIEW later")


@pytest.mark.parametrize("fields", [
    "distribution=hash", "distribution=hash shard_count=0", "expire_after=P-1D", "colour=red"])
def test_malformed_annotation_is_refused(source, fields):
    with source.connect() as connection:
        assert get_sqlstate(connection, 'ALTER TABLE "Edge Values" ALTER ticket '
                            f"SET (n_distinct=0 /* kintsugi: {fields} */)") == "22023"
