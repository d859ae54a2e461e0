"""A cluster recovers by `lost_coordinator`, and has lost the last entries of its metadata."""

from pathlib import Path

from harness import wait_until


def create_table(cluster, name, columns="", colocate_with="default"):
    cluster.query(f"CREATE TABLE {name} (id int PRIMARY KEY{columns})")
    cluster.query("SELECT create_distributed_table(%s, 'id', colocate_with => %s)",
                  [name, colocate_with])


def get_log_path(cluster, name):
    return Path(cluster.get_node(name)["data_directory"]) / "metadata.log"


def lose_metadata(cluster, *statements):
    """Runs `statements`, and then rolls two voters back and declares coordinator-3 lost."""
    cluster.wait_for_redundancy()
    cluster.query("SELECT kintsugi.stop_rebalance()")
    names = ["coordinator-1", "coordinator-2"]
    old_logs = [get_log_path(cluster, name).read_bytes() for name in names]
    for statement in statements:
        cluster.query(statement)
    cluster.kill(*names, "coordinator-3")
    for name, old_log in zip(names, old_logs):
        get_log_path(cluster, name).write_bytes(old_log)
    cluster.start_node(*names, lost_coordinator="coordinator-3")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])


def test_lost_schema_changes_and_reference_writes_have_no_later_effect(start_cluster):
    cluster = start_cluster(coordinators=4, workers=2, default_shard_count=2)
    cluster.query("CREATE TABLE kinds (id int PRIMARY KEY, version int)")
    cluster.query("SELECT create_reference_table('kinds')")
    cluster.query("INSERT INTO kinds VALUES (1, 0)")
    for name in ("items", "orders"):
        create_table(cluster, name, colocate_with="none")
        cluster.query(f"INSERT INTO {name} SELECT generate_series(1, 10)")
    cluster.query("CREATE TABLE events (id int PRIMARY KEY)")
    assert cluster.query("SELECT node_name FROM kintsugi.nodes WHERE is_voter ORDER BY 1") == [
        ("coordinator-1",), ("coordinator-2",), ("coordinator-3",)]
    lose_metadata(cluster, "INSERT INTO events VALUES (1)", "INSERT INTO kinds VALUES (2, 0)",
                  "ALTER TABLE items ADD COLUMN discount int", "UPDATE items SET discount = 51",
                  "TRUNCATE orders")

    cluster.query("UPDATE kinds SET version = 7")
    assert cluster.query("SELECT kinds.* FROM items, kinds WHERE items.id = 1") == [(1, 7)]
    cluster.query("INSERT INTO orders VALUES (100)")
    cluster.query("ALTER TABLE orders ADD COLUMN note text")
    assert cluster.query("SELECT id, note FROM orders WHERE id = 100") == [(100, None)]
    cluster.query("ALTER TABLE items ADD COLUMN balance int NOT NULL DEFAULT 0")
    assert cluster.query("SELECT count(*), sum(balance) FROM items") == [(10, 0)]
    cluster.query("SELECT create_distributed_table('events', 'id')")
    assert cluster.query("SELECT id FROM events") == [(1,)]

    # coordinator-4 has applied the lost entries, and coordinator-3 has stored them.
    cluster.start_node("coordinator-3")
    for name in ("coordinator-3", "coordinator-4"):
        assert cluster.query("SELECT * FROM kinds", coordinator=name) == [(1, 7)]
        wait_until(get_log_path(cluster, name).with_suffix(".log.superseded").exists)
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


def test_a_lost_move_leaves_the_remaining_placement_in_charge(start_cluster):
    cluster = start_cluster(workers=3, default_shard_count=6)
    create_table(cluster, "items")
    cluster.query("INSERT INTO items SELECT generate_series(1, 100)")
    lose_metadata(cluster, "SELECT kintsugi.drain_worker('worker-1')")
    assert cluster.query_value("SELECT count(*) FROM items") == 100
    cluster.wait_for_redundancy()
    assert cluster.query_value("SELECT count(*) FROM items") == 100


def test_a_backup_does_not_mix_a_lost_table_with_a_new_one(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, default_shard_count=1)
    cluster.query("SELECT kintsugi.start_backup(%s)", [str(tmp_path)])
    cluster.query("SELECT kintsugi.wait_for_backup()")
    lose_metadata(cluster, "CREATE TABLE salaries (id int PRIMARY KEY)",
                  "SELECT create_distributed_table('salaries', 'id')",
                  "INSERT INTO salaries VALUES (1)", "SELECT kintsugi.wait_for_backup()")
    create_table(cluster, "orders")
    cluster.query("INSERT INTO orders VALUES (2)")
    cluster.query("SELECT kintsugi.wait_for_backup()")
    target = start_cluster(coordinators=1, workers=2)
    target.query("SELECT kintsugi.restore_cluster(%s)", [str(tmp_path)])
    assert target.query("SELECT id FROM orders") == [(2,)]
