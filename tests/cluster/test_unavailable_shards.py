"""A shard that cannot serve shows as such, and the runbook's commands bring it back."""

from pathlib import Path

from accounts import INITIAL_BALANCE, get_placement_nodes
from harness import run_kintsugi, wait_until
from single_shard import create_one_shard, read_from_each_placement


def wait_until_unavailable(cluster, shard_id, expected_text):
    """Waits until the view, the gauge and `kintsugi status` all show the shard as unavailable."""
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_shards_unavailable"] > 0,
               description="the gauge")
    wait_until(lambda: expected_text in (cluster.query_value(
        "SELECT unavailable_reason FROM kintsugi.shards WHERE shard_id = %s", [shard_id]) or ""),
        description=f"the reason {expected_text!r}")
    assert cluster.query("SELECT node_name FROM kintsugi.placements "
                         "WHERE shard_id = %s AND is_available", [shard_id]) == []
    status = run_kintsugi("status", "--dir", cluster.directory).stdout
    assert "UNAVAILABLE" in status and expected_text in status


def test_a_restarted_placement_without_its_peer_is_unavailable(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    shard_id = create_one_shard(cluster, 10)
    names = get_placement_nodes(cluster, 1)
    cluster.pause(*names)
    cluster.kill(*names)
    cluster.start_node(names[1])
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_workers_down"] == 1)
    wait_until_unavailable(cluster, shard_id, f"{names[1]} has restarted")
    cluster.query("SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)", [shard_id, names[1]])
    assert cluster.query_value("SELECT count(*) FROM padding") == 10
    assert cluster.query_value("SELECT is_available FROM kintsugi.shards WHERE shard_id = %s",
                               [shard_id])


def test_accepting_a_loss_skips_only_the_entries_that_cannot_be_replayed(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, scrub_bytes_per_second=0)
    shard_id = create_one_shard(cluster, 12000)
    leader, follower = get_placement_nodes(cluster, 1)
    path = Path(cluster.get_node(leader)["data_directory"]) / "shards" / f"{shard_id}.db"
    content = cluster.query_value("SELECT content FROM padding WHERE id = 700").encode()
    wait_until(lambda: path.exists() and content in path.read_bytes(), description="a checkpoint")
    cluster.query("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
    cluster.query("UPDATE padding SET content = 'changed' WHERE id = 700")
    cluster.query("UPDATE accounts SET balance = balance + 2 WHERE id = 1")
    cluster.kill(follower)
    cluster.query("UPDATE accounts SET balance = balance + 4 WHERE id = 1")
    cluster.kill(leader)
    offset = path.read_bytes().index(content)
    with path.open("r+b", buffering=0) as file:
        file.seek(offset)
        file.write(b"?")
        cluster.start_node(leader)
        wait_until_unavailable(cluster, shard_id, f"{leader} cannot recover its placement")
        assert "skipped" in cluster.query_value(
            "SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)", [shard_id, leader])
        assert cluster.query_value("SELECT balance FROM accounts WHERE id = 1") == (
            INITIAL_BALANCE + 7)
        file.seek(offset)
        file.write(content[:1])

    # The former follower has applied the skipped entry, so it needs a copy.
    cluster.start_node(follower)
    cluster.wait_for_redundancy()
    assert read_from_each_placement(cluster, "SELECT content FROM padding WHERE id = 700") == [
        (content.decode(),)]
