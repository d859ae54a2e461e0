"""A copy keeps its progress through a change of primary and through broken connections."""

import contextlib
from pathlib import Path

import pytest

from accounts import get_placement_nodes
from harness import wait_until
from node_proxy import NodeProxy
from single_shard import (SLOW_REPAIR, Repeater, assert_incremented_once_per_write,
                          create_one_shard, increment_balance, start_repair)

# What was in flight is sent again. A restart in the middle would send half of the image again.
MAX_RESENT_SHARE = 0.3


def wait_for_half_of_copy(cluster):
    wait_until(lambda: cluster.query("SELECT 1 FROM kintsugi.repairs WHERE phase = 'copy' "
                                     "AND bytes_copied * 2 > bytes_total"))


def assert_copied_once(cluster, source):
    [(phase, size_bytes)] = cluster.query(
        "SELECT phase, bytes_copied FROM kintsugi.repairs WHERE shard_id = 2")
    sent_bytes = cluster.get_metrics(source)["kintsugi_repair_sent_bytes_total"]
    assert phase == "done"
    assert 0 < size_bytes <= sent_bytes < (1 + MAX_RESENT_SHARE) * size_bytes


@pytest.mark.parametrize("fault", ["kill", "terminate"])
def test_the_next_primary_takes_over_a_copy_and_its_locks(start_cluster, fault):
    cluster = start_cluster(workers=3, **SLOW_REPAIR)
    shard_id = create_one_shard(cluster, padding_row_count=6000)
    source = get_placement_nodes(cluster, 1)[0]
    primary = cluster.get_primary_name()
    survivor = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    with Repeater(cluster, increment_balance, survivor) as writer:
        follower, _ = start_repair(cluster, shard_id)
        wait_for_half_of_copy(cluster)
        cluster.query("SELECT kintsugi.set_repair_bandwidth(65536)")
        getattr(cluster, fault)(primary)
        wait_until(lambda: cluster.get_primary_name(survivor) != primary)
        assert cluster.query("SELECT DISTINCT owner_node_name FROM kintsugi.locks",
                             coordinator=survivor) == [(cluster.get_primary_name(survivor),)]
        cluster.start_node(primary)
        cluster.query("SELECT kintsugi.set_repair_bandwidth(0)")
        cluster.wait_for_redundancy(follower)
    assert_copied_once(cluster, source)
    assert_incremented_once_per_write(cluster, writer)


@pytest.mark.parametrize("fault", ["close_open_connections", "stall_open_connections"])
def test_a_copy_resumes_on_a_new_connection(start_cluster, fault):
    cluster = start_cluster(workers=3, **SLOW_REPAIR)
    shard_id = create_one_shard(cluster, padding_row_count=5000)
    source, follower = get_placement_nodes(cluster, 1)
    [target] = set(cluster.get_node_names("worker")) - {source, follower}
    with contextlib.closing(NodeProxy(cluster, target)) as proxy:
        with Repeater(cluster, increment_balance) as writer:
            cluster.wait_for_redundancy()
            start_repair(cluster, shard_id)
            wait_for_half_of_copy(cluster)
            getattr(proxy, fault)()
            cluster.wait_for_redundancy(follower)
        log = Path(cluster.get_node(source)["log_file"]).read_text()
        assert "a copy lost its connection" in log
        assert_copied_once(cluster, source)
        assert_incremented_once_per_write(cluster, writer)
