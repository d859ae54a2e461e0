"""A node that is paused briefly causes no outdated answer."""

import signal

import psycopg
import pytest

from harness import wait_until
from process_status import is_stopped
from test_shard_files import create_shard, list_active_nodes, start_pair


def test_a_lagging_coordinator_truncates_the_first_rows_of_a_table(start_cluster):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=20000)
    primary = cluster.get_primary_name()
    lagging = min(set(cluster.get_node_names("coordinator")) - {primary})
    with cluster.connect(primary) as writer, cluster.connect(lagging) as reloader:
        for table in (f"items_{index}" for index in range(20)):
            writer.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
            cluster.pause(lagging)
            writer.execute(f"INSERT INTO {table} VALUES (1)")
            reloader.pgconn.send_query(
                f"BEGIN; TRUNCATE {table}; INSERT INTO {table} VALUES (2); COMMIT".encode())
            cluster.resume(lagging)
            assert [result.error_message for result in iter(reloader.pgconn.get_result, None)
                    if result.error_message] == []
            assert writer.execute(f"SELECT id FROM {table}").fetchall() == [(2,)]


def test_a_leader_has_no_read_lease_from_a_follower_that_would_not_wait_for_it(start_cluster):
    cluster = start_pair(start_cluster, failure_timeout_ms=30000, read_proof="lease")
    shard_id, leader, follower = create_shard(cluster, row_count=1)
    cluster.terminate(follower)
    cluster.start_node(follower, read_proof="parallel_confirmation")
    cluster.query("UPDATE items SET amount = 2")
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [leader, follower])
    read = "SELECT amount FROM items WHERE id = 1"
    with cluster.connect() as reader, cluster.connect(options="-c statement_timeout=200") as probe:
        for _ in range(5):
            for _ in range(50):
                reader.execute(read)
            # Cluster.pause polls at a longer interval than a lease lasts.
            [pid] = cluster.send_signal(signal.SIGSTOP, follower)
            while not is_stopped(pid):
                pass
            with pytest.raises(psycopg.errors.QueryCanceled):
                probe.execute(read)
            cluster.resume(follower)
