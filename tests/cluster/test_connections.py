"""Authentication, TLS, limits, cancellation, timeouts and shutdown of client connections."""

import signal
import struct
import threading
import time
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from harness import create_certificate, wait_until
from process_status import has_exited
from wire_client import (SYNC, WireClient, encode_message, encode_query, encode_startup)


def get_resident_bytes(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096


@pytest.mark.parametrize("options, message", [
    ({"password": "wrong"}, 'password authentication failed for user "kintsugi"'),
    ({"user": "missing"}, 'password authentication failed for user "missing"'),
    ({"dbname": "missing"}, 'database "missing" does not exist'),
    ({"options": "-c missing=1"}, 'unrecognized configuration parameter "missing"'),
    ({"sslmode": "require"}, "server does not support SSL")])
def test_invalid_login_names_its_cause(module_cluster, options, message):
    with pytest.raises(psycopg.OperationalError, match=message):
        module_cluster.connect(**options)


def test_query_before_authentication_is_refused(module_cluster):
    with WireClient(module_cluster.url) as client:
        client.send(encode_startup(user=client.user, database=client.database))
        assert client.read_message()[0] == "R"
        assert client.exchange(encode_query("SELECT 1")) == [("E", "FATAL", "08P01")]


def test_newer_protocol_version_is_negotiated_down(module_cluster):
    with WireClient(module_cluster.url) as client:
        client.send(encode_startup(version=(3 << 16) + 2, user=client.user))
        assert client.read_message() == ("v", struct.pack("!ii", 3 << 16, 0))


def test_startup_settings_become_the_defaults(module_cluster):
    with module_cluster.connect(options="-c statement_timeout=7s") as connection:
        connection.execute("SET statement_timeout = 0")
        connection.execute("RESET ALL")
        assert connection.execute("SHOW statement_timeout").fetchone() == ("7s",)


def test_privileges_are_checked_for_each_role_of_a_shared_plan(module_cluster):
    password = "pa\u0308ssword"  # SASLprep composes the two code points.
    with module_cluster.connect() as owner:
        owner.execute("CREATE TABLE reports (id serial PRIMARY KEY)")
        owner.execute(f"CREATE ROLE reader LOGIN PASSWORD '{password}'")
        owner.execute("GRANT SELECT, INSERT ON reports TO reader")
        with module_cluster.connect(1, user="reader", password=password) as reader:
            assert reader.execute("SELECT * FROM reports", prepare=True).fetchall() == []
            for sql in ["DELETE FROM reports", "INSERT INTO reports DEFAULT VALUES",
                        "SELECT setval('reports_id_seq', 5)", "SET ROLE kintsugi"]:
                with pytest.raises(errors.InsufficientPrivilege):
                    reader.execute(sql)
            owner.execute("REVOKE SELECT ON reports FROM reader")
            with pytest.raises(errors.InsufficientPrivilege):
                reader.execute("SELECT * FROM reports", prepare=True)
        owner.execute("SELECT * FROM reports")
        owner.execute("SET ROLE reader")
        users = owner.execute("SELECT current_user, session_user").fetchone()
        assert users == ("reader", "kintsugi")
        with pytest.raises(errors.InsufficientPrivilege):
            owner.execute("SELECT * FROM reports")


def test_tls_with_channel_binding_can_be_required(start_cluster, tmp_path):
    certificate, key = create_certificate(tmp_path)
    cluster = start_cluster(workers=3, tls_certificate_file=certificate, tls_key_file=key,
                            sql_require_tls=True)
    with cluster.connect(sslmode="verify-full", sslrootcert=str(certificate),
                         channel_binding="require") as connection:
        assert connection.execute("SELECT repeat('x', 3000000)").fetchone() == ("x" * 3000000,)
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        cluster.connect(sslmode="disable")


def test_connections_above_the_limit_are_refused(start_cluster):
    cluster = start_cluster(workers=3, max_connections=5)
    connections = [cluster.connect() for _ in range(5)]
    with pytest.raises(psycopg.OperationalError, match="too many clients"):
        cluster.connect()
    assert_cancel_interrupts(connections[0])
    for connection in connections:
        connection.close()
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_sql_connections"] == 0)
    assert cluster.query_value("SELECT 1") == 1


@pytest.mark.parametrize("data, sqlstate", [
    (b"Q" + struct.pack("!i", 65 << 20), "54000"), (b"Q" + struct.pack("!i", 3), "08P01"),
    (encode_message("?"), "08P01")])
def test_invalid_header_ends_the_connection(module_cluster, data, sqlstate):
    with WireClient(module_cluster.url) as client:
        client.log_in()
        assert client.exchange(data) == [("E", "FATAL", sqlstate)]


def test_truncated_message_leaves_the_session_usable(module_cluster):
    with WireClient(module_cluster.url) as client:
        client.log_in()
        replies = client.exchange(encode_message("B", b"\0\0\0") + SYNC)
        assert replies == [("E", "ERROR", "08P01"), ("Z", b"I")]


def assert_cancel_interrupts(connection, sql="SELECT pg_sleep(30)"):
    has_ended = threading.Event()

    # A request that arrives before its statement has no effect, so it is repeated.
    def send_cancel_requests():
        while not has_ended.wait(0.1):
            connection.cancel()

    canceller = threading.Thread(target=send_cancel_requests)
    canceller.start()
    try:
        with pytest.raises(errors.QueryCanceled, match="user request"):
            connection.execute(sql)
    finally:
        has_ended.set()
        canceller.join()
    connection.cancel()
    assert connection.execute("SELECT 1").fetchone() == (1,)


@pytest.mark.sanitizers
def test_cancel_request_reaches_a_session_on_any_loop(module_cluster):
    for _ in range(2):
        with module_cluster.connect() as first, module_cluster.connect() as second:
            assert_cancel_interrupts(first)
            assert_cancel_interrupts(second)


def test_cancel_request_stops_a_query_of_many_short_statements(module_cluster):
    module_cluster.query("CREATE TABLE counters (id integer)")
    with module_cluster.connect() as connection:
        assert_cancel_interrupts(connection,
                                 "INSERT INTO counters VALUES (1);" + "SELECT 1;" * 200000)
    assert module_cluster.query("SELECT * FROM counters") == []


def test_long_statement_does_not_delay_other_sessions(start_cluster):
    cluster = start_cluster(workers=3, sql_thread_count=1)
    sql = "SELECT count(*) FROM (VALUES " + ", ".join(["(1, 'abc')"] * 200000) + ") v"
    with WireClient(cluster.url) as slow, cluster.connect() as fast:
        slow.log_in()
        slow.send(encode_query(sql))
        started_at = time.monotonic()
        replies = []
        reader = threading.Thread(target=lambda: replies.extend(slow.read_until("Z")))
        reader.start()
        latencies = []
        while reader.is_alive():
            sent_at = time.monotonic()
            fast.execute("SELECT 1")
            latencies.append(time.monotonic() - sent_at)
        assert ("D", b"\0\1\0\0\0\006200000") in replies
        assert max(latencies) < (time.monotonic() - started_at) / 3


def test_cancel_request_with_a_wrong_key_is_ignored(module_cluster):
    with WireClient(module_cluster.url) as client, WireClient(module_cluster.url) as canceller:
        process_id, key = struct.unpack("!iI", dict(client.log_in())["K"])
        client.send(encode_query("SELECT pg_sleep(1)"))
        time.sleep(0.2)
        canceller.send(struct.pack("!iiiI", 16, 80877102, process_id, key ^ 1))
        assert canceller.read_message() is None
        assert ("C", b"SELECT 1\0") in client.read_until("Z")


def test_statement_timeout_ends_a_copy_that_waits_for_its_client(module_cluster):
    module_cluster.query("CREATE TABLE stalled (id integer)")
    with WireClient(module_cluster.url) as client:
        client.log_in(statement_timeout="300")
        replies = client.exchange(encode_query("COPY stalled FROM STDIN") +
                                  encode_message("d", b"1\n"))
        assert replies[-2:] == [("E", "ERROR", "57014"), ("Z", b"I")]
    assert module_cluster.query("SELECT * FROM stalled") == []


@pytest.mark.parametrize("setting, sql, sqlstate", [
    ("idle_in_transaction_session_timeout", "BEGIN", "25P03"),
    ("idle_session_timeout", "SELECT 1", "57P05")])
def test_idle_timeout_ends_the_connection(module_cluster, setting, sql, sqlstate):
    with WireClient(module_cluster.url) as client:
        client.log_in()
        client.exchange(encode_query(f"SET {setting} = 200; {sql}"))
        assert client.read_until("Z") == [("E", "FATAL", sqlstate)]


def test_client_that_does_not_read_uses_bounded_memory(module_cluster):
    pid = module_cluster.get_node("coordinator-1")["pid"]
    initial_bytes = get_resident_bytes(pid)
    with WireClient(module_cluster.url) as client:
        client.log_in()
        client.send(encode_query("SELECT repeat(i::text, 200) FROM generate_series(1, 9999999) i"))
        time.sleep(2)
        assert get_resident_bytes(pid) - initial_bytes < 100 << 20
        assert module_cluster.query_value("SELECT 1") == 1
        assert [client.read_message()[0] for _ in range(3)] == ["T", "D", "D"]


def test_session_without_a_majority_can_log_in_time_out_and_roll_back(start_cluster):
    cluster = start_cluster(workers=3, session_lease_ms=1000)
    cluster.query("CREATE TABLE notes (id integer)")
    with cluster.connect() as connection:
        connection.execute("BEGIN; INSERT INTO notes VALUES (1)")
        connection.execute("SET LOCAL statement_timeout = 500")
        cluster.kill("coordinator-2", "coordinator-3")
        time.sleep(1.5)
        with pytest.raises(errors.QueryCanceled):
            connection.execute("SELECT * FROM missing")
        connection.execute("ROLLBACK")
        cluster.connect().close()
        cluster.start()
        assert connection.execute("SELECT * FROM notes").fetchall() == []


def test_shutdown_lets_an_open_transaction_commit(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.query("CREATE TABLE notes (id integer)")
    with WireClient(cluster.url) as idle, WireClient(cluster.url) as busy:
        idle.log_in()
        busy.log_in()
        busy.exchange(encode_query("BEGIN; INSERT INTO notes VALUES (1)"))
        [pid] = cluster.send_signal(signal.SIGTERM, "coordinator-1")
        assert idle.read_until("Z") == [("E", "FATAL", "57P01")]
        assert busy.exchange(encode_query("COMMIT")) == [("C", b"COMMIT\0"), ("Z", b"I")]
        assert busy.read_until("Z") == [("E", "FATAL", "57P01")]
    wait_until(lambda: has_exited(pid), description="exit of coordinator-1")
    assert cluster.query("SELECT id FROM notes", coordinator=1) == [(1,)]
