"""Workers start without their volumes, or with old ones, and then with the intact ones."""

import contextlib
import shutil
import time

import psycopg
import pytest

from harness import LONG_TIMEOUTS, wait_until
from process_status import is_stopped
from test_worker_disks import get_data_directory


def count_distrusted_shards(cluster):
    return cluster.query_value("SELECT count(*) FROM kintsugi.shards WHERE is_distrusted")


def replace_disk(cluster, name, disk):
    directory = get_data_directory(cluster, name)
    if disk != directory:
        shutil.rmtree(directory)
        if disk:
            shutil.copytree(disk, directory)


def start_with_disks(cluster, disks):
    """Starts each stopped worker with a copy of its entry in disks, or with an empty disk."""
    for name, disk in disks.items():
        replace_disk(cluster, name, disk)
    cluster.start()


def start_until_registration(cluster, name, disk):
    """Leaves the worker paused before its first sync."""
    replace_disk(cluster, name, disk)
    cluster.start_node(name, fault="pause:worker.registered")
    wait_until(lambda: is_stopped(cluster.get_node(name)["pid"]), description="the registration")


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_shards_resume_once_the_intact_disks_return(start_cluster, tmp_path, coordinator_count):
    cluster = start_cluster(coordinators=coordinator_count, workers=2, racks=2)
    cluster.query("CREATE TABLE items (id int)")
    cluster.query("SELECT create_distributed_table('items', 'id', shard_count => 4)")
    cluster.query("INSERT INTO items SELECT generate_series(1, 100)")
    names = cluster.get_node_names("worker")
    cluster.pause(*names)
    cluster.kill(*names)
    for name in names:
        shutil.copytree(get_data_directory(cluster, name), tmp_path / name)
    start_with_disks(cluster, dict.fromkeys(names))
    wait_until(lambda: count_distrusted_shards(cluster) >= 4)

    cluster.kill(*names)
    start_with_disks(cluster, {name: tmp_path / name for name in names})
    wait_until(lambda: count_distrusted_shards(cluster) == 0, 20, "the end of the distrust")
    cluster.wait_for_redundancy()
    assert cluster.query_value("SELECT count(*) FROM items") == 100
    cluster.assert_placements_match()


def test_only_the_intact_disk_is_trusted_again(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    directory = get_data_directory(cluster, "worker-1")
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    cluster.pause("worker-1")
    shutil.copytree(directory, tmp_path / "old")
    cluster.resume("worker-1")
    cluster.query("INSERT INTO items VALUES (2)")
    cluster.kill("worker-1")
    shutil.copytree(directory, tmp_path / "intact")

    # The third start has the old disk's id, and a higher position than the intact disk.
    for disk in [None, tmp_path / "old", directory]:
        start_with_disks(cluster, {"worker-1": disk})
        assert count_distrusted_shards(cluster) == 1
        cluster.stop()
        cluster.start()
        cluster.kill("worker-1")
    start_with_disks(cluster, {"worker-1": tmp_path / "intact"})
    assert count_distrusted_shards(cluster) == 0
    assert cluster.query("TABLE items ORDER BY id") == [(1,), (2,)]


def test_a_former_disk_is_not_trusted_after_an_accepted_loss(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    cluster.kill("worker-1")
    shutil.copytree(get_data_directory(cluster, "worker-1"), tmp_path / "former")
    start_with_disks(cluster, {"worker-1": None})
    cluster.query("SELECT kintsugi.accept_data_loss(shard_id, node_name, confirm => true) "
                  "FROM kintsugi.placements WHERE is_distrusted")
    cluster.query("INSERT INTO items VALUES (2)")
    cluster.kill("worker-1")
    start_with_disks(cluster, {"worker-1": tmp_path / "former"})
    assert count_distrusted_shards(cluster) == 1
    with pytest.raises(psycopg.OperationalError, match="old or empty disk"):
        cluster.query("TABLE items")


def test_an_intact_disk_stays_trusted_if_its_worker_dies_before_a_sync(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    cluster.kill("worker-1")
    shutil.copytree(get_data_directory(cluster, "worker-1"), tmp_path / "intact")
    start_with_disks(cluster, {"worker-1": None})
    assert count_distrusted_shards(cluster) == 1
    for _ in range(2):
        cluster.kill("worker-1")
        start_until_registration(cluster, "worker-1", tmp_path / "intact")
    cluster.kill("worker-1")
    cluster.start()
    assert count_distrusted_shards(cluster) == 0
    assert cluster.query("TABLE items") == [(1,)]


def test_an_older_disk_does_not_replace_the_accepted_one(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, **LONG_TIMEOUTS)
    directory = get_data_directory(cluster, "worker-1")
    cluster.query("CREATE TABLE items (id int)")
    for row_id, disk in enumerate(["older", "accepted", "lost"]):
        cluster.query("INSERT INTO items VALUES (%s)", [row_id])
        cluster.pause("worker-1")
        shutil.copytree(directory, tmp_path / disk)
        cluster.resume("worker-1")
    cluster.kill("worker-1")
    # This start raises the position of the older disk above that of the accepted one.
    start_with_disks(cluster, {"worker-1": tmp_path / "older"})
    cluster.stop()
    cluster.start()
    cluster.kill("worker-1")
    shutil.copytree(directory, tmp_path / "restarted")

    def accept_before_the_worker_is_down():
        start_until_registration(cluster, "worker-1", tmp_path / "accepted")
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            cluster.query("SELECT kintsugi.accept_data_loss(shard_id, node_name, confirm => true) "
                          "FROM kintsugi.placements WHERE is_distrusted")
        cluster.kill("worker-1")
        return count_distrusted_shards(cluster) == 0

    wait_until(accept_before_the_worker_is_down)
    start_with_disks(cluster, {"worker-1": tmp_path / "restarted"})
    assert count_distrusted_shards(cluster) == 1, cluster.query("TABLE items")


def test_the_intact_disk_is_trusted_after_two_short_starts_of_an_old_one(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, racks=1)
    directory = get_data_directory(cluster, "worker-1")
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (0)")
    for disk_name in ["old", "intact"]:
        cluster.kill("worker-1")
        shutil.copytree(directory, tmp_path / disk_name)
        if disk_name == "old":
            cluster.start_node("worker-1")
            cluster.query("INSERT INTO items VALUES (1)")
    for _ in range(2):
        start_with_disks(cluster, {"worker-1": tmp_path / "old"})
        wait_until(lambda: count_distrusted_shards(cluster))
        # The process is ready only after the coordinators' reports of the previous one.
        wait_until(lambda: cluster.fetch_health("worker-1")[0] == 200)
        time.sleep(0.3)
        cluster.kill("worker-1")
    start_with_disks(cluster, {"worker-1": tmp_path / "intact"})
    wait_until(lambda: not count_distrusted_shards(cluster), 30, "the end of the distrust")
    assert cluster.query("TABLE items ORDER BY id") == [(0,), (1,)]
