"""The administration functions, and the procedures of docs/operations.md and recovery.md."""

import collections
import re
import shutil
import time
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from counter_load import CounterLoad, create_counters, read_counters
from harness import REPOSITORY, wait_until

OPEN_PHASES = "('queued', 'copy', 'catch_up', 'cutover')"


def find_shard(cluster, counter_id=1):
    return cluster.query_value("SELECT get_shard_id_for_distribution_column('counters', %s)",
                               [counter_id])


def get_active_nodes(cluster, shard_id, coordinator=0):
    """Returns the shard's leader and then its follower."""
    return [name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s AND state = 'active' "
        "ORDER BY is_leader DESC", [shard_id], coordinator)]


def count_by_worker(cluster, condition="true"):
    counts = {name: 0 for name, in cluster.query(
        "SELECT node_name FROM kintsugi.nodes WHERE role = 'worker' AND is_up")}
    counts.update(cluster.query("SELECT node_name, count(*) FROM kintsugi.placements "
                                f"WHERE state = 'active' AND {condition} GROUP BY node_name"))
    return counts


def get_spread(counts):
    return max(counts.values()) - min(counts.values())


def count_shards_within_one_rack(cluster):
    racks = collections.defaultdict(set)
    for shard_id, rack in cluster.query("SELECT shard_id, rack FROM kintsugi.placements JOIN "
                                        "kintsugi.nodes USING (node_name) WHERE state = 'active'"):
        racks[shard_id].add(rack)
    return sum(len(names) < 2 for names in racks.values())


def count_repairs(cluster, condition):
    return cluster.query_value(f"SELECT count(*) FROM kintsugi.repairs WHERE {condition}")


def wipe_node(cluster, name):
    cluster.kill(name)
    shutil.rmtree(cluster.get_node(name)["data_directory"])


def test_load_checker_notices_a_lost_increment(cluster):
    create_counters(cluster)
    with pytest.raises(AssertionError), CounterLoad(cluster):
        cluster.query("UPDATE counters SET value = 0 WHERE id = %s", [min(read_counters(cluster))])


@pytest.mark.sanitizers
@pytest.mark.parametrize("role_index", [0, 1], ids=["leader", "follower"])
def test_deactivated_placement_is_repaired_on_request(start_cluster, role_index):
    cluster = start_cluster(repair_grace_ms=600000)
    create_counters(cluster)
    shard_id = find_shard(cluster)
    nodes = get_active_nodes(cluster, shard_id)
    victim, survivor = nodes[role_index], nodes[1 - role_index]
    target = next(name for name in cluster.get_node_names("worker") if name not in nodes)
    with CounterLoad(cluster) as load:
        with pytest.raises(errors.UndefinedObject):
            cluster.query("SELECT kintsugi.deactivate_placement(%s, %s)", [shard_id, target])
        cluster.query("SELECT kintsugi.deactivate_placement(%s, %s)", [shard_id, victim])
        assert get_active_nodes(cluster, shard_id, coordinator=2) == [survivor]
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="last active"):
            cluster.query("SELECT kintsugi.deactivate_placement(%s, %s)", [shard_id, survivor])
        load.wait_for_writes()
        cluster.query("SELECT kintsugi.repair_placement(%s, %s)", [shard_id, target], coordinator=1)
        assert set(get_active_nodes(cluster, shard_id, coordinator=2)) == {survivor, target}
    assert cluster.query_value(
        "SELECT count(*) FROM kintsugi.verify_placements() WHERE NOT is_consistent") == 0


def test_functions_refuse_bad_arguments_and_ordinary_roles(cluster):
    for call, error in [("deactivate_placement(999, 'worker-1')", errors.UndefinedObject),
                        ("deactivate_placement(1, 'coordinator-1')", errors.UndefinedObject),
                        ("repair_placement(-1)", errors.UndefinedObject),
                        ("repair_placement(NULL)", errors.NullValueNotAllowed),
                        ("set_repair_concurrency(0)", errors.InvalidParameterValue),
                        ("cancel_repair(5)", errors.ObjectNotInPrerequisiteState),
                        ("declare_coordinator_lost('coordinator-2', true)", errors.ObjectInUse)]:
        with pytest.raises(error):
            cluster.query(f"SELECT kintsugi.{call}")
    cluster.query("CREATE ROLE clerk LOGIN PASSWORD 'clerk'")
    with cluster.connect(user="clerk", password="clerk") as connection:
        for call in ["deactivate_placement(1, 'worker-1')", "repair_placement(1)",
                     "verify_placements()", "pause_repairs()", "drain_worker('worker-1')"]:
            with pytest.raises(errors.InsufficientPrivilege):
                connection.execute(f"SELECT * FROM kintsugi.{call}")


def test_repairs_obey_pause_limits_and_cancel(start_cluster):
    cluster = start_cluster(repair_grace_ms=0)
    create_counters(cluster, shard_count=24, padding_bytes=10000)
    cluster.query("SELECT kintsugi.pause_repairs(), kintsugi.set_repair_concurrency(1), "
                  "kintsugi.set_repair_bandwidth(20000)")
    assert cluster.query("SELECT * FROM kintsugi.get_repair_settings()", coordinator=1) == [
        (True, 20000, 1, False)]
    with CounterLoad(cluster):
        lost_count = len(cluster.query(
            "SELECT kintsugi.deactivate_placement(shard_id, node_name) FROM kintsugi.placements "
            "WHERE NOT is_leader AND shard_id > 1"))
        wait_until(lambda: count_repairs(cluster, "phase = 'queued'") == lost_count == 24)
        time.sleep(0.5)
        assert count_repairs(cluster, "phase <> 'queued'") == 0

        cluster.query("SELECT kintsugi.resume_repairs()")
        time.sleep(1)
        running = cluster.query("SELECT repair_id, source_node_name, target_node_name "
                                "FROM kintsugi.repairs WHERE phase = 'copy'")
        repair_ids, sources, targets = zip(*running)
        assert len(set(sources)) == len(set(targets)) == len(running) > 1
        cluster.query("SELECT kintsugi.cancel_repair(%s)", [repair_ids[0]])
        assert count_repairs(cluster, f"repair_id = {repair_ids[0]} AND phase = 'abandoned'") == 1
        assert count_repairs(cluster, "phase = 'done'") == 0

        cluster.query("SELECT kintsugi.set_repair_bandwidth(0)")
        cluster.wait_for_redundancy(timeout=20)
    cluster.assert_placements_match()


def test_returning_worker_cancels_copies_of_its_shards(start_cluster):
    cluster = start_cluster(repair_grace_ms=100, repair_bytes_per_second=20000)
    create_counters(cluster, padding_bytes=10000)
    cluster.kill("worker-1")
    wait_until(lambda: count_repairs(cluster, "phase = 'copy' AND shard_id > 1"))
    cluster.query("UPDATE counters SET value = 1 WHERE id < 50")
    cluster.start_node("worker-1")
    cluster.wait_for_redundancy(timeout=15)
    assert count_repairs(cluster, "end_reason LIKE '%worker-1 returned%'") > 0
    assert count_repairs(
        cluster, "phase = 'done' AND shard_id > 1 AND target_node_name <> 'worker-1'") == 0
    cluster.assert_placements_match()


def test_lost_rack_is_replaced_and_rebalanced(cluster):
    create_counters(cluster, shard_count=47)
    with CounterLoad(cluster):
        cluster.kill("rack-1")
        cluster.wait_for_redundancy("rack-1")
        wait_until(lambda: get_spread(count_by_worker(cluster, "is_leader")) <= 2,
                   description="even leader counts after the repairs")
        for node in cluster.select_nodes("rack-1"):
            cluster.query("SELECT kintsugi.remove_worker(%s)", [node["name"]])
            cluster.add_worker("rack-4")
        wait_until(lambda: len(count_by_worker(cluster)) == 6)
        cluster.query("SELECT kintsugi.rebalance()")
        assert get_spread(count_by_worker(cluster)) <= 2
        wait_until(lambda: get_spread(count_by_worker(cluster, "is_leader")) <= 2,
                   description="even leader counts after the rebalance")
    assert cluster.query_value("SELECT count(*) FROM kintsugi.nodes WHERE role = 'worker'") == 6
    assert count_shards_within_one_rack(cluster) == 0
    cluster.assert_placements_match()


def test_placements_leave_a_shared_rack_when_another_appears(start_cluster):
    cluster = start_cluster(workers=2, racks=1)
    create_counters(cluster)
    with CounterLoad(cluster):
        wait_until(lambda: count_shards_within_one_rack(cluster) == 13)
        cluster.add_worker("rack-2")
        wait_until(lambda: count_shards_within_one_rack(cluster) == 0)
    cluster.assert_placements_match()


def test_drained_worker_is_removed_without_losing_redundancy(cluster):
    create_counters(cluster, shard_count=24)
    with CounterLoad(cluster):
        with pytest.raises(errors.ObjectInUse):
            cluster.query("SELECT kintsugi.remove_worker('worker-2')")
        cluster.query("SELECT kintsugi.drain_worker('worker-2')")
        assert count_by_worker(cluster)["worker-2"] == 0
        cluster.query("SELECT kintsugi.remove_worker('worker-2')")
    assert count_repairs(cluster, "replaced_node_name IS NULL") == 0
    assert count_shards_within_one_rack(cluster) == 0
    log_file = cluster.directory / "logs" / "worker-2.log"
    wait_until(lambda: "not a member of this cluster" in log_file.read_text())
    cluster.assert_placements_match()


def test_drain_and_rebalance_can_be_cancelled(cluster):
    create_counters(cluster, shard_count=24)
    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.query("SELECT kintsugi.drain_worker('worker-2', wait => false)")
    wait_until(lambda: count_repairs(cluster, "replaced_node_name = 'worker-2'"))
    cluster.query("SELECT kintsugi.undrain_worker('worker-2')")
    cluster.query("SELECT kintsugi.resume_repairs()")
    wait_until(lambda: count_repairs(cluster, f"phase IN {OPEN_PHASES}") == 0)
    assert count_repairs(cluster, "phase = 'done'") == 0

    cluster.query("SELECT kintsugi.pause_repairs()")
    new_worker = cluster.add_worker("rack-4")
    cluster.query("SELECT kintsugi.rebalance(wait => false)")
    wait_until(lambda: count_repairs(cluster, f"target_node_name = '{new_worker}'"))
    cluster.query("SELECT kintsugi.stop_rebalance()")
    assert not cluster.query_value("SELECT is_rebalancing FROM kintsugi.get_repair_settings()")


def test_full_workers_receive_no_shards(start_cluster):
    cluster = start_cluster(min_free_disk_bytes=1 << 60)
    wait_until(lambda: cluster.query_value(
        "SELECT count(free_disk_bytes) FROM kintsugi.nodes") == 6)
    cluster.query("CREATE TABLE items (id int)")
    with pytest.raises(errors.InsufficientResources, match="min_free_disk_bytes"):
        cluster.query("SELECT create_distributed_table('items', 'id')")


@pytest.mark.parametrize("choice, expected_values", [("former", [(1,)]), ("wiped", [])])
def test_loss_of_the_last_placement_waits_for_an_operator(start_cluster, choice, expected_values):
    cluster = start_cluster(request_timeout_ms=2000, balance_leaders=False, use_witnesses=False)
    create_counters(cluster, shard_count=1)
    cluster.query("SELECT kintsugi.pause_repairs()")
    shard_id = find_shard(cluster)
    leader, follower = get_active_nodes(cluster, shard_id)
    accept_call = "SELECT kintsugi.accept_data_loss(%s, %s, confirm => %s)"
    cluster.query("UPDATE counters SET value = 1 WHERE id = 1")
    with pytest.raises(errors.ObjectNotInPrerequisiteState):
        cluster.query(accept_call, [shard_id, follower, True])
    cluster.assert_placements_match()
    cluster.kill(follower)
    cluster.query("UPDATE counters SET value = 2 WHERE id = 1")
    wipe_node(cluster, leader)
    cluster.start_node(leader, follower)
    wait_until(lambda: cluster.query("SELECT 1 FROM kintsugi.shards WHERE is_distrusted"))
    runbook = (REPOSITORY / "docs" / "recovery.md").read_text()
    runbook_query = re.search(r"SELECT shard_id, unavailable_reason[^;]*", runbook)[0]
    expected_reason = f"{leader} came back with an old or empty disk"
    assert (shard_id, expected_reason) in cluster.query(runbook_query)

    chosen = follower if choice == "former" else leader
    description = cluster.query_value(accept_call, [shard_id, chosen, False])
    assert "Nothing was changed" in description and "is lost" in description
    with pytest.raises(psycopg.Error):
        cluster.query("SELECT value FROM counters WHERE id = 1")
    cluster.query(accept_call, [shard_id, chosen, True])
    assert cluster.query("SELECT value FROM counters WHERE id = 1") == expected_values
    cluster.query("SELECT kintsugi.resume_repairs()")
    wait_until(lambda: len(get_active_nodes(cluster, shard_id)) == 2)


def test_rolling_restart_fails_no_request_on_the_other_coordinators(cluster):
    create_counters(cluster)
    coordinators = cluster.get_node_names("coordinator")
    for name in coordinators + cluster.get_node_names("worker"):
        others = [other for other in coordinators if other != name]
        with CounterLoad(cluster, others) as load:
            cluster.terminate(name)
            # A session that was not ended would hold this back for its 3 s lease.
            start_time = time.monotonic()
            cluster.query("UPDATE kinds SET version = version + 1", coordinator=others[0])
            assert time.monotonic() - start_time < 1.5
            cluster.start_node(name)
            cluster.wait_for_redundancy(coordinator=others[0])
        assert load.longest_latency < 2
    assert count_repairs(cluster, f"phase IN {OPEN_PHASES}") == 0
    cluster.assert_placements_match()


def test_workers_reach_a_replaced_coordinator_at_an_address_that_they_were_not_given(cluster):
    create_counters(cluster)
    coordinators = cluster.get_node_names("coordinator")
    wipe_node(cluster, "coordinator-3")
    for name in coordinators:
        path = Path(cluster.get_node(name)["config_file"])
        assert "127.1.0.3:" in path.read_text()
        path.write_text(path.read_text().replace("127.1.0.3:", "127.1.200.3:"))
    cluster.start_node("coordinator-3")

    def is_replacement_primary():
        primary_name = cluster.get_primary_name(coordinator=2)
        if primary_name != "coordinator-3":
            cluster.restart(primary_name)
        return primary_name == "coordinator-3"

    wait_until(is_replacement_primary, timeout=200)
    with CounterLoad(cluster):
        cluster.kill("worker-1")
        cluster.wait_for_redundancy("worker-1", timeout=30)
    assert cluster.get_primary_name() == "coordinator-3"
    cluster.assert_placements_match()


def test_logs_and_metrics_explain_a_failover(start_cluster):
    cluster = start_cluster(repair_grace_ms=600000)
    create_counters(cluster)
    placement_count = count_by_worker(cluster)["worker-1"]
    primary = cluster.get_primary_name()
    cluster.kill("worker-1")
    wait_until(lambda: cluster.get_metrics(primary)["kintsugi_shards_degraded"] == placement_count)
    assert cluster.get_metrics(primary)["kintsugi_workers_down"] == 1
    log_file = cluster.directory / "logs" / f"{primary}.log"

    def has_explained_each_placement():
        lines = log_file.read_text().splitlines()
        return placement_count == sum(
            "worker=worker-1 state=inactive" in line and "reason=" in line for line in lines)

    wait_until(has_explained_each_placement)
