"""A shard that cannot serve shows as such, and the runbook's commands bring it back."""

import re
from pathlib import Path

import pytest
from psycopg import errors

from accounts import INITIAL_BALANCE, get_placement_nodes
from harness import run_kintsugi, wait_until
from single_shard import create_one_shard, read_from_each_placement


def wait_until_unavailable(cluster, shard_id, expected_text):
    """Waits until the view, the gauge and `kintsugi status` all show the shard as unavailable."""
    primary = cluster.get_primary_name()
    wait_until(lambda: cluster.get_metrics(primary)["kintsugi_shards_unavailable"] > 0,
               description="the gauge")
    wait_until(lambda: expected_text in (cluster.query_value(
        "SELECT unavailable_reason FROM kintsugi.shards WHERE shard_id = %s", [shard_id]) or ""),
        description=f"the reason {expected_text!r}")
    assert cluster.query("SELECT node_name FROM kintsugi.placements "
                         "WHERE shard_id = %s AND is_available", [shard_id]) == []
    status = run_kintsugi("status", "--dir", cluster.directory).stdout
    assert "UNAVAILABLE" in status and expected_text in status


def test_a_restarted_placement_without_its_peer_is_unavailable(start_cluster):
    cluster = start_cluster(workers=2)
    shard_id = create_one_shard(cluster, 10)
    names = get_placement_nodes(cluster, 1)
    cluster.pause(*names)
    cluster.kill(*names)
    cluster.start_node(names[1])
    primary = cluster.get_primary_name()
    wait_until(lambda: cluster.get_metrics(primary)["kintsugi_workers_down"] == 1)
    wait_until_unavailable(cluster, shard_id, f"{names[1]} has restarted")
    cluster.query("SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)", [shard_id, names[1]])
    assert cluster.query_value("SELECT count(*) FROM padding") == 10
    assert cluster.query_value("SELECT is_available FROM kintsugi.shards WHERE shard_id = %s",
                               [shard_id])


def test_accepting_a_loss_skips_only_the_entries_that_cannot_be_replayed(start_cluster):
    cluster = start_cluster(workers=2, scrub_bytes_per_second=0)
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
    damage_marker = path.with_suffix(".damaged")
    assert damage_marker.exists()
    cluster.start_node(follower)
    # The damaged leader gives way to that copy as soon as it is active, and then gets one itself.
    wait_until(lambda: not damage_marker.exists(), description="a copy of the damaged placement")
    cluster.wait_for_redundancy()
    assert read_from_each_placement(cluster, "SELECT content FROM padding WHERE id = 700") == [
        (content.decode(),)]


@pytest.mark.parametrize("change, cancellation, row_count", [
    ("CREATE INDEX inverses ON padding ((1 / length(content)))", "DROP INDEX inverses", 11),
    ("ALTER TABLE padding ALTER content TYPE int USING 1 / length(content)",
     "TRUNCATE padding", 0)])
def test_a_schema_step_that_fails_after_a_loss_is_no_fault(start_cluster, change, cancellation,
                                                           row_count):
    cluster = start_cluster(workers=2)
    shard_id = create_one_shard(cluster, 10)
    leader, follower = get_placement_nodes(cluster, 1)
    cluster.query("INSERT INTO padding VALUES (0, '')")
    cluster.kill(follower)
    cluster.query("DELETE FROM padding WHERE id = 0")
    cluster.query(change)
    cluster.kill(leader)
    cluster.start_node(follower)
    wait_until(lambda: cluster.query("SELECT node_name FROM kintsugi.nodes "
                                     "WHERE role = 'worker' AND is_up") == [(follower,)])
    cluster.query("SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)", [shard_id, follower])

    assert cluster.query_value("SELECT count(*) FROM accounts") == 10
    # A statement of another table does not wait for the shard's migration.
    wait_until(lambda: re.search("is not served until .* by zero",
                                 Path(cluster.get_node(follower)["log_file"]).read_text()))
    assert cluster.query_value("SELECT count(*) FROM accounts") == 10
    # The entry of the failed step is replayed, and a later migration passes the table.
    cluster.restart(follower)
    cluster.start_node(leader)
    cluster.wait_for_redundancy()
    cluster.query("ALTER TABLE padding ADD note text; ALTER TABLE accounts ADD note text")
    cluster.query("UPDATE accounts SET note = 'served'")
    for statement in ("TABLE padding", "INSERT INTO padding VALUES (100, '1')"):
        with pytest.raises(errors.DatabaseError, match="no such table"):
            cluster.query(statement)
    cluster.query(cancellation)
    wait_until(lambda: not cluster.query("SELECT FROM kintsugi.shards WHERE NOT is_available"))
    assert cluster.query_value("SELECT count(note) FROM accounts") == 10
    cluster.query("INSERT INTO padding VALUES (100, '1')")
    assert cluster.query_value("SELECT count(*) FROM padding") == row_count + 1
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []
