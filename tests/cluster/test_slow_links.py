"""A large metadata entry on slow links between coordinators is not taken for silence, while
the leases allow that."""

import contextlib

import psycopg
import pytest

from background_session import open_sessions
from harness import wait_until
from node_proxy import NodeProxy
from open_bugs import OpenBugError, mark_open_bug
from slow_calls import get_listen_address

ROW_COUNT = 20
ROW_SIZE_BYTES = 100_000
# One transfer takes 5 s, which exceeds the election timeout and the default session_lease_ms.
BYTES_PER_SECOND = ROW_COUNT * ROW_SIZE_BYTES // 5
CREATE_TABLE = "CREATE TABLE notes (body text); SELECT create_reference_table('notes')"


@contextlib.contextmanager
def limit_coordinator_links(cluster):
    """Yields the rate of each sender, in bytes per second. A sender without one has no limit."""
    names = cluster.get_node_names("coordinator")
    with contextlib.ExitStack() as stack:
        addresses, rates = {}, dict.fromkeys(names, BYTES_PER_SECOND)
        for name in names:
            proxy = NodeProxy(cluster, name, is_advertised=False)
            stack.callback(proxy.close)
            proxy.bytes_per_second = rates
            addresses[name] = proxy.address
        for name in names:
            entries = {**addresses, name: get_listen_address(cluster, name)}
            cluster.terminate(name)
            cluster.start_node(name, coordinators=",".join(map("=".join, entries.items())))
            cluster.query("SELECT count(*) FROM notes", coordinator=name)
        yield rates


def write_under_advisory_lock(connection):
    connection.execute("SELECT pg_advisory_lock(1)")
    connection.execute("INSERT INTO notes VALUES " + ", ".join(["(%s)"] * ROW_COUNT),
                       ["x" * ROW_SIZE_BYTES] * ROW_COUNT)
    connection.execute("INSERT INTO notes VALUES ('last')")
    assert connection.execute("SELECT pg_advisory_unlock(1)").fetchone() == (True,)


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_slow_reference_write_keeps_the_primary_and_sessions(start_cluster, is_forwarded):
    cluster = start_cluster(coordinators=3, workers=2, racks=2, session_lease_ms=20_000)
    cluster.query(CREATE_TABLE)
    with limit_coordinator_links(cluster):
        primary = cluster.get_primary_name()
        follower = min(set(cluster.get_node_names("coordinator")) - {primary})
        with cluster.connect(follower if is_forwarded else primary) as connection:
            write_under_advisory_lock(connection)
        assert cluster.query_value("SELECT count(*) FROM notes") == ROW_COUNT + 1
        assert cluster.get_primary_name() == primary


def test_a_primary_with_a_slow_link_does_not_stop_the_other_coordinators(start_cluster):
    cluster = start_cluster(coordinators=3, workers=2, racks=2)
    cluster.query(CREATE_TABLE + "; CREATE SEQUENCE note_ids")
    with limit_coordinator_links(cluster) as rates:
        primary = cluster.get_primary_name()
        follower = min(set(rates) - {primary})
        other_rows = [[(name,)] for name in rates if name != primary]
        rates.clear()
        rates[primary] = BYTES_PER_SECOND  # The transfer would take 75 s.
        with open_sessions(cluster, 1, primary) as [writer], \
                open_sessions(cluster, 1, follower) as [other]:
            writer.start_statement(f"INSERT INTO notes SELECT repeat('x', {ROW_SIZE_BYTES}) || i "
                                   f"FROM generate_series(1, {15 * ROW_COUNT}) i")
            try:
                wait_until(lambda: other.execute("SELECT node_name FROM kintsugi.nodes WHERE "
                                                 "is_primary") in other_rows,
                           description="another primary")
                assert other.execute("SELECT nextval('note_ids')") == [(1,)]
            finally:
                cluster.kill(primary)


@mark_open_bug("large-reference-write-deposes-primary")
def test_transfer_that_exceeds_the_lease_keeps_the_sessions(start_cluster):
    cluster = start_cluster(coordinators=3, workers=2, racks=2)
    cluster.query(CREATE_TABLE)
    with limit_coordinator_links(cluster), cluster.connect() as connection:
        try:
            write_under_advisory_lock(connection)
        except psycopg.OperationalError as error:
            raise OpenBugError(f"the lock holder lost its session: {error}") from error
