"""Open bugs after a failover."""

import contextlib

import psycopg

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from test_open_outages import does_succeed
from test_page_recovery import wait_for_checkpoint
from test_shard_files import SUM_QUERY, create_shard, flip_bit, list_active_nodes, start_pair


@mark_open_bug("handover-after-mass-write")
def test_a_new_leader_serves_an_unchanged_row_right_after_a_mass_write(start_cluster):
    cluster = start_pair(start_cluster, failure_timeout_ms=20000)
    shard_id, leader, follower = create_shard(cluster, row_count=1)
    cluster.query("CREATE INDEX ON items (md5(id::text))")
    cluster.query("INSERT INTO items SELECT generate_series(2, 500000)")
    cluster.kill(leader)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [follower], description="a failover")
    with cluster.connect(options="-c statement_timeout=300") as connection:
        try:
            assert connection.execute("SELECT amount FROM items WHERE id = 1").fetchall() == [(1,)]
        except psycopg.errors.QueryCanceled:
            expect_fixed(False, "the read waits for the replay")


@mark_open_bug("damaged-page-beside-absent-peer")
def test_a_damaged_page_does_not_stop_a_shard_whose_peer_fails(start_cluster):
    cluster = start_pair(start_cluster, coordinators=1, workers=3, racks=3,
                         cache_size_bytes=1 << 20, failure_timeout_ms=20000)
    shard_id, leader, follower = create_shard(cluster)
    flip_bit(wait_for_checkpoint(cluster, leader, shard_id), page_number=10)
    cluster.pause(follower)
    with cluster.connect(options="-c statement_timeout=1s") as connection:
        with contextlib.suppress(psycopg.Error):
            connection.execute(SUM_QUERY)
    cluster.kill(follower)
    expect_fixed(does_succeed(cluster, "SELECT amount FROM items WHERE id = 6000"),
                 "an intact row is not served")
