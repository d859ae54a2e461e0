"""Statements on more shards than a worker has file descriptors for fault no placement."""

import os
import re
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from psycopg import errors

from harness import wait_until
from limit_checks import create_table
from open_bugs import expect_fixed, mark_open_bug
from test_worker_resources import restart_with_limit

SHARD_COUNT = 100
ROW_COUNT = 3000


@pytest.fixture
def limited_cluster(start_cluster):
    """Its only worker has a file for each shard, and 128 descriptors."""
    cluster = start_cluster(coordinators=1, workers=1, racks=1, log_retention_bytes=64 << 10)
    create_table(cluster, "items", shard_count=SHARD_COUNT)
    cluster.query("INSERT INTO items SELECT n, repeat(md5(n::text), 28) "
                  f"FROM generate_series(1, {ROW_COUNT}) n")

    def write_and_check():
        cluster.query("UPDATE items SET content = %s WHERE id = 1", [os.urandom(100_000).hex()])
        return len(list(cluster.directory.glob("*/shards/*.db"))) == SHARD_COUNT

    wait_until(write_and_check, description="a file for each shard")
    restart_with_limit(cluster, resource.RLIMIT_NOFILE, 128)
    cluster.query("SELECT FROM items WHERE id = 1")
    yield cluster
    assert cluster.list_placement_faults() == []


def test_a_transaction_writes_all_shards_one_after_another(limited_cluster):
    row_ids = dict(limited_cluster.query(
        "SELECT get_shard_id_for_distribution_column('items', n), n "
        f"FROM generate_series(1, {ROW_COUNT}) n")).values()
    with limited_cluster.connect(options="-c statement_timeout=60s") as connection:
        with connection.transaction():
            for row_id in row_ids:
                connection.execute("UPDATE items SET content = '' WHERE id = %s", [row_id])
        for row_id in row_ids:
            assert connection.execute("SELECT content FROM items WHERE id = %s",
                                      [row_id]).fetchall() == [("",)]


def test_a_snapshot_that_holds_all_descriptors_fails_alone(limited_cluster):
    with limited_cluster.connect(options="-c statement_timeout=60s") as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        with pytest.raises(errors.InsufficientResources, match="RLIMIT_NOFILE"):
            connection.execute("SELECT count(*) FROM items")
        connection.execute("ROLLBACK")
        for row_id in range(1, ROW_COUNT, 100):
            assert connection.execute("SELECT FROM items WHERE id = %s", [row_id]).rowcount == 1


def test_placements_wait_for_descriptors_to_load(limited_cluster):
    cluster = limited_cluster
    log_path = Path(cluster.get_node("worker-1")["log_file"])
    cluster.kill("worker-1")
    offset = len(log_path.read_text())
    # The worker loads its placements once the coordinator has listed them.
    cluster.pause("coordinator-1")
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_node, "worker-1")
        pid = int(wait_until(lambda: re.search(r'node started.* pid=(\d+) ',
                                               log_path.read_text()[offset:]))[1])
        descriptor_count = len(os.listdir(f"/proc/{pid}/fd"))
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        # Only the last quarter is free, which shards do not take.
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (descriptor_count * 4 // 3, limits[1]))
        cluster.resume("coordinator-1")
        wait_until(lambda: "connected to the primary" in log_path.read_text()[offset:])
        time.sleep(1)  # Several attempts to load.
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        start.result()
    assert cluster.list_placement_faults() == []
    assert cluster.query_value("SELECT count(*) FROM items") == ROW_COUNT


@mark_open_bug("workers-ignore-resource-limits")
def test_one_statement_over_more_shards_than_descriptors_succeeds(limited_cluster):
    with limited_cluster.connect(options="-c statement_timeout=60s") as connection:
        try:
            assert connection.execute("UPDATE items SET content = ''").rowcount == ROW_COUNT
        except errors.InsufficientResources as error:
            assert "RLIMIT_NOFILE" in str(error)
            for row_id in range(2, ROW_COUNT, 100):
                assert connection.execute("SELECT FROM items WHERE id = %s AND content <> ''",
                                          [row_id]).rowcount == 1
            expect_fixed(False, error)
