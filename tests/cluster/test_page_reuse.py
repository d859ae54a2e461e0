"""A copy sends only the pages that its target lacks."""

from harness import wait_until
from test_page_recovery import wait_for_checkpoint
from test_shard_files import (FAST_SCRUB, ROW_COUNT, SUM_QUERY, create_shard, flip_bit,
                              get_shard_path, list_active_nodes, start_pair)

MIB = 1 << 20


def get_sent_bytes(cluster, name):
    return cluster.get_metrics(name)["kintsugi_repair_sent_bytes_total"]


def test_a_damaged_follower_receives_only_the_pages_that_differ(start_cluster):
    cluster = start_pair(start_cluster, **FAST_SCRUB)
    shard_id, leader, follower = create_shard(cluster)
    path = wait_for_checkpoint(cluster, follower, shard_id)

    def count_copies():
        return cluster.query_value("SELECT count(*) FROM kintsugi.repairs WHERE phase = 'done' "
                                   "AND shard_id = %s AND bytes_copied > 0", [shard_id])

    def damage_and_measure_sent_bytes():
        copy_count, sent_bytes = count_copies(), get_sent_bytes(cluster, leader)
        flip_bit(path)
        wait_until(lambda: count_copies() > copy_count, timeout=30)
        return get_sent_bytes(cluster, leader) - sent_bytes

    damage_and_measure_sent_bytes()  # Only a copy is sure to have its source's page numbers.
    assert 0 < damage_and_measure_sent_bytes() < path.stat().st_size / 10
    cluster.assert_placements_match()


def test_a_copy_survives_a_restart_of_either_side(start_cluster):
    cluster = start_pair(start_cluster, workers=3, racks=3, repair_grace_ms=0)
    shard_id, source, follower = create_shard(cluster, row_count=4 * ROW_COUNT)
    cluster.query("SELECT kintsugi.set_repair_bandwidth(%s)", [2 * MIB])
    target, = set(cluster.get_node_names("worker")) - {source, follower}
    path = get_shard_path(cluster, target, shard_id)

    def list_partial_images():
        return list(path.parent.glob(f"{shard_id}-*.partial"))

    def wait_for_partial_image(size_bytes):
        return wait_until(lambda: [image for image in list_partial_images()
                                   if image.stat().st_size >= size_bytes], timeout=60)[0]

    cluster.kill(follower)
    image = wait_for_partial_image(5 * MIB)
    cluster.kill(target)
    flip_bit(image)
    cluster.query("UPDATE items SET amount = 2 WHERE id = 1")
    cluster.start_node(target)
    assert wait_for_partial_image(8 * MIB) == image
    assert get_sent_bytes(cluster, source) < image.stat().st_size + 5 * MIB
    cluster.query("SELECT kintsugi.set_repair_bandwidth(100000)")
    cluster.kill(source)
    cluster.query("SELECT kintsugi.set_repair_bandwidth(0)")
    cluster.start_node(source)
    wait_until(lambda: target in list_active_nodes(cluster, shard_id), timeout=60)
    assert get_sent_bytes(cluster, source) < path.stat().st_size - 7 * MIB
    assert list_partial_images() == []
    cluster.kill(source)
    assert cluster.query_value(SUM_QUERY) == 4 * ROW_COUNT + 1
