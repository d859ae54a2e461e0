"""Shard files that are missing, old or damaged, and what repair may do to them."""

import os
import shutil
import signal
from pathlib import Path

import psycopg
import pytest

from harness import run_command, wait_until

ROW_COUNT = 6000  # Enough for a checkpoint after two quiet seconds.
SUM_QUERY = "SELECT sum(amount) FROM items"
PAGE_SIZE = 4096
FAST_SCRUB = {"scrub_interval_ms": 200, "scrub_bytes_per_second": 64 << 20}


def start_pair(start_cluster, **settings):
    return start_cluster(**{"coordinators": 3, "workers": 2, "racks": 2, "balance_leaders": False,
                            "failure_timeout_ms": 3000, "scrub_bytes_per_second": 0, **settings})


def create_shard(cluster, table="items", row_count=ROW_COUNT):
    """Returns the id of the table's only shard, its leader and its follower."""
    cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int, content text)")
    cluster.query(f"SELECT create_distributed_table('{table}', 'id', shard_count => 1, "
                  "colocate_with => 'none')")
    cluster.query(f"INSERT INTO {table} SELECT n, 1, repeat(md5(n::text), 25) "
                  f"FROM generate_series(1, {row_count}) n")
    shard_id = cluster.query_value(f"SELECT get_shard_id_for_distribution_column('{table}', 1)")
    return shard_id, *list_active_nodes(cluster, shard_id)


def list_active_nodes(cluster, shard_id):
    return [name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s AND state = 'active' "
        "ORDER BY is_leader DESC", [shard_id])]


def get_shard_path(cluster, name, shard_id):
    return Path(cluster.get_node(name)["data_directory"]) / "shards" / f"{shard_id}.db"


def trim_log(cluster, name):
    """Writes to the table `other` until the worker has deleted all its current log segments."""
    segments = list((Path(cluster.get_node(name)["data_directory"]) / "log").iterdir())

    def write_and_check():
        cluster.query("UPDATE other SET content = %s", [os.urandom(100_000).hex()])
        return not any(path.exists() for path in segments)

    wait_until(write_and_check, timeout=30, description="a trimmed log")


def wait_for_unavailability(cluster, shard_id, reason):
    wait_until(lambda: reason in (cluster.query_value(
        "SELECT unavailable_reason FROM kintsugi.shards WHERE shard_id = %s", [shard_id]) or ""),
        timeout=20, description=f"the reason '{reason}'")


@pytest.mark.parametrize("is_open", [False, True], ids=["restarted", "running"])
def test_an_old_file_is_not_served(start_cluster, tmp_path, is_open):
    cluster = start_pair(start_cluster, log_retention_bytes=1 << 20, max_open_shard_count=1)
    shard_id, leader, follower = create_shard(cluster, row_count=10)
    create_shard(cluster, "other", 1)
    path = get_shard_path(cluster, leader, shard_id)
    wait_until(lambda: trim_log(cluster, leader) or path.exists())
    shutil.copy(path, tmp_path / "old.db")
    cluster.query("UPDATE items SET amount = 2")
    wait_until(lambda: trim_log(cluster, leader)
               or path.read_bytes() != (tmp_path / "old.db").read_bytes())
    trim_log(cluster, leader)
    if is_open:
        descriptors = Path(f"/proc/{cluster.get_node(leader)['pid']}/fd")
        wait_until(lambda: cluster.query("UPDATE other SET amount = 0 RETURNING id") and not any(
            link.resolve() == path for link in descriptors.iterdir()), description="a closed file")
        shutil.copy(tmp_path / "old.db", path)
        assert cluster.query_value(SUM_QUERY) == 20
        return
    cluster.kill(follower)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [leader])
    cluster.kill(leader)
    shutil.copy(tmp_path / "old.db", path)
    cluster.start_node(leader)
    wait_for_unavailability(cluster, shard_id, "cannot recover its placement")


def wait_for_file(cluster, name, shard_id):
    path = get_shard_path(cluster, name, shard_id)
    wait_until(lambda: path.exists() and path.stat().st_size > 4 << 20, description="a checkpoint")
    return path


def read_page(path, offset):
    return path.read_bytes()[offset:offset + PAGE_SIZE]


def write_page(path, offset, page):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(page)


def convert_to_version_0_4(path):
    """Removes the checksum file and the digest, which versions 0.3 and 0.4 did not write."""
    path.with_suffix(".db-checksums").unlink()
    write_page(path, 72, bytes(8))


def update_until_checkpoint(cluster, path, offset):
    """Sets every amount to 2, waits until the file has it, and returns the page's old content."""
    old_page = read_page(path, offset)
    cluster.query("UPDATE items SET amount = 2")
    wait_until(lambda: read_page(path, offset) != old_page
               and not path.with_suffix(".redo").exists() and not path.with_suffix(".tmp").exists(),
               description="a checkpoint")
    return old_page


def test_a_file_with_an_outdated_page_is_served_once_its_digest_is_cleared(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, **FAST_SCRUB)
    shard_id, worker = create_shard(cluster)
    path, offset = wait_for_file(cluster, worker, shard_id), 500 * PAGE_SIZE
    old_page = update_until_checkpoint(cluster, path, offset)
    cluster.terminate(worker)
    write_page(path, offset, old_page)
    path.with_suffix(".db-checksums").unlink()
    cluster.start_node(worker)
    wait_for_unavailability(cluster, shard_id, "does not match its digest")

    cluster.terminate(worker)
    path.with_suffix(".db-checksums").unlink(missing_ok=True)
    run_command("dd", "if=/dev/zero", f"of={path}", "bs=1", "seek=72", "count=8", "conv=notrunc")
    cluster.start_node(worker)
    wait_until(lambda: cluster.query_value("SELECT bool_and(is_available) FROM kintsugi.shards"))
    assert cluster.query_value("SELECT count(*) FROM items") == ROW_COUNT
    assert cluster.query("SELECT DISTINCT amount FROM items ORDER BY 1") == [(1,), (2,)]
    cluster.query("UPDATE items SET amount = 3")
    cluster.restart(worker)
    assert cluster.query_value(SUM_QUERY) == 3 * ROW_COUNT


def flip_bit(path, page_number=500):
    with path.open("r+b") as file:
        file.seek(page_number * PAGE_SIZE - 2000)
        byte = file.read(1)[0]
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([byte ^ 1]))


def accept_data_loss(cluster, shard_id, name):
    """Returns the report, as soon as the shard counts as unavailable."""
    def try_accepting():
        try:
            return cluster.query_value("SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)",
                                       [shard_id, name])
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return None

    return wait_until(try_accepting)


def list_copy_targets(cluster, shard_id, phase):
    return [name for name, in cluster.query(
        "SELECT target_node_name FROM kintsugi.repairs WHERE shard_id = %s AND phase = %s "
        "AND bytes_copied > 0", [shard_id, phase])]


def test_a_damaged_placement_is_kept_until_its_replacement_is_durable(start_cluster):
    cluster = start_pair(start_cluster, repair_bytes_per_second=100_000, **FAST_SCRUB)
    shard_id, leader, follower = create_shard(cluster)
    path = wait_for_file(cluster, follower, shard_id)
    flip_bit(path)
    wait_until(lambda: list_copy_targets(cluster, shard_id, "copy"), description="a running copy")
    cluster.kill(leader)
    flip_bit(path)
    accept_data_loss(cluster, shard_id, follower)
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT


def test_known_damage_outlives_a_restart(start_cluster):
    cluster = start_pair(start_cluster, **FAST_SCRUB)
    shard_id, leader, follower = create_shard(cluster)
    cluster.query("SELECT kintsugi.pause_repairs()")
    path = wait_for_file(cluster, follower, shard_id)
    flip_bit(path)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [leader])
    cluster.terminate(follower)
    cluster.start_node(follower, scrub_bytes_per_second=0)
    cluster.query("SELECT kintsugi.resume_repairs()")
    cluster.wait_for_redundancy()
    cluster.kill(leader)
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT
    assert path.with_suffix(".quarantined").exists()
    assert not path.with_suffix(".damaged").exists()


def test_a_damaged_sole_leader_is_repaired_once_its_peer_returns(start_cluster):
    cluster = start_pair(start_cluster, cache_size_bytes=1 << 20)
    shard_id, leader, follower = create_shard(cluster)
    path = wait_for_file(cluster, leader, shard_id)
    cluster.terminate(follower)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [leader])
    flip_bit(path)
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.query(SUM_QUERY)
    cluster.start_node(follower)
    wait_until(lambda: leader in list_copy_targets(cluster, shard_id, "done"), timeout=20,
               description="a copy to the damaged worker")
    cluster.kill(follower)
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT


def test_a_shard_is_not_reported_as_damaged_after_an_intact_placement_has_returned(start_cluster):
    cluster = start_pair(start_cluster, cache_size_bytes=1 << 20, repair_bytes_per_second=100_000)
    shard_id, leader, follower = create_shard(cluster)
    path = wait_for_file(cluster, leader, shard_id)
    cluster.terminate(follower)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [leader])
    flip_bit(path)
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.query(SUM_QUERY)
    cluster.start_node(follower)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [follower], timeout=20)
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT
    assert cluster.query("SELECT shard_id FROM kintsugi.shards WHERE is_damaged") == []


@pytest.mark.parametrize("source", ["older version", "other shard"])
def test_a_wrong_page_with_a_valid_checksum_is_not_served(start_cluster, source):
    cluster = start_pair(start_cluster)
    shard_id, leader, follower = create_shard(cluster)
    offset = 500 * PAGE_SIZE
    path = wait_for_file(cluster, leader, shard_id)
    source_path = path
    if source == "other shard":
        source_path = wait_for_file(cluster, leader, create_shard(cluster, "other")[0])
    wrong_page = read_page(source_path, offset)
    update_until_checkpoint(cluster, path, offset)
    cluster.pause(leader, follower)
    cluster.kill(leader, follower)
    write_page(path, offset, wrong_page)
    cluster.start_node(leader, follower)
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT
    wait_until(lambda: leader in list_copy_targets(cluster, shard_id, "done"))
    cluster.kill(follower)
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT


@pytest.mark.parametrize("checksum_fault", ["reverted entry", "deleted file"])
def test_a_reverted_page_that_no_checksum_entry_contradicts_is_not_served(start_cluster,
                                                                          checksum_fault):
    cluster = start_pair(start_cluster)
    shard_id, leader, follower = create_shard(cluster)
    path, offset = wait_for_file(cluster, leader, shard_id), 500 * PAGE_SIZE
    old_page = update_until_checkpoint(cluster, path, offset)
    cluster.pause(leader, follower)
    cluster.kill(leader, follower)
    write_page(path, offset, old_page)
    if checksum_fault == "deleted file":
        path.with_suffix(".db-checksums").unlink()
    else:
        write_page(path.with_suffix(".db-checksums"), 501 * 4,
                   bytes([old_page[-8] | 1]) + old_page[-7:-4])
    cluster.start_node(leader, follower)
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT
    wait_until(lambda: leader in list_copy_targets(cluster, shard_id, "done"))
    cluster.assert_placements_match()


def test_a_file_without_checksums_gets_them_before_it_is_written(start_cluster):
    cluster = start_pair(start_cluster)
    shard_id, leader, follower = create_shard(cluster)
    path, offset = wait_for_file(cluster, leader, shard_id), 500 * PAGE_SIZE
    old_page = update_until_checkpoint(cluster, path, offset)
    cluster.pause(leader, follower)
    cluster.kill(leader, follower)
    checksum_path = path.with_suffix(".db-checksums")
    convert_to_version_0_4(path)
    cluster.start_node(leader, follower)
    wait_until(lambda: checksum_path.exists() and any(checksum_path.read_bytes()[:4]),
               description="a complete checksum file")
    cluster.pause(leader, follower)
    cluster.kill(leader, follower)
    write_page(path, offset, old_page)
    cluster.start_node(leader, follower)
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT


def test_a_start_with_an_empty_directory_deletes_no_copy(start_cluster, tmp_path):
    cluster = start_pair(start_cluster)
    shard_id, lost_name, name = create_shard(cluster, row_count=10)
    directory = Path(cluster.get_node(name)["data_directory"])
    cluster.pause(lost_name, name)
    cluster.kill(lost_name, name)
    shutil.move(directory, tmp_path / "unmounted")
    cluster.start_node(name)

    def is_reported(loss):
        try:
            return loss in cluster.query_value("SELECT kintsugi.accept_data_loss(%s, %s)",
                                               [shard_id, name])
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return False

    wait_until(lambda: is_reported("all its rows are lost"), timeout=20)
    cluster.kill(name)
    shutil.rmtree(directory)
    shutil.move(tmp_path / "unmounted", directory)
    cluster.start_node(name)
    wait_until(lambda: is_reported("since that placement became inactive"), timeout=20)
    accept_data_loss(cluster, shard_id, name)
    assert cluster.query_value(SUM_QUERY) == 10


def test_a_followers_old_disk_is_detected_right_after_a_write(start_cluster, tmp_path):
    cluster = start_pair(start_cluster)
    shard_id, leader, follower = create_shard(cluster, row_count=1)
    directories = [Path(cluster.get_node(name)["data_directory"]) for name in (leader, follower)]
    pids = [cluster.get_node(name)["pid"] for name in (leader, follower)]
    with cluster.connect() as connection:
        cluster.pause(follower)
        shutil.copytree(directories[1], tmp_path / "old_disk")
        cluster.resume(follower)
        connection.execute("UPDATE items SET amount = 2")
        # The follower's next heartbeat would report its position too.
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
    cluster.kill(leader, follower)
    for directory in directories:
        shutil.rmtree(directory)
    shutil.copytree(tmp_path / "old_disk", directories[1])
    cluster.start_node(leader, follower)
    wait_for_unavailability(cluster, shard_id, "old or empty disk")


def test_the_scrub_resumes_after_a_restart(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, scrub_interval_ms=200,
                            scrub_bytes_per_second=256 << 10)
    shard_id, worker = create_shard(cluster, row_count=2 * ROW_COUNT)
    path = wait_for_file(cluster, worker, shard_id)
    position_path = path.parents[1] / "scrub"

    def read_offset():
        fields = position_path.read_text().split() if position_path.exists() else [0] * 4
        return int(fields[2]) if int(fields[1]) == shard_id else 0

    wait_until(read_offset)
    cluster.kill(worker)
    remaining_bytes = path.stat().st_size - read_offset()
    cluster.start_node(worker, scrub_interval_ms=3_600_000, scrub_bytes_per_second=64 << 20)
    wait_until(
        lambda: cluster.get_metrics(worker)["kintsugi_scrubbed_bytes_total"] == remaining_bytes)
