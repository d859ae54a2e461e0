"""Open bugs of slow machines."""

import pytest

from accounts import create_accounts
from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from routed_cluster import run_routed_cluster
from routed_network import LinkConditions, can_create_network, list_links
from test_failure_detection import wait_for_heartbeats


@pytest.mark.skipif(not can_create_network(), reason="needs network namespaces")
@mark_open_bug("slow-machine-loses-placements")
def test_a_very_slow_worker_keeps_its_placements_until_they_are_replaced():
    with run_routed_cluster(repair_grace_ms=60000) as cluster:
        create_accounts(cluster, account_count=200, shard_count=24)
        cluster.wait_for_redundancy()
        wait_for_heartbeats(cluster)
        links = list_links(["worker-1"], cluster.get_node_names(), is_one_way=True)
        with cluster.network.apply_conditions(links, LinkConditions(delay_ms=120)):
            try:
                shard_ids = wait_until(lambda: cluster.query(
                    "SELECT shard_id FROM kintsugi.shards "
                    "WHERE active_placement_count < placement_count"), timeout=10)
            except TimeoutError:
                shard_ids = []
    expect_fixed(not shard_ids, f"the shards {shard_ids} lack a placement")
