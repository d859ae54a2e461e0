"""Groups with three placements."""

import pytest
from psycopg import errors

from harness import wait_until
from test_backup import (destroy_placements, dump_tables, query_with_timeout, restore_cluster,
                         start_backup)
from test_dump import run_pg_dump, run_psql
from test_zones import SPREAD_QUERY, create_items, wait_for_tolerance

COUNTS_QUERY = "SELECT DISTINCT active_placement_count FROM kintsugi.shards"
TABLE_COUNTS_QUERY = """
    SELECT DISTINCT table_name, s.placement_count, active_placement_count
    FROM kintsugi.tables JOIN kintsugi.shards s USING (colocation_id) ORDER BY 1"""


def test_a_raised_count_survives_two_racks_and_can_be_lowered(start_cluster):
    cluster = start_cluster(workers=6, racks=6, zones=3)
    create_items(cluster)
    cluster.query("CREATE TABLE notes (id int)")
    for table in ("items", "notes"):
        cluster.query(f"SELECT kintsugi.set_placement_count('{table}', 3)")
    wait_until(lambda: cluster.query(SPREAD_QUERY) == [(3,)])
    wait_for_tolerance(cluster, "2 failed racks")
    cluster.kill("rack-1", "rack-2")
    cluster.query("UPDATE items SET amount = 2")
    cluster.wait_for_redundancy("rack-1", "rack-2", timeout=30)
    cluster.start_node("rack-1", "rack-2")
    cluster.assert_placements_match()
    for table in ("items", "notes"):
        cluster.query(f"SELECT kintsugi.set_placement_count('{table}', 2)")
    assert cluster.query(COUNTS_QUERY) == [(2,)]
    assert cluster.query_value("SELECT sum(amount) FROM items") == 600


def test_a_returned_zone_catches_up_from_the_log(start_cluster):
    cluster = start_cluster(workers=6, racks=6, zones=3, default_placement_count=3)
    create_items(cluster)
    # A placement that was never written has no log to continue, and may get a copy.
    cluster.query("CREATE TABLE notes (id int); INSERT INTO notes VALUES (1)")
    wait_for_tolerance(cluster, "2 failed racks")
    cluster.kill("zone-3")
    cluster.query("UPDATE items SET amount = 2")
    cluster.wait_for_redundancy("zone-3", timeout=30)
    last_repair_id = cluster.query_value("SELECT max(repair_id) FROM kintsugi.repairs")
    cluster.start_node("zone-3")
    wait_until(lambda: cluster.query(SPREAD_QUERY) == [(3,)])
    assert cluster.query_value("SELECT sum(bytes_copied) FROM kintsugi.repairs "
                               "WHERE repair_id > %s", [last_repair_id]) == 0
    cluster.assert_placements_match()
    assert cluster.query_value("SELECT sum(amount) FROM items") == 600


def test_drain_and_rebalance_keep_three_placements_in_three_zones(start_cluster):
    cluster = start_cluster(workers=3, racks=3, zones=3, default_placement_count=3)
    create_items(cluster)
    with pytest.raises(errors.InsufficientResources, match="each shard needs 3 other workers"):
        cluster.query("SELECT kintsugi.drain_worker('worker-1')")
    name = cluster.add_worker("rack-1")
    count_query = ("SELECT count(*) FROM kintsugi.placements "
                   "WHERE node_name = %s AND state = 'active'")
    wait_until(lambda: cluster.query_value("SELECT count(*) FROM kintsugi.nodes WHERE is_up") == 7)
    cluster.query("SELECT kintsugi.rebalance()")
    assert cluster.query_value(count_query, [name]) in (6, 7)
    assert cluster.query(SPREAD_QUERY) == [(3,)]
    cluster.query("SELECT kintsugi.drain_worker('worker-1')")
    assert cluster.query_value(count_query, [name]) == 13
    assert cluster.query(SPREAD_QUERY) == [(3,)]
    cluster.assert_placements_match()
    assert cluster.query_value("SELECT sum(amount) FROM items") == 300


def test_dumps_and_backups_keep_the_placement_counts(start_cluster, tmp_path):
    cluster = start_cluster(workers=5, racks=5)
    cluster.query("""
        CREATE TABLE critical (id int); CREATE TABLE ordinary (id int); CREATE TABLE plain (id int);
        CREATE VIEW plain_view AS TABLE plain;
        SELECT create_distributed_table('critical', 'id', shard_count => 2, placement_count => 3);
        SELECT create_distributed_table('ordinary', 'id', shard_count => 2, placement_count => 2)
    """)
    cluster.query("SELECT kintsugi.set_placement_count('plain', 3)")
    for table in ("critical", "ordinary", "plain"):
        cluster.query(f"INSERT INTO {table} SELECT generate_series(1, 100)")
    expected_counts = [("critical", 3, 3), ("ordinary", 2, 2), ("plain", 3, 3)]
    assert cluster.query(TABLE_COUNTS_QUERY) == expected_counts
    expected_rows, dump = dump_tables(cluster), run_pg_dump(cluster.urls[0])
    start_backup(cluster, tmp_path)

    for restore in (lambda target: run_psql(target.urls[0], dump),
                    lambda target: restore_cluster(target, tmp_path)):
        target = start_cluster(coordinators=1, workers=3)
        restore(target)
        target.wait_for_redundancy()
        assert target.query(TABLE_COUNTS_QUERY) == expected_counts
        assert dump_tables(target) == expected_rows
        target.assert_placements_match()
        target.stop()


def test_a_shard_whose_three_disks_were_destroyed_is_restored(start_cluster, tmp_path):
    cluster = start_cluster(workers=6, racks=6, voter_count=3)
    cluster.query("CREATE TABLE items (id int); INSERT INTO items SELECT generate_series(1, 100);"
                  "SELECT create_distributed_table('items', 'id', shard_count => 1, "
                  "placement_count => 3)")
    start_backup(cluster, tmp_path)
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('items', 1)")
    cluster.start_node(*destroy_placements(cluster, shard_id))
    wait_until(lambda: cluster.query_value(
        "SELECT is_distrusted FROM kintsugi.shards WHERE shard_id = %s", [shard_id]))
    query_with_timeout(cluster, "SELECT kintsugi.restore_shard(%s, confirm => true)", [shard_id])
    wait_until(lambda: ("items", 3, 3) in cluster.query(TABLE_COUNTS_QUERY))
    assert cluster.query_value("SELECT sum(id) FROM items") == 5050


def test_the_count_of_a_dropped_table_cannot_be_set(cluster):
    cluster.query("CREATE TABLE notes (id int); CREATE VIEW note_ids AS SELECT id FROM notes")
    with pytest.raises(errors.WrongObjectType):
        cluster.query("SELECT kintsugi.set_placement_count('note_ids', 2)")
    oid = cluster.query_value("SELECT 'notes'::regclass::oid")
    cluster.query("DROP TABLE notes CASCADE")
    with pytest.raises(errors.UndefinedTable):
        cluster.query(f"SELECT kintsugi.set_placement_count({oid}::regclass, 2)")
