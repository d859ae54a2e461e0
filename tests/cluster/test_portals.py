"""Portals and cursors: their snapshots, their memory, and the requests that end them."""

import random
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from harness import wait_until
from limit_checks import MIB
from process_status import read_peak_memory_bytes, read_stat_fields
from wire_client import (FLUSH, SYNC, WireClient, encode_bind, encode_close, encode_describe,
                         encode_execute, encode_message, encode_parse, encode_query,
                         encode_statement)

DELETE = encode_statement("DELETE FROM queue")
FETCH = encode_execute("rows", 2) + encode_execute("rows") + SYNC


def encode_cursor(query="SELECT id FROM queue ORDER BY id", name="rows"):
    return encode_parse(query) + encode_bind(portal=name) + encode_describe("P", name)


def get_sqlstates(messages):
    return [message[2] for message in messages if message[0] == "E"]


def signal_session(cluster, function_name, application_name):
    assert cluster.query_value(f"SELECT {function_name}(pid) FROM pg_stat_activity "
                               f"WHERE application_name = '{application_name}'")


def test_portal_has_the_snapshot_of_its_bind(module_cluster, postgres_url):
    begin = encode_query("BEGIN")
    scripts = [
        [begin, encode_cursor() + SYNC, DELETE + SYNC, FETCH],
        [begin, encode_cursor() + SYNC, "DELETE FROM queue", FETCH],
        [encode_cursor() + DELETE + FETCH],
        [encode_cursor() + encode_cursor(name="other") + DELETE + encode_execute("other") + FETCH],
        [encode_cursor(name="") + FLUSH + encode_execute("", 3) + encode_execute() + SYNC],
        [begin, encode_cursor() + encode_close("P", "rows") + SYNC, FETCH],
        [begin, encode_cursor("SELECT 1 / (id - 1) FROM queue") + SYNC, DELETE + SYNC, FETCH],
        [encode_statement("VACUUM queue") + FLUSH + SYNC],
        [encode_statement("CREATE INDEX CONCURRENTLY ON queue (id)") + FLUSH + SYNC]]

    def run_script(url, script):
        with psycopg.connect(url, autocommit=True) as other, WireClient(url) as client:
            other.execute("CREATE TABLE IF NOT EXISTS queue (id int); DELETE FROM queue;"
                          "INSERT INTO queue VALUES (1), (2), (3)", prepare=False)
            client.log_in()
            replies = [other.execute(step).rowcount if isinstance(step, str) else
                       client.exchange(step) for step in script]
            client.exchange(encode_query("ROLLBACK"))
            return replies

    for script in scripts:
        assert run_script(module_cluster.url, script) == run_script(postgres_url, script)


@pytest.mark.parametrize("query", [
    "SELECT nextval('tickets_id_seq') FROM tickets", "SELECT id FROM tickets FOR UPDATE",
    "SELECT count(*) FROM (SELECT pg_try_advisory_xact_lock(id) held FROM tickets) t WHERE held"])
def test_portal_with_side_effects_has_the_snapshot_of_its_bind(module_cluster, postgres_url, query):
    def fetch_after_changes(url):
        with psycopg.connect(url, autocommit=True) as other, WireClient(url) as client:
            other.execute("DROP TABLE IF EXISTS tickets; CREATE TABLE tickets (id serial);"
                          "INSERT INTO tickets DEFAULT VALUES")
            client.log_in()
            client.exchange(encode_query("BEGIN"))
            assert get_sqlstates(client.exchange(encode_cursor(query) + SYNC)) == []
            if "FOR UPDATE" not in query:
                other.execute("DELETE FROM tickets")
            client.exchange(encode_query("INSERT INTO tickets VALUES (DEFAULT), (DEFAULT)"))
            replies = client.exchange(encode_execute("rows") + SYNC)
            client.exchange(encode_query("ROLLBACK"))
            return replies

    assert fetch_after_changes(module_cluster.url) == fetch_after_changes(postgres_url)


def test_portal_takes_only_the_locks_of_the_fetched_rows(module_cluster, postgres_url):
    begin = encode_query("BEGIN")
    count = encode_query("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' "
                         "AND pid = pg_backend_pid()")
    locks = "SELECT n, pg_try_advisory_lock(n) AS is_locked FROM generate_series(1, 6) n"
    fetch_two = encode_execute("rows", 2)
    scripts = [
        [encode_cursor(locks) + fetch_two + SYNC, count],
        [encode_cursor(locks) + fetch_two + fetch_two + SYNC, count],
        [begin, encode_cursor(locks) + SYNC, count, fetch_two + SYNC, count, FETCH, count, FETCH],
        [begin, encode_cursor(f"SELECT n FROM ({locks}) s WHERE is_locked = (n % 2 = 0)") +
         fetch_two + SYNC, count, fetch_two + SYNC, count],
        [begin, encode_cursor(f"{locks} ORDER BY 2, 1") + fetch_two + SYNC, count, FETCH],
        [begin, encode_cursor(f"{locks} OFFSET 4") + fetch_two + SYNC, count, FETCH],
        [begin, encode_cursor("INSERT INTO claims " + locks + " RETURNING n") + fetch_two + SYNC,
         count, FETCH]]

    def run_script(url, script):
        with WireClient(url) as client:
            client.log_in()
            client.exchange(encode_query("CREATE TABLE IF NOT EXISTS claims (n int, held bool)"))
            replies = [client.exchange(step) for step in script]
            client.exchange(encode_query("ROLLBACK; SELECT pg_advisory_unlock_all()"))
            return replies

    for script in scripts:
        assert run_script(module_cluster.url, script) == run_script(postgres_url, script)
    refused = run_script(module_cluster.url, [encode_cursor(f"{locks} OFFSET 1") + FETCH])
    assert get_sqlstates(refused[0]) == ["0A000"]


@pytest.mark.parametrize("column, assignment, sqlstates", [
    ("at::date", "TimeZone = 'Asia/Tokyo'", ["0A000"]), ("at::date", "lock_timeout = 1000", []),
    ("current_setting('app.tenant', true)", "app.tenant = 'other'", ["0A000"])])
def test_portal_gives_no_rows_of_earlier_settings(module_cluster, column, assignment, sqlstates):
    with WireClient(module_cluster.url) as client:
        client.log_in()
        client.exchange(encode_query("CREATE TABLE IF NOT EXISTS scans (at timestamptz)"))
        client.exchange(encode_query("BEGIN"))
        client.exchange(encode_cursor(f"SELECT {column} FROM scans") + SYNC)
        client.exchange(encode_query(f"SET {assignment}"))
        assert get_sqlstates(client.exchange(encode_execute("rows") + SYNC)) == sqlstates


def test_cancelled_regular_expression_stops(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    text = "".join(random.choices("ab", k=8 * MIB))
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE documents (content text)")
        connection.execute("INSERT INTO documents VALUES (%s)", [text])
        connection.execute("SET statement_timeout = '500ms'")
        with pytest.raises(errors.QueryCanceled):
            connection.execute("SELECT FROM documents WHERE content ~ 'a([ab]{250}){4}c'")

    def has_running_match():
        return any((task / "comm").read_text() == "long\n" and read_stat_fields(task)[0] == "R"
                   for node in cluster.nodes
                   for task in Path(f"/proc/{node['pid']}/task").iterdir())

    wait_until(lambda: not has_running_match(), 20)


def test_cursors_statements_and_parameters_stay_within_the_memory_limits(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, max_node_memory_bytes=64 * MIB)
    pid = cluster.get_node("coordinator-1")["pid"]
    with cluster.connect(autocommit=False) as connection:
        def declare_cursors(prefix, cursor_count, row_count):
            for index in range(cursor_count):
                connection.execute(f"DECLARE {prefix}{index} CURSOR FOR SELECT id, "
                                   f"repeat('x', 1000) FROM generate_series(1, {row_count}) id")

        declare_cursors("first", 1, 12000)
        peak_bytes = read_peak_memory_bytes(pid)
        declare_cursors("large", 20, 12000)
        assert read_peak_memory_bytes(pid) - peak_bytes < 150 * MIB
        assert connection.execute("MOVE ALL large19").statusmessage == "MOVE 12000"
        with pytest.raises(errors.OutOfMemory):
            declare_cursors("small", 100, 1000)

    requests = [lambda name: encode_parse(f"SELECT '{name}{'x' * MIB}'", name),
                lambda name: encode_parse(f"SELECT '{name}{'x' * MIB}'") + encode_bind(portal=name),
                lambda name: encode_parse("SELECT 1", name + "x" * MIB),
                lambda name: encode_parse("SELECT 1") + encode_bind(portal=name + "x" * MIB),
                lambda name: encode_statement(f"DECLARE {name} CURSOR FOR SELECT repeat('x', "
                                              f"{MIB} + id)::int FROM generate_series(1, 1) id"),
                lambda name: encode_parse("SELECT $1") + encode_bind(b"x" * MIB, portal=name)]
    for encode_request in requests:
        with WireClient(cluster.url) as client:
            client.log_in()
            client.exchange(encode_query("BEGIN"))
            assert any(get_sqlstates(client.exchange(encode_request(f"n{index}") + SYNC)) ==
                       ["53200"] for index in range(70))


@pytest.mark.parametrize("fetch", [encode_execute("rows") + SYNC, encode_query("FETCH ALL rows")],
                         ids=["execute", "fetch"])
@pytest.mark.parametrize("uses_timeout", [False, True])
def test_fetch_of_remaining_rows_can_be_cancelled(module_cluster, fetch, uses_timeout):
    with WireClient(module_cluster.url) as client:
        client.log_in(application_name="export")
        client.exchange(encode_query("BEGIN"))
        client.exchange(encode_cursor("SELECT repeat('x', 100000) FROM generate_series(1, 400)") +
                        encode_execute("rows", 1) + SYNC)
        client.exchange(encode_query(f"SET statement_timeout = {100 if uses_timeout else 0}"))
        client.send(fetch)
        client.read_until("D")
        if uses_timeout:
            module_cluster.query("SELECT pg_sleep(0.3)")
        else:
            signal_session(module_cluster, "pg_cancel_backend", "export")
        assert get_sqlstates(client.read_until("Z")) == ["57014"]
        client.send(encode_message("X"))
        client.read_until(None)


def test_session_that_waits_for_a_message_ignores_a_cancel_and_ends_at_once(module_cluster):
    with WireClient(module_cluster.url) as client:
        client.log_in(application_name="preparer")
        client.send(encode_parse("SELECT 1") + FLUSH)
        client.read_until("1")
        signal_session(module_cluster, "pg_cancel_backend", "preparer")
        assert get_sqlstates(client.exchange(encode_bind() + encode_execute() + SYNC)) == []
        client.send(encode_parse("SELECT 1") + FLUSH)
        client.read_until("1")
        signal_session(module_cluster, "pg_terminate_backend", "preparer")
        assert get_sqlstates(client.read_until(None)) == ["57P01"]


def test_disconnect_behind_unread_input_ends_the_statement(module_cluster):
    def count_sessions():
        return module_cluster.query_value("SELECT count(*) FROM pg_stat_activity WHERE "
                                          "application_name = 'batch' AND state = 'active'")

    with WireClient(module_cluster.url) as client:
        client.log_in(application_name="batch")
        client.send(encode_query("SELECT pg_sleep(1000)"))
        wait_until(lambda: count_sessions() == 1)
        client.send(encode_query(f"SELECT '{'x' * 1000}'") * 400)
    wait_until(lambda: count_sessions() == 0, 20)


def test_oversized_message_fails_only_its_request(module_cluster):
    query = "SELECT '" + "x" * 64 * MIB + "'"
    with WireClient(module_cluster.url) as client:
        client.log_in()
        for request in (encode_query(query), encode_statement(query) + SYNC):
            assert client.exchange(request) == [("E", "ERROR", "54000"), ("Z", b"I")]
        assert ("C", b"SELECT 1\0") in client.exchange(encode_query("SELECT 1"))


def test_fetch_fails_after_its_sequence_is_dropped(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("CREATE SEQUENCE dropped_numbers")
        connection.execute("BEGIN; DECLARE numbers CURSOR FOR SELECT nextval('dropped_numbers') "
                           "FROM generate_series(1, 5); DROP SEQUENCE dropped_numbers")
        with pytest.raises(errors.UndefinedTable):
            connection.execute("FETCH 2 numbers")
