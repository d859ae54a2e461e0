"""The writes that only a witness has survive the faults and calls that precede a takeover."""

import contextlib
import shutil
import time

import psycopg
import pytest

from background_session import open_sessions
from harness import wait_until
from node_proxy import NodeProxy
from test_disk_limits import restart_on_volume  # noqa: F401
from test_filled_disks import VOLUME_BYTES, fill_volume
from test_shard_files import (SUM_QUERY, accept_data_loss, create_shard, list_active_nodes,
                              wait_for_unavailability)
from test_witnesses import ROW_COUNT, start_degraded, wait_for_takeover, wait_for_witness


@pytest.mark.parametrize("has_empty_leader", [False, True])
def test_the_witness_keeps_its_log_through_a_declared_loss(start_cluster, has_empty_leader):
    cluster, shard_id, sole, former = start_degraded(start_cluster)
    witness = wait_for_witness(cluster, shard_id)
    cluster.kill(sole, "coordinator-2", "coordinator-3")
    cluster.start_node("coordinator-2", lost_coordinator="coordinator-3")
    if has_empty_leader:
        shutil.rmtree(cluster.get_node(sole)["data_directory"])
        cluster.start_node(sole)
    cluster.start_node(former)
    wait_until(lambda: cluster.query_value(
        "SELECT min(epoch) > 1 << 30 FROM kintsugi.placements WHERE shard_id = %s", [shard_id]),
        description="a new generation")
    wait_for_unavailability(cluster, shard_id, "empty disk" if has_empty_leader else "")
    # Lost metadata may have replaced the witness, so only an operator can rely on it.
    assert list_active_nodes(cluster, shard_id) == [sole]
    report = accept_data_loss(cluster, shard_id, former)
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT
    assert f"Its witness {witness[0]} adds" in report
    cluster.query("UPDATE items SET amount = 3; SELECT kintsugi.resume_repairs()")
    wait_until(lambda: len(list_active_nodes(cluster, shard_id)) == 2)
    assert cluster.query_value(SUM_QUERY) == 3 * ROW_COUNT


def start_with_full_former_placement(start_cluster, restart_on_volume):  # noqa: F811
    """Returns what start_degraded() does, and the file that fills the former placement's disk."""
    cluster = start_cluster(workers=3, racks=3, balance_leaders=False, failure_timeout_ms=3000)
    restart_on_volume(cluster, cluster.get_node_names("worker"), VOLUME_BYTES)
    shard_id, sole, former = create_shard(cluster, row_count=ROW_COUNT)
    cluster.query("SELECT kintsugi.pause_repairs()")
    filler = fill_volume(cluster, former)

    def is_deactivated_by_write():
        with contextlib.suppress(psycopg.errors.DiskFull):
            cluster.query("UPDATE items SET amount = 1 WHERE id = 1")
        return list_active_nodes(cluster, shard_id) == [sole]

    wait_until(is_deactivated_by_write)
    wait_for_witness(cluster, shard_id)
    cluster.query("UPDATE items SET amount = 2")
    return cluster, shard_id, sole, former, filler


@pytest.mark.parametrize("accepts_loss", [False, True])
def test_a_former_placement_takes_over_after_its_disk_was_full(start_cluster, accepts_loss,
                                                               restart_on_volume):  # noqa: F811
    cluster, shard_id, sole, former, filler = start_with_full_former_placement(
        start_cluster, restart_on_volume)
    if accepts_loss:
        cluster.kill(sole)
        accept_data_loss(cluster, shard_id, former)
        time.sleep(2)  # The placement meanwhile fails to append the witness's entries.
        filler.unlink()
    else:
        filler.unlink()
        cluster.kill(sole)
    wait_for_takeover(cluster, shard_id, former)
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT


@pytest.mark.parametrize("witness_returns", [True, False])
def test_an_accepted_loss_waits_for_a_witness_that_goes_down(start_cluster, witness_returns,
                                                             restart_on_volume):  # noqa: F811
    cluster, shard_id, sole, former, filler = start_with_full_former_placement(
        start_cluster, restart_on_volume)
    witness, _ = wait_for_witness(cluster, shard_id)
    cluster.kill(sole)
    assert f"Its witness {witness} adds" in accept_data_loss(cluster, shard_id, former)
    cluster.pause(witness)
    wait_for_unavailability(cluster, shard_id, f"waits for the witness {witness}")
    if witness_returns:
        cluster.resume(witness)
    else:
        cluster.kill(witness)
        assert "stops waiting for the witness" in accept_data_loss(cluster, shard_id, former)
    filler.unlink()
    wait_until(lambda: cluster.query_value(
        "SELECT unavailable_reason IS NULL FROM kintsugi.shards WHERE shard_id = %s", [shard_id]))
    assert cluster.query_value(SUM_QUERY) == (2 if witness_returns else 1) * ROW_COUNT


@contextlib.contextmanager
def start_degraded_with_proxies(start_cluster, failure_timeout_ms):
    """Yields what start_degraded() returns, and each worker's proxy by name."""
    cluster = start_cluster(workers=4, racks=4, balance_leaders=False,
                            failure_timeout_ms=failure_timeout_ms)
    with contextlib.ExitStack() as stack:
        proxies = {name: stack.enter_context(contextlib.closing(NodeProxy(cluster, name)))
                   for name in cluster.get_node_names("worker")}
        cluster.wait_for_redundancy()
        shard_id, sole, former = create_shard(cluster, row_count=ROW_COUNT)
        cluster.query("SELECT kintsugi.pause_repairs()")
        cluster.kill(former)
        cluster.query("UPDATE items SET amount = 2")
        yield cluster, shard_id, sole, former, proxies


def replace_witness(cluster, shard_id, proxies):
    """Resets the witness's connections, and returns the name of its successor."""
    name, epoch = wait_for_witness(cluster, shard_id)

    def try_replacing():
        proxies[name].close_open_connections()
        return cluster.query("SELECT 1 FROM kintsugi.witnesses WHERE shard_id = %s "
                             "AND appointment_epoch > %s", [shard_id, epoch])

    wait_until(try_replacing)
    return wait_for_witness(cluster, shard_id)[0]


def test_a_replaced_witness_keeps_its_log_until_its_successor_has_it(start_cluster):
    with start_degraded_with_proxies(start_cluster, failure_timeout_ms=1000) as started:
        cluster, shard_id, sole, former, proxies = started
        _, epoch = wait_for_witness(cluster, shard_id)
        with open_sessions(cluster, 1) as [writer]:
            for proxy in proxies.values():
                proxy.blocked_names.add(sole)
            writer.start_statement("UPDATE items SET amount = 2 WHERE id = 1")
            wait_for_witness(cluster, shard_id, epoch + 1)
            cluster.kill(sole)
            cluster.start_node(former)

            def has_taken_over():
                # The leader may have removed its last witness, and then no takeover is automatic.
                with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState,
                                         psycopg.errors.SerializationFailure):
                    cluster.query("SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)",
                                  [shard_id, former])
                return list_active_nodes(cluster, shard_id) == [former]

            wait_until(has_taken_over)
            assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT


@pytest.mark.parametrize("replacement_count, loses_successor", [(1, False), (2, False), (1, True)])
def test_a_takeover_fetches_from_the_previous_witness(start_cluster, replacement_count,
                                                      loses_successor):
    with start_degraded_with_proxies(start_cluster, failure_timeout_ms=30000) as started:
        cluster, shard_id, sole, former, proxies = started
        first_witness, _ = wait_for_witness(cluster, shard_id)
        for proxy in proxies.values():
            proxy.blocked_names.add(sole)
        for _ in range(replacement_count):
            successor = replace_witness(cluster, shard_id, proxies)
        cluster.kill(sole)
        if loses_successor:
            cluster.kill(successor)
            wait_until(lambda: not cluster.query_value(
                "SELECT is_up FROM kintsugi.nodes WHERE node_name = %s", [successor]))
        cluster.start_node(former)
        if loses_successor:
            report = accept_data_loss(cluster, shard_id, former)
            assert f"Its previous witness {first_witness} adds" in report
        wait_for_takeover(cluster, shard_id, former)
        assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT
