"""Online backups, and restores of a cluster or a shard from them."""

import datetime
import os
import re
import shutil
import time

import psycopg
import pytest
from psycopg import errors
from psycopg.rows import dict_row

from accounts import INITIAL_BALANCE, TransferLoad, create_accounts, find_violations
from harness import run_kintsugi, wait_until

ACCOUNT_COUNT = 200
MAX_LOSS_INTERVAL = datetime.timedelta(seconds=5)


def start_backup(cluster, directory, options=""):
    cluster.query(f"SELECT kintsugi.start_backup(%s {options})", [str(directory)])
    return wait_for_backup(cluster)


def query_with_timeout(cluster, sql, parameters=None, coordinator=0):
    with cluster.connect(coordinator, options="-c statement_timeout=60s") as connection:
        return connection.execute(sql, parameters).fetchone()[0]


def wait_for_backup(cluster, coordinator=0):
    return query_with_timeout(cluster, "SELECT kintsugi.wait_for_backup()", None, coordinator)


def get_status(cluster):
    with cluster.connect(row_factory=dict_row) as connection:
        return connection.execute("SELECT * FROM kintsugi.get_backup_status()").fetchone()


def restore_cluster(cluster, directory, target_time=None):
    return query_with_timeout(cluster, "SELECT kintsugi.restore_cluster(%s, %s)",
                              [str(directory), target_time])


def dump_tables(cluster):
    names = cluster.query("SELECT relname FROM pg_class WHERE relkind = 'r' AND oid >= 16384")
    return {name: sorted(cluster.query(f"SELECT * FROM {name}"), key=repr) for name, in names}


def create_notes(cluster, shard_count=2):
    cluster.query("CREATE TABLE notes (id bigint PRIMARY KEY, body text); SELECT "
                  f"create_distributed_table('notes', 'id', shard_count => {shard_count})")
    add_notes(cluster, 20)


def add_notes(cluster, statement_count):
    with cluster.connect() as connection:
        for _ in range(statement_count):
            connection.execute("INSERT INTO notes SELECT (SELECT count(*) FROM notes) + i, "
                               "md5(random()::text) FROM generate_series(1, 100) i")


def test_restore_to_just_before_a_mistake_has_exactly_the_earlier_state(start_cluster, tmp_path):
    source = start_cluster(workers=3)
    create_notes(source, shard_count=5)
    start_backup(source, tmp_path)
    connection = source.connect()
    for sql in ["CREATE TABLE depots (id int PRIMARY KEY, name text)",
                "SELECT create_reference_table('depots')",
                "INSERT INTO depots VALUES (1, 'north'), (2, 'south')",
                "CREATE TABLE scans (id bigserial, depot_id int, token uuid "
                "DEFAULT gen_random_uuid())",
                "SELECT create_distributed_table('scans', 'id', shard_count => 3)",
                "ALTER TABLE scans ADD FOREIGN KEY (depot_id) REFERENCES depots ON DELETE CASCADE",
                "INSERT INTO scans (depot_id) SELECT i % 2 + 1 FROM generate_series(1, 30000) i",
                "CREATE TABLE settings (name text PRIMARY KEY)",
                "CREATE ROLE auditor", "INSERT INTO settings VALUES ('plain')"]:
        connection.execute(sql)
    states = []
    for mistake in ["DELETE FROM notes WHERE id > 5", "DELETE FROM depots WHERE id = 1",
                    "TRUNCATE notes; ALTER TABLE notes DROP COLUMN body; DROP TABLE scans"]:
        expected = dump_tables(source)
        row = (-len(states), "the last write")
        connection.execute("INSERT INTO notes VALUES (%s, %s)", row)
        states.append((connection.execute("SELECT now()").fetchone()[0], expected))
        connection.execute(mistake)
        expected["notes"] = sorted([*expected["notes"], row], key=repr)
    wait_for_backup(source)
    states.append((None, dump_tables(source)))
    source.stop()

    for (target_time, expected), worker_count in zip(states, [2, 5, 3, 2]):
        target = start_cluster(coordinators=1, workers=worker_count, racks=2)
        assert restore_cluster(target, tmp_path, target_time) == target_time or not target_time
        assert dump_tables(target) == expected
        assert target.query("SELECT 1 FROM pg_roles WHERE rolname = 'auditor'")
        if "scans" in expected:
            assert target.query_value(
                "INSERT INTO scans (depot_id) VALUES (2) RETURNING id") > 30000
            with pytest.raises(errors.ForeignKeyViolation):
                target.query("INSERT INTO scans (depot_id) VALUES (3)")
        target.query("ALTER TABLE notes ADD COLUMN mark int")
        target.query("UPDATE notes SET mark = 1")
        target.wait_for_redundancy()
        target.assert_placements_match()
        assert target.list_placement_faults() == []
        target.stop()


def test_restore_under_load_through_a_rack_loss_conserves_totals(start_cluster, tmp_path):
    source = start_cluster()
    create_accounts(source, ACCOUNT_COUNT, shard_count=12)
    primary = source.get_primary_name()
    survivor = next(name for name in source.get_node_names("coordinator") if name != primary)
    cuts = []

    def record_cut():
        load.wait_for_commits(40)
        earlier_outcomes = dict(load.outcomes)
        target_time = datetime.datetime.now(datetime.timezone.utc)
        # A transfer that has not begun by now counts as aborted.
        outcomes = {transfer_id: "committed" if earlier_outcomes.get(transfer_id) == "committed"
                    else "unknown" for transfer_id in list(load.outcomes)}
        cuts.append((target_time, outcomes))
        load.wait_for_commits(40)

    with TransferLoad(source, ACCOUNT_COUNT, client_count=6) as load:
        load.wait_for_commits(100)
        start_backup(source, tmp_path)
        record_cut()
        source.kill("rack-1", primary)
        record_cut()
        source.wait_for_redundancy("rack-1", coordinator=survivor)
    cuts.append((datetime.datetime.now(datetime.timezone.utc), load.outcomes))
    source.query("DELETE FROM ledger", coordinator=survivor)
    wait_for_backup(source, survivor)
    source.stop()
    assert "All 13 shards can be restored" in run_kintsugi("backup", "verify", tmp_path).stdout

    for target_time, outcomes in cuts:
        target = start_cluster(coordinators=1, workers=2, racks=2)
        # The killed nodes have not reported their clocks for the times around the failure.
        query_with_timeout(target, "SELECT kintsugi.restore_cluster(%s, %s, confirm => true)",
                           [str(tmp_path), target_time])
        balances = dict(target.query("SELECT id, balance FROM accounts"))
        assert find_violations(outcomes, balances, target.query("SELECT * FROM ledger")) == []
        assert sum(balances.values()) == ACCOUNT_COUNT * INITIAL_BALANCE
        target.stop()


def destroy_placements(cluster, shard_id):
    """Kills the shard's workers, deletes their data, and returns their names."""
    names = [name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s", [shard_id])]
    cluster.kill(*names)
    for name in names:
        shutil.rmtree(cluster.get_node(name)["data_directory"])
    return names


def preview_shard_restore(cluster, shard_id):
    """Returns the time before which the restore promises to keep every acknowledged write."""
    description = cluster.query_value("SELECT kintsugi.restore_shard(%s)", [shard_id])
    assert "Nothing was changed" in description and "may be lost" in description
    return datetime.datetime.fromisoformat(
        re.search(r"acknowledged before (.*?\+00)", description)[1])


def test_shard_destroyed_under_writes_loses_only_its_last_seconds(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, racks=4)
    create_notes(cluster, shard_count=1)
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('notes', 1)")
    end_time = start_backup(cluster, tmp_path) + MAX_LOSS_INTERVAL * 1.5
    acknowledgement_times = []
    with cluster.connect() as connection:
        while not acknowledgement_times or acknowledgement_times[-1] < end_time:
            connection.execute("INSERT INTO notes VALUES (%s)", [-len(acknowledgement_times)])
            acknowledgement_times.append(datetime.datetime.now(datetime.timezone.utc))
    destroy_placements(cluster, shard_id)
    wait_until(lambda: len(cluster.query("SELECT 1 FROM kintsugi.nodes WHERE NOT is_up")) == 2)

    kept_until = preview_shard_restore(cluster, shard_id)
    assert kept_until >= acknowledgement_times[-1] - MAX_LOSS_INTERVAL
    query_with_timeout(cluster, "SELECT kintsugi.restore_shard(%s, confirm => true)", [shard_id])
    indexes = [index for index, in cluster.query("SELECT -id FROM notes WHERE id <= 0 ORDER BY 1")]
    assert indexes == list(range(len(indexes)))
    assert all(lost_time >= kept_until for lost_time in acknowledgement_times[len(indexes):])


@pytest.mark.parametrize("workers_return", [False, True])
def test_shard_whose_two_disks_were_destroyed_comes_back(start_cluster, tmp_path, workers_return):
    cluster = start_cluster(workers=4, racks=4, balance_leaders=False)
    create_notes(cluster, shard_count=1)
    start_backup(cluster, tmp_path)
    add_notes(cluster, 3)
    archived_time = wait_for_backup(cluster)
    expected = dump_tables(cluster)
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('notes', 1)")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="needs no restore"):
        cluster.query("SELECT kintsugi.restore_shard(%s, confirm => true)", [shard_id])

    names = destroy_placements(cluster, shard_id)
    if workers_return:
        cluster.start_node(*names)
    wait_until(lambda: cluster.query_value(
        "SELECT count(*) FROM kintsugi.nodes WHERE NOT is_up") == (0 if workers_return else 2))
    assert preview_shard_restore(cluster, shard_id) >= archived_time
    assert not cluster.query_value("SELECT is_available FROM kintsugi.shards WHERE shard_id = %s",
                                   [shard_id])

    sql = ("SELECT kintsugi.restore_shard(shard_id, confirm => true) "
           "FROM kintsugi.shards WHERE NOT is_available")
    if not workers_return:
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="may still have all its"):
            query_with_timeout(cluster, sql)
        shard_ids = cluster.query_value(
            "SELECT array_agg(shard_id) FROM kintsugi.shards WHERE NOT is_available")
        sql = f"SELECT kintsugi.restore_shard(id, confirm => true) FROM unnest(ARRAY{shard_ids}) id"
    query_with_timeout(cluster, sql)
    assert dump_tables(cluster) == expected
    add_notes(cluster, 3)
    cluster.wait_for_redundancy(*([] if workers_return else names))
    cluster.assert_placements_match()
    wait_for_backup(cluster)
    target = start_cluster(coordinators=1, workers=2, racks=2)
    restore_cluster(target, tmp_path)
    assert dump_tables(target) == dump_tables(cluster)


def flip_byte(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def truncate_file(path):
    os.truncate(path, path.stat().st_size // 2)


def raise_format_version(path):
    content = path.read_bytes()
    path.write_bytes(content[:4] + b"\x09" + content[5:])


def test_damaged_or_incomplete_backup_is_refused_with_the_cause(start_cluster, tmp_path):
    intact, damaged = tmp_path / "intact", tmp_path / "damaged"
    source = start_cluster(coordinators=1, workers=2, racks=2, balance_leaders=False)
    create_notes(source)
    start_backup(source, intact)
    add_notes(source, 20)
    end_time = wait_for_backup(source)
    expected = dump_tables(source)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="only into a new cluster"):
        restore_cluster(source, intact)
    source.stop()

    for pattern, damage, cause in [
            ("*/images/*/*", flip_byte, "images/.* is damaged: it has a wrong payload checksum|"
                                        "images/.* truncated or invalid record"),
            ("*/images/*/*", truncate_file, "images/.* truncated or invalid record"),
            ("*/images/*/*", os.remove, "shard . is incomplete: neither a usable image"),
            ("*/log/*/*", flip_byte, "log/.* is damaged: it has a wrong .* checksum"),
            ("*/log/*/*", truncate_file, "shard . is incomplete"),
            ("*/log/*/*", os.remove, "shard . is incomplete"),
            ("*/metadata/*/*", flip_byte, "metadata/.* is damaged"),
            ("*/metadata/*/*", os.remove, "has no complete backup"),
            ("identity", raise_format_version, "has backup format version 9, expected 2 to 4")]:
        shutil.copytree(intact, damaged, dirs_exist_ok=True)
        damage(max(damaged.glob(pattern), key=lambda path: path.stat().st_size))
        result = run_kintsugi("backup", "verify", damaged, check=False)
        assert result.returncode == 1 and re.search(cause, result.stderr), (pattern, damage, result)

    shutil.copytree(intact, damaged, dirs_exist_ok=True)
    target = start_cluster(coordinators=1, workers=2, racks=2)
    for hour_count in [-1, 1]:
        with pytest.raises(errors.InvalidParameterValue, match="the backups cover the time from"):
            restore_cluster(target, damaged, end_time + datetime.timedelta(hours=hour_count))
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="holds the backups of cluster"):
        start_backup(target, intact)
    flip_byte(max(damaged.glob("*/log/*/*"), key=lambda path: path.stat().st_size))
    with pytest.raises(errors.DataCorrupted, match="log/.* is damaged"):
        restore_cluster(target, damaged)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="is being restored"):
        target.query("SELECT count(*) FROM notes")
    shutil.copytree(intact, damaged, dirs_exist_ok=True)
    wait_until(lambda: get_status(target)["restoring_shard_count"] == 0)
    assert dump_tables(target) == expected


@pytest.mark.parametrize("fault", ["hung", "unmounted"])
def test_faulty_directory_stalls_neither_traffic_nor_a_failover(start_cluster, tmp_path, fault):
    cluster = start_cluster(workers=3, log_retention_bytes=1 << 20, background_thread_count=2)
    create_notes(cluster, shard_count=6)
    directory = tmp_path / "backups"
    start_backup(cluster, directory)
    # Each writer then needs a new file, and reads the identity first.
    directory.rename(tmp_path / "healthy")
    directory.mkdir()
    if fault == "hung":
        os.mkfifo(directory / "identity")
    expected_error = "has not answered" if fault == "hung" else "not an accessible backup directory"
    wait_until(lambda: expected_error in (get_status(cluster)["error"] or ""))
    with pytest.raises(errors.IoError, match=expected_error):
        wait_for_backup(cluster)

    for _ in range(20):
        cluster.query("UPDATE notes SET body = md5(random()::text) || gen_random_uuid()")
    cluster.kill("worker-1")
    add_notes(cluster, 5)
    cluster.wait_for_redundancy("worker-1")
    cluster.query("ALTER TABLE notes ADD COLUMN mark int")

    directory.rename(tmp_path / "faulty")
    (tmp_path / "healthy").rename(directory)
    # A writer of the FIFO releases the threads that hang in open().
    with open(tmp_path / "faulty" / "identity", "w+b", buffering=0):
        wait_until(lambda: get_status(cluster)["error"] is None)
    wait_for_backup(cluster)
    target = start_cluster(coordinators=1, workers=2, racks=2)
    restore_cluster(target, directory)
    assert dump_tables(target) == dump_tables(cluster)


def test_backups_repeat_survive_a_restart_and_old_ones_are_removed(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, racks=2)
    create_notes(cluster)
    start_backup(cluster, tmp_path, ", backup_interval => '1 second', retained_count => 1")
    first_backup = tmp_path / str(get_status(cluster)["backup_id"])
    add_notes(cluster, 3)
    cluster.kill(*cluster.get_node_names())
    cluster.start()
    add_notes(cluster, 3)
    wait_until(lambda: not first_backup.exists())
    wait_for_backup(cluster)
    cluster.query("SELECT kintsugi.stop_backup()")
    expected = dump_tables(cluster)
    assert get_status(cluster)["directory"] is None
    add_notes(cluster, 1)
    time.sleep(1)
    assert "Restorable from" in run_kintsugi("backup", "list", tmp_path).stdout
    target = start_cluster(coordinators=1, workers=2, racks=2)
    restore_cluster(target, tmp_path)
    assert dump_tables(target) == expected


@pytest.mark.parametrize("call, message", [
    ("start_backup('relative')", "must be an absolute path"),
    ("start_backup('{directory}', '0')", "backup_interval must be between"),
    ("start_backup('{directory}', retained_count => 0)", "retained_count must be between"),
    ("start_backup('{directory}', bytes_per_second => -1)", "must not be negative"),
    ("wait_for_backup()", "no backup is running"),
    ("restore_cluster('{directory}')", "is not an accessible backup directory"),
    ("restore_shard(99)", "shard 99 does not exist")])
def test_invalid_call_names_its_cause(module_cluster, tmp_path, call, message):
    with pytest.raises(psycopg.Error, match=message):
        module_cluster.query(f"SELECT kintsugi.{call.format(directory=tmp_path)}")
