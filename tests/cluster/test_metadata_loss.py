"""A cluster recovers by `lost_coordinator`, and has lost the last entries of its metadata."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from metadata_loss import create_table, get_log_path, lose_metadata


def test_lost_schema_changes_and_reference_writes_have_no_later_effect(start_cluster):
    cluster = start_cluster(workers=2, default_shard_count=2)
    cluster.add_coordinator()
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


def test_a_generation_with_current_disks_loses_nothing(start_cluster):
    cluster = start_cluster(workers=3, default_shard_count=4)
    cluster.query("CREATE TABLE kinds (id int PRIMARY KEY); SELECT create_reference_table('kinds')")
    cluster.query("INSERT INTO kinds VALUES (1)")
    create_table(cluster, "accounts", ", kind int NOT NULL, balance int")
    cluster.query("INSERT INTO accounts SELECT n, 1, 0 FROM generate_series(1, 20) n")
    cluster.query("CREATE TABLE notes (id int, body text); INSERT INTO notes VALUES (1, 'a')")
    outcomes = []
    stop = threading.Event()

    def increment_balances():
        while not stop.is_set():
            outcomes.append(False)
            with contextlib.suppress(psycopg.OperationalError):
                cluster.query("UPDATE accounts SET balance = balance + 1")
                outcomes[-1] = True

    with ThreadPoolExecutor() as pool:
        load = pool.submit(increment_balances)
        try:
            wait_until(lambda: sum(outcomes) >= 10)
            cluster.kill("coordinator-2", "coordinator-3")
            cluster.start_node("coordinator-2", lost_coordinator="coordinator-3")
            wait_until(get_log_path(cluster, "coordinator-1").with_suffix(".log.superseded").exists)
            expected_count = sum(outcomes) + 10
            wait_until(lambda: sum(outcomes) >= expected_count)
        finally:
            stop.set()
        load.result()
    [(balance,)] = cluster.query("SELECT DISTINCT balance FROM accounts")
    assert sum(outcomes) <= balance <= len(outcomes)

    # These use the column numbers that the generation has skipped.
    for statement in ("ALTER TABLE accounts ADD FOREIGN KEY (kind) REFERENCES kinds",
                      "ALTER TABLE accounts ADD COLUMN note text DEFAULT 'b'",
                      "ALTER TABLE accounts ALTER balance TYPE text",
                      "CREATE INDEX ON accounts (note)",
                      "BEGIN; ALTER TABLE notes ADD COLUMN size int; UPDATE notes SET size = 2; "
                      "ALTER TABLE notes ADD PRIMARY KEY (id); COMMIT",
                      "SELECT create_distributed_table('notes', 'id')"):
        cluster.query(statement)
    assert cluster.query("SELECT * FROM accounts JOIN notes USING (id)") == [
        (1, 1, str(balance), "b", "a", 2)]
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


def test_a_revoked_superuser_declares_no_voter_lost(start_cluster):
    cluster = start_cluster(workers=1, session_lease_ms=1000)
    stale_name = cluster.add_coordinator()
    cluster.query("CREATE ROLE revoked LOGIN SUPERUSER PASSWORD 'p'; CREATE TABLE items (id int)")
    declaration = "SELECT kintsugi.declare_coordinator_lost('coordinator-3', confirm => true)"
    cluster.query("SELECT 1", coordinator=stale_name)
    cluster.pause(stale_name)
    # The comment keeps the change from fitting in the paused coordinator's socket buffer.
    cluster.query(f"ALTER ROLE revoked NOSUPERUSER; COMMENT ON TABLE items IS '{'x' * 2**24}'")
    cluster.kill("coordinator-2", "coordinator-3")
    cluster.start_node("coordinator-2")
    wait_until(lambda: not cluster.get_metrics("coordinator-1")["kintsugi_is_primary"])
    cluster.resume(stale_name)
    wait_until(lambda: not cluster.get_metrics(stale_name)["kintsugi_ready"])
    with cluster.connect(stale_name, user="revoked", password="p",
                         options="-c statement_timeout=3000") as connection:
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(declaration)
    assert cluster.get_metrics("coordinator-2")["kintsugi_raft_is_recovering"]
    cluster.query(declaration)
