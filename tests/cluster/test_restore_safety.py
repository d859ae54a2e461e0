"""A restore destroys nothing that its caller has not named."""

import os
import shutil
import socket
import struct

import pytest
from psycopg import errors

from clock_faults import restart_with_fast_clock
from harness import run_kintsugi, wait_until
from test_backup import (add_notes, create_notes, dump_tables, restore_cluster, start_backup,
                         wait_for_backup)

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
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="confirm_retention => true"):
        target.query("SELECT kintsugi.restore_cluster(%s, confirm => true)", [str(mount)])
    target.query("SELECT kintsugi.restore_cluster(%s, confirm_retention => true)", [str(mount)])
    assert dump_tables(target) == expected

    # A cluster that is not running removes nothing.
    source.stop()
    target = start_cluster(**SMALL)
    restore_cluster(target, mount)
    assert dump_tables(target) == expected


def test_confirmed_retention_does_not_confirm_wrong_clocks(start_cluster, tmp_path):
    source, directory = start_cluster(**SMALL), tmp_path / "backups"
    create_notes(source)
    start_backup(source, directory)
    restart_with_fast_clock(source, "worker-1", tmp_path)
    add_notes(source, 1)
    wait_for_backup(source)
    target_time = wait_for_backup(source)
    with pytest.raises(errors.InvalidParameterValue, match="clock was ahead"):
        start_cluster(**SMALL).query(
            "SELECT kintsugi.restore_cluster(%s, %s, confirm_retention => true)",
            [str(directory), target_time])


GUARDED_QUERY = ("SELECT kintsugi.restore_shard(shard_id, confirm => true) FROM kintsugi.shards "
                 "WHERE NOT is_available")
RESTORE_CALL = "PERFORM kintsugi.restore_shard(id, confirm => true)"
SHARD_QUERY = "SELECT shard_id FROM kintsugi.shards WHERE NOT is_available"


def execute_suspended_portal(connection, sql):
    """Sends Execute with a row limit, which libpq cannot. Returns the server's messages."""
    messages = [(b"P", b"\0" + sql.encode() + b"\0\0\0"), (b"B", bytes(8)),
                (b"E", b"\0" + struct.pack("!i", 1)), (b"S", b"")]
    with socket.socket(fileno=os.dup(connection.fileno())) as stream:
        stream.settimeout(30)
        stream.sendall(b"".join(kind + struct.pack("!i", len(body) + 4) + body
                                for kind, body in messages))
        response = b""
        while response[-6:-1] != b"Z\0\0\0\5":
            response += stream.recv(1 << 16)
    return response


def test_no_construct_lets_a_system_view_confirm_an_intact_shard(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, racks=4, balance_leaders=False)
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    cluster.query("CREATE FUNCTION restore(id bigint) RETURNS void LANGUAGE plpgsql AS "
                  f"$$ BEGIN {RESTORE_CALL}; END $$")
    cluster.query("CREATE FUNCTION list_shards() RETURNS SETOF bigint LANGUAGE sql AS "
                  f"$$ {SHARD_QUERY} $$")
    start_backup(cluster, tmp_path)
    names = [name for name, in cluster.query("SELECT node_name FROM kintsugi.placements")]
    cluster.pause(*names)
    cluster.kill(*names)
    wait_until(lambda: len(cluster.query("SELECT FROM kintsugi.nodes WHERE NOT is_up")) == 2)
    reason = "may still have all its writes"
    for statements in [
            [f"DECLARE shards CURSOR FOR {GUARDED_QUERY}", "SELECT 1", "FETCH 100 shards"],
            [f"DECLARE shards CURSOR FOR {GUARDED_QUERY}", "MOVE 1 shards"],
            [f"DECLARE shards CURSOR FOR SELECT restore(shard_id) FROM ({SHARD_QUERY}) s",
             "FETCH 1 shards"],
            ["DECLARE shards CURSOR FOR SELECT restore(id) FROM list_shards() id",
             "FETCH 1 shards"],
            ["SELECT restore(id) FROM list_shards() id"],
            [f"DO $$ DECLARE id bigint; BEGIN FOR id IN {SHARD_QUERY} LOOP {RESTORE_CALL}; "
             "END LOOP; END $$"]]:
        with cluster.connect(autocommit=False) as connection:
            with pytest.raises(errors.ObjectNotInPrerequisiteState, match=reason):
                for sql in statements:
                    connection.execute(sql)
    with cluster.connect(sslmode="disable") as connection:
        assert reason.encode() in execute_suspended_portal(connection, GUARDED_QUERY)
    with cluster.connect(autocommit=False) as connection:
        connection.execute(f"DECLARE shards CURSOR FOR {SHARD_QUERY}")
        [(shard_id,)] = connection.execute("FETCH 1 shards")
        connection.execute("SELECT kintsugi.restore_shard(%s, confirm => true)", [shard_id])
    assert cluster.query("TABLE items") == [(1,)]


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


def test_restored_cluster_pauses_a_suspended_expiry_rule(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    source.query("CREATE TABLE events (at timestamptz); CREATE INDEX events_at ON events (at);"
                 "ALTER TABLE events SET (expire_column = at, expire_after = '1 second')")
    source.query("DROP INDEX events_at")
    start_backup(source, tmp_path)
    target = start_cluster(**SMALL)
    target.query("SELECT kintsugi.restore_cluster(%s)", [str(tmp_path)])
    assert target.query_value("SELECT kintsugi.is_expiry_paused()")
