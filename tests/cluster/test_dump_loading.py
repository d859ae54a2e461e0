"""Dumps that must load, with the layout of their source."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import LONG_TIMEOUTS, POSTGRES_BINARIES, run_command, wait_until
from open_bugs import expect_fixed, mark_open_bug
from test_open_outages import does_hold_soon


def copy_database(source_url, target):
    run_command("psql", "-v", "ON_ERROR_STOP=1", target.url,
                input=run_command(POSTGRES_BINARIES / "pg_dump", source_url).stdout)
    return target


@pytest.fixture
def start_small_cluster(start_cluster):
    return lambda: start_cluster(coordinators=1, workers=2, racks=2)


def test_groups_stay_apart_in_the_dump_of_a_restored_cluster(start_small_cluster):
    def create_table(cluster, name):
        cluster.query(f"CREATE TABLE {name} (id int); SELECT create_distributed_table("
                      f"'{name}', 'id', shard_count => 2, colocate_with => 'none')")

    first = start_small_cluster()
    create_table(first, "obsolete")
    create_table(first, "parcels")
    first.query("DROP TABLE obsolete")
    second = copy_database(first.url, start_small_cluster())
    create_table(second, "invoices")
    third = copy_database(second.url, start_small_cluster())
    assert third.query_value("SELECT count(DISTINCT colocation_id) FROM kintsugi.tables") == 2


def test_large_value_and_json_path_of_postgresql_load(start_small_cluster, postgres_url):
    run_command("psql", "-v", "ON_ERROR_STOP=1", postgres_url, input="""
        CREATE TABLE photos (content bytea, tags jsonb CHECK (jsonb_extract_path(tags, 'a') > '0'));
        CREATE INDEX ON photos (jsonb_extract_path_text(tags, 'a', 'b'));
        CREATE VIEW names AS SELECT json_extract_path_text(tags::json, 'a', 'b') FROM photos;
        INSERT INTO photos VALUES (repeat('x', 9000000)::bytea, '{"a": {"b": "c"}}')""")
    cluster = copy_database(postgres_url, start_small_cluster())
    assert cluster.query("SELECT length(content), (TABLE names) FROM photos") == [(9000000, "c")]


def test_copy_of_a_large_shard_loads(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, log_retention_bytes=0)
    cluster.query("CREATE TABLE events (body text)")
    with cluster.connect() as connection, connection.cursor() as cursor:
        with cursor.copy("COPY events FROM STDIN") as copy:
            for _ in range(910):
                copy.write(b"x" * (1 << 20) + b"\n")
    assert cluster.query_value("SELECT count(*) FROM events") == 910


def test_dump_of_a_row_that_a_function_built_loads(start_cluster):
    source, target = (start_cluster(coordinators=1, workers=1, racks=1) for _ in range(2))
    source.query("CREATE TABLE photos (content bytea)")
    source.query("INSERT INTO photos SELECT repeat('x', n)::bytea "
                 "FROM generate_series(85000000, 85000000) n")
    copy_database(source.url, target)
    assert target.query("SELECT length(content) FROM photos") == [(85_000_000,)]


@mark_open_bug("expiry-off-after-partial-restore", is_strict=True)
def test_a_referenced_table_that_is_restored_alone_expires(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, at timestamptz) "
                  "WITH (expire_column = at, expire_after = '1 minute')")
    cluster.query("CREATE TABLE lines (order_id int REFERENCES orders ON DELETE CASCADE)")
    run_command(POSTGRES_BINARIES / "pg_dump", "-Fc", "--file", tmp_path / "dump", cluster.url)
    cluster.query("DROP TABLE orders, lines")
    run_command(POSTGRES_BINARIES / "pg_restore", "--exit-on-error", "--table=orders", "--dbname",
                cluster.url, tmp_path / "dump")
    expect_fixed(cluster.query_value("SELECT expire_after IS NOT NULL FROM kintsugi.tables"),
                 "the rule waits for the foreign key")


@pytest.mark.parametrize("program", ["pg_restore", "pg_restore --jobs=2", "psql"])
def test_expiry_waits_for_the_end_of_a_data_only_restore(start_cluster, tmp_path, program):
    cluster = start_cluster(coordinators=3, workers=1, racks=1, **LONG_TIMEOUTS)
    rule = "WITH (expire_column = at, expire_after = '1 minute')"
    cluster.query(f"CREATE TABLE orders (id int PRIMARY KEY, at timestamptz) {rule}")
    cluster.query("CREATE TABLE refunds (order_id int REFERENCES orders)")
    cluster.query(f"CREATE TABLE visits (at timestamptz) {rule}")
    cluster.query("SELECT kintsugi.pause_expiry()")
    cluster.query("INSERT INTO orders VALUES (1, '2000-01-01'), (2, '2000-01-01'); "
                  "INSERT INTO refunds VALUES (1)")
    run_command(POSTGRES_BINARIES / "pg_dump", "-Fc", "--file", tmp_path / "dump", cluster.url)
    cluster.query("DROP TABLE orders, refunds, visits")
    cluster.query("SELECT kintsugi.resume_expiry()")
    restore = [POSTGRES_BINARIES / "pg_restore", "--exit-on-error", tmp_path / "dump"]
    run_command(*restore, "--schema-only", "--dbname", cluster.url)
    command = [*restore, *program.split()[1:], "--data-only", "--dbname", cluster.url]
    if program == "psql":
        run_command(*restore, "--data-only", "--file", tmp_path / "rows.sql")
        command = ["psql", "-v", "ON_ERROR_STOP=1", "--file", tmp_path / "rows.sql", cluster.url]
    # The trigger holds the restore between the two tables, without a lock that expiry needs.
    cluster.query("""
        CREATE FUNCTION wait_for_test() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN PERFORM pg_advisory_lock(1); RETURN NULL; END';
        CREATE TRIGGER wait_for_test BEFORE INSERT ON refunds EXECUTE FUNCTION wait_for_test()""")
    with ThreadPoolExecutor() as executor, cluster.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        result = executor.submit(run_command, *command)
        wait_until(lambda: result.done() or cluster.query("TABLE orders"))
        # Expiry visits the tables in turn, and goes on for one that nothing references.
        for _ in range(2):
            cluster.query("INSERT INTO visits VALUES ('2000-01-01')")
            wait_until(lambda: cluster.query("TABLE visits") == [])
        assert not result.done(), result.result()
        assert cluster.query_value("SELECT count(*) FROM orders") == 2
        holder.close()
        result.result()
    wait_until(lambda: cluster.query("SELECT id FROM orders") == [(1,)])


@mark_open_bug("restored-expiry-starts-early")
def test_expiry_keeps_a_row_whose_referencing_rows_are_restored_later(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, **LONG_TIMEOUTS)
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY, at timestamptz) "
                  "WITH (expire_column = at, expire_after = '1 minute')")
    cluster.query("CREATE TABLE claims (order_id int REFERENCES orders)")
    cluster.query("INSERT INTO orders VALUES (1, '2000-01-01'); INSERT INTO claims VALUES (1)")
    run_command(POSTGRES_BINARIES / "pg_dump", "-Fc", "--file", tmp_path / "dump", cluster.url)
    cluster.query("DROP TABLE orders, claims")
    for options in [["--schema-only"], ["--data-only", "--table=orders"]]:
        run_command(POSTGRES_BINARIES / "pg_restore", "--exit-on-error", *options, "--dbname",
                    cluster.url, tmp_path / "dump")
    expect_fixed(not does_hold_soon(lambda: cluster.query("TABLE orders") == []),
                 "the order has expired before its claim is restored")
