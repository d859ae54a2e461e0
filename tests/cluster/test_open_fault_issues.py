"""Open bugs that take lost disks, two faults at once, or a worker at a resource limit."""

import itertools
import shutil

from accounts import create_accounts, find_accounts_on_distinct_shards, get_placement_nodes
from background_session import open_sessions
from metadata_loss import try_query
from open_bugs import expect_fixed, mark_open_bug
from test_open_outages import does_hold_soon, does_succeed
from test_shard_files import (PAGE_SIZE, ROW_COUNT, SUM_QUERY, create_shard, start_pair,
                              update_until_checkpoint, wait_for_file, write_page)


@mark_open_bug("rollback-of-both-disks-and-coordinators")
def test_a_rollback_of_both_disks_is_detected_after_a_full_restart(start_cluster, tmp_path):
    cluster = start_pair(start_cluster, failure_timeout_ms=20000, request_timeout_ms=10000)
    _, *names = create_shard(cluster, row_count=1)
    cluster.pause(*names)
    for name in names:
        shutil.copytree(cluster.get_node(name)["data_directory"], tmp_path / name)
    cluster.resume(*names)
    cluster.query("UPDATE items SET amount = 2")
    cluster.kill(*cluster.get_node_names())
    for name in names:
        directory = cluster.get_node(name)["data_directory"]
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / name, directory)
    cluster.start()
    expect_fixed(try_query(cluster, "SELECT amount FROM items") != [(1,)], "the write is lost")


@mark_open_bug("reverted-page-is-served")
def test_a_reverted_page_of_an_earlier_version_is_not_served(start_cluster):
    cluster = start_pair(start_cluster)
    shard_id, leader, follower = create_shard(cluster)
    path, offset = wait_for_file(cluster, leader, shard_id), 500 * PAGE_SIZE
    old_page = update_until_checkpoint(cluster, path, offset)
    cluster.pause(leader, follower)
    cluster.kill(leader, follower)
    path.with_suffix(".db-checksums").unlink()  # Versions 0.3 and 0.4 wrote none.
    write_page(path, offset, old_page)
    cluster.start_node(leader, follower)
    total = cluster.query_value(SUM_QUERY)
    expect_fixed(total == 2 * ROW_COUNT, f"the sum is {total}")


@mark_open_bug("dead-coordinator-blocks-healthy-shards")
def test_a_healthy_shard_is_writable_after_its_coordinator_and_deciding_shard_die(start_cluster):
    cluster = start_cluster(balance_leaders=False, failure_timeout_ms=3000)
    create_accounts(cluster, account_count=100, shard_count=8)
    names = {account_id: set(get_placement_nodes(cluster, account_id))
             for account_id in find_accounts_on_distinct_shards(cluster, 8)}
    deciding_id, healthy_id = next((first, second) for first, second
                                   in itertools.combinations(names, 2)
                                   if names[first].isdisjoint(names[second]))
    primary = cluster.get_primary_name()
    victim = min(set(cluster.get_node_names("coordinator")) - {primary})
    update = "UPDATE accounts SET balance = 0 WHERE id = {}".format
    with open_sessions(cluster, 1, victim) as [session]:
        assert session.execute(f"BEGIN; {update(deciding_id)}; {update(healthy_id)}") == "UPDATE 1"
        cluster.pause(*names[deciding_id])
        session.start_statement("COMMIT")
        cluster.kill(victim, *names[deciding_id])
    expect_fixed(does_succeed(cluster, update(healthy_id), primary), "the key stays locked")


@mark_open_bug("second-voter-restart-stops-cluster")
def test_a_voter_that_restarts_while_another_is_down_serves_again(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    cluster.kill("coordinator-2", "coordinator-3")
    cluster.start_node("coordinator-2")
    expect_fixed(does_hold_soon(lambda: cluster.get_metrics("coordinator-2")["kintsugi_ready"]),
                 "two of three voters run with their disks, and do not serve")
