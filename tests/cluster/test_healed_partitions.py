"""Leadership and placements return to a worker only over connections that work."""

import contextlib
import time

import pytest

from accounts import add_to_balance, create_accounts
from harness import wait_until
from node_proxy import NodeProxy
from single_shard import Repeater

ACCOUNT_COUNT = 20


@pytest.fixture
def proxied_cluster(start_cluster):
    """Returns a cluster in which worker-2 leads shards, and the proxy in front of that worker."""
    cluster = start_cluster(workers=2, racks=2)
    with contextlib.closing(NodeProxy(cluster, "worker-2")) as proxy:
        cluster.wait_for_redundancy()
        create_accounts(cluster, ACCOUNT_COUNT, shard_count=4)
        assert count_led_shards(cluster) > 0
        yield cluster, proxy


def count_led_shards(cluster):
    return cluster.query_value(
        "SELECT count(*) FROM kintsugi.placements WHERE node_name = 'worker-2' AND is_leader")


def write_every_shard(connection):
    for account_id in range(1, ACCOUNT_COUNT + 1):
        add_to_balance(connection, account_id, 1)


def pause_until_failover(cluster):
    cluster.pause("worker-2")
    wait_until(lambda: count_led_shards(cluster) == 0 and
               cluster.get_metrics(cluster.get_primary_name())["kintsugi_workers_down"] == 1)


def test_leadership_does_not_return_over_connections_in_backoff(proxied_cluster):
    cluster, proxy = proxied_cluster
    with Repeater(cluster, write_every_shard) as writer:
        writer.wait_for_successes(2)
        pause_until_failover(cluster)
        proxy.stall_open_connections()
        writer.wait_for_successes(2)
        writer.longest_wait = 0
        cluster.resume("worker-2")
        wait_until(lambda: count_led_shards(cluster) >= 2)
        writer.wait_for_successes(2)
    assert writer.longest_wait < 2


def test_a_worker_that_a_coordinator_cannot_reach_follows_but_does_not_lead(proxied_cluster):
    cluster, proxy = proxied_cluster
    pause_until_failover(cluster)
    proxy.blocked_names = {"coordinator-2"}
    cluster.resume("worker-2")
    cluster.wait_for_redundancy()
    # Leaders are balanced a second after the last repair.
    time.sleep(3)
    assert count_led_shards(cluster) == 0
    with cluster.connect("coordinator-2") as connection:
        write_every_shard(connection)
    proxy.blocked_names = set()
    wait_until(lambda: count_led_shards(cluster) >= 2)
