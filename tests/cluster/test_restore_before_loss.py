"""What a shard archives after a loss of writes does not stand for the time before that loss."""

import shutil
from pathlib import Path

import pytest
from psycopg import errors

from harness import wait_until
from metadata_loss import wait_for_workers
from open_bugs import expect_fixed, mark_open_bug
from test_backup import (add_notes, create_notes, dump_tables, query_with_timeout, restore_cluster,
                         start_backup, wait_for_backup)
from test_backup_coverage import SMALL, get_current_time, verify_time, wait_for_recovered_backup

WORKER_NAMES = ["worker-1", "worker-2"]


def archive_notes_and_kill_workers(cluster, directory):
    """Returns the tables' rows, and a time at which the metadata was archived but no shard was."""
    add_notes(cluster, 5)
    tables = dump_tables(cluster)
    wait_for_backup(cluster)
    cluster.kill(*WORKER_NAMES)
    wait_until(lambda: not cluster.query_value(
        "SELECT bool_or(is_up) FROM kintsugi.nodes WHERE role = 'worker'"))
    target_time = get_current_time()
    wait_until(lambda: "confirm_shards" in verify_time(directory, target_time).stderr)
    return tables, target_time


def check_restore_needs_confirmation(target, directory, target_time, expected_tables):
    assert verify_time(directory, target_time).returncode == 1
    with pytest.raises(errors.InvalidParameterValue, match="confirm_shards"):
        restore_cluster(target, directory, target_time)
    query_with_timeout(
        target, "SELECT kintsugi.restore_cluster(%s, %s, confirm_shards => true, confirm => true)",
        [str(directory), target_time])
    assert dump_tables(target) == expected_tables


def test_a_time_before_an_accepted_loss_has_the_archived_rows(start_cluster, tmp_path):
    source = start_cluster(workers=2, racks=2)
    create_notes(source)
    start_backup(source, tmp_path)
    tables, target_time = archive_notes_and_kill_workers(source, tmp_path)
    for name in WORKER_NAMES:
        shutil.rmtree(source.directory / name)
    source.start_node(*WORKER_NAMES)
    wait_for_workers(source)
    for shard_id, in source.query("SELECT shard_id FROM kintsugi.shards WHERE NOT is_available"):
        source.query("SELECT kintsugi.accept_data_loss(%s, 'worker-1', confirm => true)",
                     [shard_id])
    wait_for_recovered_backup(source)
    add_notes(source, 1)
    wait_for_backup(source)
    check_restore_needs_confirmation(start_cluster(**SMALL), tmp_path, target_time, tables)
    target = start_cluster(**SMALL)
    restore_cluster(target, tmp_path)
    assert dump_tables(target) == dump_tables(source)


def test_a_cluster_with_old_disks_keeps_the_backup_of_the_lost_history(start_cluster, tmp_path):
    source, directory = start_cluster(workers=2, racks=2), tmp_path / "backups"
    create_notes(source)
    start_backup(source, directory)
    source.stop()
    for name in source.get_node_names():
        shutil.copytree(source.directory / name, tmp_path / name)
    source.start()
    tables, target_time = archive_notes_and_kill_workers(source, directory)
    coordinator_names = source.get_node_names("coordinator")
    source.kill(*coordinator_names)
    files = {path: path.read_bytes() for section in ("log", "inventory")
             for path in directory.glob(f"[0-9]*/{section}/*/*")}
    for name in source.get_node_names():
        shutil.rmtree(source.directory / name)
        shutil.move(tmp_path / name, source.directory / name)
    source.start_node(*coordinator_names, *WORKER_NAMES)
    wait_until(lambda: "older than what the backup" in str(source.fetch_health("coordinator-1")))
    source.kill("coordinator-1")
    source.start_node("coordinator-1", lost_coordinator="coordinator-1")
    wait_until(lambda: source.get_metrics("coordinator-1")["kintsugi_ready"])
    wait_for_recovered_backup(source)
    assert [path for path, content in files.items() if path.read_bytes() != content] == []
    check_restore_needs_confirmation(start_cluster(**SMALL), directory, target_time, tables)


@pytest.mark.parametrize("restart_count", [
    0,
    pytest.param(2, marks=mark_open_bug("old-disks-overwrite-backup"), id="outruns_lost_history")])
def test_writes_on_old_disks_stay_out_of_the_backup(start_cluster, tmp_path, restart_count):
    source, directory = start_cluster(workers=1), tmp_path / "backups"
    names = source.get_node_names()

    def swap_disks():
        for name in names:
            (source.directory / name).rename(tmp_path / "swapped")
            (tmp_path / name).rename(source.directory / name)
            (tmp_path / "swapped").rename(tmp_path / name)

    def read_log_sizes():
        return {path: path.stat().st_size for path in directory.glob("[0-9]*/log/*/*")}

    create_notes(source)
    start_backup(source, directory)
    source.stop()
    for name in names:
        shutil.copytree(source.directory / name, tmp_path / name)
    source.start()
    add_notes(source, 5)
    for _ in range(2):
        source.query("COMMENT ON TABLE notes IS 'later'")
        wait_for_backup(source)
    source.kill(*names)
    sizes = read_log_sizes()
    swap_disks()
    # The coordinators cannot see that their disks are old until the directory is mounted.
    directory.rename(tmp_path / "unmounted")
    source.start()
    add_notes(source, 10)
    for _ in range(restart_count):
        for index in range(50):
            source.query(f"COMMENT ON TABLE notes IS '{index}'")
        source.restart("worker-1")
        add_notes(source, 1)
    (tmp_path / "unmounted").rename(directory)
    log_path = Path(source.get_node("worker-1")["log_file"])
    wait_until(lambda: read_log_sizes() != sizes or "runs on old disks" in log_path.read_text())
    expect_fixed(read_log_sizes() == sizes, "the worker has archived another history")
    source.kill(*names)
    swap_disks()
    source.start()
    add_notes(source, 1)
    wait_for_recovered_backup(source)
    target = start_cluster(**SMALL)
    restore_cluster(target, directory)
    assert dump_tables(target) == dump_tables(source)
