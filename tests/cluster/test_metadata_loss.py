"""A cluster recovers by `lost_coordinator`, and has lost the last entries of its metadata."""

import contextlib
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug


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


def try_query(cluster, sql):
    """Returns None if the cluster refuses the statement."""
    with contextlib.suppress(psycopg.OperationalError):
        return cluster.query(sql)


@mark_open_bug("lost-move-empties-shards")
def test_a_shard_whose_moves_are_all_lost_is_not_served_as_empty(start_cluster):
    cluster = start_cluster(workers=4, racks=4, request_timeout_ms=10000)
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    cluster.wait_for_redundancy()
    names = [name for name, in cluster.query("SELECT node_name FROM kintsugi.placements")]
    lose_metadata(cluster, *(f"SELECT kintsugi.drain_worker('{name}')" for name in names))
    expect_fixed(try_query(cluster, "SELECT id FROM items") != [], "the shard is empty")


@mark_open_bug("shards-ahead-of-catalog")
def test_a_shard_does_not_enforce_a_lost_constraint(start_cluster):
    cluster = start_cluster(workers=2, request_timeout_ms=10000)
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    lose_metadata(cluster, "ALTER TABLE items ADD UNIQUE (id)", "INSERT INTO items VALUES (2)")
    try:
        try_query(cluster, "INSERT INTO items VALUES (1)")
    except (psycopg.IntegrityError, psycopg.InternalError) as error:
        expect_fixed(False, str(error))


@mark_open_bug("sole-coordinator-old-disk")
def test_a_sole_coordinator_does_not_serve_an_old_disk(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, request_timeout_ms=10000)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    path = get_log_path(cluster, "coordinator-1")
    old_log = path.read_bytes()
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.terminate("coordinator-1")
    path.write_bytes(old_log)
    cluster.start_node("coordinator-1")
    expect_fixed(try_query(cluster, "SELECT id FROM kinds") != [], "the row is missing")


@mark_open_bug("second-cluster")
def test_an_empty_coordinator_that_starts_first_creates_no_second_cluster(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.stop()
    shutil.rmtree(cluster.get_node("coordinator-1")["data_directory"])
    cluster.start_node("coordinator-1")
    expect_fixed(try_query(cluster, "SELECT 1") is None, "a new cluster serves")


@mark_open_bug("generation-blocks-failover")
def test_shards_fail_over_from_a_worker_that_is_lost_with_a_voter(start_cluster):
    cluster = start_cluster(workers=3, default_shard_count=6)
    create_table(cluster, "items")
    cluster.query("INSERT INTO items SELECT generate_series(1, 100)")
    cluster.wait_for_redundancy()
    cluster.kill("coordinator-1", "coordinator-2", "coordinator-3", "worker-3")
    cluster.start_node("coordinator-1", "coordinator-2", lost_coordinator="coordinator-3")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
    with cluster.connect(options="-c statement_timeout=5000") as connection:
        try:
            assert connection.execute("SELECT count(*) FROM items").fetchone() == (100,)
        except (psycopg.errors.QueryCanceled, psycopg.errors.SerializationFailure):
            expect_fixed(False, "the shards of worker-3 are unavailable")
