"""Workers that return get their placements and leaderships back, and drains fail no request."""

import contextlib
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from accounts import INITIAL_BALANCE, add_to_balance, create_accounts
from harness import wait_until
from limit_checks import create_table
from single_shard import Repeater
from slow_calls import restart_with_slow_calls

SHARD_COUNT = 24
CLIENT_COUNT = 200
TRANSACTION_SECONDS = 0.2


def count_roles(cluster, worker):
    """Returns the worker's numbers of active placements and of leaderships."""
    return cluster.query("SELECT count(*), count(*) FILTER (WHERE is_leader) FROM "
                         "kintsugi.placements WHERE state = 'active' AND node_name = %s",
                         [worker])[0]


def test_a_suspected_worker_rejoins_without_a_copy(start_cluster):
    cluster = start_cluster(workers=3, repair_grace_ms=600000)
    create_accounts(cluster, account_count=1000, shard_count=SHARD_COUNT)
    metric = "kintsugi_degraded_shard_milliseconds_total"
    previous_ms = cluster.get_metrics(cluster.get_primary_name())[metric]
    with Repeater(cluster, lambda connection: add_to_balance(
            connection, random.randint(1, 1000), 1)) as writer:
        cluster.pause("worker-1")
        wait_until(lambda: count_roles(cluster, "worker-1") == (0, 0))
        cluster.resume("worker-1")
        cluster.wait_for_redundancy()
        writer.wait_for_successes()
    assert cluster.query("SELECT DISTINCT bytes_copied FROM kintsugi.repairs") == [(0,)]
    assert cluster.get_metrics(cluster.get_primary_name())[metric] > previous_ms
    assert cluster.query_value(f"SELECT sum(balance - {INITIAL_BALANCE}) FROM accounts") == (
        writer.success_count)
    cluster.assert_placements_match()


def test_the_leader_of_an_unwritten_shard_rejoins_without_a_copy(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3, repair_grace_ms=600000)
    cluster.query("CREATE TABLE notes (id int)")
    cluster.wait_for_redundancy()
    leader = cluster.query_value("SELECT node_name FROM kintsugi.placements WHERE is_leader")
    cluster.pause(leader)
    wait_until(lambda: count_roles(cluster, leader) == (0, 0))
    cluster.query("INSERT INTO notes VALUES (1)")
    cluster.resume(leader)
    cluster.wait_for_redundancy()
    assert cluster.query("SELECT DISTINCT bytes_copied FROM kintsugi.repairs") == [(0,)]


def test_a_restarted_placement_of_an_unwritten_shard_rejoins_without_a_copy(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3, repair_grace_ms=600000)
    cluster.wait_for_redundancy()
    leader = cluster.query_value("SELECT node_name FROM kintsugi.placements WHERE is_leader")
    cluster.kill(leader)
    wait_until(lambda: count_roles(cluster, leader) == (0, 0))
    time.sleep(2)  # A copy has no bytes until the new leader's file has the mark of its epoch.
    cluster.start_node(leader)
    cluster.wait_for_redundancy()
    assert cluster.query("SELECT DISTINCT bytes_copied FROM kintsugi.repairs") == [(0,)]


def test_a_worker_that_returns_with_an_empty_disk_gets_its_share_again(start_cluster):
    cluster = start_cluster(workers=4, racks=4, repair_grace_ms=100)
    create_accounts(cluster, account_count=100, shard_count=SHARD_COUNT)
    cluster.kill("worker-1")
    cluster.wait_for_redundancy("worker-1")
    shutil.rmtree(cluster.get_node("worker-1")["data_directory"])
    cluster.start_node("worker-1")

    def has_its_share():
        placement_count, leader_count = count_roles(cluster, "worker-1")
        return placement_count >= 2 * SHARD_COUNT // 4 and leader_count >= SHARD_COUNT // 4 - 1

    wait_until(has_its_share, timeout=30)
    cluster.assert_placements_match()


def test_no_rebalance_starts_before_the_worker_has_reported_its_placements(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3, racks=3, repair_grace_ms=200)
    create_table(cluster, "items", shard_count=6)
    # More than 4 MiB of changes per shard cause checkpoints, which create the files.
    cluster.query("INSERT INTO items SELECT n, repeat(md5(n::text), 30) "
                  "FROM generate_series(1, 36000) n")
    wait_until(lambda: len(list(cluster.directory.glob("*/shards/*.db"))) >= 12,
               description="the checkpoints")
    placements_sql = "SELECT shard_id, node_name, state FROM kintsugi.placements ORDER BY 1, 2"
    expected = cluster.query(placements_sql)
    cluster.terminate("worker-1")
    cluster.wait_for_redundancy("worker-1")
    # The worker reports a placement only after it has read the shard's file.
    fault_directory = restart_with_slow_calls(cluster, "worker-1", initial_faults=["pread"])
    log_file = Path(cluster.get_node("coordinator-1")["log_file"])
    with pytest.raises(TimeoutError):
        wait_until(lambda: "starting a rebalance" in log_file.read_text(), timeout=3)
    (fault_directory / "pread").unlink()
    wait_until(lambda: cluster.query(placements_sql) == expected, description="the moves")


@pytest.mark.parametrize("keys_per_transaction", [1, 2])
def test_a_drain_finishes_under_overlapping_transactions(start_cluster, keys_per_transaction):
    cluster = start_cluster(workers=3)
    account_count = CLIENT_COUNT * keys_per_transaction
    create_accounts(cluster, account_count=account_count, shard_count=6)
    should_stop = threading.Event()
    commit_counts = [0] * CLIENT_COUNT

    def run_client(index):
        with cluster.connect(index % 3) as connection:
            time.sleep(TRANSACTION_SECONDS * index / CLIENT_COUNT)
            while not should_stop.is_set():
                with connection.transaction():
                    for account_id in range(index + 1, account_count + 1, CLIENT_COUNT):
                        add_to_balance(connection, account_id, 1)
                        time.sleep(TRANSACTION_SECONDS / keys_per_transaction)
                commit_counts[index] += 1

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        clients = [pool.submit(run_client, index) for index in range(CLIENT_COUNT)]
        try:
            wait_until(lambda: all(commit_counts), description="a commit of every client")
            cluster.query("SELECT kintsugi.drain_worker('worker-1', wait => false)")
            wait_until(lambda: count_roles(cluster, "worker-1") == (0, 0), description="the drain")
        finally:
            should_stop.set()
    assert [client.exception() for client in clients if client.exception()] == []
    assert cluster.query_value(f"SELECT sum(balance - {INITIAL_BALANCE}) FROM accounts") == (
        sum(commit_counts) * keys_per_transaction)
    cluster.assert_placements_match()


def test_a_drain_finishes_under_overlapping_long_transactions(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3)
    cluster.query("CREATE TABLE notes (id int PRIMARY KEY); "
                  "SELECT create_distributed_table('notes', 'id', shard_count => 1)")
    leader = cluster.query_value(
        "SELECT node_name FROM kintsugi.placements WHERE is_leader AND shard_id = 2")
    should_stop = threading.Event()
    committed_ids = []

    def run_client(index):
        with cluster.connect() as connection:
            time.sleep(index)
            for note_id in range(index, 1000, 3):
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    with connection.transaction():
                        connection.execute("INSERT INTO notes VALUES (%s)", [note_id])
                        should_stop.wait(3)
                    committed_ids.append((note_id,))
                if should_stop.is_set():
                    return

    with ThreadPoolExecutor(3) as pool:
        clients = [pool.submit(run_client, index) for index in range(3)]
        try:
            wait_until(lambda: committed_ids)
            cluster.query("SELECT kintsugi.drain_worker(%s, wait => false)", [leader])
            wait_until(lambda: count_roles(cluster, leader) == (0, 0), timeout=60)
        finally:
            should_stop.set()
    assert [client.exception() for client in clients] == [None] * 3
    assert sorted(cluster.query("TABLE notes")) == sorted(committed_ids)
