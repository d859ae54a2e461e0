"""A placement that needs the logs of both the previous and the current witness."""

import contextlib
import os
import shutil

import psycopg

from background_session import open_sessions
from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from test_page_recovery import wait_for_checkpoint
from test_shard_files import SUM_QUERY, accept_data_loss
from test_witness_logs import replace_witness, start_degraded_with_proxies
from test_witnesses import ROW_COUNT, start_degraded, wait_for_takeover, wait_for_witness

LARGE_UPDATE_COUNT = 30  # Together over the 2 MiB that a restarted leader resends.


def test_a_takeover_fetches_from_both_witnesses(start_cluster):
    with start_degraded_with_proxies(start_cluster, failure_timeout_ms=30000) as started:
        cluster, shard_id, sole, former, proxies = started
        for row_id in range(1, LARGE_UPDATE_COUNT + 1):
            cluster.query("UPDATE items SET content = %s WHERE id = %s",
                          [os.urandom(100_000).hex(), row_id])
        wait_for_checkpoint(cluster, sole, shard_id)
        cluster.restart(sole)
        cluster.query("UPDATE items SET amount = amount + 1")
        replace_witness(cluster, shard_id, proxies)
        cluster.query("UPDATE items SET amount = amount + 1")
        cluster.kill(sole)
        cluster.start_node(former)
        wait_for_takeover(cluster, shard_id, former)
        assert cluster.query_value(SUM_QUERY) == 4 * ROW_COUNT


def kill_with_unsynced_entry(cluster, sole, copy_path):
    """Kills `sole` and reverts its disk to before an entry that only its witness keeps. No
    coordinator that has seen the later position survives, as if that entry had not been synced."""
    directory = cluster.get_node(sole)["data_directory"]
    names = cluster.get_node_names("coordinator")
    primary = cluster.get_primary_name()
    writer_name, other_name = (name for name in names if name != primary)
    with open_sessions(cluster, 1, names.index(writer_name)) as [writer]:
        writer.execute("UPDATE items SET amount = 2 WHERE id = 1")
        cluster.pause(primary, other_name, sole)
        shutil.copytree(directory, copy_path)
        cluster.resume(sole)
        writer.start_statement("UPDATE items SET amount = 7")
        cluster.kill(writer_name, primary, sole)
    shutil.rmtree(directory)
    shutil.copytree(copy_path, directory)
    cluster.resume(other_name)
    cluster.start_node(primary, writer_name)


def wait_for_node_state(cluster, name, is_up):
    def has_state():
        with contextlib.suppress(psycopg.OperationalError):
            return is_up == cluster.query_value(
                "SELECT is_up FROM kintsugi.nodes WHERE node_name = %s", [name])

    wait_until(has_state, description=f"is_up = {is_up} for {name}")


def test_an_accepted_loss_drops_an_entry_that_only_the_previous_witness_has(start_cluster,
                                                                            tmp_path):
    cluster, shard_id, sole, former = start_degraded(start_cluster)
    first_witness, epoch = wait_for_witness(cluster, shard_id)
    kill_with_unsynced_entry(cluster, sole, tmp_path / "disk")
    wait_for_node_state(cluster, sole, is_up=False)
    cluster.pause(first_witness)
    wait_for_node_state(cluster, first_witness, is_up=False)
    cluster.start_node(sole)
    wait_for_witness(cluster, shard_id, epoch + 1)
    cluster.resume(first_witness)
    wait_for_node_state(cluster, first_witness, is_up=True)
    cluster.query("UPDATE items SET amount = amount + 1")
    # After a declared loss no log reaches `min_position`, so both witnesses are consulted.
    cluster.kill(sole, "coordinator-2", "coordinator-3")
    cluster.start_node("coordinator-2", lost_coordinator="coordinator-3")
    cluster.start_node(former)
    wait_until(lambda: cluster.query_value(
        "SELECT min(epoch) > 1 << 30 FROM kintsugi.placements WHERE shard_id = %s", [shard_id]),
        description="a new generation")
    accept_data_loss(cluster, shard_id, former)
    assert cluster.query_value(SUM_QUERY) == 3 * ROW_COUNT


@mark_open_bug("restarted-leader-stalls-on-its-witness")
def test_a_restarted_leader_with_a_long_log_keeps_its_witness(start_cluster):
    cluster, shard_id, sole, _ = start_degraded(start_cluster)
    for _ in range(LARGE_UPDATE_COUNT):
        cluster.query("UPDATE items SET content = %s WHERE id = 1", [os.urandom(100_000).hex()])
    witness = wait_for_witness(cluster, shard_id)
    cluster.restart(sole)
    # The stall may also exceed the request's timeout.
    with contextlib.suppress(psycopg.OperationalError):
        cluster.query("UPDATE items SET amount = 3")
    expect_fixed(wait_for_witness(cluster, shard_id) == witness, "the witness was replaced")
