"""A worker fails after it has rebuilt shards of a cluster's restore, and before their repair."""

import concurrent.futures

import pytest

from harness import wait_until
from test_backup import create_notes, dump_tables, get_status, restore_cluster, start_backup
from test_backup_coverage import SMALL


@pytest.fixture
def clusters(start_cluster, tmp_path):
    """Returns the tables of a backup in tmp_path, and a new cluster that repairs nothing."""
    source = start_cluster(**SMALL)
    create_notes(source, shard_count=12)
    start_backup(source, tmp_path)
    expected = dump_tables(source)
    source.stop()
    target = start_cluster(workers=4, racks=4, balance_leaders=False)
    target.query("SELECT kintsugi.pause_repairs()")
    return expected, target


def list_rebuilt_shards(cluster, name):
    return [shard_id for shard_id, in cluster.query(
        "SELECT shard_id FROM kintsugi.placements WHERE node_name = %s AND shard_id > 1 AND "
        "state = 'active' AND NOT is_distrusted ORDER BY 1", [name])]


def find_note(cluster, shard_id):
    return next(key for key, key_shard_id in cluster.query(
        "SELECT n, get_shard_id_for_distribution_column('notes', n::text) "
        "FROM generate_series(1, 200) n") if key_shard_id == shard_id)


@pytest.mark.parametrize("has_write", [False, True])
def test_restore_repeats_the_unwritten_shards_of_a_failed_worker(clusters, tmp_path, has_write):
    expected, target = clusters
    # This worker keeps the restore running.
    target.terminate("worker-2")
    target.start_node("worker-2", fault="pause:restore.shard_built")
    wait_until(lambda: not target.query("SELECT FROM kintsugi.nodes WHERE NOT is_up"))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        restore = executor.submit(restore_cluster, target, tmp_path)
        wait_until(lambda: len(list_rebuilt_shards(target, "worker-1")) >= 2)
        written_id = list_rebuilt_shards(target, "worker-1")[0]
        if has_write:
            note = (find_note(target, written_id), "later")
            target.query("UPDATE notes SET body = %s WHERE id = %s", note[::-1])
            expected["notes"] = sorted((dict(expected["notes"]) | dict([note])).items(), key=repr)
        target.kill("worker-1")
        wait_until(lambda: target.query(
            "SELECT FROM kintsugi.nodes WHERE node_name = 'worker-1' AND NOT is_up"))
        target.restart("worker-2")
        restore.result()
    # The backup lacks the write, so that shard waits for its worker.
    assert list_rebuilt_shards(target, "worker-1") == ([written_id] if has_write else [])
    if has_write:
        target.start_node("worker-1")
    assert dump_tables(target) == expected
    target.query("SELECT kintsugi.resume_repairs()")
    target.wait_for_redundancy()
    target.assert_placements_match()


def test_shard_of_a_restored_cluster_is_restored_again_from_that_backup(clusters, tmp_path):
    expected, target = clusters
    restore_cluster(target, tmp_path)
    shard_ids = list_rebuilt_shards(target, "worker-1")
    target.query("ALTER TABLE notes ADD mark int")
    target.kill("worker-1")
    wait_until(lambda: target.query("SELECT FROM kintsugi.nodes WHERE NOT is_up"))
    assert shard_ids and get_status(target)["restoring_shard_count"] == 0
    for shard_id in shard_ids:
        target.query("SELECT kintsugi.restore_shard(%s, true, %s)", [shard_id, str(tmp_path)])
    target.query("UPDATE notes SET mark = 1")
    assert dump_tables(target) == {"notes": [(*note, 1) for note in expected["notes"]]}
