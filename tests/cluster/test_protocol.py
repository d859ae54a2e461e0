"""Sends the same messages to Kintsugi and to PostgreSQL, and compares the replies."""

import struct

import pytest

from wire_client import (COPY_DONE, FLUSH, SYNC, WireClient, encode_bind, encode_close,
                         encode_describe, encode_execute, encode_message, encode_parse,
                         encode_query, encode_statement)

SETUP = ["DROP TABLE IF EXISTS items", "CREATE TABLE items (id integer PRIMARY KEY, name text)"]
INITIAL_ROWS = "INSERT INTO items SELECT i, 'item ' || i FROM generate_series(1, 5) i"
READ_IDS = "SELECT id FROM items ORDER BY id"

# Each step is a simple query, or the bytes of messages that end with one Sync.
SCRIPTS = {
    "empty_queries": ["", " ; ;", "-- comment", encode_statement("") + SYNC, SYNC],
    "multiple_statements": [
        "SELECT 1; INSERT INTO items VALUES (6, 'a'); SELECT count(*) FROM items",
        "INSERT INTO items VALUES (7, 'a'); SELECT 1 / 0; INSERT INTO items VALUES (8, 'a')",
        "INSERT INTO items VALUES (9, 'a'); COMMIT; INSERT INTO items VALUES (10, 'a'); SELECT x",
        "INSERT INTO items VALUES (11, 'a'); BEGIN; INSERT INTO items VALUES (12, 'a')",
        "ROLLBACK", "INSERT INTO items VALUES (13, 'a'); SELEC 1", "SELECT 1; SAVEPOINT s"],
    "literals_share_a_plan": [
        f"SELECT name, {literal} FROM items WHERE id = {key} ORDER BY {position}"
        for literal, key, position in [("1", 1, 1), ("2147483648", 2, 1), ("1.50", "'3'", 1),
                                       ("'a''b'", "'x'", 1), ("-1", 4, 2), ("7", 5, 3)]],
    "transaction_commands": [
        "COMMIT", "ROLLBACK", "SAVEPOINT s", "RELEASE s", "ROLLBACK TO s", "COMMIT AND CHAIN",
        "START TRANSACTION", "BEGIN", "INSERT INTO items VALUES (6, 'a')", "END",
        "BEGIN", "DELETE FROM items", "SELECT 1 / 0", "SELECT 1", "SELECT missing", "SHOW TimeZone",
        "BEGIN", "", "COMMIT"],
    "savepoints": [
        "BEGIN", "INSERT INTO items VALUES (6, 'a')", "SAVEPOINT a", "DELETE FROM items",
        "SAVEPOINT b", "SAVEPOINT a", "INSERT INTO items VALUES (7, 'a'), (7, 'b')", "RELEASE a",
        "ROLLBACK TO missing", "ROLLBACK TO a", READ_IDS, "RELEASE a", "ROLLBACK TO a", READ_IDS,
        "ROLLBACK TO b", "ROLLBACK TO a", "COMMIT"],
    "read_only": [
        "BEGIN READ ONLY", "SHOW transaction_read_only", "COMMIT AND CHAIN", "DELETE FROM items",
        "ROLLBACK", "BEGIN", READ_IDS, "SET TRANSACTION READ ONLY", "SET TRANSACTION READ WRITE",
        "ROLLBACK", "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", "DELETE FROM items",
        "CREATE TABLE other (id integer)", "SELECT * FROM items FOR UPDATE", "BEGIN READ WRITE",
        "DELETE FROM items WHERE id = 1", "COMMIT", "SHOW transaction_read_only"],
    "settings": [
        "SET TimeZone = 'europe/paris'", "SELECT '2020-06-01 12:00+00'::timestamptz", "BEGIN",
        "SET LOCAL TIME ZONE 'Asia/Tokyo'", "SET application_name = 'inner'", "SAVEPOINT s",
        "SET application_name = 'lost'", "ROLLBACK TO s", "COMMIT", "SHOW timezone",
        "SET statement_timeout = 120000", "SHOW statement_timeout", "SET lock_timeout = '1.5s'",
        "SELECT current_setting('lock_timeout')", "SET lock_timeout = 'soon'", "SET missing = 1",
        "SHOW missing", "SET server_version = '1'", "SET LOCAL statement_timeout = 5",
        "SET application_name = 'undone'; SELECT 1 / 0", "SET app.tenant = 7", "SHOW app.tenant",
        "SELECT set_config('app.tenant', '8', true)", "SELECT current_setting('app.tenant')",
        "SELECT current_setting('app.missing', true)", "SET search_path = public, \"$user\"",
        "SHOW search_path", "RESET TimeZone", "RESET ALL", "SHOW app.tenant",
        "SET extra_float_digits = 0", "SELECT 0.1::float8 + 0.2::float8", "DISCARD ALL",
        "SET client_min_messages = error", "COMMIT", "SHOW TRANSACTION ISOLATION LEVEL"],
    "sql_prepare": [
        "PREPARE find (bigint) AS SELECT name FROM items WHERE id = $1", "EXECUTE find(1 + 1)",
        "EXECUTE find('3')", "EXECUTE find(NULL)", "EXECUTE find(true)", "EXECUTE find",
        "PREPARE find AS SELECT 1", "PREPARE put AS INSERT INTO items VALUES ($1, $2)",
        "EXECUTE put(6.4, 7)", encode_bind(b"6", statement="find") + encode_execute() + SYNC,
        encode_parse("EXECUTE find(1)") + encode_describe("S") + SYNC,
        "DEALLOCATE find", "EXECUTE find(1)", "DEALLOCATE find", "DEALLOCATE ALL", "SELECT $1"],
    "cursors": [
        f"DECLARE c CURSOR FOR {READ_IDS}", "BEGIN", f"DECLARE c CURSOR FOR {READ_IDS}",
        f"DECLARE h CURSOR WITH HOLD FOR {READ_IDS}", "FETCH 2 c", "MOVE 1 c", "FETCH c",
        encode_describe("P", "c") + SYNC, "FETCH ALL c", "FETCH c", "COMMIT", "FETCH c",
        "FETCH 3 h", "CLOSE h", "CLOSE h", "CLOSE ALL"],
    "formats": [
        encode_parse("SELECT id, name, $2::bigint FROM items WHERE id = $1", "s") +
        encode_describe("S", "s") + SYNC,
        encode_bind(struct.pack("!i", 2), b"9", statement="s", formats=[1, 0],
                    result_formats=[1]) + encode_describe("P") + encode_execute() + SYNC,
        encode_bind(b"3", None, statement="s", result_formats=[0, 1, 1]) + encode_execute() + SYNC,
        encode_bind(b"three", None, statement="s") + encode_execute() + SYNC,
        encode_bind(b"3", statement="s") + SYNC,
        encode_bind(b"3", b"\xff", statement="s") + SYNC,
        encode_parse("SELECT $1", types=[20]) + encode_describe("S") + SYNC,
        encode_parse("SHOW DateStyle") + encode_describe("S") + encode_bind() + encode_execute() +
        SYNC],
    "statement_names": [
        encode_parse("SELECT 1", "s") + encode_parse("SELECT 2", "s") + SYNC,
        encode_close("S", "s") + encode_close("S", "s") + encode_bind(statement="s") + SYNC,
        encode_parse("SELECT 1") + SYNC, "SELECT 2", encode_bind() + SYNC,
        encode_parse("SELECT 1; SELECT 2") + SYNC, encode_execute("missing") + SYNC,
        encode_describe("P") + SYNC],
    "pipeline_is_one_transaction": [
        encode_statement("INSERT INTO items VALUES (6, 'a')") +
        encode_statement("INSERT INTO items VALUES (1, 'duplicate')") +
        encode_statement("INSERT INTO items VALUES (7, 'skipped')") + SYNC, READ_IDS,
        encode_statement("INSERT INTO items VALUES (8, 'a')") + FLUSH +
        encode_statement(READ_IDS) + SYNC,
        encode_statement("DELETE FROM items") + encode_parse("SELEC") + SYNC,
        encode_statement("BEGIN") + encode_statement("DELETE FROM items") + SYNC,
        encode_statement("SELECT 1 / id FROM generate_series(0, 0) id") + SYNC,
        encode_parse("SELECT 1") + SYNC, encode_statement("ROLLBACK") + SYNC],
    "row_limits": [
        encode_parse(READ_IDS, "s") + encode_bind(statement="s") + encode_execute(row_limit=2) +
        encode_execute(row_limit=3) + encode_execute(row_limit=1) + encode_execute() + SYNC,
        encode_bind(statement="s") + encode_execute(row_limit=1) + SYNC, encode_execute() + SYNC,
        "BEGIN", encode_bind(statement="s", portal="p") + encode_execute("p", 2) + SYNC,
        "DELETE FROM items WHERE id = 4", encode_execute("p", 10) + SYNC, "COMMIT",
        encode_execute("p") + SYNC,
        encode_parse("UPDATE items SET name = 'x' RETURNING name") + encode_bind() +
        encode_execute(row_limit=1) + SYNC, "SELECT name FROM items",
        encode_parse("DELETE FROM items WHERE id < 3") + encode_bind() +
        encode_execute(row_limit=1) + SYNC],
    "schema_changes": [
        encode_parse("SELECT name FROM items WHERE id = $1", "name") +
        encode_parse("SELECT * FROM items WHERE id = 1", "star") + SYNC,
        "SELECT * FROM items WHERE id = 1", "ALTER TABLE items ADD COLUMN weight integer DEFAULT 3",
        "SELECT * FROM items WHERE id = 2",
        encode_bind(b"1", statement="name") + encode_execute() + SYNC,
        encode_bind(statement="star") + encode_execute() + SYNC,
        "ALTER TABLE items RENAME name TO title",
        encode_bind(b"1", statement="name") + encode_execute() + SYNC,
        "ALTER TABLE items RENAME title TO name",
        encode_bind(b"1", statement="name") + encode_execute() + SYNC],
    "copy_messages": [
        encode_query("COPY items FROM STDIN") + encode_message("d", b"6\ta\n7") + FLUSH +
        encode_message("d", b"\tb\n") + COPY_DONE,
        encode_query("COPY items FROM STDIN") + encode_message("d", b"8\ta\n") +
        encode_message("f", b"stop\0"),
        encode_query("COPY items FROM STDIN") + encode_message("d", b"x\ta\n") +
        encode_message("d", b"9\ta\n") + COPY_DONE,
        encode_statement("COPY items FROM STDIN") + SYNC + encode_message("d", b"10\ta\n") +
        COPY_DONE + SYNC,
        encode_statement("COPY items FROM STDIN") + SYNC + encode_message("d", b"11\ta\n") +
        COPY_DONE + encode_parse("SELEC") + SYNC,
        f"COPY ({READ_IDS}) TO STDOUT (FORMAT binary)", "COPY missing FROM STDIN"],
}


def run_script(url, steps, distribution=None):
    with WireClient(url) as client:
        client.log_in()
        for sql in filter(None, [*SETUP, distribution, INITIAL_ROWS]):
            assert "E" not in [reply[0] for reply in client.exchange(encode_query(sql))], sql
        return [client.exchange(encode_query(step) if isinstance(step, str) else step)
                for step in [*steps, "ROLLBACK", READ_IDS]]


@pytest.mark.parametrize("distribution", [None, "SELECT create_distributed_table('items', 'id')"],
                         ids=["plain", "distributed"])
@pytest.mark.parametrize("name", SCRIPTS)
def test_replies_equal_those_of_postgres(module_cluster, postgres_url, name, distribution):
    expected = run_script(postgres_url, SCRIPTS[name])
    actual = run_script(module_cluster.url, SCRIPTS[name], distribution)
    differences = [f"{step!r}\n  expected {left}\n  actual   {right}"
                   for step, left, right in zip([*SCRIPTS[name], "ROLLBACK", READ_IDS], expected,
                                                actual) if left != right]
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("sql", [
    "SET DateStyle = 'German'",
    "SET search_path = kintsugi", "SET client_encoding = 'LATIN1'", "LISTEN channel",
    "SET standard_conforming_strings = off", "PREPARE TRANSACTION 'x'",
    "DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT 1", "COPY (SELECT 1) TO 'output.csv'"])
def test_unsupported_behaviour_is_refused(module_cluster, sql):
    with WireClient(module_cluster.url) as client:
        client.log_in()
        assert client.exchange(encode_query(sql)) == [("E", "ERROR", "0A000"), ("Z", b"I")]


@pytest.mark.sanitizers
def test_messages_may_be_split_at_any_byte(module_cluster):
    data = encode_parse("SELECT $1::text") + encode_bind(b"abc") + encode_execute() + SYNC
    with WireClient(module_cluster.url) as client:
        client.log_in()
        expected = client.exchange(data)
        assert ("D", b"\0\1\0\0\0\3abc") in expected
        for byte in data:
            client.send(bytes([byte]))
        assert client.read_until("Z") == expected


def test_flush_delivers_results_before_sync(module_cluster):
    with WireClient(module_cluster.url) as client:
        client.log_in()
        client.send(encode_statement("SELECT 1") + FLUSH)
        assert client.read_until("C")[-1] == ("C", b"SELECT 1\0")
        assert client.exchange(SYNC) == [("Z", b"I")]


def get_compilation_count(cluster):
    return cluster.get_metrics("coordinator-1")["kintsugi_sql_compilations_total"]


def test_statements_that_differ_in_literals_are_compiled_once(start_cluster):
    cluster = start_cluster(workers=3, sql_thread_count=1)  # Each thread has its own plan cache.
    with cluster.connect(prepare_threshold=None) as connection:
        initial_count = get_compilation_count(cluster)
        for number in range(50):
            assert connection.execute(f"SELECT {number} + 1").fetchone() == (number + 1,)
            assert connection.execute("SELECT %s::text", [str(number)]).fetchone() == (str(number),)
        assert get_compilation_count(cluster) - initial_count == 2


@pytest.mark.parametrize("row_count", [2, 2000])
def test_inserts_of_many_rows_share_one_plan(module_cluster, row_count):
    table = f"batch_of_{row_count}"
    module_cluster.query(f"CREATE TABLE {table} (id bigint PRIMARY KEY, label text)")
    # The first write to a table changes the catalog, which invalidates plans.
    module_cluster.query(f"INSERT INTO {table} VALUES (-1, 'n-1')")
    with module_cluster.connect(prepare_threshold=None) as connection:
        initial_count = get_compilation_count(module_cluster)
        for first_id in range(0, 5 * row_count, row_count):
            connection.execute(f"INSERT INTO {table} VALUES " + ", ".join(
                f"({first_id} + {index}, 'n{first_id + index}')" for index in range(row_count)))
        assert get_compilation_count(module_cluster) - initial_count == 1
        assert connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() == [
            (row_id, f"n{row_id}") for row_id in range(-1, 5 * row_count)]


def test_statement_with_more_literals_than_a_template_binds(module_cluster):
    numbers = ", ".join(map(str, range(0, 20000, 2)))
    assert module_cluster.query(
        f"SELECT count(*) FROM generate_series(1, 10) n WHERE n IN ({numbers})") == [(5,)]
