"""A client notices nothing when its session moves to another SQL thread.

Connections start on all threads, and move to the first after a few transactions.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import create_certificate
from wire_client import SYNC, WireClient, encode_statement

SESSION_COUNT = 12
TRANSACTION_COUNT = 40


def count_migrations(cluster):
    return cluster.get_metrics("coordinator-1")["kintsugi_sql_session_migrations_total"]


def run_transactions(connections):
    for number in range(TRANSACTION_COUNT):
        for connection in connections:
            assert connection.execute(f"SELECT {number}").fetchone() == (number,)


@pytest.fixture
def cluster(start_cluster, tmp_path):
    certificate, key = create_certificate(tmp_path)
    return start_cluster(workers=3, sql_thread_count=6, tls_certificate_file=certificate,
                         tls_key_file=key)


@pytest.fixture
def connections(cluster):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(cluster.connect(sslmode="require" if index % 3 else "disable"))
               for index in range(SESSION_COUNT)]


def test_session_keeps_its_state_and_can_be_cancelled(cluster, connections):
    cluster.query("CREATE SEQUENCE tickets")
    for index, connection in enumerate(connections):
        connection.execute(f"SET application_name = 'client {index}'; SET TIME ZONE 'Asia/Tokyo';"
                           f"PREPARE get_index AS SELECT {index}; SELECT nextval('tickets')")
    run_transactions(connections)
    assert count_migrations(cluster) > 0
    for index, connection in enumerate(connections):
        assert connection.execute("EXECUTE get_index").fetchone() == (index,)
        row = connection.execute(
            "SELECT current_setting('application_name'), currval('tickets'), lastval(), "
            "pg_backend_pid(), timestamptz '2027-01-01 00:00+00'::text").fetchone()
        assert row == (f"client {index}", index + 1, index + 1, connection.info.backend_pid,
                       "2027-01-01 09:00:00+09")
        with ThreadPoolExecutor() as executor:
            statement = executor.submit(connection.execute, "SELECT pg_sleep(30)")
            while not statement.done():
                connection.cancel()
                time.sleep(0.02)
        assert isinstance(statement.exception(), errors.QueryCanceled)


def test_pipelined_statements_run_once_and_in_order(cluster):
    cluster.query("CREATE TABLE counters (total integer)")
    cluster.query("INSERT INTO counters VALUES (0)")
    for first in range(0, SESSION_COUNT * TRANSACTION_COUNT, TRANSACTION_COUNT):
        totals = range(first, first + TRANSACTION_COUNT)
        with WireClient(cluster.url) as client:
            client.log_in()
            for total in totals:
                client.send(encode_statement(
                    f"UPDATE counters SET total = total + 1 WHERE total = {total}") + SYNC)
            for _ in totals:
                assert ("C", b"UPDATE 1\0") in client.read_until("Z")
    assert count_migrations(cluster) > 0


def test_sequence_values_rise_within_a_session_while_threads_reserve_blocks(cluster):
    cluster.query("CREATE SEQUENCE tickets")

    def draw_values(_):
        with cluster.connect(sslmode="disable") as connection:
            return [connection.execute("SELECT nextval('tickets')").fetchone()[0]
                    for _ in range(TRANSACTION_COUNT)]

    with ThreadPoolExecutor(2) as executor:
        sessions = list(executor.map(draw_values, range(150)))
    assert all(values == sorted(values) for values in sessions)
    assert len({value for values in sessions for value in values}) == 150 * TRANSACTION_COUNT
    assert count_migrations(cluster) > 0


@pytest.mark.parametrize("statement, release", [
    ("BEGIN", "COMMIT"), ("DECLARE numbers CURSOR WITH HOLD FOR SELECT 1", "CLOSE numbers"),
    ("SELECT nextval('cached_tickets')", "DISCARD SEQUENCES")])
def test_session_stays_while_it_has_state_of_its_thread(cluster, connections, statement, release):
    cluster.query("CREATE SEQUENCE cached_tickets CACHE 100")
    # The session with which `cluster start` polls may have migrated.
    initial_count = count_migrations(cluster)
    for connection in connections:
        connection.execute(statement)
    run_transactions(connections)
    assert count_migrations(cluster) == initial_count
    for connection in connections:
        connection.execute(release)
    run_transactions(connections)
    assert count_migrations(cluster) > initial_count
