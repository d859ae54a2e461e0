"""Short statements that expand to large values fail alone, within a small memory limit."""

import time
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from harness import manage_clusters
from limit_checks import MIB, start_pair
from process_status import read_peak_memory_bytes

# Without its limit, each statement takes at least twice this much.
MAX_GROWTH_BYTES = 160 * MIB
LARGE_NUMBER = "1e131000"
# A subquery must not see the statement's earlier rows, so those are sent in one piece.
UNSPLIT_UPSERT = (" ON CONFLICT (id) DO UPDATE "
                  "SET content = (SELECT max(content) FROM {} other WHERE other.id = excluded.id)")


@pytest.fixture(scope="module")
def limited_cluster():
    with manage_clusters() as start:
        yield start_pair(start, cache_size_bytes=8 * MIB, max_statement_memory_bytes=32 * MIB)


@pytest.fixture
def connection(limited_cluster):
    """Checks afterwards that no node has grown by MAX_GROWTH_BYTES, and that the session works."""
    initial_bytes = {}
    for node in limited_cluster.nodes:
        Path(f"/proc/{node['pid']}/clear_refs").write_text("5")
        initial_bytes[node["pid"]] = read_peak_memory_bytes(node["pid"])
    with limited_cluster.connect() as connection:
        yield connection
        connection.execute("ROLLBACK")
        connection.execute("PREPARE probe AS SELECT 1")
    assert max(read_peak_memory_bytes(pid) - size_bytes
               for pid, size_bytes in initial_bytes.items()) < MAX_GROWTH_BYTES
    assert limited_cluster.list_placement_faults() == []


def assert_out_of_memory():
    return pytest.raises(errors.OutOfMemory, match="max_statement_memory_bytes")


def copy_text(connection, table, text):
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write(text)


def test_the_capture_groups_of_a_regular_expression_are_charged(connection):
    connection.execute("CREATE TABLE notes (body text); INSERT INTO notes VALUES (repeat('a', 30))")
    for query in ["SELECT regexp_match(repeat('a', 30), repeat('(a?)', 5000))",
                  "SELECT regexp_replace(body, repeat('(a?)', 5000), '\\1') FROM notes"]:
        with assert_out_of_memory():
            connection.execute(query)
    assert connection.execute(
        "SELECT cardinality(regexp_match(body, repeat('(a)', 30))) FROM notes").fetchone() == (30,)


def test_the_parameters_of_a_bind_are_charged_together(connection):
    def execute_query(parameter_count):
        numeric_oid = psycopg.postgres.types["numeric"].oid
        connection.pgconn.prepare(b"", b"SELECT 1", [numeric_oid] * parameter_count)
        return connection.pgconn.exec_prepared(b"", [LARGE_NUMBER.encode()] * parameter_count)

    assert b"max_statement_memory_bytes" in execute_query(3000).error_message
    assert execute_query(200).error_message == b""
    # The executed parameters have left room for as many others.
    connection.execute(f"PREPARE query ({', '.join(['numeric'] * 200)}) AS SELECT 1")
    arguments = ", ".join([f"'{LARGE_NUMBER}'"] * 200)
    connection.execute(f"EXECUTE query ({arguments})")


def test_the_arguments_of_an_execute_are_charged_together(connection):
    connection.execute(f"PREPARE query ({', '.join(['numeric[]'] * 150)}) AS SELECT 1")
    argument = "'{" + ",".join([LARGE_NUMBER] * 20) + "}'"
    with assert_out_of_memory():
        connection.execute(f"EXECUTE query ({', '.join([argument] * 150)})")


def test_a_recompiled_statement_is_charged_again(connection):
    connection.execute("CREATE TABLE tags (id int); CREATE VIEW texts AS SELECT 'a'::text AS body")
    for index in range(400):
        connection.execute(f"PREPARE query{index} AS SELECT length(body || id) AS length{index} "
                           "FROM texts, tags WHERE false")
    connection.execute("CREATE OR REPLACE VIEW texts AS SELECT repeat('x', 900000) AS body")
    with assert_out_of_memory():
        for index in range(400):
            connection.execute(f"EXECUTE query{index}")
    connection.execute("DEALLOCATE ALL")


def test_copy_sends_converted_values_in_small_batches(connection):
    connection.execute("CREATE TABLE labels (label char(1000000) CHECK (label = 'b'))")
    with pytest.raises(errors.CheckViolation):
        copy_text(connection, "labels", "a\n" * 330)


def test_the_converted_values_of_a_copy_row_are_charged_together(connection):
    columns = ", ".join(f"label{index} char(5000000)" for index in range(70))
    connection.execute(f"CREATE TABLE wide_labels ({columns})")
    with assert_out_of_memory():
        copy_text(connection, "wide_labels", "\t".join(["a"] * 70) + "\n")


def test_an_insert_into_a_self_referencing_table_is_charged(connection):
    connection.execute("CREATE TABLE comments "
                       "(id int PRIMARY KEY REFERENCES comments, content text)")
    connection.execute("SELECT create_distributed_table('comments', 'id', shard_count => 1)")
    with assert_out_of_memory():
        connection.execute("INSERT INTO comments SELECT DISTINCT n, repeat('x', 1000) || n "
                           "FROM generate_series(1, 40000) n"
                           + UNSPLIT_UPSERT.format("comments"))


def test_an_unsplit_insert_with_nextval_stays_near_its_limit(start_cluster):
    cluster = start_pair(start_cluster, cache_size_bytes=8 * MIB,
                         max_statement_memory_bytes=32 * MIB)
    cluster.query("CREATE SEQUENCE ids; CREATE TABLE comments "
                  "(id int PRIMARY KEY, content text, parent_id int REFERENCES comments)")
    initial_bytes = {node["pid"]: read_peak_memory_bytes(node["pid"]) for node in cluster.nodes}
    with assert_out_of_memory():
        cluster.query("INSERT INTO comments SELECT n, repeat('x', 1000) || n, nextval('ids') "
                      "FROM generate_series(1, 40000) n" + UNSPLIT_UPSERT.format("comments"))
    growth_bytes = max(read_peak_memory_bytes(pid) - size_bytes
                       for pid, size_bytes in initial_bytes.items())
    assert growth_bytes < MAX_GROWTH_BYTES


def test_a_write_that_cannot_be_split_is_charged(connection):
    connection.execute("CREATE TABLE posts (id int PRIMARY KEY, content text)")
    upsert = ("INSERT INTO posts SELECT DISTINCT n, repeat('x', 1000) || n "
              "FROM generate_series(1, {}) n" + UNSPLIT_UPSERT.format("posts"))
    connection.execute("SELECT create_distributed_table('posts', 'id', shard_count => 1)")
    with assert_out_of_memory():
        connection.execute(upsert.format(40_000))
    assert connection.execute(upsert.format(5000)).rowcount == 5000


@pytest.mark.parametrize("statement", [
    "UPDATE depots SET name = repeat(name, 100000)",
    "INSERT INTO depots SELECT -n, repeat('x', 100000) FROM generate_series(1, 4000) n",
    "ALTER TABLE depots ALTER name TYPE text USING repeat(name, 100000)",
    "ALTER TABLE depots ALTER name TYPE char(2), ADD note text DEFAULT repeat('x', 99000)",
    "ALTER TABLE depots ADD note text DEFAULT repeat('x', 99000)",
    "ALTER TABLE depots ADD note text DEFAULT repeat('x', 99000) CHECK (note <> '')",
    "ALTER TABLE depots ADD note text DEFAULT repeat('x', 99000); TABLE depots",
])
def test_a_large_reference_write_stops_early(connection, statement):
    connection.execute("DROP TABLE IF EXISTS depots")
    connection.execute("CREATE TABLE depots (id int PRIMARY KEY, name text)")
    connection.execute("SELECT create_reference_table('depots')")
    connection.execute("INSERT INTO depots SELECT n, 'x' FROM generate_series(1, 4000) n")
    with pytest.raises((errors.OutOfMemory, errors.ProgramLimitExceeded)):
        connection.execute(statement)
    assert connection.execute("UPDATE depots SET name = 'y' WHERE name = 'x'").rowcount == 4000


def test_warnings_wait_for_the_client(connection):
    connection.pgconn.notice_handler = None
    # The client reads nothing until the statement has timed out.
    connection.execute("SET statement_timeout = '3s'")
    connection.pgconn.send_query(b"SELECT pg_advisory_unlock(1) FROM generate_series(1, 3000000)")
    time.sleep(3)
    assert b"statement timeout" in connection.pgconn.get_result().error_message
    assert connection.pgconn.get_result() is None


@pytest.mark.parametrize("clause", ["CREATE TABLE defaults ({})", "ALTER TABLE settings {}"])
@pytest.mark.parametrize("option", ["DEFAULT repeat('x', 900000)",
                                    "CHECK (value0 <> repeat('x', 900000))"])
def test_the_constants_of_a_schema_statement_are_charged_together(connection, clause, option):
    connection.execute("CREATE TABLE IF NOT EXISTS settings (id int)")
    prefix = "ADD " if clause.startswith("ALTER") else ""
    with assert_out_of_memory():
        connection.execute(clause.format(", ".join(
            f"{prefix}value{index} text {option}" for index in range(400))))


def test_the_catalogs_of_savepoints_are_charged(connection):
    def create_views(savepoint_sql):
        for index in range(100):
            connection.execute(f"CREATE VIEW view{index} AS SELECT '{'x' * 30_000}'::text")
            connection.execute(savepoint_sql)

    connection.execute("BEGIN")
    with assert_out_of_memory():
        create_views("SAVEPOINT step")
    connection.execute("ROLLBACK; BEGIN")
    create_views("SAVEPOINT step; RELEASE step")


def test_a_large_index_entry_is_refused_before_the_migration_builds_it(connection):
    connection.execute("CREATE TABLE documents (body text); INSERT INTO documents VALUES ('a')")
    connection.execute(f"CREATE INDEX ON documents ({', '.join(['body'] * 32)})")
    with assert_out_of_memory():
        connection.execute("ALTER TABLE documents ALTER body TYPE text USING repeat(body, 8000000)")
    assert connection.execute("TABLE documents").fetchall() == [("a",)]


def test_the_keys_of_deferred_checks_are_charged(connection):
    connection.execute("CREATE TABLE links (url text UNIQUE, "
                       "target text REFERENCES links (url) INITIALLY DEFERRED)")
    connection.execute("BEGIN; INSERT INTO links VALUES ('a', 'b')")
    with assert_out_of_memory():
        for index in range(60):
            connection.execute(f"UPDATE links SET target = repeat(url, 900000 + {index})")


def test_the_rows_for_an_after_trigger_are_dropped_beyond_the_limit(start_cluster):
    cluster = start_pair(start_cluster, max_statement_memory_bytes=32 * MIB)
    cluster.query("""
        CREATE TABLE audited (id int PRIMARY KEY, body text);
        SELECT create_distributed_table('audited', 'id', shard_count => 16);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER audit AFTER UPDATE ON audited FOR EACH ROW EXECUTE FUNCTION audit()""")
    cluster.query("INSERT INTO audited SELECT n, repeat('x', 20000) "
                  "FROM generate_series(1, 3000) n")
    process_id = cluster.get_node("coordinator-1")["pid"]
    Path(f"/proc/{process_id}/clear_refs").write_text("5")
    initial_bytes = read_peak_memory_bytes(process_id)
    with assert_out_of_memory():
        cluster.query("UPDATE audited SET body = body")
    # The old and new rows have 120 MB, and the shards may return all of them at once.
    assert read_peak_memory_bytes(process_id) - initial_bytes < 250 * MIB
    assert len(cluster.query("UPDATE audited SET body = body WHERE id < 100 RETURNING id")) == 99
