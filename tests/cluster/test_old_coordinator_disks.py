"""All voters start with old or empty disks, and no operator has declared a loss."""

import re
import shutil
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from metadata_loss import create_table, get_log_path, roll_back_logs, try_query, wait_for_refusal
from open_bugs import expect_fixed, mark_open_bug


def kill_worker(cluster, name):
    """Returns once the metadata lists it as down."""
    cluster.kill(name)
    wait_until(lambda: not cluster.query_value(
        "SELECT is_up FROM kintsugi.nodes WHERE node_name = %s", [name]))


def test_a_coordinator_with_an_old_disk_adds_no_point_to_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    # This worker hears of no later entry, and so lets the coordinator open a session.
    cluster.query("SELECT kintsugi.pause_repairs()")
    wait_until(lambda: cluster.query("TABLE kintsugi.placements"))
    kill_worker(cluster, "worker-1")  # Two running workers would vote.
    idle_name = cluster.add_worker("rack-x")
    wait_until(lambda: cluster.get_metrics(idle_name)["kintsugi_ready"])
    kill_worker(cluster, idle_name)
    cluster.start_node("worker-1")
    cluster.query("SELECT kintsugi.start_backup(%s)", [str(tmp_path)])
    path = get_log_path(cluster, "coordinator-1")
    kill_worker(cluster, "worker-1")  # The old disk would otherwise wait for it.
    old_log = path.read_bytes()
    cluster.start_node("worker-1")
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.query("SELECT kintsugi.wait_for_backup()")
    cluster.kill("coordinator-1", "worker-1")

    def read_backup():
        return {file: file.read_bytes() for section in ("metadata", "progress")
                for file in tmp_path.glob(f"[0-9]*/{section}/*/*")}

    files = read_backup()
    path.write_bytes(old_log)
    cluster.start_node("coordinator-1", request_timeout_ms=1000)
    cluster.start_node(idle_name)

    def is_refused():
        try:
            cluster.query("TABLE kinds")
        except psycopg.OperationalError as error:
            return "older than what the backup has seen" in str(error)
        return False

    wait_until(is_refused)
    assert files and read_backup() == files
    cluster.kill("coordinator-1")
    cluster.start_node("coordinator-1", lost_coordinator="coordinator-1", request_timeout_ms=30000)
    cluster.start_node("worker-1")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
    cluster.query("INSERT INTO kinds VALUES (2)")
    cluster.query("SELECT kintsugi.wait_for_backup()")
    target = start_cluster(coordinators=1, workers=1)
    target.query("SELECT kintsugi.restore_cluster(%s)", [str(tmp_path)])
    assert target.query("TABLE kinds") == [(2,)]


@pytest.mark.parametrize("restarts_workers", [False, True])
def test_a_sole_coordinator_does_not_serve_an_old_disk(start_cluster, restarts_workers):
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    cluster.query("CREATE TABLE items (id int)")
    path = get_log_path(cluster, "coordinator-1")
    old_log = path.read_bytes()
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.query("INSERT INTO items SELECT id FROM kinds")
    cluster.kill("coordinator-1")
    if restarts_workers:
        cluster.restart("worker-1")
    current_log = path.read_bytes()

    def restart_coordinator(log=None, **settings):
        cluster.kill("coordinator-1")
        if log:
            path.write_bytes(log)
        cluster.start_node("coordinator-1", request_timeout_ms=1000, **settings)

    restart_coordinator(old_log)
    wait_for_refusal(cluster)
    restart_coordinator(current_log)
    assert wait_until(lambda: try_query(cluster, "SELECT * FROM kinds, items")) == [(1, 1)]


def test_an_operator_accepts_the_old_disk_of_a_sole_coordinator(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    path = get_log_path(cluster, "coordinator-1")
    cluster.query("CREATE TABLE items (id int)")
    cluster.query("TABLE items")  # Waits until the shard is placed.
    old_log = path.read_bytes()
    for version in (1, 2):
        # The second time, the disk also lacks the generation that the first one has started.
        cluster.query("CREATE TABLE lost (id int PRIMARY KEY)")
        cluster.query("SELECT create_distributed_table('lost', 'id', shard_count => 1)")
        cluster.query("INSERT INTO lost VALUES (1)")
        cluster.query("INSERT INTO kinds VALUES (1)")
        cluster.query("INSERT INTO items SELECT %s FROM kinds", [version])
        shard_id = cluster.query_value("SELECT max(shard_id) FROM kintsugi.shards")
        cluster.kill("coordinator-1")
        path.write_bytes(old_log)
        # The second time, the setting of the first is still there.
        cluster.start_node("coordinator-1", request_timeout_ms=2000)
        setting = "coordinator-1" if version == 1 else "coordinator-1:2"
        wait_for_refusal(cluster, f'start this one with lost_coordinator = "{setting}"')
        cluster.kill("coordinator-1")
        cluster.start_node("coordinator-1", lost_coordinator=setting, request_timeout_ms=30000)
        wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
        assert cluster.query("SELECT count(*), (SELECT count(*) FROM kinds) FROM items") == [
            (version, 0)]
    create_table(cluster, "fresh")
    assert cluster.query_value("SELECT min(shard_id) FROM kintsugi.shards WHERE shard_id > 1") > (
        shard_id)
    assert cluster.query("TABLE fresh") == []


def test_a_coordinator_that_does_not_vote_reveals_old_disks_of_all_voters(start_cluster):
    cluster = start_cluster(workers=1)
    learner_name = cluster.add_coordinator()
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    cluster.kill("worker-1")
    names = ["coordinator-1", "coordinator-2", "coordinator-3"]
    with roll_back_logs(cluster, *names):
        cluster.query("INSERT INTO kinds VALUES (1)", coordinator=learner_name)
    cluster.start_node(*names, request_timeout_ms=1000)
    wait_for_refusal(cluster)


def test_an_empty_coordinator_that_starts_first_creates_no_second_cluster(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.stop()
    shutil.rmtree(cluster.get_node("coordinator-1")["data_directory"])
    cluster.start_node("coordinator-1", request_timeout_ms=3000)
    assert try_query(cluster, "SELECT 1") is None
    cluster.start_node("worker-1")
    log = Path(cluster.get_node("coordinator-1")["log_file"])
    wait_until(lambda: "waiting for the metadata of an existing cluster" in log.read_text())


def test_a_worker_with_the_log_of_another_cluster_does_not_stop_this_one(start_cluster):
    cluster, other = (start_cluster(coordinators=1, workers=1) for _ in range(2))
    other.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    for each in (cluster, other):
        each.terminate("worker-1")
    source, target = (Path(each.get_node("worker-1")["data_directory"])
                      for each in (other, cluster))
    shutil.rmtree(target)
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("identity"))
    cluster.start_node("worker-1")
    wait_until(lambda: cluster.query_value(
        "SELECT incarnation FROM kintsugi.nodes WHERE role = 'worker'") == 2)


def test_restarted_coordinators_serve_nothing_before_a_worker_connects(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    kill_worker(cluster, "worker-2")
    names = cluster.get_node_names("coordinator")
    cluster.kill(*names)
    cluster.kill("worker-1")
    cluster.start_node(*names, request_timeout_ms=3000)
    errors = []
    for name in names:
        with pytest.raises(psycopg.OperationalError) as error:
            cluster.query("TABLE kinds", coordinator=name)
        errors.append(str(error.value))
    assert "no worker has confirmed" in "".join(errors)
    cluster.start_node("worker-1")
    assert wait_until(lambda: try_query(cluster, "SELECT count(*) FROM kinds")) == [(0,)]


@pytest.mark.parametrize("has_old_disks", [False, True])
def test_one_worker_of_three_does_not_confirm_restarted_coordinators(start_cluster, has_old_disks):
    cluster = start_cluster(workers=3)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    names = cluster.get_node_names("coordinator")
    with roll_back_logs(cluster, *(names if has_old_disks else []),
                        stopped_names=cluster.get_node_names()):
        cluster.kill("worker-1")
        cluster.query("INSERT INTO kinds VALUES (1)")
        cluster.query("CREATE TABLE items (id int); INSERT INTO items SELECT id FROM kinds")
    cluster.start_node(*names, "worker-1", request_timeout_ms=2000)

    def fetch_refusals():
        errors = []
        for name in names:
            with pytest.raises(psycopg.OperationalError) as error:
                cluster.query("TABLE kinds", coordinator=name)
            errors.append(str(error.value))
        return "".join(errors)

    match = wait_until(lambda: re.search('lost_coordinator = "(worker-[23])"', fetch_refusals()))
    cluster.kill("coordinator-1")
    if has_old_disks:
        cluster.start_node("worker-2" if match[1] == "worker-3" else "worker-3")
    cluster.start_node("coordinator-1", lost_coordinator=match[1], request_timeout_ms=2000)
    if has_old_disks:
        wait_for_refusal(cluster)
        assert fetch_refusals().count("its metadata is older than") == len(names)
    else:
        assert wait_until(lambda: try_query(cluster, "TABLE kinds")) == [(1,)]


@mark_open_bug("old-voters-serve-beside-one-worker", is_strict=True)
def test_one_worker_of_two_does_not_confirm_old_disks(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    names = cluster.get_node_names("coordinator")
    with roll_back_logs(cluster, *names, stopped_names=["worker-2"]):
        cluster.kill("worker-1")
        cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.start_node(*names, "worker-1", request_timeout_ms=5000)
    outcomes = (try_query(cluster, "TABLE kinds") for _ in range(6))
    expect_fixed([] not in outcomes, "the old metadata is served")


def test_a_declaration_that_was_not_needed_accepts_no_later_old_disk(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.kill("coordinator-1")
    cluster.start(lost_coordinator="coordinator-1")
    with roll_back_logs(cluster, "coordinator-1"):
        cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    cluster.start_node("coordinator-1", request_timeout_ms=2000)
    wait_for_refusal(cluster, 'lost_coordinator = "coordinator-1:2"')


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_coordinators_say_that_they_wait_for_the_first_worker(start_cluster, coordinator_count):
    cluster = start_cluster(coordinators=coordinator_count, workers=1)
    cluster.stop()
    names = cluster.get_node_names("coordinator")
    cluster.start_node(*names)

    def are_all_waiting():
        return all(cluster.fetch_health(name) == (503, "waiting for a worker\n") for name in names)

    wait_until(are_all_waiting)
    assert not any(cluster.get_metrics(name)["kintsugi_ready"] for name in names)
    cluster.start_node("worker-1")
    wait_until(lambda: all(cluster.get_metrics(name)["kintsugi_ready"] for name in names))
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
