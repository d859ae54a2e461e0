"""Input or output of any size neither blocks a coordinator's event loop nor ends a node."""

import contextlib

import pytest
from psycopg import errors

from limit_checks import MIB, create_table
from test_multiplied_memory import limit_growth
from wire_client import SYNC, WireClient, encode_bind, encode_parse

MAX_PASSWORD_BYTES = 8192
# It is stored in 100 kB, and its text has 2.5 MB.
TIMESTAMP_ARRAY = "ARRAY(SELECT timestamptz '2000-01-01 00:00+00' FROM generate_series(1, 100000))"


def test_a_password_has_a_size_limit(module_cluster):
    password = "\u0301\u0323" * (MAX_PASSWORD_BYTES // 4)
    module_cluster.query(f"CREATE ROLE guest LOGIN PASSWORD '{password}'")
    with module_cluster.connect(user="guest", password=password) as connection:
        with pytest.raises(errors.ProgramLimitExceeded, match="password"):
            connection.execute(f"ALTER ROLE guest PASSWORD 'a{password}'")


def test_a_slow_column_default_can_be_cancelled(module_cluster):
    default = " || ".join(f"md5(repeat('{index}', 20000000))" for index in range(100))
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE cancelled_defaults (id int)")
        connection.execute("BEGIN")
        connection.execute("SET statement_timeout = '100ms'")
        with pytest.raises(errors.QueryCanceled):
            connection.execute(f"ALTER TABLE cancelled_defaults ADD note text DEFAULT {default}")


def test_slow_column_defaults_survive_a_replay(module_cluster):
    first, second = (f"md5(repeat('{letter}', 5000000))" for letter in "ab")
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE slow_defaults (id int)")
        connection.execute("INSERT INTO slow_defaults VALUES (1)")
        with connection.transaction():
            connection.execute(f"ALTER TABLE slow_defaults ADD a text DEFAULT {first}, "
                               f"ADD b text DEFAULT {second}")
            module_cluster.query("CREATE SEQUENCE concurrent_change")
    assert module_cluster.query_value(f"SELECT a = {first} AND b = {second} FROM slow_defaults")


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(coordinators=1, workers=1, racks=1, sql_thread_count=1,
                         max_statement_memory_bytes=64 * MIB, failure_timeout_ms=10_000)


def copy_out(connection, sql, options=""):
    with connection.cursor().copy(f"COPY ({sql}) TO STDOUT {options}") as copy:
        return b"".join(map(bytes, copy))


@pytest.mark.parametrize("output_format", ["text", "binary", "copy"])
def test_the_text_of_a_row_is_charged(small_cluster, output_format):
    sql = f"SELECT {', '.join(['a'] * 100)} FROM (SELECT {TIMESTAMP_ARRAY} a OFFSET 0) source"
    with small_cluster.connect() as connection:
        with pytest.raises(errors.OutOfMemory, match="max_statement_memory_bytes"):
            if output_format == "copy":
                copy_out(connection, sql)
            else:
                connection.execute(sql, binary=output_format == "binary")
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_a_committed_write_whose_result_is_too_large_reports_that(small_cluster):
    small_cluster.query("CREATE TABLE events (id int PRIMARY KEY, times timestamptz[], flag bool)")
    small_cluster.query(f"INSERT INTO events SELECT 1, {TIMESTAMP_ARRAY}, false")
    sql = f"UPDATE events SET flag = true WHERE id = 1 RETURNING {', '.join(['times'] * 40)}"
    with small_cluster.connect() as connection:
        with pytest.raises(errors.OutOfMemory), connection.transaction():
            connection.execute(sql)
        assert not small_cluster.query_value("SELECT flag FROM events")
        with pytest.raises(errors.TransactionResolutionUnknown):
            connection.execute(sql)
    assert small_cluster.query_value("SELECT flag FROM events")


def test_large_and_small_rows_keep_their_order_and_names(module_cluster):
    module_cluster.query("CREATE TYPE mood AS ENUM ('a rather long label for a short value')")
    label = '"a rather long label for a short value"'
    sizes = [1, 60_000, 2, *[20_000] * 12, 60_000, 3]
    sql = ("SELECT (SELECT array_agg(enum_first(NULL::mood)) FROM generate_series(1, size)), "
           f"'pg_class'::regclass FROM unnest(ARRAY{sizes}) size")
    expected = [("{" + ",".join([label] * size) + "}", "pg_class") for size in sizes]
    with module_cluster.connect() as connection:
        assert connection.execute(sql).fetchall() == expected
        assert connection.execute(sql, prepare=True).fetchall() == expected
        assert copy_out(connection, sql).decode() == "".join(f"{a}\t{b}\n" for a, b in expected)
        with connection.transaction(), connection.cursor("portion") as cursor:
            cursor.execute(sql)
            assert cursor.fetchmany(2) + cursor.fetchall() == expected


@pytest.mark.parametrize("options", ["", "(FORMAT csv, HEADER)", "(FORMAT binary)"])
def test_large_copy_rows_survive_a_round_trip(module_cluster, options):
    sql = ("SELECT n, repeat(E'\\t\"x', size), "
           "ARRAY(SELECT n FROM generate_series(1, least(size, 200000))) "
           "FROM unnest(ARRAY[1, 3000000, 200000, 2]) WITH ORDINALITY AS sizes (size, n)")
    with module_cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE documents (id bigint, body text, numbers bigint[])")
        data = copy_out(connection, sql, options)
        with connection.cursor().copy(f"COPY documents FROM STDIN {options}") as copy:
            copy.write(data)
        assert connection.execute(
            f"SELECT count(*) FROM (TABLE documents INTERSECT ALL {sql}) s").fetchall() == [(4,)]


def test_a_large_copy_row_needs_room_in_the_process(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, failure_timeout_ms=10_000)
    create_table(cluster, "documents")
    limit_growth(cluster, "coordinator-1", 400 * MIB)
    for size in range(20, 120, 20):
        with cluster.connect() as connection, contextlib.suppress(errors.OutOfMemory):
            with connection.transaction(force_rollback=True), connection.cursor().copy(
                    "COPY documents FROM STDIN (ENCODING 'WIN1252')") as copy:
                copy.write(b"1\t" + b"\x80" * (size * MIB // 3) + b"\n")
    assert cluster.query("SELECT FROM documents") == []


def test_the_conversion_of_a_large_parameter_can_be_cancelled(module_cluster):
    times = "{" + ",".join(["2000-01-01 00:00 Europe/Berlin"] * 1_000_000) + "}"
    with WireClient(module_cluster.url) as client:
        client.log_in(statement_timeout="20ms")
        messages = client.exchange(encode_parse("SELECT $1::timestamptz[] IS NULL") +
                                   encode_bind(times.encode()) + SYNC)
    assert messages[1] == ("E", "ERROR", "57014")


def test_large_parameters_are_converted_in_order(module_cluster):
    module_cluster.query("CREATE TYPE side AS ENUM ('left', 'right')")
    sides = "{" + ",".join(["left", "right"] * 20_000) + "}"
    sql = "SELECT %s::int, %s::side[], %s::text, %s::regclass, %s::int"
    assert module_cluster.query(sql, ["1", sides, "a", "pg_class", None]) == [
        (1, sides, "a", "pg_class", None)]
    with module_cluster.connect() as connection:
        result = connection.pgconn.exec_params(b"SELECT $1::side[], $2::text, $3::regclass",
                                               [sides.encode(), b"\xff", b"missing"])
        assert errors.error_from_result(result).diag.context.endswith("$2")


def test_the_compilation_of_a_copy_can_be_cancelled(module_cluster):
    value = " || ".join(f"md5(repeat('{index}', 20000000))" for index in range(100))
    with module_cluster.connect(options="-c statement_timeout=100ms") as connection:
        with pytest.raises(errors.QueryCanceled):
            copy_out(connection, f"SELECT {value}")


@pytest.mark.parametrize("type_name", ["regclass", "regproc", "regrole", "regnamespace"])
def test_an_object_name_in_a_parameter_has_a_size_limit(module_cluster, type_name):
    with module_cluster.connect() as connection:
        with pytest.raises(errors.ProgramLimitExceeded, match=type_name):
            connection.execute(f"SELECT %s::{type_name}", ["a." * 100_000 + "a"])


def test_a_large_parameter_can_have_many_object_names(module_cluster):
    with module_cluster.connect() as connection:
        names = "{" + ",".join(["pg_class"] * 10_000) + "}"
        assert connection.execute("SELECT cardinality(%s::regclass[])", [names]).fetchone() == (
            10_000,)


def test_large_variables_of_a_function_keep_their_values(module_cluster):
    module_cluster.query("""
        CREATE FUNCTION join_values(prefix text) RETURNS text LANGUAGE plpgsql AS $$
        DECLARE pair record; item_count int := 1;
        BEGIN
            SELECT prefix || 'y' AS label, decode(prefix, 'escape') AS content INTO pair;
            item_count := item_count + 1;
            RETURN md5(pair.label) || md5(pair.content) || length($1) || item_count;
        END $$""")
    assert module_cluster.query_value(
        "SELECT join_values(prefix) = md5(prefix || 'y') || md5(prefix) || '50000002' "
        "FROM repeat('x', 5000000) prefix")
