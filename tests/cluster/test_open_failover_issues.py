"""Open bugs after a failover or a recovery of the metadata."""

import psycopg

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from test_metadata_loss import lose_metadata, try_query
from test_shard_files import create_shard, list_active_nodes, start_pair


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


@mark_open_bug("lost-widening-serves-invalid-values")
def test_a_value_of_a_lost_wider_type_is_not_served(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, amount int)")
    lose_metadata(cluster, "ALTER TABLE items ALTER amount TYPE bigint",
                  "INSERT INTO items VALUES (1, 4294967303)")
    rows = try_query(cluster, "SELECT amount, pg_typeof(amount)::text FROM items")
    expect_fixed(rows != [(4294967303, "integer")], "an integer has over 32 bits")
