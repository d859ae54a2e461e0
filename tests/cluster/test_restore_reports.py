"""What a restore must refuse or report, because its result would mislead."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from harness import wait_until
from test_backup import (create_notes, destroy_placements, get_status, query_with_timeout,
                         restore_cluster, start_backup, wait_for_backup)
from test_backup_coverage import SMALL, get_current_time, verify_time
from test_splits import count_worker_placements, split_shard


def test_a_child_whose_copy_was_not_archived_is_not_restored(start_cluster, tmp_path):
    row_count = 12000
    cluster = start_cluster(workers=4, racks=4)
    # The index makes the split's copy slow.
    cluster.query("""CREATE TABLE parcels (id int PRIMARY KEY, note text);
        SELECT create_distributed_table('parcels', 'id', shard_count => 1);
        CREATE INDEX ON parcels (md5(repeat(note, 400)))""")
    cluster.query(f"INSERT INTO parcels SELECT n, repeat('x', 500) "
                  f"FROM generate_series(1, {row_count}) n")
    start_backup(cluster, tmp_path)
    with ThreadPoolExecutor(1) as pool:
        split = pool.submit(split_shard, cluster, "parcels", 1)
        wait_until(lambda: split.done() or count_worker_placements(cluster) == 2 * (1 + 1 + 2))
        wait_for_backup(cluster)
        cluster.query("SELECT kintsugi.stop_backup()")
        split.result()
    child_ids = [shard_id for shard_id, in cluster.query(
        "SELECT shard_id FROM kintsugi.shards JOIN kintsugi.tables USING (colocation_id) "
        "WHERE table_name = 'parcels'")]
    destroy_placements(cluster, child_ids[0])

    def restore_child(shard_id):
        try:
            return query_with_timeout(
                cluster, "SELECT kintsugi.restore_shard(%s, confirm => true, directory => %s)",
                [shard_id, str(tmp_path)])
        except errors.ObjectNotInPrerequisiteState as error:
            return "needs no restore" not in str(error) and str(error)

    for shard_id in child_ids:
        outcome = wait_until(lambda: restore_child(shard_id))
        if "the backup has nothing of shard" in outcome:
            return
    assert cluster.query_value("SELECT count(*) FROM parcels") == row_count


def test_two_databases_cannot_share_the_name_of_the_initial_one(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    source.query("CREATE DATABASE billing")
    start_backup(source, tmp_path)
    with pytest.raises(errors.DuplicateDatabase):
        restore_cluster(start_cluster(**SMALL, database_name="billing"), tmp_path)


def back_up_incomplete_shard(start_cluster, tmp_path):
    """Returns a time at which the backup in `tmp_path` lacks writes of a shard of `notes`."""
    source = start_cluster(workers=4, racks=4)
    create_notes(source, shard_count=8)
    source.query("CREATE UNIQUE INDEX by_body ON notes (body)")
    start_backup(source, tmp_path)
    destroy_placements(source, source.query_value("SELECT max(shard_id) FROM kintsugi.shards"))
    target_time = get_current_time()
    wait_until(lambda: "lacks the writes" in verify_time(tmp_path, target_time).stderr)
    return target_time


def test_no_catalog_has_a_valid_global_index_over_incomplete_shards(start_cluster, tmp_path):
    target_time = back_up_incomplete_shard(start_cluster, tmp_path)
    cluster = start_cluster(**SMALL)
    call = "SELECT kintsugi.restore_cluster(%s, %s, confirm => true, confirm_shards => true)"
    with cluster.connect() as observer, ThreadPoolExecutor(1) as pool:
        restore = pool.submit(cluster.query, call, [str(tmp_path), target_time])
        plans = []
        while not plans and not (restore.done() and restore.exception()):
            with contextlib.suppress(errors.UndefinedTable):
                plans = observer.execute("EXPLAIN SELECT * FROM notes WHERE body = 'x'").fetchall()
        restore.result()
    assert "global index" not in str(plans)
    cluster.query("REINDEX INDEX by_body")
    assert "global index" in str(cluster.query("EXPLAIN SELECT * FROM notes WHERE body = 'x'"))


def test_a_restore_of_incomplete_shards_names_the_invalid_indexes(start_cluster, tmp_path):
    target_time = back_up_incomplete_shard(start_cluster, tmp_path)
    call = "SELECT kintsugi.restore_cluster(%s, %s, confirm => true, confirm_shards => %s)"
    report = "global indexes become invalid.*: by_body"
    with start_cluster(**SMALL).connect() as connection:
        with pytest.raises(psycopg.Error, match=report):
            connection.execute(call, [str(tmp_path), target_time, False])
        warnings = []
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        connection.execute(call, [str(tmp_path), target_time, True])
    assert re.search(report, " ".join(warnings))


def list_pins(pin_directory):
    return {path.name for path in pin_directory.iterdir() if path.name.isdigit()}


def test_a_restore_whose_coordinator_was_killed_leaves_no_pin(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    create_notes(source)
    start_backup(source, tmp_path)
    # A paused worker must stay up until the restore has placed its shards.
    settings = {"coordinators": 1, "workers": 1, "racks": 1, "failure_timeout_ms": 30000}
    target = start_cluster(**settings)
    target.pause("worker-1")
    with ThreadPoolExecutor(1) as pool:
        restore = pool.submit(restore_cluster, target, tmp_path)
        wait_until(lambda: get_status(target)["restoring_shard_count"] > 0)
        target.kill("coordinator-1")
        assert isinstance(restore.exception(), psycopg.OperationalError)
    pin_directory = tmp_path / "restores"
    own_pins = list_pins(pin_directory)
    assert own_pins
    # The restore of another cluster is still running when this one finishes.
    other = start_cluster(**settings)
    other.pause("worker-1")
    with ThreadPoolExecutor(1) as pool:
        restore = pool.submit(restore_cluster, other, tmp_path)
        try:
            wait_until(lambda: len(list_pins(pin_directory) - own_pins) == 2)
            other_pins = list_pins(pin_directory) - own_pins
            target.resume("worker-1")
            target.start()
            wait_until(lambda: list_pins(pin_directory).isdisjoint(own_pins), 30,
                       "the removal of the killed restore's pins")
            assert get_status(target)["restoring_shard_count"] == 0
            assert other_pins <= list_pins(pin_directory)
        finally:
            other.resume("worker-1")
        restore.result()
    wait_until(lambda: not list_pins(pin_directory))
