"""A write that reaches its shard after another session has taken its table or advisory locks."""

import contextlib
import time

import pytest

from background_session import open_sessions
from harness import manage_clusters, wait_until
from node_proxy import NodeProxy
from schema_scripts import drop_all_objects

INSERT = f"INSERT INTO events VALUES (2, '{'x' * 500}')"
SWAP = ("BEGIN; ALTER TABLE events RENAME TO old_events; "
        "ALTER TABLE new_events RENAME TO events; COMMIT")
# The statements of a migration, and a query for the rows that it has missed.
MIGRATIONS = {
    "rotation": ([SWAP, "INSERT INTO archive SELECT * FROM old_events"],
                 "SELECT k FROM old_events EXCEPT SELECT k FROM archive"),
    "backfill": (["ALTER TABLE events ADD m int", "ALTER TABLE events ALTER m SET DEFAULT 0",
                  "UPDATE events SET m = k WHERE m IS NULL"],
                 "SELECT k FROM events WHERE m IS NULL"),
    "default": (["ALTER TABLE events ALTER at SET DEFAULT now()",
                 "UPDATE events SET at = now() WHERE at IS NULL"],
                "SELECT k FROM events WHERE at IS NULL"),
}
# Enough for a released request to reach its shard. Too short a time can only hide a failure.
DELIVERY_TIME_S = 0.3


class ProxiedCluster:
    """`writer_name` is a coordinator whose requests to workers can be delayed."""

    def __init__(self, cluster, proxies):
        self.cluster = cluster
        self.proxies = proxies
        self.primary_name = cluster.get_primary_name()
        self.writer_name = min(set(cluster.get_node_names("coordinator")) - {self.primary_name})

    def query(self, sql):
        return self.cluster.query(sql, coordinator=self.primary_name)

    def create_table(self, name, shard_count=1):
        """Returns the name of the leader of its last shard."""
        self.query(f"CREATE TABLE {name} (k int, note text, at timestamptz); "
                   f"SELECT create_distributed_table('{name}', 'k', shard_count => {shard_count}, "
                   "colocate_with => 'none')")
        return self.query("SELECT node_name FROM kintsugi.placements WHERE is_leader "
                          "ORDER BY shard_id DESC LIMIT 1")[0][0]

    def create_event_tables(self, shard_count=1):
        for name in "archive", "new_events":
            self.create_table(name)
        return self.create_table("events", shard_count)

    def open_writer(self):
        return open_sessions(self.cluster, 1, self.writer_name)

    @contextlib.contextmanager
    def block_requests(self, coordinator_names, worker_names=None):
        for name in self.proxies if worker_names is None else worker_names:
            self.proxies[name].blocked_names.update(coordinator_names)
        try:
            yield
        finally:
            for proxy in self.proxies.values():
                proxy.blocked_names.clear()
        time.sleep(DELIVERY_TIME_S)

    @contextlib.contextmanager
    def delay_statement(self, writer, sql, fault, worker_names=None):
        """Yields the future of `sql`, which loses its locks by a "pause" or a "cancel"."""
        try:
            with self.block_requests([self.writer_name], worker_names):
                future = writer.start_statement(sql)
                if fault == "pause":
                    self.cluster.pause(self.writer_name)
                else:
                    writer.connection.cancel()
                    future.result(20)
                yield future
        finally:
            self.cluster.resume(self.writer_name)
        future.result(100)


@pytest.fixture(scope="module")
def cluster_and_proxies():
    with manage_clusters() as start_cluster, contextlib.ExitStack() as stack:
        cluster = start_cluster(workers=2, racks=2, session_lease_ms=1500, balance_leaders=False)
        proxies = {name: stack.enter_context(contextlib.closing(NodeProxy(cluster, name)))
                   for name in cluster.get_node_names("worker")}
        cluster.wait_for_redundancy()
        yield cluster, proxies


@pytest.fixture
def proxied(cluster_and_proxies):
    yield ProxiedCluster(*cluster_and_proxies)
    drop_all_objects(cluster_and_proxies[0])


def check_migration(proxied, delayed_statement, migration):
    """Returns the outcome of the delayed statement."""
    statements, missed_rows_query = MIGRATIONS[migration]
    with delayed_statement as future:
        for sql in statements:
            proxied.query(sql)
    assert proxied.query(missed_rows_query) == []
    return future.result()


@pytest.mark.parametrize("fault, migration, shard_count", [
    ("pause", "rotation", 1), ("pause", "backfill", 32), ("cancel", "rotation", 1),
    ("pause", "default", 1)])
def test_no_delayed_write_follows_a_migration(proxied, fault, migration, shard_count):
    proxied.create_event_tables(shard_count)
    with proxied.open_writer() as (writer,):
        # With 32 shards, the delayed write is the first of its shard.
        writer.execute("INSERT INTO events VALUES (1)")
        writer.execute("SELECT count(*) FROM events")
        outcome = check_migration(
            proxied, proxied.delay_statement(writer, INSERT, fault), migration)
    if fault == "pause":
        assert outcome == "INSERT 0 1"
        assert proxied.query("SELECT count(*) FROM events WHERE k = 2") == [(1,)]


@pytest.mark.parametrize("fault", ["pause", "cancel"])
def test_no_delayed_decision_of_another_group_follows_a_migration(proxied, fault):
    events_leader = proxied.create_event_tables()
    leaders = {name: proxied.create_table(name) for name in ("a", "b", "c")}
    deciding_table = min(leaders, key=lambda name: leaders[name] == events_leader)
    with proxied.open_writer() as (writer,):
        # The participant with the fewest bytes decides.
        writer.execute(f"BEGIN; INSERT INTO {deciding_table} VALUES (2); {INSERT}")
        commit = proxied.delay_statement(writer, "COMMIT", fault, [leaders[deciding_table]])
        check_migration(proxied, commit, "rotation")


def test_no_delayed_read_sees_later_changes_of_a_renamed_table(proxied):
    proxied.create_event_tables()
    with proxied.open_writer() as (reader,):
        reader.execute("INSERT INTO events VALUES (1); INSERT INTO new_events VALUES (1)")
        with proxied.delay_statement(reader, "SELECT k FROM events WHERE k = 1", "pause") as read:
            proxied.query(SWAP)
            proxied.query("DELETE FROM old_events")
    assert read.result() == [(1,)]


def test_no_running_write_follows_a_migration(proxied):
    proxied.create_event_tables()
    slow_insert = ("INSERT INTO events SELECT k, (SELECT count(*) FROM generate_series(k, {}) i "
                   "WHERE i % 7 = k)::text FROM events WHERE k = 1 AND note IS NULL")
    proxied.query("INSERT INTO events VALUES (1)")
    start_time = time.monotonic()
    proxied.query(slow_insert.format(5_000_000))
    # It outlasts the lease, and ends before the worker disconnects the paused coordinator.
    sql = slow_insert.format(int(5_000_000 * 3.5 / (time.monotonic() - start_time)))
    with proxied.open_writer() as (writer,):
        with proxied.delay_statement(writer, sql, "pause", worker_names=[]):
            proxied.query(SWAP)
            row_count = proxied.query("SELECT count(*) FROM old_events")
    assert proxied.query("SELECT count(*) FROM old_events") == row_count
    proxied.cluster.assert_placements_match()


def test_no_delayed_write_follows_the_next_holder_of_an_advisory_lock(proxied):
    proxied.create_table("events")
    with proxied.open_writer() as (writer,):
        writer.execute("INSERT INTO events VALUES (1)")
        writer.execute("SELECT pg_advisory_lock(1)")
        with proxied.delay_statement(writer, "UPDATE events SET note = 'old' WHERE k = 1", "pause"):
            proxied.query("SELECT pg_advisory_lock(1); UPDATE events SET note = 'new' WHERE k = 1")
    assert proxied.query("SELECT note FROM events") == [("new",)]


def test_no_delayed_expiry_follows_a_change_of_its_rule(proxied):
    proxied.create_table("events", 6)
    proxied.query("INSERT INTO events SELECT k, '', now() - interval '1 day' "
                  "FROM generate_series(1, 50000) k")
    proxied.query("ALTER TABLE events SET (expire_column = 'at', expire_after = '10 seconds')")
    wait_until(lambda: proxied.query("SELECT count(*) < 49900 FROM events")[0][0])
    other_names = set(proxied.cluster.get_node_names("coordinator")) - {proxied.primary_name}
    with proxied.block_requests(other_names):
        time.sleep(DELIVERY_TIME_S)
        proxied.query("ALTER TABLE events SET (expire_after = '10 years')")
        row_count = proxied.query("SELECT count(*) FROM events")
    assert proxied.query("SELECT count(*) FROM events") == row_count
