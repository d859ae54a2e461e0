"""Workers start without their volumes, or with old ones, and then with the intact ones."""

import shutil

import psycopg
import pytest

from harness import wait_until
from test_worker_disks import get_data_directory


def count_distrusted_shards(cluster):
    return cluster.query_value("SELECT count(*) FROM kintsugi.shards WHERE is_distrusted")


def start_with_disks(cluster, disks):
    """Starts each stopped worker with a copy of its entry in disks, or with an empty disk."""
    for name, disk in disks.items():
        directory = get_data_directory(cluster, name)
        if disk != directory:
            shutil.rmtree(directory)
            if disk:
                shutil.copytree(disk, directory)
    cluster.start()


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
