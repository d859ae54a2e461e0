"""A worker starts once without its volume, and then with it."""

from pathlib import Path

import pytest

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug


@pytest.fixture
def cluster_with_returned_disk(start_cluster):
    cluster = start_cluster(workers=1, racks=1)
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    directory = Path(cluster.get_node("worker-1")["data_directory"])
    incarnation_sql = "SELECT incarnation FROM kintsugi.nodes WHERE node_name = 'worker-1'"
    for old_name, new_name in [("intact", None), ("empty", "intact")]:
        incarnation = cluster.query_value(incarnation_sql)
        cluster.terminate("worker-1")
        directory.rename(directory.with_name(old_name))
        if new_name:
            directory.with_name(new_name).rename(directory)
        cluster.start_node("worker-1")
        wait_until(lambda: cluster.query_value(incarnation_sql) > incarnation)
    return cluster


def test_accepting_the_returned_disk_loses_nothing(cluster_with_returned_disk):
    cluster = cluster_with_returned_disk
    cluster.query("SELECT kintsugi.accept_data_loss(shard_id, node_name, confirm => true) "
                  "FROM kintsugi.placements WHERE is_distrusted")
    assert cluster.query("TABLE items") == [(1,)]


@mark_open_bug("returned-disk-stays-distrusted", is_strict=True)
def test_the_returned_disk_is_trusted_again(cluster_with_returned_disk):
    expect_fixed(not cluster_with_returned_disk.query_value(
        "SELECT bool_or(is_distrusted) FROM kintsugi.placements"), "the placement is distrusted")
