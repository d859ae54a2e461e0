"""A restore has all that the backup's status and commands report, or is refused."""

import concurrent.futures
import contextlib
import datetime
import os
import re
import shutil
import threading
import time
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from clock_faults import restart_with_fast_clock
from harness import run_kintsugi, wait_until
from test_backup import (add_notes, create_notes, dump_tables, get_status,
                         restore_cluster, start_backup, wait_for_backup)

SMALL = {"coordinators": 1, "workers": 2, "racks": 2}


def get_current_time():
    return datetime.datetime.now(datetime.timezone.utc)


def verify_time(directory, target_time):
    return run_kintsugi("backup", "verify", directory, "--time", target_time, check=False)


def wait_for_recovered_backup(cluster):
    def try_waiting():
        # Each node notices a fault, and recovers from it, in its own round.
        with contextlib.suppress(errors.IoError):
            return wait_for_backup(cluster)

    wait_until(try_waiting)


def create_rates(cluster):
    cluster.query("CREATE TABLE rates (value int); SELECT create_reference_table('rates')")
    cluster.query("INSERT INTO rates VALUES (0)")


def test_large_reference_tables_reach_a_restarted_worker_and_a_restore(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    source.query("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    source.query("SELECT create_reference_table('documents')")
    create_notes(source)
    for index in range(15):
        source.query("INSERT INTO documents SELECT n + %s, repeat('x', 100000) "
                     "FROM generate_series(1, 200) n", [index * 200])
    join = "SELECT count(*), sum(length(d.body)) FROM notes n LEFT JOIN documents d USING (id)"
    source.stop()
    source.start()
    source.wait_for_redundancy()
    assert source.query(join) == [(2000, 200_000_000)]
    start_backup(source, tmp_path)
    source.stop()
    # Each node votes and stores the 300 MB, so this halves the test's peak disk usage.
    for name in source.get_node_names():
        shutil.rmtree(source.get_node(name)["data_directory"])
    target = start_cluster(**SMALL)
    restore_cluster(target, tmp_path)
    assert target.query(join) == [(2000, 200_000_000)]
    assert target.query_value("SELECT count(*) FROM documents") == 3000


def test_time_whose_metadata_was_not_archived_is_refused(start_cluster, tmp_path):
    source, directory = start_cluster(**SMALL), tmp_path / "backups"
    create_rates(source)
    start_backup(source, directory)
    directory.rename(tmp_path / "unmounted")
    times = []
    with source.connect() as connection:
        # These are more changes than a coordinator queues for the directory.
        for _ in range(100):
            connection.execute("UPDATE rates SET value = value + 1")
            times.append(get_current_time())
    (tmp_path / "unmounted").rename(directory)
    wait_for_recovered_backup(source)
    source.stop()
    target = start_cluster(**SMALL)
    with pytest.raises(errors.InvalidParameterValue, match="nearest times") as refusal:
        restore_cluster(target, directory, times[90])
    assert "intervals of up to" in run_kintsugi("backup", "list", directory).stdout
    nearest_times = re.search(r"between (.+) and (.+), which", str(refusal.value)).groups()
    assert [verify_time(directory, nearest).returncode for nearest in nearest_times] == [0, 0]
    assert restore_cluster(target, directory, times[20]) == times[20]
    assert target.query("TABLE rates") == [(21,)]


def test_every_time_between_concurrent_metadata_changes_is_restorable(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    create_rates(source)
    source.query("CREATE SEQUENCE tickets")
    start_backup(source, tmp_path)
    times = []

    def run_statements(sql):
        with source.connect() as connection:
            for _ in range(10):
                times.append(get_current_time())
                connection.execute(sql)

    threads = [threading.Thread(target=run_statements, args=[sql]) for sql in [
        "UPDATE rates SET value = value + 1", "SELECT setval('tickets', 1)",
        *["SELECT pg_advisory_xact_lock_shared(1)"] * 4]]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    wait_for_backup(source)
    for target_time in times:
        result = verify_time(tmp_path, target_time)
        restored = re.search(r"restored to (.+)\.$", result.stdout, re.MULTILINE)
        assert restored and datetime.datetime.fromisoformat(restored[1]) == target_time, result


def test_time_in_a_gap_of_the_log_is_refused_before_the_restore_begins(start_cluster, tmp_path):
    source, directory = start_cluster(**SMALL, log_retention_bytes=1 << 20), tmp_path / "backups"
    create_notes(source)
    start_backup(source, directory)
    directory.rename(tmp_path / "unmounted")
    for index in range(30):
        source.query("UPDATE notes SET body = (SELECT string_agg(md5(random()::text || n || id), "
                     "'') FROM generate_series(1, 30) n)")
        if index == 2:
            gap_time = get_current_time()
    (tmp_path / "unmounted").rename(directory)
    wait_for_recovered_backup(source)
    assert ", and from " in run_kintsugi("backup", "list", directory).stdout
    target = start_cluster(**SMALL)
    with pytest.raises(errors.InvalidParameterValue, match="cover the time from .*, and from"):
        restore_cluster(target, directory, gap_time)
    restore_cluster(target, directory)
    assert dump_tables(target) == dump_tables(source)


def test_replaced_directory_is_restorable_only_after_new_images(start_cluster, tmp_path):
    source, directory = start_cluster(**SMALL), tmp_path / "backups"
    create_notes(source)
    start_backup(source, directory)
    directory.rename(tmp_path / "lost")
    source.query("SELECT kintsugi.start_backup(%s, bytes_per_second => 1)", [str(directory)])
    wait_until(lambda: list(directory.glob("*/images/*/*")) and list(directory.glob("*/log/*/*")))
    assert get_status(source)["restorable_until"] is None
    assert "no complete backup" in run_kintsugi("backup", "list", directory, check=False).stderr
    # This also ends the pause that the first rate has begun.
    start_backup(source, directory)
    target = start_cluster(**SMALL)
    restore_cluster(target, directory)
    assert dump_tables(target) == dump_tables(source)


@pytest.mark.parametrize("has_old_copy", [False, True])
def test_backup_whose_files_disappear_is_completed_again(start_cluster, tmp_path, has_old_copy):
    source, directory, copy = start_cluster(**SMALL), tmp_path / "backups", tmp_path / "copy"
    create_notes(source)
    start_backup(source, directory)
    source.pause(*source.get_node_names())
    shutil.copytree(directory, copy,
                    ignore=None if has_old_copy else shutil.ignore_patterns("[0-9]*"))
    source.resume(*source.get_node_names())
    add_notes(source, 5)
    wait_for_backup(source)
    directory.rename(tmp_path / "lost")
    copy.rename(directory)
    wait_until(lambda: get_status(source)["error"])
    add_notes(source, 5)
    wait_for_recovered_backup(source)
    target = start_cluster(**SMALL)
    restore_cluster(target, directory)
    assert dump_tables(target) == dump_tables(source)


def test_damaged_metadata_is_read_from_another_coordinator(start_cluster, tmp_path):
    source, intact, damaged = start_cluster(workers=3), tmp_path / "intact", tmp_path / "damaged"
    create_notes(source)
    start_backup(source, intact)
    for coordinator in range(3):
        wait_for_backup(source, coordinator)
    source.stop()
    paths = list(intact.glob("*/metadata/*/*"))
    assert len(paths) == 3
    for path in paths:
        shutil.copytree(intact, damaged, dirs_exist_ok=True)
        content = bytearray(path.read_bytes())
        content[200] ^= 1  # In the first payload.
        (damaged / path.relative_to(intact)).write_bytes(content)
        assert "Restorable from" in run_kintsugi("backup", "list", damaged).stdout
        assert "is damaged" in run_kintsugi("backup", "verify", damaged, check=False).stderr


def test_damaged_end_of_the_metadata_is_not_taken_for_a_torn_write(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    create_rates(source)
    start_backup(source, tmp_path)
    [path] = tmp_path.glob("*/metadata/*/*")
    intact_size_bytes = path.stat().st_size
    source.query("UPDATE rates SET value = 1")
    wait_for_backup(source)
    source.stop()
    path.write_bytes(path.read_bytes()[:intact_size_bytes].ljust(path.stat().st_size, b"\0"))
    result = run_kintsugi("backup", "verify", tmp_path, check=False)
    assert result.returncode == 1 and "has lost the metadata of its latest point" in result.stderr
    with pytest.raises(errors.DataCorrupted, match="The last intact point is at"):
        restore_cluster(start_cluster(**SMALL), tmp_path)


def test_retention_removes_only_its_own_files(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    create_notes(source)
    start_backup(source, tmp_path, ", retained_count => 1")
    [first_backup] = tmp_path.glob("[0-9]*")
    foreign_paths = [tmp_path / "1" / "exports" / "daily" / "parcels.dump", tmp_path / "2",
                     first_backup / "SHA256SUMS", next(first_backup.glob("images/*")) / "README"]
    for path in foreign_paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("foreign")
    run_kintsugi("backup", "verify", tmp_path)
    for _ in range(2):
        start_backup(source, tmp_path, ", retained_count => 1")
    wait_until(lambda: len({path.parents[2] for path in tmp_path.glob("*/images/*/*-*")}) == 1)
    # Of the old backup, only the foreign files and the directories above them remain.
    kept_paths = {kept for path in foreign_paths for kept in [path, *path.parents]}
    wait_until(lambda: set(first_backup.rglob("*")) <= kept_paths)
    wait_until(lambda: len(set(tmp_path.glob("[0-9]*")) - kept_paths) == 1)
    assert all(path.read_text() == "foreign" for path in foreign_paths)
    assert source.query_value("SELECT error FROM kintsugi.get_backup_status()") is None


def test_restore_keeps_roles_apart_from_the_new_administrator(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    source.query("CREATE TABLE notes (id int); CREATE ROLE readers; GRANT SELECT ON notes TO "
                 "readers; GRANT readers TO kintsugi; CREATE ROLE ops LOGIN PASSWORD 'secret'")
    start_backup(source, tmp_path)
    with pytest.raises(errors.DuplicateObject, match='role "ops"'):
        restore_cluster(start_cluster(**SMALL, admin_user="ops"), tmp_path)
    target = start_cluster(**SMALL)
    restore_cluster(target, tmp_path)
    assert target.query_value("SELECT count(*) FROM pg_auth_members") == 1


def test_quick_changes_of_leader_leave_no_gap(start_cluster, tmp_path):
    source = start_cluster(coordinators=1, workers=4)
    create_notes(source, shard_count=16)
    start_backup(source, tmp_path)
    is_stopping = threading.Event()

    def write_notes():
        with source.connect() as connection:
            while not is_stopping.wait(0.003):
                connection.execute("UPDATE notes SET body = 'x' WHERE id = (random() * 2000)::int")

    writer = threading.Thread(target=write_notes)
    writer.start()
    try:
        for number in [1, 2, 3]:
            source.add_worker(f"rack-{number + 3}")
            time.sleep(1.5)  # A new worker gets leaderships once all coordinators have heard it.
            source.query("SELECT kintsugi.drain_worker(%s)", [f"worker-{number}"])
            wait_for_backup(source)
    finally:
        is_stopping.set()
        writer.join()
    add_notes(source, 1)
    wait_for_backup(source)
    # A shard gets a second image only after a gap.
    shard_ids = [path.name.split("-")[0] for path in tmp_path.glob("*/images/*/*")]
    assert sorted(shard_ids) == sorted(set(shard_ids))


def lose_shard_after_backup(cluster, directory, statements):
    """Runs statements that the backup lacks, and destroys both disks of the shard of `parcels`."""
    start_backup(cluster, directory)
    cluster.query("SELECT kintsugi.stop_backup()")
    time.sleep(1)  # The workers end their rounds.
    for sql in statements:
        cluster.query(sql)
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('parcels', 1)")
    names = [name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s", [shard_id])]
    cluster.kill(*names)
    wait_until(lambda: len(cluster.query("SELECT FROM kintsugi.nodes WHERE NOT is_up")) == 2)
    return f"SELECT kintsugi.restore_shard({shard_id}, directory => '{directory}'"


def create_group(cluster, definitions):
    for name, columns in definitions.items():
        cluster.query(f"CREATE TABLE {name} (id int, {columns}); SELECT create_distributed_table("
                      f"'{name}', 'id', shard_count => 1); INSERT INTO {name} VALUES (1), (1)")


def test_shard_restore_names_the_tables_that_depend_on_lost_writes(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, racks=4, balance_leaders=False)
    create_rates(cluster)
    cluster.query("ALTER TABLE rates ADD UNIQUE (value)")
    create_group(cluster, {"parcels": "note text", "weights": "weight int", "sizes": "size int",
                           "prices": "rate int DEFAULT 0 REFERENCES rates (value)",
                           "widths": "width int DEFAULT 1 CHECK (width > 0)", "costs": "cost int"})
    cluster.query("CREATE TABLE labels (id int); INSERT INTO labels VALUES (1)")
    call = lose_shard_after_backup(cluster, tmp_path, [
        "SELECT create_distributed_table('labels', 'id', colocate_with => 'parcels')",
        "DELETE FROM weights", "ALTER TABLE weights ALTER weight SET NOT NULL",
        "DELETE FROM sizes", "ALTER TABLE sizes ADD CHECK (id > 1)",
        "DELETE FROM prices", "DELETE FROM rates",
        "DELETE FROM widths", "ALTER TABLE widths ALTER width TYPE int USING width - 5",
        "ALTER TABLE costs ADD cents int", "UPDATE costs SET cents = cost * 100",
        "ALTER TABLE costs DROP cost"])
    tables = (r'lack older data too: "costs", "labels"\. '
              r'.* violate a constraint: "weights", "sizes", "prices", "widths"\.')
    assert re.search(tables, cluster.query_value(f"{call})"))
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match=f"confirm_tables.*{tables}"):
        cluster.query(f"{call}, confirm => true)")
    assert re.match(f"Done.*{tables}",
                    cluster.query_value(f"{call}, confirm => true, confirm_tables => true)"))
    assert cluster.query_value("SELECT count(*) FROM parcels") == 2


def test_shard_restore_reports_a_schema_change_that_fails_on_its_rows(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, racks=4, balance_leaders=False,
                            request_timeout_ms=8000)
    create_group(cluster, {"parcels": "note text", "labels": "code text"})
    call = lose_shard_after_backup(cluster, tmp_path, [
        "DELETE FROM labels", "CREATE UNIQUE INDEX label_ids ON labels (id)"])
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match='does not serve.*"labels"'):
        cluster.query(f"{call}, confirm => true)")
    assert cluster.query("SELECT count(*) FROM parcels") == [(2,)]
    cluster.query("DROP INDEX label_ids")
    assert cluster.query("SELECT count(*) FROM parcels, labels") == [(4,)]


def test_time_at_which_a_clock_was_ahead_needs_confirmation(start_cluster, tmp_path):
    source, directory = start_cluster(**SMALL), tmp_path / "backups"
    create_notes(source)
    start_backup(source, directory)
    restart_with_fast_clock(source, "rack-1", tmp_path)
    source.wait_for_redundancy()
    restart_with_fast_clock(source, "rack-2", tmp_path)
    add_notes(source, 1)
    target_time = get_current_time()
    wait_for_backup(source)
    target = start_cluster(**SMALL)
    with pytest.raises(errors.InvalidParameterValue, match="a node's clock was ahead"):
        restore_cluster(target, directory, target_time)
    restored_time = target.query_value("SELECT kintsugi.restore_cluster(%s, %s, confirm => true)",
                                       [str(directory), target_time])
    assert restored_time < target_time
    assert target.query_value("SELECT count(*) FROM notes") >= 2000


def test_restore_outlives_a_worker_and_the_retention_of_its_backup(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    create_notes(source, shard_count=6)
    start_backup(source, tmp_path, ", retained_count => 1")
    [first_backup] = tmp_path.glob("[0-9]*")
    target = start_cluster(coordinators=1, workers=3)
    target.terminate("worker-1")
    target.start_node("worker-1", fault="pause:restore.shard_built")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        restore = executor.submit(restore_cluster, target, tmp_path)
        wait_until(lambda: get_status(target)["restoring_shard_count"] > 0)
        for _ in range(2):
            start_backup(source, tmp_path, ", retained_count => 1")
        restore.result()
    assert dump_tables(target) == dump_tables(source)
    # The paused worker keeps no backup.
    wait_until(lambda: not first_backup.exists())


def test_hung_directory_does_not_block_a_backup_to_another(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL, background_thread_count=1)
    create_notes(cluster)
    start_backup(cluster, tmp_path / "hung")
    (tmp_path / "hung").rename(tmp_path / "replaced")
    (tmp_path / "hung").mkdir()
    os.mkfifo(tmp_path / "hung" / "identity")
    logs = [Path(node["log_file"]) for node in cluster.nodes]
    wait_until(lambda: all("has not answered" in log.read_text() for log in logs))
    time.sleep(1)  # The workers' errors reach the coordinator.
    with cluster.connect(options="-c statement_timeout=30s") as connection:
        connection.execute("SELECT kintsugi.start_backup(%s)", [str(tmp_path / "healthy")])
        connection.execute("SELECT kintsugi.wait_for_backup()")
    run_kintsugi("backup", "verify", tmp_path / "healthy")


def test_shard_restore_names_the_removed_sources_of_lost_rows(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, racks=4, balance_leaders=False)
    create_group(cluster, {"parcels": "note text"})
    for name in ["dropped", "truncated", "narrowed", "unchanged"]:
        cluster.query(f"CREATE TABLE {name} (id int, note text); INSERT INTO {name} VALUES (2)")
    call = lose_shard_after_backup(cluster, tmp_path, [
        "INSERT INTO parcels TABLE dropped UNION ALL TABLE truncated UNION ALL TABLE narrowed",
        "DROP TABLE dropped", "TRUNCATE truncated", "ALTER TABLE narrowed DROP note"])
    tables = r'copied from them is missing: "dropped", "truncated", "narrowed"\.'
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match=f"confirm_tables.*{tables}"):
        cluster.query(f"{call}, confirm => true)")


def test_later_writes_are_restorable_while_a_shard_is_unavailable(start_cluster, tmp_path):
    source = start_cluster(workers=4, racks=4, balance_leaders=False)
    create_notes(source, shard_count=8)
    start_backup(source, tmp_path)
    placements = source.query("SELECT shard_id, array_agg(node_name) FROM kintsugi.placements "
                              "GROUP BY 1 ORDER BY 1")
    lost_names = set(placements[1][1])
    lost_ids = [shard_id for shard_id, names in placements if set(names) == lost_names]
    note_id = next(key for key, shard_id in source.query(
        "SELECT n, get_shard_id_for_distribution_column('notes', n::text) "
        "FROM generate_series(1, 100) n") if shard_id not in lost_ids)
    expected = dict(source.query("TABLE notes")) | {note_id: "later"}
    source.kill(*lost_names)
    failure_time = get_current_time()
    source.query("UPDATE notes SET body = 'later' WHERE id = %s", [note_id])
    target_time = get_current_time()
    source.query("UPDATE notes SET body = 'too late' WHERE id = %s", [note_id])
    loss = f"lacks the writes to shards? {', '.join(map(str, lost_ids))} that were"
    wait_until(lambda: re.search(loss, verify_time(tmp_path, target_time).stderr))
    assert get_status(source)["restorable_until"] < failure_time
    target = start_cluster(**SMALL)
    call = "SELECT kintsugi.restore_cluster(%s, %s, confirm => true, confirm_shards => %s)"
    with pytest.raises(errors.InvalidParameterValue, match=loss):
        target.query(call, [str(tmp_path), target_time, False])
    assert target.query_value(call, [str(tmp_path), target_time, True]) < failure_time
    assert dict(target.query("TABLE notes")) == expected


def test_time_before_a_drop_whose_writes_were_not_archived_is_refused(start_cluster, tmp_path):
    source = start_cluster(workers=3, racks=3)
    create_notes(source, shard_count=1)
    shard_id = source.query_value("SELECT get_shard_id_for_distribution_column('notes', 1)")
    names = [name for name, in source.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s", [shard_id])]
    start_backup(source, tmp_path)
    source.kill(*names)
    time.sleep(0.1)
    target_time = get_current_time()
    source.query("DROP TABLE notes")
    # This ends the wait for the archive, as a worker's full disk does after five minutes.
    source.query("SELECT kintsugi.stop_backup()")
    wait_until(lambda: not source.query("SELECT FROM kintsugi.shards WHERE shard_id > 1"))
    source.start_node(*names)
    start_backup(source, tmp_path)
    assert ", and from " in run_kintsugi("backup", "list", tmp_path).stdout
    with pytest.raises(errors.InvalidParameterValue, match="cannot restore to"):
        restore_cluster(start_cluster(**SMALL), tmp_path, target_time)


def test_drain_reports_writes_that_only_its_worker_can_archive(start_cluster, tmp_path):
    source, directory = start_cluster(**SMALL, balance_leaders=False), tmp_path / "backups"
    create_notes(source, shard_count=1)
    [(leader,), (follower,)] = source.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = 2 ORDER BY is_leader DESC")
    start_backup(source, directory)
    directory.rename(tmp_path / "unmounted")
    # These are more than one increment, which its worker selects when a leadership ends.
    with source.connect() as connection, connection.cursor().copy("COPY notes FROM STDIN") as copy:
        for note_id in range(-40, 0):
            copy.write_row([note_id, os.urandom(1 << 20).hex()])
    target_time = get_current_time()
    for number in [3, 4]:
        source.add_worker(f"rack-{number}")
    for function in ["drain_worker", "remove_worker"]:
        with pytest.raises(errors.IoError, match="has not archived their last writes"):
            source.query(f"SELECT kintsugi.{function}(%s)", [leader])

    def try_draining(name):
        with contextlib.suppress(errors.IoError):
            return source.query("SELECT kintsugi.drain_worker(%s)", [name])

    try_draining(follower)
    source.kill(follower)
    (tmp_path / "unmounted").rename(directory)
    wait_until(lambda: try_draining(leader))
    source.kill(leader)
    wait_for_recovered_backup(source)
    assert verify_time(directory, target_time).returncode == 0


def test_changes_of_large_reference_tables_leave_no_gap(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    source.query("CREATE TABLE rates (id int PRIMARY KEY, value int, note text)")
    source.query("SELECT create_reference_table('rates')")
    source.query("INSERT INTO rates SELECT n, 0, repeat(md5(n::text), 4) "
                 "FROM generate_series(1, 150000) n")
    start_backup(source, tmp_path)
    with source.connect() as connection:
        for index in range(1, 151):
            connection.execute(f"UPDATE rates SET value = 1 WHERE id = {index * 1000}; "
                               f"DELETE FROM rates WHERE id = {index}; "
                               f"INSERT INTO rates VALUES (-{index}, 0, '')")
            if index == 140:
                target_time = get_current_time()
            if index % 25 == 0:
                wait_for_backup(source)
    assert "intervals of up to" not in run_kintsugi("backup", "list", tmp_path).stdout
    # Each change takes far less than the table's 2 MB.
    assert sum(path.stat().st_size for path in tmp_path.glob("*/metadata/*/*")) < 8 << 20
    target = start_cluster(**SMALL)
    restore_cluster(target, tmp_path, target_time)
    assert target.query("SELECT count(*), min(id), min(id) FILTER (WHERE id > 0), sum(value), "
                        "max(id) FILTER (WHERE value = 1) FROM rates") == [
        (150000, -140, 141, 140, 140000)]


def test_restore_that_cannot_write_a_pin_keeps_its_backup(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    create_notes(source)
    start_backup(source, tmp_path, ", retained_count => 1")
    [first_backup] = tmp_path.glob("[0-9]*")
    # No pin can be created below a dangling link, whatever the user id.
    (tmp_path / "restores").symlink_to(tmp_path / "absent" / "restores")
    target = start_cluster(coordinators=1, workers=1, racks=1)
    target.pause("worker-1")
    with target.connect() as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        restore = executor.submit(connection.execute, "SELECT kintsugi.restore_cluster(%s)",
                                  [str(tmp_path)])
        wait_until(lambda: get_status(target)["restoring_shard_count"] > 0)
        connection.cancel()
        assert isinstance(restore.exception(), errors.QueryCanceled)
    start_backup(source, tmp_path, ", retained_count => 1")
    log = Path(source.get_node("coordinator-1")["log_file"])
    wait_until(lambda: "a restore has locked" in log.read_text() or not first_backup.exists())
    assert first_backup.exists()
    target.resume("worker-1")
    wait_until(lambda: get_status(target)["restoring_shard_count"] == 0)
    assert dump_tables(target) == dump_tables(source)


def test_restore_that_starts_during_a_removal_is_refused(start_cluster, tmp_path):
    source = start_cluster(**SMALL)
    source.terminate("coordinator-1")
    source.start_node("coordinator-1", fault="pause:backup.removed")
    create_notes(source)
    start_backup(source, tmp_path, ", retained_count => 1")
    target_time = wait_for_backup(source)
    add_notes(source, 1)
    wait_for_backup(source)
    target = start_cluster(**SMALL)
    source.query("SELECT kintsugi.start_backup(%s, retained_count => 1)", [str(tmp_path)])
    status_path = Path(f"/proc/{source.get_node('coordinator-1')['pid']}/status")
    wait_until(lambda: "(stopped)" in status_path.read_text())
    with concurrent.futures.ThreadPoolExecutor() as executor:
        restore = executor.submit(restore_cluster, target, tmp_path, target_time)
        concurrent.futures.wait([restore], timeout=1)
        source.resume("coordinator-1")
        with pytest.raises(errors.InvalidParameterValue, match="the backups cover the time from"):
            restore.result()


def test_lost_writes_of_a_returning_leader_are_not_joined_to_later_ones(start_cluster, tmp_path):
    source = start_cluster(workers=4, racks=4, balance_leaders=False)
    directory, hidden = tmp_path / "backups", tmp_path / "unmounted"

    def list_workers():
        return [name for name, in source.query("SELECT node_name FROM kintsugi.placements WHERE "
                                               "shard_id = 1 ORDER BY is_leader DESC")]

    source.query("CREATE TABLE notes (id bigint PRIMARY KEY, body text)")
    add_notes(source, 20)
    start_backup(source, directory)
    directory.rename(hidden)
    add_notes(source, 10)
    lost_names = list_workers()
    source.pause(*lost_names)
    wait_until(lambda: len(source.query("SELECT FROM kintsugi.nodes WHERE NOT is_up")) == 2)
    source.query("SELECT kintsugi.restore_shard(1, true, %s, true)", [str(hidden)])
    wait_until(lambda: len(list_workers()) == 2 and set(list_workers()).isdisjoint(lost_names))
    source.query("SELECT kintsugi.pause_repairs()")
    add_notes(source, 30)
    # The restored shard's leader hands over before it has found a position in the archive.
    leader = list_workers()[0]
    source.resume(*lost_names)
    wait_until(lambda: not source.query("SELECT FROM kintsugi.nodes WHERE NOT is_up"))
    source.query("SELECT kintsugi.deactivate_placement(1, %s)", [leader])
    hidden.rename(directory)
    wait_for_recovered_backup(source)
    target = start_cluster(**SMALL)
    restore_cluster(target, directory)
    assert dump_tables(target) == dump_tables(source)


def restore_interrupted_commit(start_cluster, directory, probe, sql):
    """Restores the time at which the coordinator that runs sql has died at the probe."""
    source = start_cluster(workers=2, racks=2)
    create_rates(source)
    source.query("ALTER TABLE rates ADD UNIQUE (value)")
    source.query("CREATE TABLE prices (rate int REFERENCES rates (value) ON UPDATE CASCADE)")
    source.query("INSERT INTO prices VALUES (0)")
    primary = source.get_primary_name()
    victim = next(name for name in source.get_node_names("coordinator") if name != primary)
    source.terminate(victim)
    source.start_node(victim, fault=f"kill:{probe}")
    start_backup(source, directory)
    with pytest.raises(psycopg.OperationalError):
        source.query(sql, coordinator=victim)
    target_time = get_current_time()
    wait_for_backup(source, primary)
    target = start_cluster(**SMALL)
    restore_cluster(target, directory, target_time)
    return target


def test_restored_pending_migration_keeps_the_new_admin_password(start_cluster, tmp_path):
    target = restore_interrupted_commit(
        start_cluster, tmp_path, "schema.commit_decided",
        "BEGIN; ALTER TABLE prices ADD cents int; UPDATE prices SET cents = 5; COMMIT")
    wait_until(lambda: target.query("TABLE prices") == [(0, 5)])
    target.connect().close()


def test_restore_returns_after_its_pending_cascade_has_ended(start_cluster, tmp_path):
    target = restore_interrupted_commit(start_cluster, tmp_path, "reference.cascade_decided",
                                        "UPDATE rates SET value = 1")
    assert target.query("TABLE rates") == target.query("TABLE prices") == [(1,)]


def test_accepted_loss_names_the_tables_whose_constraints_are_not_checked(start_cluster):
    cluster = start_cluster(**SMALL, balance_leaders=False)
    create_group(cluster, {"parcels": "note text", "weights": "weight int", "sizes": "size int"})
    [(leader,), (follower,)] = cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = 2 ORDER BY is_leader DESC")
    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.query("SELECT kintsugi.deactivate_placement(2, %s)", [follower])
    for sql in ["DELETE FROM weights", "ALTER TABLE weights ALTER weight SET NOT NULL",
                "DELETE FROM sizes", "ALTER TABLE sizes ADD CHECK (id > 1)"]:
        cluster.query(sql)
    cluster.kill(leader)
    wait_until(lambda: cluster.query("SELECT FROM kintsugi.nodes WHERE NOT is_up"))
    assert re.search(r'dropped, truncated.* may violate a constraint .*: "weights", "sizes"\.',
                     cluster.query_value("SELECT kintsugi.accept_data_loss(2, %s)", [follower]))


def test_shard_that_is_newer_than_the_backup_is_not_reported_as_damage(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, racks=4, balance_leaders=False)
    call = lose_shard_after_backup(cluster, tmp_path, [
        "CREATE TABLE parcels (id int)",
        "SELECT create_distributed_table('parcels', 'id', shard_count => 1)"])
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="has nothing of shard 2"):
        cluster.query(f"{call})")


def test_paused_coordinator_does_not_take_retention_for_a_fault(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, racks=2)
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    create_rates(cluster)
    start_backup(cluster, tmp_path, ", retained_count => 1")
    wait_for_backup(cluster, paused)
    [first_backup] = tmp_path.glob("[0-9]*")
    cluster.pause(paused)
    cluster.query("UPDATE rates SET value = 1", coordinator=primary)
    cluster.query("SELECT kintsugi.start_backup(%s, retained_count => 1)", [str(tmp_path)], primary)
    wait_until(lambda: not first_backup.exists())
    cluster.resume(paused)
    wait_for_backup(cluster, paused)
    assert "cannot write the backup" not in Path(cluster.get_node(paused)["log_file"]).read_text()
