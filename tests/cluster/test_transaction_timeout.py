"""The parameter transaction_timeout of PostgreSQL 17."""

import time

import pytest

from harness import wait_until
from schema_scripts import get_sqlstate
from wire_client import WireClient, encode_query

TIMEOUT = "25P04"


@pytest.mark.parametrize("statement", [
    "SELECT pg_sleep(60)", "BEGIN; SELECT pg_sleep(60)"])
def test_a_running_transaction_ends_its_session(module_cluster, statement):
    with WireClient(module_cluster.url) as client:
        client.log_in()
        # The timer starts after this statement, so no delay can make it fail.
        client.exchange(encode_query("SET transaction_timeout = '200ms'"))
        messages = client.exchange(encode_query(statement))
    [error] = [message for message in messages if message[0] in "EZ"]
    assert TIMEOUT in error


def test_an_idle_transaction_is_rolled_back(module_cluster):
    module_cluster.query("CREATE TABLE jobs (id int); INSERT INTO jobs VALUES (1)")
    connection = module_cluster.connect()
    connection.execute("BEGIN; DELETE FROM jobs; SET transaction_timeout = 100")
    query = f"SELECT FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
    wait_until(lambda: not module_cluster.query(query))
    assert get_sqlstate(connection, "COMMIT") in (TIMEOUT, "connection lost")
    assert module_cluster.query("SELECT id FROM jobs FOR UPDATE") == [(1,)]


def test_the_timeout_ends_with_its_transaction(module_cluster):
    # A slow machine needs a longer timeout for the statements themselves.
    for timeout_s in (0.5, 4, 32):
        with module_cluster.connect() as connection:
            connection.execute(f"SET transaction_timeout = '{timeout_s}s'")
            if get_sqlstate(connection, "BEGIN") or get_sqlstate(connection, "COMMIT"):
                continue
            time.sleep(1.2 * timeout_s)
            assert get_sqlstate(connection, "SET transaction_timeout = 0") is None
            return
    pytest.fail("every transaction timed out")
