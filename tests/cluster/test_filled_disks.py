"""Another program fills a node's volume, or that of the backups."""

import os
from pathlib import Path

import psycopg
import pytest

from harness import run_kintsugi, wait_until
from limit_checks import MIB
from test_backup import create_notes, start_backup
from test_disk_limits import restart_on_volume  # noqa: F401

VOLUME_BYTES = 4096 * MIB


def fill_volume(cluster, name):
    path = Path(cluster.get_node(name)["data_directory"]) / "filler"
    path.touch()
    os.truncate(path, VOLUME_BYTES)
    return path


@pytest.mark.parametrize("rack_count", [3, 2])
def test_a_full_worker_reports_it_and_hands_its_shards_over(start_cluster, rack_count,
                                                            restart_on_volume):  # noqa: F811
    """worker-2 is alone in its rack."""
    cluster = start_cluster(workers=3, racks=rack_count)
    create_notes(cluster, shard_count=6)
    restart_on_volume(cluster, ["worker-2"], VOLUME_BYTES)

    def is_leading():
        return cluster.query_value("SELECT count(*) > 0 FROM kintsugi.placements "
                                   "WHERE node_name = 'worker-2' AND is_leader AND shard_id > 1")

    def try_insert():
        try:
            cluster.query("INSERT INTO notes SELECT n + (SELECT max(id) FROM notes), "
                          "repeat(md5(n::text), 300) FROM generate_series(1, 100) n")
        except (psycopg.errors.DiskFull, psycopg.errors.SerializationFailure):
            return False
        return True

    wait_until(is_leading)
    fill_volume(cluster, "worker-2")
    wait_until(lambda: cluster.query_value(
        "SELECT free_disk_bytes <= 1 FROM kintsugi.nodes WHERE node_name = 'worker-2'"))
    wait_until(lambda: not is_leading())
    wait_until(try_insert)
    assert "LOW DISK SPACE: worker-2" in run_kintsugi("status", "--dir", cluster.directory).stdout


def test_a_sole_coordinator_with_a_full_disk_serves(start_cluster, restart_on_volume):  # noqa: F811
    cluster = start_cluster(coordinators=1, workers=2, racks=2, session_lease_ms=6000,
                            failure_timeout_ms=3000)
    cluster.query("CREATE TABLE notes (body text); SELECT create_reference_table('notes')")
    restart_on_volume(cluster, ["coordinator-1"], VOLUME_BYTES)
    filler = fill_volume(cluster, "coordinator-1")

    def is_write_failing():
        return cluster.get_metrics("coordinator-1")["kintsugi_raft_write_failing"]

    def write_until_failure():
        cluster.query("INSERT INTO notes VALUES (%s)", [os.urandom(100_000).hex()])
        return "cannot write the metadata log" in log_file.read_text()

    log_file = Path(cluster.get_node("coordinator-1")["log_file"])
    wait_until(write_until_failure)
    cluster.query("INSERT INTO notes VALUES ('last')")
    rows = cluster.query("TABLE notes")
    wait_until(is_write_failing)
    filler.unlink()
    wait_until(lambda: not is_write_failing())
    cluster.restart("coordinator-1")
    assert cluster.query("TABLE notes") == rows


def test_retention_needs_no_new_directory(start_cluster, restart_on_volume, tmp_path):  # noqa: F811
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    marker, directory = tmp_path / "is_full", tmp_path / "backups"
    directory.mkdir()
    restart_on_volume(cluster, ["coordinator-1"], VOLUME_BYTES,
                      DISK_FAULTS_MKDIR_MARKER=str(marker))
    start_backup(cluster, directory)
    [first_backup] = directory.glob("[0-9]*")
    wait_until((directory / "removed").exists, description="the first pass of retention")
    start_backup(cluster, directory)
    marker.touch()
    cluster.query("SELECT kintsugi.start_backup(%s, retained_count => 1)", [str(directory)])
    wait_until(lambda: not first_backup.exists())
