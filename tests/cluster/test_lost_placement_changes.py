"""A declared loss of metadata has undone moves, repairs, failovers and joins of workers."""

import shutil
import time

import psycopg
import pytest

from harness import wait_until
from metadata_loss import create_table, lose_metadata, roll_back_logs, try_query
from process_status import has_exited


def test_a_lost_move_leaves_the_remaining_placement_in_charge(start_cluster):
    cluster = start_cluster(workers=3, default_shard_count=6)
    create_table(cluster, "items")
    cluster.query("INSERT INTO items SELECT generate_series(1, 100)")
    lose_metadata(cluster, "SELECT kintsugi.drain_worker('worker-1')")
    assert cluster.query_value("SELECT count(*) FROM items") == 100
    cluster.wait_for_redundancy()
    assert cluster.query_value("SELECT count(*) FROM items") == 100


def list_active_names(cluster):
    return [name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE state = 'active' ORDER BY 1")]


def start_plain_shard(start_cluster, workers):
    """Returns the cluster, and the statements that move both placements of its only shard."""
    cluster = start_cluster(workers=workers, racks=workers)
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    cluster.wait_for_redundancy()
    return cluster, [f"SELECT kintsugi.drain_worker('{name}')"
                     for name in list_active_names(cluster)]


def assert_unavailable(cluster, timeout_ms=4000):
    """Waits for longer than the primary does for absent workers."""
    with cluster.connect(options=f"-c statement_timeout={timeout_ms}") as connection:
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT id FROM items")


def lose_repair(cluster, target_name, *earlier_steps):
    """Leaves row 2 only on `target_name`, which is down, and which the metadata does not list."""
    first, second = list_active_names(cluster)
    lose_metadata(cluster, *earlier_steps, lambda: cluster.kill(first),
                  lambda: cluster.wait_for_redundancy(first), "SELECT kintsugi.pause_repairs()",
                  lambda: cluster.kill(second), "INSERT INTO items VALUES (2)",
                  stopped_names=[target_name])
    cluster.start_node(first, second)


def wait_for_deletion(cluster, names):
    """The gauge may still have its first value, so this awaits a later heartbeat."""
    time.sleep(0.5)
    wait_until(lambda: not any(cluster.get_metrics(name)["kintsugi_worker_placements"]
                               for name in names))


def test_a_shard_whose_moves_are_all_lost_is_not_served_as_empty(start_cluster):
    cluster, moves = start_plain_shard(start_cluster, workers=4)
    lose_metadata(cluster, *moves, "INSERT INTO items VALUES (2)")
    assert cluster.query("SELECT id FROM items ORDER BY id") == [(1,), (2,)]
    cluster.query("INSERT INTO items VALUES (3)")
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


def test_a_shard_waits_for_the_workers_that_it_may_have_moved_to(start_cluster):
    cluster, moves = start_plain_shard(start_cluster, workers=4)
    workers = cluster.get_node_names("worker")
    old_names = list_active_names(cluster)

    lose_metadata(cluster, *moves, lambda: wait_for_deletion(cluster, old_names),
                  stopped_names=workers)
    cluster.start_node(*old_names)
    assert_unavailable(cluster)
    assert "waits for other workers" in cluster.query_value(
        "SELECT unavailable_reason FROM kintsugi.shards")
    cluster.start_node(*set(workers) - set(old_names))
    assert cluster.query("SELECT id FROM items") == [(1,)]


def test_workers_that_joined_in_the_lost_entries_bring_their_shards_back(start_cluster):
    cluster, moves = start_plain_shard(start_cluster, workers=2)
    old_names = list_active_names(cluster)
    new_names = []

    def add_workers():
        new_names.extend(cluster.add_worker(rack) for rack in ("rack-x", "rack-y"))
        wait_until(lambda: cluster.query_value(
            "SELECT count(*) FROM kintsugi.nodes WHERE role = 'worker' AND is_up") == 4)

    lose_metadata(cluster, add_workers, *moves, lambda: wait_for_deletion(cluster, old_names),
                  lambda: cluster.kill(new_names[0]))
    wait_until(lambda: has_exited(cluster.get_node(new_names[1])["pid"]))
    assert_unavailable(cluster)
    cluster.start_node(*new_names)
    assert cluster.query("SELECT id FROM items") == [(1,)]


def test_a_lost_failover_does_not_promote_the_removed_placement(start_cluster):
    cluster, _ = start_plain_shard(start_cluster, workers=2)
    cluster.query("SELECT kintsugi.pause_repairs()")
    lose_metadata(cluster, "SELECT kintsugi.deactivate_placement(1, 'worker-1')",
                  "INSERT INTO items VALUES (2)", stopped_names=["worker-2"])
    assert_unavailable(cluster)
    assert "newer copy" in cluster.query_value("SELECT kintsugi.accept_data_loss(1, 'worker-1')")
    cluster.start_node("worker-2")
    assert cluster.query("SELECT id FROM items ORDER BY id") == [(1,), (2,)]


def test_shards_continue_without_a_worker_that_is_lost_with_a_voter(start_cluster):
    cluster = start_cluster(workers=3, default_shard_count=6)
    create_table(cluster, "items", ", number serial")
    cluster.query("INSERT INTO items SELECT generate_series(1, 100)")
    cluster.wait_for_redundancy()
    cluster.kill("coordinator-1", "coordinator-2", "coordinator-3", "worker-3")
    cluster.start_node("coordinator-1", "coordinator-2", lost_coordinator="coordinator-3")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="remove worker-3"):
        cluster.query("SELECT nextval('items_number_seq')")
    cluster.query("SELECT kintsugi.remove_worker('worker-3')")
    assert cluster.query_value("SELECT count(*) FROM items") == 100
    cluster.query("INSERT INTO items SELECT generate_series(101, 200)")
    cluster.wait_for_redundancy("worker-3")
    cluster.assert_placements_match()


def test_a_failover_that_only_the_absent_worker_has_heard_of_is_not_undone(start_cluster):
    cluster, _ = start_plain_shard(start_cluster, workers=2)
    cluster.query("SELECT kintsugi.pause_repairs()")
    # worker-1 neither restarts nor has a connection that could buffer the later entries.
    cluster.pause("worker-1")
    names = cluster.get_node_names("coordinator")
    cluster.kill(*names)
    with roll_back_logs(cluster, *names[:2], stopped_names=[names[2], "worker-2"]):
        cluster.start_node(*names)
        wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
        cluster.query("INSERT INTO items VALUES (2)")
    cluster.resume("worker-1")
    cluster.start_node(*names[:2], lost_coordinator=names[2])
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
    assert_unavailable(cluster, timeout_ms=6000)
    cluster.start_node("worker-2")
    assert cluster.query("SELECT id FROM items ORDER BY id") == [(1,), (2,)]


def assert_shard_waits_for(cluster, name, is_removed):
    assert_unavailable(cluster, timeout_ms=6000)
    if is_removed:
        cluster.query("SELECT kintsugi.remove_worker(%s)", [name])
    else:
        cluster.start_node(name)
    assert cluster.query_value("SELECT count(*) FROM items") == (1 if is_removed else 2)


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_shard_waits_for_an_unlisted_worker_that_holds_its_only_current_copy(
        start_cluster, is_removed):
    cluster, _ = start_plain_shard(start_cluster, workers=3)
    [third] = set(cluster.get_node_names("worker")) - set(list_active_names(cluster))
    lose_repair(cluster, third)
    assert_shard_waits_for(cluster, third, is_removed)


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_shard_waits_for_an_absent_worker_that_joined_in_the_lost_entries(
        start_cluster, is_removed):
    cluster, _ = start_plain_shard(start_cluster, workers=2)
    lose_repair(cluster, "worker-3", lambda: cluster.add_worker("rack-x"))
    assert_shard_waits_for(cluster, "worker-3", is_removed)


def test_a_shard_whose_listed_workers_have_new_disks_continues_from_its_newest_copy(start_cluster):
    cluster, moves = start_plain_shard(start_cluster, workers=4)
    workers = cluster.get_node_names("worker")
    old_names = list_active_names(cluster)
    lose_metadata(cluster, *moves, "INSERT INTO items VALUES (2)", stopped_names=workers)
    for name in old_names:
        shutil.rmtree(cluster.get_node(name)["data_directory"])
    cluster.start_node(*old_names)
    assert_unavailable(cluster)
    cluster.start_node(*set(workers) - set(old_names))
    assert wait_until(lambda: try_query(cluster, "SELECT count(*) FROM items")) == [(2,)]


def test_a_loss_is_not_accepted_for_an_active_placement_that_has_moved_away(start_cluster):
    cluster, moves = start_plain_shard(start_cluster, workers=4)
    first, second = list_active_names(cluster)
    lose_metadata(cluster, *moves, "INSERT INTO items VALUES (2)", stopped_names=[second])
    holders = wait_until(lambda: cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE state = 'inactive'"))
    accept = "SELECT kintsugi.accept_data_loss(1, %s, confirm => true)"
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has a newer copy"):
        cluster.query(accept, [first])
    cluster.query(accept, holders[0])
    assert cluster.query_value("SELECT count(*) FROM items") == 2


def test_a_mistyped_or_repeated_name_removes_no_worker_that_joined_in_lost_entries(start_cluster):
    cluster, _ = start_plain_shard(start_cluster, workers=2)

    def add_workers():
        name = cluster.add_worker("rack-x")
        wait_until(lambda: cluster.get_metrics(name)["kintsugi_ready"])
        cluster.kill(name)
        cluster.add_worker("rack-y")

    lose_repair(cluster, "worker-4", add_workers)
    for name in ("worker-1", "worker-2"):
        wait_until(lambda: cluster.get_metrics(name)["kintsugi_ready"])
    cluster.query("SELECT kintsugi.remove_worker('worker-3')")
    for name in ("wroker-4", "worker-3", ""):
        with pytest.raises(psycopg.errors.UndefinedObject):
            cluster.query("SELECT kintsugi.remove_worker(%s)", [name])
    assert_shard_waits_for(cluster, "worker-4", is_removed=False)


def test_a_worker_is_not_removed_while_its_peer_is_down_too(start_cluster):
    cluster, _ = start_plain_shard(start_cluster, workers=2)
    lose_metadata(cluster, stopped_names=["worker-1", "worker-2"])
    wait_until(lambda: not cluster.query_value(
        "SELECT bool_or(is_up) FROM kintsugi.nodes WHERE role = 'worker'"))
    with pytest.raises(psycopg.errors.ObjectInUse):
        cluster.query("SELECT kintsugi.remove_worker('worker-1')")
    shutil.rmtree(cluster.get_node("worker-2")["data_directory"])
    cluster.start_node("worker-1", "worker-2")
    assert wait_until(lambda: try_query(cluster, "SELECT count(*) FROM items")) == [(1,)]


def test_a_loss_is_not_accepted_for_a_deleted_placement_whose_peer_is_complete(start_cluster):
    cluster, moves = start_plain_shard(start_cluster, workers=3)
    first, second = list_active_names(cluster)
    [third] = set(cluster.get_node_names("worker")) - {first, second}
    lose_metadata(cluster, moves[0], lambda: wait_for_deletion(cluster, [first]),
                  "INSERT INTO items VALUES (2)", stopped_names=[third])
    accept = "SELECT kintsugi.accept_data_loss(1, %s, confirm => true)"
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=f"{second} is up"):
        cluster.query(accept, [first])
    wait_until(lambda: "a worker that is down" in cluster.query_value(
        "SELECT kintsugi.accept_data_loss(1, %s)", [second]))
    cluster.query(accept, [second])
    assert cluster.query_value("SELECT count(*) FROM items") == 2
