"""restore_shard adds the writes that only a witness has, also if that witness fails meanwhile."""

import concurrent.futures

import pytest

from harness import wait_until
from process_status import is_stopped
from test_backup import query_with_timeout, start_backup
from test_cluster_identity import read_log
from test_shard_files import SUM_QUERY, create_shard, wait_for_unavailability
from test_witnesses import ROW_COUNT, wait_for_witness


def wait_for_node_state(cluster, name, is_up):
    wait_until(lambda: cluster.query(
        "SELECT is_up FROM kintsugi.nodes WHERE node_name = %s", [name]) == [(is_up,)],
        description=f"is_up = {is_up} for {name}")


@pytest.mark.parametrize("witness_returns", [True, False])
def test_a_restore_waits_for_a_witness_that_goes_down(start_cluster, tmp_path, witness_returns):
    cluster = start_cluster(workers=3, racks=3, balance_leaders=False, failure_timeout_ms=3000)
    shard_id, sole, former = create_shard(cluster, row_count=ROW_COUNT)
    # Each of these workers gets placements, so the restore chooses the worker that is added later.
    cluster.query("CREATE TABLE other (id int PRIMARY KEY)")
    cluster.query("SELECT create_distributed_table('other', 'id', shard_count => 3, "
                  "colocate_with => 'none')")
    start_backup(cluster, tmp_path)
    cluster.query("SELECT kintsugi.stop_backup()")
    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.kill(former)
    cluster.query("UPDATE items SET amount = 2")
    witness, _ = wait_for_witness(cluster, shard_id)
    cluster.kill(sole)
    wait_for_unavailability(cluster, shard_id, f"{sole} is down")
    target = cluster.add_worker("rack-1")
    wait_for_node_state(cluster, target, is_up=True)
    cluster.kill(target)
    wait_for_node_state(cluster, target, is_up=False)
    cluster.start_node(target, fault="pause:restore.shard_built")
    wait_for_node_state(cluster, target, is_up=True)
    target_pid = cluster.get_node(target)["pid"]

    def restore_shard(confirm):
        return query_with_timeout(cluster, "SELECT kintsugi.restore_shard(%s, %s, %s)",
                                  [shard_id, confirm, str(tmp_path)])

    preview = restore_shard(confirm=False)
    assert f"{target} rebuilds" in preview and f"Its witness {witness} adds" in preview
    with concurrent.futures.ThreadPoolExecutor() as executor:
        restore = executor.submit(restore_shard, confirm=True)
        wait_until(lambda: is_stopped(target_pid), description="the built file")
        cluster.pause(witness)
        wait_for_node_state(cluster, witness, is_up=False)
        cluster.resume(target)
        wait_until(lambda: restore.done() or "its witness is down" in read_log(cluster, target))
        assert not restore.done(), restore.result()
        wait_for_unavailability(cluster, shard_id, f"waits for the witness {witness}")
        if witness_returns:
            cluster.resume(witness)
        else:
            cluster.kill(witness)
            assert "has later writes, but is down" in restore_shard(confirm=True)
        restore.result()
    assert cluster.query_value(SUM_QUERY) == (2 if witness_returns else 1) * ROW_COUNT
