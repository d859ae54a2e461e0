"""Workers that return with an intact, old, empty or damaged disk."""

import shutil
from pathlib import Path

import psycopg
import pytest

from accounts import INITIAL_BALANCE, get_placement_nodes
from harness import wait_until
from single_shard import (Repeater, assert_incremented_once_per_write, create_one_shard,
                          increment_balance)

# Enough for a checkpoint, which writes the shard's file.
PADDING_ROW_COUNT = 12000
PAGE_SIZE = 4096
PADDING_QUERY = ("SELECT count(*) FROM padding "
                 "WHERE content = repeat(md5(id::text), 25)")


def get_data_directory(cluster, name):
    return Path(cluster.get_node(name)["data_directory"])


def damage_shard_file(cluster, name, shard_id):
    """Flips one bit in every 50th page of a checkpointed shard."""
    path = get_data_directory(cluster, name) / "shards" / f"{shard_id}.db"
    wait_until(lambda: path.exists() and path.stat().st_size > 8 << 20, description="a checkpoint")
    with path.open("r+b") as file:
        for offset in range(50 * PAGE_SIZE + 2000, 8 << 20, 50 * PAGE_SIZE):
            file.seek(offset)
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 1]))


def list_done_repairs(cluster, shard_id):
    return cluster.query("SELECT target_node_name, bytes_copied FROM kintsugi.repairs "
                         "WHERE shard_id = %s AND phase = 'done'", [shard_id])


@pytest.mark.parametrize("role_index", [0, 1], ids=["leader", "follower"])
def test_a_restarted_placement_catches_up_from_the_log(start_cluster, role_index):
    cluster = start_cluster(repair_grace_ms=60000)
    shard_id = create_one_shard(cluster, PADDING_ROW_COUNT)
    name = get_placement_nodes(cluster, 1)[role_index]
    path = get_data_directory(cluster, name) / "shards" / f"{shard_id}.db"
    wait_until(lambda: path.exists() and path.stat().st_size > 8 << 20, description="a checkpoint")
    with Repeater(cluster, increment_balance) as repeater:
        repeater.wait_for_successes()
        cluster.kill(name)
        repeater.wait_for_successes(500)
        cluster.start_node(name)
        cluster.wait_for_redundancy(timeout=30)
    assert list_done_repairs(cluster, shard_id) == [(name, 0)]
    assert_incremented_once_per_write(cluster, repeater)


def test_a_restarted_placement_keeps_the_entries_that_its_source_has_trimmed(start_cluster):
    cluster = start_cluster(repair_grace_ms=60000, log_retention_bytes=1 << 20)
    shard_id = create_one_shard(cluster, 10)
    source, name = get_placement_nodes(cluster, 1)
    # With a long log, this worker writes no checkpoint, so its entries exist only in that log.
    cluster.kill(name)
    cluster.start_node(name, log_retention_bytes=1 << 30)
    wait_until(lambda: list_done_repairs(cluster, shard_id), description="the first repair")
    first_segment = min((get_data_directory(cluster, source) / "log").iterdir())
    with cluster.connect() as connection:
        for index in range(100):
            connection.execute("UPDATE padding SET content = %s WHERE id = 1", [f"{index:30000}"])
    wait_until(lambda: not first_segment.exists(), description="a trimmed log")
    with Repeater(cluster, increment_balance) as repeater:
        cluster.kill(name)
        repeater.wait_for_successes()
    cluster.start_node(name)
    cluster.wait_for_redundancy(timeout=30)
    assert list_done_repairs(cluster, shard_id) == [(name, 0), (name, 0)]
    assert_incremented_once_per_write(cluster, repeater)


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("role_index", [0, 1], ids=["leader", "follower"])
def test_an_outdated_disk_never_leads_after_both_workers_stopped(cluster, tmp_path, disk,
                                                                 role_index):
    create_one_shard(cluster, 100)
    name = get_placement_nodes(cluster, 1)[role_index]
    directory = get_data_directory(cluster, name)
    cluster.pause(name)
    shutil.copytree(directory, tmp_path / "backup")
    cluster.resume(name)
    with Repeater(cluster, increment_balance) as repeater:
        repeater.wait_for_successes(200)
    cluster.wait_for_redundancy()
    names = get_placement_nodes(cluster, 1)
    cluster.pause(*names)
    cluster.kill(*names)
    shutil.rmtree(directory)
    if disk == "old":
        shutil.copytree(tmp_path / "backup", directory)

    cluster.start_node(name)
    with cluster.connect() as connection, pytest.raises(psycopg.OperationalError):
        connection.execute("SET statement_timeout = '1500ms'")
        connection.execute("SELECT balance FROM accounts WHERE id = 1")
    cluster.start()
    assert cluster.query_value("SELECT balance FROM accounts WHERE id = 1") == (
        INITIAL_BALANCE + repeater.success_count)
    cluster.wait_for_redundancy()
    assert_incremented_once_per_write(cluster, repeater)


def test_a_sole_placement_with_an_old_disk_is_refused_after_every_node_stopped(cluster, tmp_path):
    shard_id = create_one_shard(cluster, 100)
    leader, follower = get_placement_nodes(cluster, 1)
    directory = get_data_directory(cluster, leader)
    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.query("SELECT kintsugi.deactivate_placement(%s, %s)", [shard_id, follower])
    with cluster.connect() as connection:
        connection.execute("UPDATE accounts SET balance = 1 WHERE id = 1")
        cluster.pause(leader)
        shutil.copytree(directory, tmp_path / "backup")
        cluster.resume(leader)
        connection.execute("UPDATE accounts SET balance = 2 WHERE id = 1")
        cluster.kill(*cluster.get_node_names())
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "backup", directory)

    cluster.start()
    with cluster.connect() as connection, pytest.raises(psycopg.OperationalError):
        connection.execute("SET statement_timeout = '3s'")
        connection.execute("SELECT balance FROM accounts WHERE id = 1")
    wait_until(lambda: cluster.query_value(
        "SELECT is_distrusted FROM kintsugi.shards WHERE shard_id = %s", [shard_id]))


def test_a_read_of_a_damaged_leader_is_answered_by_the_follower(start_cluster):
    cluster = start_cluster(cache_size_bytes=1 << 20, scrub_bytes_per_second=0)
    shard_id = create_one_shard(cluster, PADDING_ROW_COUNT)
    damage_shard_file(cluster, get_placement_nodes(cluster, 1)[0], shard_id)
    assert cluster.query_value(PADDING_QUERY) == PADDING_ROW_COUNT
    wait_until(lambda: list_done_repairs(cluster, shard_id))
    cluster.assert_placements_match()


def test_a_catch_up_resumes_when_the_scrub_restarts_its_damaged_source(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, repair_grace_ms=60000,
                            scrub_interval_ms=200, scrub_bytes_per_second=64 << 20)
    shard_id = create_one_shard(cluster, PADDING_ROW_COUNT)
    source, target = get_placement_nodes(cluster, 1)
    cluster.kill(target)
    # Replaying these writes takes several passes of the scrub, and reads no damaged page.
    write_count = 25
    with cluster.connect() as connection:
        connection.execute("INSERT INTO accounts (id, balance) "
                           "SELECT id, 0 FROM generate_series(1001, 100000) AS id")
        for _ in range(write_count):
            connection.execute("UPDATE accounts SET balance = balance + 1")
    damage_shard_file(cluster, source, shard_id)
    log_path = Path(cluster.get_node(source)["log_file"])
    wait_until(lambda: "placement is faulty" in log_path.read_text())
    cluster.start_node(target)
    wait_until(lambda: list_done_repairs(cluster, shard_id), timeout=30)
    assert (target, 0) in list_done_repairs(cluster, shard_id)
    assert "resuming a repair after a fault" in log_path.read_text()
    wait_until(lambda: source in dict(list_done_repairs(cluster, shard_id)))
    assert cluster.query_value("SELECT balance FROM accounts WHERE id = 1") == (
        INITIAL_BALANCE + write_count)
    assert cluster.query_value(PADDING_QUERY) == PADDING_ROW_COUNT
    cluster.assert_placements_match()


def test_the_scrub_finds_a_damaged_follower(start_cluster):
    cluster = start_cluster(scrub_interval_ms=200, scrub_bytes_per_second=64 << 20)
    shard_id = create_one_shard(cluster, PADDING_ROW_COUNT)
    leader, follower = get_placement_nodes(cluster, 1)
    damage_shard_file(cluster, follower, shard_id)
    wait_until(lambda: list_done_repairs(cluster, shard_id))
    cluster.assert_placements_match()
    cluster.kill(leader)
    assert cluster.query_value(PADDING_QUERY) == PADDING_ROW_COUNT


def test_a_damaged_last_placement_gives_errors_and_is_not_copied(start_cluster):
    cluster = start_cluster(cache_size_bytes=1 << 20, scrub_bytes_per_second=0,
                            repair_grace_ms=200)
    shard_id = create_one_shard(cluster, PADDING_ROW_COUNT)
    leader, follower = get_placement_nodes(cluster, 1)
    damage_shard_file(cluster, leader, shard_id)
    cluster.kill(follower)
    wait_until(lambda: cluster.query("SELECT 1 FROM kintsugi.repairs WHERE shard_id = %s "
                                     "AND phase = 'abandoned'", [shard_id]))
    assert get_placement_nodes(cluster, 1) == [leader]
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.query(PADDING_QUERY)


def test_a_placement_whose_erasure_was_interrupted_can_be_accepted_as_empty(start_cluster):
    cluster = start_cluster(workers=2, racks=2, log_retention_bytes=1 << 20,
                            scrub_interval_ms=200, scrub_bytes_per_second=64 << 20)
    shard_id = create_one_shard(cluster, PADDING_ROW_COUNT)
    leader, follower = get_placement_nodes(cluster, 1)
    directory = get_data_directory(cluster, follower)
    first_segment = min((directory / "log").iterdir())
    with cluster.connect() as connection:
        for index in range(100):
            connection.execute("UPDATE padding SET content = %s WHERE id = 1", [f"{index:30000}"])
    wait_until(lambda: not first_segment.exists(), description="a trimmed log")
    cluster.kill(follower)
    cluster.start_node(follower, fault="kill:placement.file_quarantined")
    wait_until(lambda: list_done_repairs(cluster, shard_id), description="the catch-up")
    damage_shard_file(cluster, follower, shard_id)
    wait_until(lambda: not (directory / "shards" / f"{shard_id}.db").exists(),
               description="the erasure")
    cluster.kill(leader, follower)

    cluster.start_node(follower)
    wait_until(lambda: cluster.query("SELECT node_name FROM kintsugi.nodes WHERE is_up AND "
                                     "node_name LIKE 'worker%'") == [(follower,)])
    cluster.query("SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)", [shard_id, follower])
    assert cluster.query_value(PADDING_QUERY) == 0
