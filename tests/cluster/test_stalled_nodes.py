"""A node that answers but makes no progress loses its lease or role, or shows as unavailable."""

import contextlib
import os
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from node_proxy import NodeProxy
from slow_calls import get_listen_address, restart_with_slow_calls
from test_shard_files import (create_shard, flip_bit, list_active_nodes, wait_for_file,
                              wait_for_unavailability)

# A failover takes about 5 s, and a loaded machine extends that. It is below request_timeout_ms.
OPTIONS = "-c statement_timeout=25s"
UPDATE = "UPDATE items SET amount = 2 WHERE id = 1"
SCAN = "SELECT count(*) FROM items WHERE content <> ''"


def run_update(cluster, coordinator=0):
    with cluster.connect(coordinator, options=OPTIONS) as connection:
        assert connection.execute(UPDATE).rowcount == 1


def get_host(cluster, name):
    return get_listen_address(cluster, name).split(":")[0]


def wait_for_availability(cluster):
    wait_until(lambda: cluster.query_value("SELECT bool_and(is_available) FROM kintsugi.shards"),
               description="available shards")


def start_with_slow_calls(start_cluster, coordinators=1, **settings):
    cluster = start_cluster(coordinators=coordinators, workers=2, racks=2, balance_leaders=False,
                            **settings)
    directories = {name: restart_with_slow_calls(cluster, name)
                   for name in cluster.get_node_names("worker")}
    cluster.wait_for_redundancy()
    return cluster, directories


def test_coordinator_that_cannot_write_its_log_loses_its_session(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    name = min(set(cluster.get_node_names("coordinator")) - {cluster.get_primary_name()})
    directory = restart_with_slow_calls(cluster, name)
    other = min(set(cluster.get_node_names("coordinator")) - {name})
    cluster.query("CREATE TABLE notes (body text); SELECT create_reference_table('notes')")
    (directory / "fdatasync").touch()
    with cluster.connect(other, options=OPTIONS) as connection:
        for _ in range(50):
            connection.execute("INSERT INTO notes VALUES (repeat('x', 100000))")
    (directory / "fdatasync").unlink()
    wait_until(lambda: cluster.get_metrics(name)["kintsugi_ready"], description="a new session")
    assert cluster.query("SELECT count(*) FROM notes", coordinator=name) == [(50,)]


def test_leader_that_loses_the_primary_is_replaced(start_cluster):
    cluster, directories = start_with_slow_calls(start_cluster)
    _, leader, _ = create_shard(cluster, row_count=1)
    (directories[leader] / f"recv-{get_host(cluster, 'coordinator-1')}").touch()
    cluster.query("ALTER TABLE items ADD note text")
    run_update(cluster)


def test_wait_for_the_schema_on_a_sole_placement_times_out(start_cluster):
    cluster, directories = start_with_slow_calls(start_cluster, coordinators=3,
                                                 request_timeout_ms=5000)
    shard_id, leader, follower = create_shard(cluster, row_count=1)
    # The follower cannot rejoin. It reaches the primary, which therefore keeps its role.
    (directories[follower] / "fdatasync").touch()
    run_update(cluster)
    primary = cluster.get_primary_name()
    other = min(set(cluster.get_node_names("coordinator")) - {primary})
    # The leader still answers requests. Any voter that it reached would become the primary.
    for name in cluster.get_node_names("coordinator"):
        (directories[leader] / f"recv-{get_host(cluster, name)}").touch()
    cluster.query("ALTER TABLE items ADD note text")
    with cluster.connect(other, options=OPTIONS) as connection:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is unavailable"):
            connection.execute("SELECT note FROM items WHERE id = 1")
    wait_for_unavailability(cluster, shard_id, "is down")


def test_primary_that_reaches_no_worker_is_replaced(start_cluster):
    cluster, directories = start_with_slow_calls(start_cluster, coordinators=3)
    create_shard(cluster, row_count=1)
    primary = cluster.get_primary_name()
    other = min(set(cluster.get_node_names("coordinator")) - {primary})
    for directory in directories.values():
        (directory / f"recv-{get_host(cluster, primary)}").touch()
    cluster.query("ALTER TABLE items ADD note text", coordinator=other)
    run_update(cluster, other)
    assert cluster.get_primary_name() != primary


def test_leader_that_no_coordinator_reaches_is_replaced(start_cluster):
    cluster = start_cluster(workers=2, racks=2, balance_leaders=False)
    proxies = {name: NodeProxy(cluster, name) for name in cluster.get_node_names("worker")}
    cluster.wait_for_redundancy()
    _, leader, _ = create_shard(cluster, row_count=1)
    proxies[leader].blocked_names.update(cluster.get_node_names("coordinator"))
    run_update(cluster)


def test_leader_that_one_coordinator_cannot_reach_becomes_the_follower(start_cluster):
    cluster = start_cluster(workers=2, racks=2, balance_leaders=False)
    proxies = {name: NodeProxy(cluster, name) for name in cluster.get_node_names("worker")}
    cluster.wait_for_redundancy()
    _, leader, _ = create_shard(cluster, row_count=1)
    proxies[leader].blocked_names.add("coordinator-2")
    run_update(cluster, "coordinator-2")
    cluster.wait_for_redundancy()


def test_slow_upload_of_a_large_request_is_not_taken_for_silence(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    proxy = NodeProxy(cluster, "worker-1")
    create_shard(cluster, row_count=1)
    # The upload takes over 6 s, and the coordinator closes a connection after 5 s of silence.
    proxy.bytes_per_second["coordinator-1"] = 1 << 20
    with cluster.connect(options=OPTIONS) as connection:
        connection.execute("UPDATE items SET content = %s WHERE id = 1", ["x" * (6 << 20)])


def test_leader_with_a_hung_log_is_replaced_and_rejoins(start_cluster):
    cluster, directories = start_with_slow_calls(start_cluster)
    shard_id, leader, follower = create_shard(cluster, row_count=1)
    (directories[leader] / "fdatasync").touch()
    run_update(cluster)
    assert list_active_nodes(cluster, shard_id) == [follower]
    (directories[leader] / "fdatasync").unlink()
    cluster.wait_for_redundancy()
    assert cluster.query_value("SELECT bool_and(is_consistent) FROM kintsugi.verify_placements()")


def test_stall_of_both_disks_shows_as_unavailable_and_removes_no_placement(start_cluster):
    cluster, directories = start_with_slow_calls(start_cluster, coordinators=3,
                                                 request_timeout_ms=3000)
    shard_id, *names = create_shard(cluster, row_count=1)
    for directory in directories.values():
        (directory / "fdatasync").touch()
    with pytest.raises(psycopg.Error) as error:
        run_update(cluster)
    assert error.value.sqlstate == "08007" and "statement timeout" not in str(error.value)
    wait_for_unavailability(cluster, shard_id, "has a stalled disk")
    assert list_active_nodes(cluster, shard_id) == names
    for directory in directories.values():
        (directory / "fdatasync").unlink()
    run_update(cluster)
    wait_for_availability(cluster)


def test_follower_with_a_hung_replay_is_removed(start_cluster):
    cluster, directories = start_with_slow_calls(start_cluster, cache_size_bytes=1 << 20)
    shard_id, leader, follower = create_shard(cluster)
    wait_for_file(cluster, follower, shard_id)
    (directories[follower] / "pread").touch()
    with cluster.connect(options=OPTIONS) as connection:
        # The leader holds all writes while 4,096 entries wait for replay.
        for index in range(5000):
            connection.execute("UPDATE items SET amount = 2 WHERE id = %s",
                               [index * 997 % 6000 + 1])
            if index % 50 == 0 and list_active_nodes(cluster, shard_id) == [leader]:
                return
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [leader], description="a removal")


def test_leader_with_a_hung_read_is_replaced(start_cluster):
    cluster, directories = start_with_slow_calls(start_cluster, cache_size_bytes=1 << 20)
    shard_id, leader, _ = create_shard(cluster)
    wait_for_file(cluster, leader, shard_id)
    (directories[leader] / "pread").touch()
    with cluster.connect(options=OPTIONS) as connection:
        assert connection.execute(SCAN).fetchall() == [(6000,)]


@pytest.mark.parametrize("call", ["pwrite", "shard-fdatasync"])
def test_leader_with_a_hung_checkpoint_is_replaced_and_rejoins(start_cluster, call):
    cluster, directories = start_with_slow_calls(start_cluster)
    shard_id, leader, follower = create_shard(cluster)
    wait_for_file(cluster, leader, shard_id)
    (directories[leader] / call).touch()
    cluster.query("UPDATE items SET amount = 3")
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [follower], timeout=150,
               description="a failover")
    run_update(cluster)
    (directories[leader] / call).unlink()
    cluster.wait_for_redundancy()
    assert cluster.query_value("SELECT bool_and(is_consistent) FROM kintsugi.verify_placements()")


def test_unreachable_sole_placement_shows_as_unavailable(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, request_timeout_ms=3000)
    proxy = NodeProxy(cluster, "worker-1")
    shard_id, _ = create_shard(cluster, row_count=1)
    proxy.blocked_names.add("coordinator-1")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is unavailable"):
        cluster.query("SELECT amount FROM items WHERE id = 1")
    wait_for_unavailability(cluster, shard_id, "answers no coordinator")
    proxy.blocked_names.clear()
    wait_for_availability(cluster)
    run_update(cluster)


def damage_leader_of_a_dead_follower(start_cluster):
    """Returns the cluster, the shard's id, its leader and the damaged file."""
    cluster = start_cluster(coordinators=1, workers=2, racks=2, balance_leaders=False,
                            cache_size_bytes=1 << 20, scrub_bytes_per_second=0,
                            failure_timeout_ms=20000)
    shard_id, leader, follower = create_shard(cluster)
    path = wait_for_file(cluster, leader, shard_id)
    flip_bit(path)
    cluster.pause(follower)

    def scan_and_check():
        with cluster.connect(options="-c statement_timeout=1s") as connection:
            with contextlib.suppress(psycopg.Error):
                connection.execute(SCAN)
        return cluster.list_placement_faults()

    wait_until(scan_and_check, description="a fault of the leader")
    cluster.kill(follower)
    wait_for_unavailability(cluster, shard_id, "checksum mismatch")
    assert list_active_nodes(cluster, shard_id) == [leader, follower]
    return cluster, shard_id, leader, path


def test_faulty_leader_of_a_dead_follower_shows_as_unavailable_and_can_be_accepted(start_cluster):
    cluster, shard_id, leader, path = damage_leader_of_a_dead_follower(start_cluster)
    # The follower has the only copy of the damaged page's rows.
    with pytest.raises(TimeoutError):
        wait_until(lambda: list_active_nodes(cluster, shard_id) == [leader], timeout=3)
    cluster.query("SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)", [shard_id, leader])
    assert cluster.query("SELECT amount FROM items WHERE id = 6000") == [(1,)]
    flip_bit(path)
    assert cluster.query_value(SCAN) == 6000


def test_leader_of_a_dead_follower_serves_once_all_its_pages_are_readable(start_cluster):
    cluster, shard_id, leader, path = damage_leader_of_a_dead_follower(start_cluster)
    flip_bit(path)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [leader], timeout=30)
    assert cluster.query_value(SCAN) == 6000
    run_update(cluster)


def test_write_to_many_shards_on_one_core_deactivates_no_placement(start_cluster):
    cluster = start_cluster(coordinators=1, workers=6, cache_size_bytes=128 << 20)
    cluster.query("CREATE TABLE parcels (id int PRIMARY KEY); "
                  "SELECT create_distributed_table('parcels', 'id', shard_count => 8000)")
    for node in cluster.nodes:
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), [max(os.sched_getaffinity(0))])
    with cluster.connect(options="-c statement_timeout=10s") as connection:
        with contextlib.suppress(psycopg.OperationalError):
            connection.execute("INSERT INTO parcels SELECT generate_series(1, 30000)")
    assert cluster.get_metrics("coordinator-1")["kintsugi_placements_deactivated_total"] == 0
