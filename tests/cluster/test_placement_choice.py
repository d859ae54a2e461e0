"""Where the primary puts placements after workers fail or join."""

import time
from collections import Counter, defaultdict
from contextlib import closing

from psycopg.pq import DiagnosticField

from harness import wait_until
from node_proxy import NodeProxy


def count_active_placements(cluster, name):
    return cluster.query_value("SELECT count(*) FROM kintsugi.placements "
                               "WHERE node_name = %s AND state = 'active'", [name])


def create_items(cluster, shard_count):
    cluster.query("CREATE TABLE items (id integer PRIMARY KEY)")
    cluster.query(f"SELECT create_distributed_table('items', 'id', shard_count => {shard_count})")
    cluster.query("INSERT INTO items SELECT generate_series(1, 1000)")


def test_a_flapping_worker_causes_no_rebuild(start_cluster):
    cluster = start_cluster(workers=6, repair_grace_ms=10000)
    create_items(cluster, 12)
    for _ in range(3):
        cluster.pause("worker-1")
        wait_until(lambda: count_active_placements(cluster, "worker-1") == 0)
        wait_until(lambda: cluster.query("SELECT 1 FROM kintsugi.nodes WHERE NOT is_up"))
        cluster.resume("worker-1")
        cluster.wait_for_redundancy()
    assert cluster.query("SELECT shard_id FROM kintsugi.repairs WHERE bytes_copied > 0") == []
    assert cluster.query_value("SELECT count(*) FROM items") == 1000


def test_rebalancing_onto_a_new_rack_evens_out_its_repair_sources(start_cluster):
    cluster = start_cluster(workers=8, racks=2)
    create_items(cluster, 240)
    for _ in range(4):
        cluster.add_worker("rack-3")
    cluster.query("SELECT kintsugi.rebalance()")

    shards = defaultdict(list)
    for shard_id, *placement in cluster.query(
            "SELECT shard_id, node_name, nodes.rack FROM kintsugi.placements "
            "JOIN kintsugi.nodes USING (node_name) WHERE placements.state = 'active'"):
        shards[shard_id].append(placement)
    copy_counts = Counter((source, lost_rack) for pair in shards.values()
                          for (source, _), (_, lost_rack) in [pair, pair[::-1]])
    assert max(copy_counts.values()) <= 24, "the mean is 20"


def test_rebalance_fills_a_new_worker_of_the_larger_rack(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    names = ["worker-2", cluster.add_worker("rack-2"), cluster.add_worker("rack-2")]
    create_items(cluster, 48)
    names.append(cluster.add_worker("rack-2"))
    cluster.query("SELECT kintsugi.rebalance()")
    counts = [count_active_placements(cluster, name) for name in names]
    assert max(counts) - min(counts) <= 1, counts


def test_placement_that_is_rebuilt_in_the_rack_of_its_peer_moves_on(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3, racks=2)
    create_items(cluster, 1)
    shard_id = cluster.query_value("SELECT max(shard_id) FROM kintsugi.shards")
    time.sleep(3)  # The check that follows the arrival of the workers must be over.
    cluster.query("SELECT kintsugi.deactivate_placement(%s, 'worker-2')", [shard_id])
    cluster.wait_for_redundancy()
    wait_until(lambda: cluster.query_value(
        "SELECT count(*) FROM kintsugi.placements "
        "WHERE shard_id = %s AND node_name = 'worker-2' AND state = 'active'", [shard_id]) == 1)


def test_drain_ends_although_one_coordinator_cannot_reach_a_target(start_cluster):
    """Some shards must move to worker-3, and some have it as the follower of the drained leader."""
    cluster = start_cluster(workers=3)
    proxy = NodeProxy(cluster, "worker-3")
    cluster.wait_for_redundancy()
    create_items(cluster, 6)
    primary = cluster.get_primary_name()
    isolated = min(set(cluster.get_node_names("coordinator")) - {primary})
    proxy.blocked_names.add(isolated)
    proxy.close_open_connections()
    cluster.query("SELECT kintsugi.drain_worker('worker-1', wait => false)", coordinator=primary)
    wait_until(lambda: count_active_placements(cluster, "worker-1") == 0)
    proxy.blocked_names.clear()
    assert cluster.query("SELECT count(*) FROM items", coordinator=isolated) == [(1000,)]


def test_concurrent_drains_leave_two_workers(start_cluster):
    cluster = start_cluster(workers=3)
    create_items(cluster, 1)
    with closing(cluster.connect(0)) as first, closing(cluster.connect(1)) as second:
        for number, connection in enumerate((first, second), 1):
            connection.pgconn.send_query(
                b"SELECT kintsugi.drain_worker('worker-%d', wait => false)" % number)
        sqlstates = {connection.pgconn.get_result().error_field(DiagnosticField.SQLSTATE)
                     for connection in (first, second)}
    assert sqlstates == {None, b"53000"}
    assert cluster.query_value(
        "SELECT count(*) FROM kintsugi.nodes WHERE membership = 'draining'") == 1
