"""A restore destroys nothing that its caller has not named."""

import shutil

import pytest
from psycopg import errors

from harness import run_kintsugi, wait_until
from test_backup import create_notes, dump_tables, restore_cluster, start_backup

SMALL = {"coordinators": 1, "workers": 2, "racks": 2}


def mount_without_pins_or_shared_locks(directory, mount):
    """Imitates a read-only mount with local locks."""
    shutil.copytree(directory, mount, ignore=lambda parent, names: [
        name for name in names if name.isdigit() and parent == str(directory)])
    for backup in directory.glob("[0-9]*"):
        (mount / backup.name).symlink_to(backup)
    (mount / "restores").symlink_to(mount / "absent" / "restores")


def test_restore_that_can_neither_pin_nor_lock_needs_confirmation(start_cluster, tmp_path):
    source, directory, mount = start_cluster(**SMALL), tmp_path / "backups", tmp_path / "mount"
    create_notes(source)
    start_backup(source, directory)
    expected = dump_tables(source)
    mount_without_pins_or_shared_locks(directory, mount)
    target = start_cluster(**SMALL)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="neither pin .* nor share"):
        restore_cluster(target, mount)
    target.query("SELECT kintsugi.restore_cluster(%s, confirm => true)", [str(mount)])
    assert dump_tables(target) == expected

    # A cluster that is not running removes nothing.
    source.stop()
    target = start_cluster(**SMALL)
    restore_cluster(target, mount)
    assert dump_tables(target) == expected


def test_restored_cluster_expires_no_row_until_it_is_resumed(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    source.query("SELECT kintsugi.pause_expiry()")
    source.query("CREATE TABLE events (occurred_at timestamptz) "
                 "WITH (expire_column = occurred_at, expire_after = '1 second')")
    source.query("INSERT INTO events VALUES ('2000-01-01')")
    start_backup(source, tmp_path)
    target = start_cluster(**SMALL)
    warnings = []
    with target.connect() as connection:
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        connection.execute("SELECT kintsugi.restore_cluster(%s)", [str(tmp_path)])
    assert len(warnings) == 1 and "kintsugi.resume_expiry()" in warnings[0]
    target.stop()
    target.start()
    assert "Expiry is PAUSED" in run_kintsugi("status", "--dir", target.directory).stdout
    # The source's pass takes as long as one of the target would.
    source.query("SELECT kintsugi.resume_expiry()")
    wait_until(lambda: not source.query("TABLE events"))
    assert target.query_value("SELECT count(*) FROM events") == 1
    target.query("SELECT kintsugi.resume_expiry()")
    wait_until(lambda: not target.query("TABLE events"))
