"""Opens the data of earlier versions: see upgrade_fixture.py."""

import json
import struct

import pytest
from psycopg import errors

from harness import Cluster, run_kintsugi, wait_until
from schema_scripts import get_sqlstate
from upgrade_fixture import (BACKUP_DIRECTORY, FIXTURE_DIRECTORY, RULES_ARCHIVE, VOWEL_SIGN,
                             FixturePorts, extract_archive, read_tables)


@pytest.fixture(params=["0.3.0", "0.4.0", "0.5.0", "e8f966f"])
def old_cluster(request):
    """A stopped cluster with a fixture's files, and the rows that it must have."""
    cluster = Cluster(workers=3, ports=FixturePorts())
    yield cluster, extract_archive(FIXTURE_DIRECTORY / f"{request.param}.tar.xz", cluster)
    cluster.destroy()


def start_old_cluster(cluster):
    cluster.start()
    cluster.query("SELECT kintsugi.resume_repairs()")


def read_cluster(cluster, tables):
    with cluster.connect() as connection:
        return read_tables(connection, tables)


def assert_placements_are_intact(cluster):
    """A failed replay must not go unnoticed because a repair has replaced the placement."""
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []


def assert_tables_are_writable(connection):
    def count_rows(source):
        return connection.execute(f"SELECT count(*) FROM {source}").fetchone()[0]

    scan_count = count_rows("scans")
    parcel_count = count_rows("parcels")
    connection.execute("INSERT INTO scans SELECT id, 2, 'new' FROM parcels")
    matching_count = count_rows("scans WHERE code = 2")
    assert connection.execute(
        "DELETE FROM scans s WHERE EXISTS (SELECT FROM notes n WHERE n.code = s.code "
        "AND n.code = 2)").rowcount == matching_count > parcel_count
    assert connection.execute("UPDATE scans SET quality = quality + 1").rowcount == (
        scan_count + parcel_count - matching_count)
    assert count_rows("scans WHERE code = 2 OR quality < 8") == 0
    assert count_rows("scans WHERE sin(code) = sin(3)") == count_rows("scans WHERE code = 3") > 0
    connection.execute("INSERT INTO notes VALUES (2, 'changed')")
    assert connection.execute("DELETE FROM notes WHERE body = 'changed'").rowcount == 4
    assert connection.execute("UPDATE counters SET value = 0 WHERE value > 5").rowcount == 5
    connection.execute("INSERT INTO events (id) SELECT id FROM parcels")
    assert count_rows("events") == count_rows("(SELECT DISTINCT event_id FROM events) e")
    connection.execute("DELETE FROM parcels WHERE id < 20")
    assert count_rows("events WHERE id < 20") == 0
    connection.execute("ALTER TABLE scans ADD COLUMN device text DEFAULT 'gate'")
    assert count_rows("scans WHERE device = 'gate'") == count_rows("scans")
    for sql, error in [("UPDATE parcels SET weight = 0", errors.CheckViolation),
                       ("INSERT INTO unwritten VALUES (1, 0)", errors.CheckViolation),
                       ("INSERT INTO parcels VALUES (30)", errors.UniqueViolation),
                       ("INSERT INTO events (id) VALUES (3)", errors.ForeignKeyViolation),
                       ("DELETE FROM depots", errors.ForeignKeyViolation)]:
        with pytest.raises(error):
            connection.execute(sql)


@pytest.mark.parametrize("old_cluster", ["0.3.0"], indirect=True)
def test_index_without_zone_rules_is_rebuilt(old_cluster):
    cluster, _ = old_cluster
    start_old_cluster(cluster)

    def uses_index():
        try:  # A scan would divide by zero.
            return cluster.query("SELECT FROM events WHERE 1 / (id - id) = 0 AND (created_at "
                                 "AT TIME ZONE 'Europe/Berlin') = '2000-01-01'") == []
        except (errors.DivisionByZero, errors.SerializationFailure):
            return False

    wait_until(uses_index)
    assert_placements_are_intact(cluster)


@pytest.mark.parametrize("old_cluster", ["0.3.0"], indirect=True)
def test_index_on_sin_no_longer_depends_on_the_processor(old_cluster, monkeypatch):
    cluster, _ = old_cluster
    start_old_cluster(cluster)

    def scans_table():
        try:
            cluster.query("SELECT FROM scans WHERE 1 / (id - id) = 0 AND sin(code) = sin(-1)")
        except errors.DivisionByZero:
            return True
        except errors.SerializationFailure:
            pass
        return False

    wait_until(scans_table)
    cluster.query("INSERT INTO scans (id, code) SELECT n, n FROM generate_series(100, 20000) n")
    assert_placements_are_intact(cluster)
    cluster.stop()
    # Without FMA instructions, the C library's sin has another last bit for some of these codes.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2")
    cluster.start()
    cluster.query("DELETE FROM scans WHERE code >= 100")
    assert_placements_are_intact(cluster)


@pytest.fixture
def cluster_with_former_rules():
    cluster = Cluster(coordinators=1, workers=2, racks=2, ports=FixturePorts())
    extract_archive(RULES_ARCHIVE, cluster)
    yield cluster
    cluster.destroy()


def test_no_write_is_accepted_under_former_rules(cluster_with_former_rules):
    cluster = cluster_with_former_rules
    cluster.start()
    with cluster.connect() as connection:
        def run_write(sql):
            sqlstates = []

            def is_final():
                sqlstates.append(get_sqlstate(connection, sql))
                return sqlstates[-1] != "40001"

            wait_until(is_final)
            return sqlstates[-1]

        assert run_write(f"INSERT INTO codes VALUES ('{VOWEL_SIGN}')") == "23514"
        assert run_write("INSERT INTO codes VALUES ('1')") is None
        assert run_write("INSERT INTO names VALUES (3, '1')") == "55000"
        wait_until(lambda: cluster.query("SELECT convalidated FROM pg_constraint") == [(False,)])
        assert run_write("DELETE FROM names WHERE id = 1") is None
        wait_until(lambda: run_write("INSERT INTO names VALUES (3, '1')") is None)
        assert run_write("INSERT INTO names VALUES (4, 'b')") == "23505"
    assert_placements_are_intact(cluster)


def test_first_start_raises_the_format_versions_of_the_logs(old_cluster):
    """Earlier releases refuse a batch above format version 3, and a Raft log above 2."""
    cluster, _ = old_cluster
    cluster.start()
    cluster.kill(*cluster.get_node_names())
    for name in cluster.get_node_names("worker"):
        headers = []
        for path in (cluster.directory / name / "log").glob("*.log"):
            headers.append(struct.unpack("<8x4sI", path.read_bytes()[:16].ljust(16, b"\0")))
        assert (b"KLOG", 4) in headers
    for name in cluster.get_node_names("coordinator"):
        assert (cluster.directory / name / "metadata.log").read_bytes().startswith(b"KTRAFT03")


def test_truncate_shrinks_the_files_of_an_earlier_version(old_cluster):
    cluster, expected_tables = old_cluster
    paths = list(cluster.directory.glob("*/shards/*.db"))

    def measure_growth():
        return sum(path.stat().st_size for path in paths) - old_size_bytes

    old_size_bytes = sum(path.stat().st_size for path in paths)
    start_old_cluster(cluster)
    cluster.query("CREATE TABLE padding (id bigint, content text)")
    cluster.query("SELECT create_distributed_table('padding', 'id', colocate_with => 'parcels')")
    cluster.query("INSERT INTO padding SELECT n, repeat('x', 900) FROM generate_series(1, 40000) n")
    wait_until(lambda: measure_growth() > 8 << 20, description="a checkpoint")
    cluster.query("TRUNCATE padding")
    wait_until(lambda: measure_growth() < 2 << 20, 30, "smaller files")
    cluster.query("DROP TABLE padding")
    assert read_cluster(cluster, expected_tables) == expected_tables
    assert_placements_are_intact(cluster)


@pytest.mark.sanitizers
def test_data_of_a_killed_earlier_version_is_whole_and_writable(old_cluster):
    cluster, expected_tables = old_cluster
    start_old_cluster(cluster)
    assert read_cluster(cluster, expected_tables) == expected_tables
    assert_placements_are_intact(cluster)
    with cluster.connect(user="clerk", password="clerk-password") as connection:
        assert connection.execute("TABLE parcels").rowcount == len(expected_tables["parcels"])
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute("TABLE scans")

    with cluster.connect() as connection:
        assert_tables_are_writable(connection)
    changed_tables = read_cluster(cluster, expected_tables)
    # The logs now hold entries of both versions.
    cluster.kill(*cluster.get_node_names())
    cluster.start()
    assert read_cluster(cluster, expected_tables) == changed_tables
    assert_placements_are_intact(cluster)

    cluster.kill("worker-1")
    cluster.wait_for_redundancy("worker-1")
    assert read_cluster(cluster, expected_tables) == changed_tables
    assert_placements_are_intact(cluster)


@pytest.mark.parametrize("old_cluster", ["0.4.0", "0.5.0", "e8f966f"], indirect=True)
def test_backup_of_an_earlier_version_restores_and_continues(old_cluster, start_cluster, request):
    cluster, expected_tables = old_cluster
    point = json.loads((cluster.directory / "restore_point.json").read_text())

    def assert_restore_gives(directory, time, tables):
        run_kintsugi("backup", "verify", directory)
        target = start_cluster(coordinators=1, workers=2, racks=2)
        sql = "SELECT kintsugi.restore_cluster(%s, %s, confirm => %s)"
        needs_confirmation = time is not None and request.node.callspec.id == "0.4.0"
        if needs_confirmation:
            with pytest.raises(errors.InvalidParameterValue, match="no clock reports"):
                target.query(sql, [str(directory), time, False])
        target.query(sql, [str(directory), time, needs_confirmation])
        assert read_cluster(target, tables) == tables
        assert_placements_are_intact(target)

    assert_restore_gives(cluster.directory / "backup", point["time"], point["tables"])
    start_old_cluster(cluster)
    with cluster.connect() as connection:
        assert_tables_are_writable(connection)
    cluster.query("SELECT kintsugi.wait_for_backup()")
    assert_restore_gives(BACKUP_DIRECTORY, None, read_cluster(cluster, expected_tables))
