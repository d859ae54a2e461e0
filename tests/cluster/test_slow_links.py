"""Slow links between coordinators end no term and no lease, and cause no stale answer."""

import contextlib
import time

import pytest

from background_session import open_sessions
from harness import wait_until
from metadata_loss import try_query
from node_proxy import NodeProxy
from slow_calls import get_listen_address

ROW_COUNT = 20
ROW_SIZE_BYTES = 100_000
# One transfer takes 5 s, which exceeds the election timeout and the default session_lease_ms.
BYTES_PER_SECOND = ROW_COUNT * ROW_SIZE_BYTES // 5
CREATE_TABLE = "CREATE TABLE notes (body text); SELECT create_reference_table('notes')"


@contextlib.contextmanager
def proxy_coordinator_links(cluster):
    """Yields the proxy of each coordinator."""
    names = cluster.get_node_names("coordinator")
    with contextlib.ExitStack() as stack:
        addresses, proxies = {}, {}
        for name in names:
            proxy = NodeProxy(cluster, name, is_advertised=False)
            stack.callback(proxy.close)
            proxies[name] = proxy
            addresses[name] = proxy.address
        for name in names:
            entries = {**addresses, name: get_listen_address(cluster, name)}
            cluster.terminate(name)
            cluster.start_node(name, coordinators=",".join(map("=".join, entries.items())))
            cluster.query("SELECT count(*) FROM notes", coordinator=name)
        yield proxies


@contextlib.contextmanager
def limit_coordinator_links(cluster):
    """Yields the rate of each sender, in bytes per second. A sender without one has no limit."""
    with proxy_coordinator_links(cluster) as proxies:
        rates = dict.fromkeys(proxies, BYTES_PER_SECOND)
        for proxy in proxies.values():
            proxy.bytes_per_second = rates
        yield rates


def write_under_advisory_lock(connection):
    connection.execute("SELECT pg_advisory_lock(1)")
    connection.execute("INSERT INTO notes VALUES " + ", ".join(["(%s)"] * ROW_COUNT),
                       ["x" * ROW_SIZE_BYTES] * ROW_COUNT)
    connection.execute("INSERT INTO notes VALUES ('last')")
    assert connection.execute("SELECT pg_advisory_unlock(1)").fetchone() == (True,)


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_slow_reference_write_keeps_the_primary_and_sessions(start_cluster, is_forwarded):
    cluster = start_cluster(coordinators=3, workers=2, racks=2)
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
        rates.clear()
        rates[primary] = BYTES_PER_SECOND  # The transfer would take 75 s.
        with open_sessions(cluster, 1, primary) as [writer], \
                open_sessions(cluster, 1, follower) as [other]:
            writer.start_statement(f"INSERT INTO notes SELECT repeat('x', {ROW_SIZE_BYTES}) || i "
                                   f"FROM generate_series(1, {15 * ROW_COUNT}) i")
            try:
                # The holder of an advisory lock is disconnected as soon as its lease ends.
                other.execute("SELECT pg_advisory_lock(1)")
                for value in range(1, 13):
                    time.sleep(0.5)
                    assert other.execute("SELECT nextval('note_ids')") == [(value,)]
            finally:
                cluster.kill(primary)


def test_a_large_reference_write_continues_under_a_new_primary(start_cluster):
    cluster = start_cluster(coordinators=3, workers=2, racks=2, session_lease_ms=20_000)
    cluster.query(CREATE_TABLE)
    with limit_coordinator_links(cluster) as rates:
        primary = cluster.get_primary_name()
        with open_sessions(cluster, 1, min(set(rates) - {primary})) as [writer]:
            write = writer.start_statement(
                "INSERT INTO notes SELECT repeat(i::text, 50000) FROM generate_series(10, 99) i")
            time.sleep(1)
            cluster.terminate(primary)
            rates.clear()
            cluster.start_node(primary)
            assert write.result(60) == "INSERT 0 90"
        assert cluster.query("SELECT count(DISTINCT body) FROM notes WHERE body = "
                             "repeat(left(body, 2), 50000)", coordinator=primary) == [(90,)]


def count_deactivations(cluster):
    return cluster.get_metrics("coordinator-1")["kintsugi_placements_deactivated_total"]


def test_a_slow_reference_transfer_to_a_worker_deactivates_no_follower(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    with contextlib.closing(NodeProxy(cluster, "coordinator-1", is_advertised=False)) as proxy:
        cluster.terminate("worker-2")
        cluster.start_node("worker-2", coordinators=f"coordinator-1={proxy.address}")
        cluster.wait_for_redundancy()
        cluster.query(CREATE_TABLE)
        initial_count = count_deactivations(cluster)
        proxy.reply_bytes_per_second["worker-2"] = BYTES_PER_SECOND
        with cluster.connect() as connection:
            write_under_advisory_lock(connection)
        cluster.query("CREATE TABLE items (k int); "
                      "SELECT create_distributed_table('items', 'k', shard_count => 8)")
        # A busy machine extends the leader's timeout of 1.5 s up to tenfold.
        proxy.reply_bytes_per_second["worker-2"] //= 4
        with open_sessions(cluster, 4) as writers:
            writes = [writer.start_statement(f"INSERT INTO items VALUES ({key})")
                      for key, writer in enumerate(writers)]
            # Those that the slow worker leads wait for the rows.
            wait_until(lambda: any(write.done() for write in writes))
            proxy.reply_bytes_per_second.clear()
            assert {write.result(60) for write in writes} == {"INSERT 0 1"}
        assert count_deactivations(cluster) == initial_count
        assert cluster.query_value("SELECT count(*) FROM items, notes") == 4 * (ROW_COUNT + 1)


def test_alter_sequence_on_a_lagging_coordinator_sees_earlier_draws(start_cluster):
    cluster = start_cluster(coordinators=3, workers=2, racks=2, session_lease_ms=20_000)
    cluster.query(CREATE_TABLE + "; CREATE SEQUENCE note_ids")
    with proxy_coordinator_links(cluster) as proxies:
        primary = cluster.get_primary_name()
        follower = min(set(proxies) - {primary})
        with open_sessions(cluster, 1, follower) as [session]:
            proxies[primary].blocked_names.add(follower)
            proxies[follower].blocked_names.add(primary)
            cluster.query("SELECT nextval('note_ids') FROM generate_series(1, 9)",
                          coordinator=primary)
            statement = session.start_statement("ALTER SEQUENCE note_ids MAXVALUE 5")
            for proxy in proxies.values():
                proxy.blocked_names.clear()
            assert statement.result(60) == "22023"


def test_the_last_follower_receives_an_image_on_a_slow_link(start_cluster):
    cluster = start_cluster(coordinators=3, workers=2, racks=2)
    cluster.query(CREATE_TABLE)
    with limit_coordinator_links(cluster) as rates:
        primary = cluster.get_primary_name()
        lagging, other = sorted(set(rates) - {primary})
        rates.clear()
        cluster.terminate(lagging)
        for _ in range(5):
            with cluster.connect(primary) as connection:
                write_under_advisory_lock(connection)
        rates[primary] = BYTES_PER_SECOND
        cluster.start_node(lagging)
        # A restarted voter needs an answer from both others. The image takes 25 s.
        wait_until(lambda: (metrics := cluster.get_metrics(lagging))["kintsugi_raft_term"]
                   and not metrics["kintsugi_raft_is_recovering"])
        cluster.kill(other)
        wait_until(lambda: try_query(cluster, "SELECT pg_try_advisory_lock(2)"),
                   description="a majority")
        assert cluster.query_value("SELECT count(*) FROM notes") == 5 * (ROW_COUNT + 1)
