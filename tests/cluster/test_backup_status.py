"""The status of a backup says what can be restored, also after faults and operators' actions."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import BINARY, run_kintsugi, wait_until
from test_backup import (add_notes, create_notes, dump_tables, get_status, restore_cluster,
                         start_backup, wait_for_backup)
from test_backup_coverage import SMALL, get_current_time, wait_for_recovered_backup


def assert_restore_matches(start_cluster, source, directory):
    target = start_cluster(**SMALL)
    restore_cluster(target, directory)
    assert dump_tables(target) == dump_tables(source)
    target.stop()


def test_backup_completes_and_advances_while_leaderships_move(start_cluster, tmp_path):
    source = start_cluster(coordinators=1, workers=3, racks=3, balance_leaders=False)
    create_notes(source, shard_count=96)
    source.query("CREATE TABLE events (id int)")
    source.query("SELECT kintsugi.start_backup(%s)", [str(tmp_path)])
    with source.connect() as connection:
        def move_leaderships_until(condition):
            deadline = time.monotonic() + 40
            while not condition(get_status(source)):
                assert time.monotonic() < deadline, get_status(source)
                shard_id, name = next(leaders)
                connection.execute("SELECT kintsugi.deactivate_placement(%s, %s)", [shard_id, name])
                time.sleep(0.1)

        def list_leaders():
            while True:
                for shard_id in range(2, 98):
                    yield from connection.execute(
                        "SELECT shard_id, node_name FROM kintsugi.placements JOIN kintsugi.shards "
                        "USING (shard_id) WHERE shard_id = %s AND is_leader AND "
                        "active_placement_count = 2", [shard_id]).fetchall()

        leaders = list_leaders()
        move_leaderships_until(lambda status: status["is_complete"])
        connection.execute("INSERT INTO events VALUES (1)")
        write_time = get_current_time()
        move_leaderships_until(lambda status: status["restorable_until"] > write_time)
    expected = dump_tables(source)
    source.kill(*source.get_node_names())
    target = start_cluster(**SMALL)
    restore_cluster(target, tmp_path)
    assert dump_tables(target) == expected


@pytest.mark.parametrize(("section", "is_stopped"), [
    ("images", False), ("images", True), ("log", False), ("metadata", False)])
def test_backup_that_lost_an_earlier_file_is_replaced(start_cluster, tmp_path, section, is_stopped):
    source = start_cluster(**SMALL)
    create_notes(source)
    start_backup(source, tmp_path)
    add_notes(source, 5)
    wait_for_backup(source)
    backup_id = get_status(source)["backup_id"]
    paths = list(tmp_path.glob(f"*/{section}/*/*"))
    if is_stopped or section != "images":
        source.stop()  # Each process begins its own segments.
    if not is_stopped and section != "images":
        source.start()
        wait_for_backup(source)
    for path in paths:
        path.unlink()
    if is_stopped:
        source.start()
    wait_for_recovered_backup(source)
    status = get_status(source)
    assert status["backup_id"] > backup_id and status["is_complete"]
    assert_restore_matches(start_cluster, source, tmp_path)


def test_status_claims_no_restorable_point_until_a_lost_image_is_replaced(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    create_notes(source)
    start_backup(source, tmp_path)
    source.query("SELECT kintsugi.start_backup(%s, bytes_per_second => 1)", [str(tmp_path)])
    backup_id = get_status(source)["backup_id"]
    min(tmp_path.glob("*/images/*/*[0-9]"), key=lambda path: int(path.parts[-4])).unlink()
    wait_until(lambda: get_status(source)["backup_id"] != backup_id)
    time.sleep(2)  # The workers report their positions in the new backup.
    assert get_status(source)["restorable_until"] is None
    assert "Backup: NOT RESTORABLE" in run_kintsugi("status", "--dir", source.directory).stdout
    start_backup(source, tmp_path)
    assert_restore_matches(start_cluster, source, tmp_path)


def assert_restorable_point_advances(source):
    add_notes(source, 5)
    write_time = get_current_time()

    def is_write_restorable():
        restorable_time = get_status(source)["restorable_until"]
        return restorable_time is not None and restorable_time > write_time

    wait_until(is_write_restorable, timeout=30)


def start_stalled_backup(source, directory, arguments=""):
    """Begins a backup whose images never complete, and returns its id."""
    source.query(f"SELECT kintsugi.start_backup(%s, bytes_per_second => 1{arguments})",
                 [str(directory)])
    return get_status(source)["backup_id"]


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_lost_metadata_segment_does_not_stop_the_restorable_point(start_cluster, tmp_path,
                                                                  coordinator_count):
    source = start_cluster(coordinators=coordinator_count, workers=2, racks=2)
    create_notes(source)
    start_backup(source, tmp_path)
    earlier_path = max(tmp_path.glob("*/metadata/*/*"))
    backup_id = start_stalled_backup(source, tmp_path)
    node_id = earlier_path.parent.name
    assert_restorable_point_advances(source)
    earlier_path.unlink()
    wait_until(lambda: list(tmp_path.glob(f"*{backup_id}/metadata/{node_id}/*")))[0].unlink()
    wait_until(lambda: get_status(source)["backup_id"] != backup_id)
    assert_restorable_point_advances(source)
    wait_until(lambda: get_status(source)["error"] is None)
    assert not get_status(source)["is_complete"]
    assert_restore_matches(start_cluster, source, tmp_path)


def test_restorable_point_is_withdrawn_with_the_last_copy_of_its_metadata(start_cluster, tmp_path):
    def list_restorable_times():
        return [source.query_value("SELECT restorable_until FROM kintsugi.get_backup_status()",
                                   coordinator=index) for index in range(3)]

    source = start_cluster(coordinators=3, workers=1, racks=1)
    create_notes(source)
    start_backup(source, tmp_path)
    wait_until(lambda: all(list_restorable_times()))
    source.kill("worker-1")
    paths = list(tmp_path.glob("*/metadata/*/*"))
    backup_id = start_stalled_backup(source, tmp_path)
    wait_until(lambda: len(list(tmp_path.glob(f"*{backup_id}/metadata/*/*"))) >= 3)
    assert get_status(source)["restorable_until"] is not None
    contents = {path: path.read_bytes() for path in paths}
    for path in paths:
        path.unlink()
    wait_until(lambda: not any(list_restorable_times()))
    assert run_kintsugi("backup", "verify", tmp_path, check=False).returncode != 0
    for path in paths:
        if path.parent == paths[0].parent:
            path.write_bytes(contents[path])
    wait_until(lambda: all(list_restorable_times()))


def test_restarted_coordinator_shows_the_backup_while_a_shard_is_unavailable(start_cluster,
                                                                             tmp_path):
    source = start_cluster(coordinators=3, workers=1, racks=1)
    create_notes(source)
    restorable_time = start_backup(source, tmp_path)
    source.kill("worker-1")
    source.restart("coordinator-1")
    assert wait_until(lambda: get_status(source)["restorable_until"]) >= restorable_time
    assert get_status(source)["is_complete"]


def test_damaged_identity_file_begins_no_backup(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    create_notes(source)
    start_backup(source, tmp_path)
    backup_id = start_stalled_backup(source, tmp_path)
    path = tmp_path / "identity"
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    wait_until(lambda: get_status(source)["error"])
    time.sleep(9)  # Two checks of the files fail.
    path.write_bytes(content)
    assert_restorable_point_advances(source)
    assert get_status(source)["backup_id"] == backup_id
    assert_restore_matches(start_cluster, source, tmp_path)


def test_retention_keeps_the_last_intact_backup(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    create_notes(source)
    start_backup(source, tmp_path, ", retained_count => 3")
    start_backup(source, tmp_path, ", retained_count => 3")
    target_time, expected = wait_for_backup(source), dump_tables(source)
    start_backup(source, tmp_path, ", retained_count => 3")
    oldest, intact, damaged = sorted(tmp_path.glob("[0-9]*"), key=lambda path: int(path.name))
    start_stalled_backup(source, tmp_path, ", retained_count => 3")
    next(damaged.glob("images/*/*[0-9]")).unlink()
    start_stalled_backup(source, tmp_path, ", retained_count => 1")
    wait_until(lambda: not oldest.exists())
    time.sleep(1)  # The same run of retention would remove the next backup.
    assert intact.exists()
    target = start_cluster(**SMALL)
    restore_cluster(target, tmp_path, target_time)
    assert dump_tables(target) == expected


def test_backups_go_on_while_only_the_primary_lacks_the_directory(start_cluster, tmp_path,
                                                                  monkeypatch):
    # Each node resolves this path in its own working directory.
    directory, mounted = "/proc/self/cwd/backups", tmp_path / "mounted"
    mounted.mkdir()
    monkeypatch.chdir(mounted)
    source = start_cluster(coordinators=2, workers=2, racks=2)
    create_notes(source)
    mounted_name = source.get_primary_name()
    [unmounted_name] = set(source.get_node_names("coordinator")) - {mounted_name}
    monkeypatch.chdir(tmp_path)
    source.terminate(unmounted_name)
    source.start_node(unmounted_name)
    monkeypatch.chdir(mounted)

    def hand_over():
        time.sleep(1)  # A primary that stops hands over only to a voter that has caught up.
        source.terminate(mounted_name)
        source.start_node(mounted_name)
        return source.get_primary_name(mounted_name) == unmounted_name

    wait_until(hand_over)
    source.query("SELECT kintsugi.start_backup(%s, '1 second', 1)", [directory], mounted_name)
    wait_until(lambda: list(mounted.glob("backups/removed/*")))
    wait_until(lambda: (source.query_value("SELECT error FROM kintsugi.get_backup_status()", None,
                                           mounted_name) or "").startswith(unmounted_name))
    wait_until(lambda: source.get_metrics(mounted_name)["kintsugi_backup_failing"] == 1)
    assert_restore_matches(start_cluster, source, mounted / "backups")


def test_lower_retained_count_frees_space_before_a_backup_completes(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    create_notes(source, shard_count=8)
    start_backup(source, tmp_path)
    [first_backup] = tmp_path.glob("[0-9]*")
    start_backup(source, tmp_path)
    source.query("SELECT kintsugi.start_backup(%s, retained_count => 1, bytes_per_second => 1)",
                 [str(tmp_path)])
    wait_until(lambda: not first_backup.exists(), timeout=20)
    assert not get_status(source)["is_complete"]
    assert_restore_matches(start_cluster, source, tmp_path)


def test_verification_outlasts_retention(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    create_notes(source, shard_count=16)
    add_notes(source, 100)
    start_backup(source, tmp_path, ", retained_count => 1")
    [first_backup] = tmp_path.glob("[0-9]*")

    def try_pausing_verification():
        """Returns a process that is stopped with a file of first_backup open."""
        process = subprocess.Popen([BINARY, "backup", "verify", tmp_path], text=True,
                                   stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        while True:
            process.send_signal(signal.SIGSTOP)
            if process.returncode is not None or not os.WIFSTOPPED(
                    os.waitpid(process.pid, os.WUNTRACED)[1]):
                process.communicate()
                return None
            if any(first_backup / "images" in path.resolve().parents
                   for path in Path(f"/proc/{process.pid}/fd").iterdir()):
                return process
            process.send_signal(signal.SIGCONT)
            time.sleep(0.0001)

    process = wait_until(try_pausing_verification)
    try:
        start_backup(source, tmp_path, ", retained_count => 1")
        wait_until(lambda: not first_backup.exists())
    finally:
        process.send_signal(signal.SIGCONT)
        output = process.communicate(timeout=60)[0]
    assert process.returncode == 0, output
    message = run_kintsugi("backup", "verify", tmp_path, "--time", "now", check=False).stderr
    assert "2000-01-01" not in message


@pytest.mark.parametrize(("release", "expected_hour"), [("2001a", 13), ("2999a", 21)])
def test_restore_keeps_time_zone_rules_unless_its_own_are_newer(start_cluster, tmp_path,
                                                                monkeypatch, release,
                                                                expected_hour):
    source, directory, zones = start_cluster(**SMALL), tmp_path / "backups", tmp_path / "zones"
    start_backup(source, directory)
    source.query("CREATE TABLE scans (at timestamptz "
                 "CHECK (at AT TIME ZONE 'America/New_York' > '2000-01-01'))")
    wait_for_backup(source)
    (zones / "Europe").mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Asia/Tokyo", zones / "Europe" / "Berlin")
    (zones / "tzdata.zi").write_text(f"# version {release}\n")
    monkeypatch.setenv("TZDIR", str(zones))
    target = start_cluster(**SMALL)
    restore_cluster(target, directory)
    target.query("INSERT INTO scans VALUES ('2026-01-01 12:00Z')")
    wait_until(lambda: target.query_value(
        "SELECT extract(hour FROM at AT TIME ZONE 'Europe/Berlin') FROM scans") == expected_hour)
