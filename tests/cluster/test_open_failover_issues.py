"""Open bugs after a failover."""

import contextlib

import psycopg

from accounts import create_accounts, get_placement_nodes
from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from test_open_outages import does_hold_soon, does_succeed
from test_page_recovery import wait_for_checkpoint
from test_prepared_transactions import find_accounts_on_disjoint_workers, kill_after_prepare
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


@mark_open_bug("waits-that-protect-data")
def test_a_prepared_key_is_writable_without_its_deciding_shard(start_cluster):
    cluster = start_cluster(balance_leaders=False)
    create_accounts(cluster, account_count=100, shard_count=12)
    locked_id, written_id = find_accounts_on_disjoint_workers(cluster)
    primary = kill_after_prepare(cluster, get_placement_nodes(cluster, locked_id), locked_id,
                                 written_id)
    update = f"UPDATE accounts SET balance = 0 WHERE id = {written_id}"
    expect_fixed(does_succeed(cluster, update, primary), "the key waits for the deciding shard")


@mark_open_bug("waits-that-protect-data")
def test_nextval_does_not_wait_for_one_worker_after_a_declared_loss(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.query("CREATE SEQUENCE numbers; SELECT nextval('numbers')")
    cluster.kill("coordinator-1", "coordinator-2", "coordinator-3", "worker-3")
    cluster.start_node("coordinator-1", "coordinator-2", lost_coordinator="coordinator-3")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
    expect_fixed(does_hold_soon(lambda: does_succeed(cluster, "SELECT nextval('numbers')")),
                 "nextval waits for worker-3")
