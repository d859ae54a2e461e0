"""The runbook for placements that verify_placements() has found to differ."""

import os
import sqlite3

from harness import run_kintsugi, wait_until
from test_backup import start_backup, wait_for_backup
from test_backup_status import assert_restore_matches
from test_diverged_placements import start_with_reverted_page
from test_shard_files import (ROW_COUNT, SUM_QUERY, get_shard_path, list_active_nodes,
                              list_copy_targets, trim_log)

VERDICT_QUERY = "SELECT bool_and(is_consistent) FROM kintsugi.verify_placements()"


def test_a_difference_is_reported_until_the_placements_agree(start_cluster):
    cluster, shard_id, _, wrong = start_with_reverted_page(start_cluster, "follower")

    def get_reports():
        return (cluster.get_metrics("coordinator-1").get("kintsugi_cluster_disputed_shards"),
                "that differ" in run_kintsugi("status", "--dir", cluster.directory).stdout)

    assert not cluster.query_value(VERDICT_QUERY)
    wait_until(lambda: get_reports() == (1, True), description="a report")
    cluster.terminate(wrong)
    get_shard_path(cluster, wrong, shard_id).with_suffix(".damaged").touch()
    cluster.start_node(wrong)
    cluster.wait_for_redundancy()
    assert cluster.query_value(VERDICT_QUERY)
    wait_until(lambda: get_reports() == (0, False), description="the end of the report")


def test_backup_follows_the_chosen_placement(start_cluster, tmp_path):
    cluster, shard_id, _, wrong = start_with_reverted_page(start_cluster, "leader")
    start_backup(cluster, tmp_path)
    assert not cluster.query_value(VERDICT_QUERY)
    # Both placements then have an image of the same log entry.
    wait_for_backup(cluster)
    cluster.terminate(wrong)
    get_shard_path(cluster, wrong, shard_id).with_suffix(".damaged").touch()
    cluster.start_node(wrong)
    cluster.wait_for_redundancy()
    assert cluster.query_value(SUM_QUERY) == 2 * ROW_COUNT
    assert cluster.query_value(VERDICT_QUERY)
    wait_for_backup(cluster)
    assert_restore_matches(start_cluster, cluster, tmp_path)
    cluster.query("UPDATE items SET amount = amount + 10")
    wait_for_backup(cluster)
    assert_restore_matches(start_cluster, cluster, tmp_path)

    # After the agreement, a new leader continues the backup.
    image_paths = set(tmp_path.glob("*/images/*/*"))
    cluster.terminate(list_active_nodes(cluster, shard_id)[0])
    wait_for_backup(cluster)
    assert set(tmp_path.glob("*/images/*/*")) == image_paths


def test_copy_keeps_the_file_that_may_be_the_right_one(start_cluster):
    cluster, shard_id, right, wrong = start_with_reverted_page(start_cluster, "follower")
    assert not cluster.query_value(VERDICT_QUERY)
    cluster.terminate(right)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [wrong])
    assert cluster.query_value(VERDICT_QUERY)  # A sole placement proves nothing.
    # These exceed log_retention_bytes, so the stopped worker cannot catch up from the log.
    for row_id in range(-40, 0):
        cluster.query("INSERT INTO items VALUES (%s, 0, %s)", [row_id, os.urandom(100_000).hex()])
    trim_log(cluster, wrong)
    cluster.start_node(right)
    cluster.wait_for_redundancy()
    assert list_copy_targets(cluster, shard_id, "done") == [right]
    assert cluster.query_value(SUM_QUERY) < 2 * ROW_COUNT
    path = get_shard_path(cluster, right, shard_id).with_suffix(".quarantined")
    table_id = cluster.query_value("SELECT 'items'::regclass::oid")
    with sqlite3.connect(f"file:{path}?mode=ro&immutable=1", uri=True) as database:
        assert database.execute(f"SELECT sum(c2) FROM t{table_id}").fetchone() == (2 * ROW_COUNT,)
