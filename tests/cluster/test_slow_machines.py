"""Slow machines and lossy links cost neither placements nor copies."""

import collections
import random
import time
from pathlib import Path

import pytest

from accounts import add_to_balance, create_accounts
from harness import wait_until
from routed_cluster import run_routed_cluster
from routed_network import LinkConditions, can_create_network, list_links
from single_shard import Repeater
from test_failure_detection import wait_for_heartbeats
from test_placement_choice import count_active_placements
from test_shard_files import SUM_QUERY, create_shard, list_active_nodes
from test_witnesses import wait_for_takeover

pytestmark = pytest.mark.skipif(not can_create_network(), reason="needs network namespaces")

ACCOUNT_COUNT = 200


@pytest.fixture(name="cluster")
def start_routed_cluster(request):
    with run_routed_cluster(**getattr(request, "param", {})) as cluster:
        create_accounts(cluster, account_count=ACCOUNT_COUNT, shard_count=24)
        cluster.wait_for_redundancy()
        wait_for_heartbeats(cluster)
        yield cluster


def write_account(connection):
    add_to_balance(connection, random.randint(1, ACCOUNT_COUNT), 1)


def assert_never_holds(condition, seconds):
    with pytest.raises(TimeoutError):
        wait_until(condition, timeout=seconds)


def test_packet_loss_on_all_links_removes_no_worker_and_no_primary(cluster):
    names = cluster.get_node_names()

    # A busy test machine may cause other symptoms. The loss is unusual until its mean is known.
    def has_acted_on_loss():
        poll_times.append(time.monotonic())
        lines = [line for node in cluster.nodes
                 for line in Path(node["log_file"]).read_text().splitlines()
                 if "PACKET_LOSS" in line]
        return sum("level=warning" in line for line in lines) > 2 or len(lines) > 10

    def list_roles():
        return cluster.get_primary_name(), cluster.query(
            "SELECT shard_id, node_name FROM kintsugi.placements "
            "WHERE state = 'active' AND shard_id > 1 ORDER BY 1, 2")

    def count_stalls():
        return sum(Path(node["log_file"]).read_text().count("symptom=STALL")
                   for node in cluster.nodes)

    poll_times, roles, stall_count = [], list_roles(), count_stalls()
    with cluster.network.apply_conditions(
            list_links(names, names), LinkConditions(tcp_loss_percent=1, udp_loss_percent=1)):
        assert_never_holds(has_acted_on_loss, 10)
    # A pause of the test machine or of its disk is another fault, which may change roles.
    has_paused = (max(end - start for start, end in zip(poll_times, poll_times[1:])) > 0.3
                  or count_stalls() > stall_count)
    assert has_paused or list_roles() == roles


@pytest.mark.parametrize("cluster", [{"repair_grace_ms": 60000}], indirect=True)
def test_a_slow_worker_follows_the_log_and_rejoins_without_a_copy(cluster):
    links = list_links(["worker-1"], cluster.get_node_names(), is_one_way=True)

    def list_targets():
        return {name for name, in cluster.query(
            "SELECT target_node_name FROM kintsugi.repairs WHERE shard_id IN (SELECT shard_id FROM "
            "kintsugi.placements WHERE node_name = 'worker-1' AND state = 'inactive') "
            "AND phase = 'catch_up'")}

    with Repeater(cluster, write_account) as writer:
        with cluster.network.apply_conditions(links, LinkConditions(delay_ms=120)):
            wait_until(lambda: list_targets() == {"worker-1"}, description="the catch-ups")
            time.sleep(3)
            copies = cluster.query("SELECT * FROM kintsugi.repairs WHERE bytes_copied > 0")
        cluster.wait_for_redundancy()
        writer.wait_for_successes()
    assert count_active_placements(cluster, "worker-1") > 0
    cluster.assert_placements_match()
    assert copies == []


def test_small_shards_do_not_wait_for_a_worker_that_stays_slow(cluster):
    links = list_links(["worker-1"], cluster.get_node_names(), is_one_way=True)
    with cluster.network.apply_conditions(links, LinkConditions(delay_ms=120)):
        wait_until(lambda: count_active_placements(cluster, "worker-1") == 0)
        cluster.wait_for_redundancy()
        assert not any("stays slow" in Path(node["log_file"]).read_text() for node in cluster.nodes)


@pytest.mark.parametrize("cluster", [{"workers": 8, "racks": 8, "repair_grace_ms": 600000}],
                         indirect=True)
def test_a_slow_former_placement_replaces_a_silent_sole_one(cluster):
    cluster.query("SELECT kintsugi.pause_repairs()")
    links = list_links(["worker-1"], cluster.get_node_names(), is_one_way=True)
    with cluster.network.apply_conditions(links, LinkConditions(delay_ms=120)):
        wait_until(lambda: any('"suspicion is confirmed" worker=worker-1' in
                               Path(node["log_file"]).read_text() for node in cluster.nodes))
        wait_until(lambda: count_active_placements(cluster, "worker-1") == 0)
        cluster.query("UPDATE accounts SET balance = 7")
        sole_name = cluster.query_value(
            "SELECT min(node_name) FROM kintsugi.placements WHERE state = 'active' AND shard_id IN "
            "(SELECT shard_id FROM kintsugi.placements WHERE node_name = 'worker-1')")
        cluster.pause(sole_name)
        wait_until(lambda: count_active_placements(cluster, sole_name) == 0, timeout=20,
                   description="the takeovers")
        assert cluster.query_value("SELECT sum(balance) FROM accounts") == 7 * ACCOUNT_COUNT


def count_single_rack_shards(cluster):
    """Counts the shards whose new writes go to only one rack."""
    racks = dict(cluster.query("SELECT node_name, rack FROM kintsugi.nodes"))
    shard_racks = collections.defaultdict(set)
    for shard_id, name in cluster.query(
            "SELECT shard_id, node_name FROM kintsugi.placements WHERE state = 'active' "
            "UNION ALL SELECT shard_id, node_name FROM kintsugi.witnesses"):
        shard_racks[shard_id].add(racks[name])
    return sum(len(names) == 1 for names in shard_racks.values())


@pytest.mark.parametrize("cluster", [{"workers": 6, "racks": 3}, {"workers": 4, "racks": 2}],
                         indirect=True, ids=["three racks", "two racks"])
def test_a_slow_worker_loses_its_placements_to_witnesses_in_other_racks(cluster):
    cluster.query("SELECT kintsugi.pause_repairs()")
    links = list_links(["worker-1"], cluster.get_node_names(), is_one_way=True)
    with cluster.network.apply_conditions(links, LinkConditions(delay_ms=120)):
        wait_until(lambda: count_active_placements(cluster, "worker-1") == 0)
        cluster.query("UPDATE accounts SET balance = 7")
        assert count_single_rack_shards(cluster) == 0


@pytest.mark.parametrize("cluster", [{"workers": 3, "racks": 2}], indirect=True)
def test_a_slow_worker_keeps_its_placements_if_only_one_other_rack_is_left(cluster):
    links = list_links(["worker-2"], cluster.get_node_names(), is_one_way=True)
    with cluster.network.apply_conditions(links, LinkConditions(delay_ms=120)):
        assert_never_holds(lambda: count_single_rack_shards(cluster), 8)
        cluster.query("UPDATE accounts SET balance = 7")


def test_a_former_placement_replaces_a_leader_that_reaches_no_witness():
    with run_routed_cluster(balance_leaders=False) as cluster:
        shard_id, leader, former = create_shard(cluster, row_count=1)
        cluster.query("UPDATE items SET amount = 2")
        cluster.query("SELECT kintsugi.pause_repairs()")
        cluster.kill(former)
        wait_for_takeover(cluster, shard_id, leader)
        cluster.start_node(former)
        links = list_links([leader], cluster.get_node_names("worker"))
        with cluster.network.apply_conditions(links, LinkConditions(tcp_loss_percent=100)):
            cluster.query("UPDATE items SET amount = amount + 1 WHERE id = 1")
            assert list_active_nodes(cluster, shard_id) == [former]
        assert cluster.query_value(SUM_QUERY) == 3


def test_a_distant_sole_placement_is_repaired():
    with run_routed_cluster(1, 3, 3, balance_leaders=False, use_witnesses=False) as cluster:
        cluster.query("CREATE TABLE notes (id int); INSERT INTO notes VALUES (1)")
        cluster.wait_for_redundancy()
        (leader,), (follower,) = cluster.query(
            "SELECT node_name FROM kintsugi.placements ORDER BY is_leader DESC")
        target, = set(cluster.get_node_names("worker")) - {leader, follower}
        with cluster.network.apply_conditions(list_links([leader], [target]),
                                              LinkConditions(delay_ms=400)):
            cluster.kill(follower)
            wait_until(lambda: cluster.query(
                "SELECT 1 FROM kintsugi.repairs WHERE phase = 'done' AND target_node_name = %s",
                [target]), description="a repair")
