"""A cluster recovers by `lost_coordinator`, and has lost the last entries of its metadata."""

import contextlib
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from process_status import has_exited


def create_table(cluster, name, columns="", colocate_with="default"):
    cluster.query(f"CREATE TABLE {name} (id int PRIMARY KEY{columns})")
    cluster.query("SELECT create_distributed_table(%s, 'id', colocate_with => %s)",
                  [name, colocate_with])


def get_log_path(cluster, name):
    return Path(cluster.get_node(name)["data_directory"]) / "metadata.log"


def lose_metadata(cluster, *statements, stopped_names=()):
    """Runs `statements`, and then rolls two voters back and declares coordinator-3 lost.

    A statement may be a function. The workers `stopped_names` are killed with the voters.
    """
    cluster.wait_for_redundancy()
    cluster.query("SELECT kintsugi.stop_rebalance()")
    names = ["coordinator-1", "coordinator-2"]
    old_logs = [get_log_path(cluster, name).read_bytes() for name in names]
    for statement in statements:
        statement() if callable(statement) else cluster.query(statement)
    cluster.kill(*names, "coordinator-3", *stopped_names)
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


def list_active_names(cluster):
    return [name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE state = 'active' ORDER BY 1")]


def start_plain_shard(start_cluster, workers):
    """Returns the cluster, and the statements that move both placements of its only shard."""
    cluster = start_cluster(workers=workers, racks=workers)
    cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    cluster.wait_for_redundancy()
    return cluster, [f"SELECT kintsugi.drain_worker('{name}')"
                     for name in list_active_names(cluster)]


def wait_for_deletion(cluster, names):
    """The gauge may still have its first value, so this awaits a later heartbeat."""
    time.sleep(0.5)
    wait_until(lambda: not any(cluster.get_metrics(name)["kintsugi_worker_placements"]
                               for name in names))


def assert_unavailable(cluster, timeout_ms=4000):
    """Waits for longer than the primary does for absent workers."""
    with cluster.connect(options=f"-c statement_timeout={timeout_ms}") as connection:
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT id FROM items")


def test_a_shard_whose_moves_are_all_lost_is_not_served_as_empty(start_cluster):
    cluster, moves = start_plain_shard(start_cluster, workers=4)
    lose_metadata(cluster, *moves, "INSERT INTO items VALUES (2)")
    assert cluster.query("SELECT id FROM items ORDER BY id") == [(1,), (2,)]
    cluster.query("INSERT INTO items VALUES (3)")
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


def test_a_shard_waits_for_the_workers_that_it_may_have_moved_to(start_cluster):
    cluster, moves = start_plain_shard(start_cluster, workers=4)
    workers = cluster.get_node_names("worker")
    old_names = list_active_names(cluster)

    lose_metadata(cluster, *moves, lambda: wait_for_deletion(cluster, old_names),
                  stopped_names=workers)
    cluster.start_node(*old_names)
    assert_unavailable(cluster)
    assert "waits for other workers" in cluster.query_value(
        "SELECT unavailable_reason FROM kintsugi.shards")
    cluster.start_node(*set(workers) - set(old_names))
    assert cluster.query("SELECT id FROM items") == [(1,)]


def test_workers_that_joined_in_the_lost_entries_bring_their_shards_back(start_cluster):
    cluster, moves = start_plain_shard(start_cluster, workers=2)
    old_names = list_active_names(cluster)
    new_names = []

    def add_workers():
        new_names.extend(cluster.add_worker(rack) for rack in ("rack-x", "rack-y"))
        wait_until(lambda: cluster.query_value(
            "SELECT count(*) FROM kintsugi.nodes WHERE role = 'worker' AND is_up") == 4)

    lose_metadata(cluster, add_workers, *moves, lambda: wait_for_deletion(cluster, old_names),
                  lambda: cluster.kill(new_names[0]))
    wait_until(lambda: has_exited(cluster.get_node(new_names[1])["pid"]))
    assert_unavailable(cluster)
    cluster.start_node(*new_names)
    assert cluster.query("SELECT id FROM items") == [(1,)]


def test_a_lost_failover_does_not_promote_the_removed_placement(start_cluster):
    cluster, _ = start_plain_shard(start_cluster, workers=2)
    cluster.query("SELECT kintsugi.pause_repairs()")
    lose_metadata(cluster, "SELECT kintsugi.deactivate_placement(1, 'worker-1')",
                  "INSERT INTO items VALUES (2)", stopped_names=["worker-2"])
    assert_unavailable(cluster)
    assert "newer copy" in cluster.query_value("SELECT kintsugi.accept_data_loss(1, 'worker-1')")
    cluster.start_node("worker-2")
    assert cluster.query("SELECT id FROM items ORDER BY id") == [(1,), (2,)]


def test_a_shard_undoes_lost_schema_changes(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int, size int CHECK (size > 0), note text);"
                  "CREATE TABLE pairs (a int PRIMARY KEY, b int);"
                  "CREATE UNIQUE INDEX u ON pairs (b);"
                  "CREATE TABLE codes (code int); CREATE TABLE dropped (id int);"
                  "INSERT INTO items VALUES (1, 1); INSERT INTO pairs VALUES (1, 1);"
                  "INSERT INTO codes VALUES (1); CREATE INDEX ON codes (code);"
                  "CREATE TABLE prices (price int); INSERT INTO prices VALUES (1);"
                  "CREATE TABLE cents (cent int); INSERT INTO cents VALUES (1)")
    for name in ("price", "cent"):
        cluster.query(f"ALTER TABLE {name}s ALTER {name} TYPE int USING {name} * 10")
        cluster.query(f"UPDATE {name}s SET {name} = {name} + 1")
    lose_metadata(cluster, "ALTER TABLE items ADD UNIQUE (id), DROP CONSTRAINT items_size_check",
                  "ALTER TABLE items ADD weight int NOT NULL DEFAULT 1",
                  "ALTER TABLE items ADD CHECK (note <> 'x')", "DROP INDEX u",
                  "ALTER TABLE pairs DROP CONSTRAINT pairs_pkey, ADD PRIMARY KEY (a, b)",
                  "ALTER TABLE codes ALTER code TYPE text", "DROP TABLE dropped",
                  "ALTER TABLE prices ALTER price TYPE int USING price * 100",
                  "CREATE TABLE lost (id int REFERENCES items (id))", "INSERT INTO lost VALUES (1)")
    cluster.query("INSERT INTO items VALUES (1, 1, 'x')")
    cluster.query("DELETE FROM items WHERE note IS NULL")
    assert cluster.query("SELECT * FROM items, pairs") == [(1, 1, "x", 1, 1)]
    for statement in ("INSERT INTO items VALUES (2, 0)", "INSERT INTO pairs VALUES (1, 2)",
                      "INSERT INTO pairs VALUES (2, 1)"):
        with pytest.raises(psycopg.IntegrityError):
            cluster.query(statement)
    assert cluster.query("SELECT * FROM cents") == [(11,)]
    for name in ("codes", "dropped", "prices"):
        with pytest.raises(psycopg.DatabaseError, match="no such table"):
            cluster.query(f"SELECT * FROM {name}")
        cluster.query(f"TRUNCATE {name}")
        assert cluster.query(f"INSERT INTO {name} VALUES (5) RETURNING *") == [(5,)]
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []


def test_a_sequence_repeats_no_value_after_a_declared_loss(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    cluster.query("CREATE TABLE events (id serial); INSERT INTO events DEFAULT VALUES")
    insert = "INSERT INTO events SELECT FROM generate_series(1, 100)"
    # The workers hear of a reference write at once, and of other entries within 400 ms.
    lose_metadata(cluster, insert, "INSERT INTO kinds VALUES (1)", "SELECT * FROM kinds, events")
    cluster.query(insert)
    assert cluster.query("SELECT count(*), count(DISTINCT id) FROM events") == [(201, 201)]


@pytest.mark.parametrize("lost_change", ["ALTER TABLE items ALTER code TYPE text",
                                         "DROP TABLE items"])
def test_a_change_of_a_lost_table_does_not_stop_its_shard(start_cluster, lost_change):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, code int NOT NULL);"
                  "CREATE TABLE other (id int); INSERT INTO items VALUES (1, 1)")
    lose_metadata(cluster, lost_change, "INSERT INTO other VALUES (1)")
    for change in ("ALTER TABLE items ADD size int NOT NULL DEFAULT 5",
                   "ALTER TABLE items DROP CONSTRAINT items_pkey", "CREATE INDEX ON items (code)"):
        try:
            cluster.query(change)
        except psycopg.DatabaseError as error:
            assert "no such table" in str(error)
        assert cluster.query("UPDATE other SET id = 1 RETURNING id") == [(1,)]
        with pytest.raises(psycopg.DatabaseError, match="no such table"):
            cluster.query("TABLE items")
    cluster.query("TRUNCATE items")
    assert cluster.query("INSERT INTO items VALUES (1, 2) RETURNING *") == [(1, 2, 5)]
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


def assert_not_served(cluster, table_name):
    with pytest.raises(psycopg.DatabaseError, match="no such table"):
        cluster.query(f"TABLE {table_name}")


# The table, its column's definition, the lost change, and a value that only the change admits.
RELAXED_COLUMNS = [("amounts", "int", "TYPE bigint", "'4294967303'"),
                   ("ratios", "real", "TYPE float8", "'0.123456789012'"),
                   ("names", "varchar(2)", "TYPE text", "'abc'"),
                   ("prices", "numeric(3, 0)", "TYPE numeric", "'1.0'"),
                   ("notes", "text NOT NULL", "DROP NOT NULL", "NULL")]


def test_a_value_of_a_lost_wider_type_is_not_served(start_cluster):
    cluster = start_cluster(workers=2)
    lost_statements = []
    for name, definition, change, value in RELAXED_COLUMNS:
        for table in (name, f"valid_{name}"):
            cluster.query(f"CREATE TABLE {table} (id int UNIQUE CHECK (id > 0), v {definition});"
                          f"INSERT INTO {table} VALUES (1, '7')")
            lost_statements.append(f"ALTER TABLE {table} ALTER v {change}")
        lost_statements.append(f"INSERT INTO {name} VALUES (2, {value})")
    lose_metadata(cluster, *lost_statements)
    for name, _, change, value in RELAXED_COLUMNS:
        assert cluster.query(f"SELECT v::text FROM valid_{name}") == [("7",)]
        assert_not_served(cluster, name)
        cluster.query(f"ALTER TABLE {name} ADD size int DEFAULT 5")
        assert_not_served(cluster, name)
        cluster.query(f"ALTER TABLE {name} ALTER v {change}")
        assert cluster.query(
            f"SELECT id, size FROM {name} WHERE v::text IS NOT DISTINCT FROM {value}") == [(2, 5)]
        for invalid_id in (0, 1):
            with pytest.raises(psycopg.IntegrityError):
                cluster.query(f"INSERT INTO {name} VALUES ({invalid_id}, '7')")
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []


@pytest.mark.parametrize("lost_statements", [
    ["ALTER TABLE items ALTER amount TYPE bigint", "INSERT INTO items VALUES (2, 4294967303)"],
    ["ALTER TABLE items ALTER amount TYPE date USING date '2021-01-01' + amount",
     "TRUNCATE items", "INSERT INTO items VALUES (2, '2021-01-01')"],
    ["ALTER TABLE items ALTER amount TYPE int USING amount * 100",
     "ALTER TABLE items DROP CONSTRAINT items_pkey", "TABLE items"]],
    ids=["widened", "converted_and_truncated", "converted_and_rebuilt"])
def test_a_lost_type_change_shows_without_another_storage_class(start_cluster, lost_statements):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, amount int);"
                  "INSERT INTO items VALUES (1, 1)")
    lose_metadata(cluster, *lost_statements)
    assert_not_served(cluster, "items")


def test_a_restored_primary_key_that_rows_violate_does_not_stop_the_shard(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, a int); CREATE TABLE other (id int)")
    lose_metadata(cluster, "ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (id, a)",
                  "INSERT INTO items VALUES (1, 1), (1, 2)")
    assert cluster.query("INSERT INTO other VALUES (1) RETURNING id") == [(1,)]
    assert_not_served(cluster, "items")


def test_a_table_that_a_lost_truncate_has_emptied_in_part_is_not_served(start_cluster):
    cluster = start_cluster(workers=2, default_shard_count=4)
    for name in ("items", "orders"):
        create_table(cluster, name)
        cluster.query(f"INSERT INTO {name} SELECT generate_series(1, 40)")
    lose_metadata(cluster, "TRUNCATE items, orders", "INSERT INTO items VALUES (100)")
    for name in ("items", "orders"):
        assert_not_served(cluster, name)
    cluster.query("TRUNCATE orders")
    assert cluster.query("TABLE orders") == []
    assert_not_served(cluster, "items")
    cluster.query("COMMENT ON TABLE items IS 'partly truncated'")
    assert cluster.query("SELECT id FROM items WHERE id > 40") == [(100,)]


def test_a_restored_constraint_is_not_valid_until_it_is_validated(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE kinds (id int PRIMARY KEY); SELECT create_reference_table('kinds')")
    cluster.query("CREATE TABLE items (kind int CONSTRAINT is_known REFERENCES kinds, "
                  "size int CONSTRAINT is_positive CHECK (size > 0))")
    lose_metadata(cluster, "ALTER TABLE items DROP CONSTRAINT is_positive",
                  "INSERT INTO kinds VALUES (1)", "INSERT INTO items VALUES (1, 0)")
    assert cluster.query("TABLE items") == [(1, 0)]
    list_invalid = "SELECT conname FROM pg_constraint WHERE NOT convalidated ORDER BY 1"
    assert cluster.query(list_invalid) == [("is_known",), ("is_positive",)]
    for name, correction in (("is_known", "INSERT INTO kinds VALUES (1)"),
                             ("is_positive", "UPDATE items SET size = 1")):
        with pytest.raises(psycopg.IntegrityError):
            cluster.query(f"ALTER TABLE items VALIDATE CONSTRAINT {name}")
        cluster.query(correction)
        cluster.query(f"ALTER TABLE items VALIDATE CONSTRAINT {name}")
    assert cluster.query(list_invalid) == []


def test_a_restored_sequence_still_requires_setval(start_cluster, tmp_path):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE events (id smallserial)")
    insert = "INSERT INTO events DEFAULT VALUES RETURNING id"
    lose_metadata(cluster, insert)
    cluster.query("SELECT kintsugi.start_backup(%s)", [str(tmp_path)])
    cluster.query("SELECT kintsugi.wait_for_backup()")
    target = start_cluster(coordinators=1, workers=1)
    target.query("SELECT kintsugi.restore_cluster(%s)", [str(tmp_path)])
    with pytest.raises(psycopg.errors.SequenceGeneratorLimitExceeded):
        target.query(insert)
    target.query("SELECT setval('events_id_seq', (SELECT max(id) FROM events))")
    assert target.query_value(insert) == 2


def test_a_coordinator_with_an_old_disk_adds_no_point_to_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    # This worker hears of no later entry, and so lets the coordinator open a session.
    cluster.query("SELECT kintsugi.pause_repairs()")
    idle_name = cluster.add_worker("rack-x")
    wait_until(lambda: cluster.get_metrics(idle_name)["kintsugi_ready"])
    cluster.kill(idle_name)
    cluster.query("SELECT kintsugi.start_backup(%s)", [str(tmp_path)])
    path = get_log_path(cluster, "coordinator-1")
    old_log = path.read_bytes()
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.query("SELECT kintsugi.wait_for_backup()")
    cluster.kill("coordinator-1", "worker-1")

    def read_backup():
        return {file: file.read_bytes() for section in ("metadata", "progress")
                for file in tmp_path.glob(f"[0-9]*/{section}/*/*")}

    files = read_backup()
    path.write_bytes(old_log)
    cluster.start_node("coordinator-1", request_timeout_ms=1000)
    cluster.start_node(idle_name)

    def is_refused():
        try:
            cluster.query("TABLE kinds")
        except psycopg.OperationalError as error:
            return "older than what the backup has seen" in str(error)
        return False

    wait_until(is_refused)
    assert files and read_backup() == files
    cluster.kill("coordinator-1")
    cluster.start_node("coordinator-1", lost_coordinator="coordinator-1", request_timeout_ms=30000)
    cluster.start_node("worker-1")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
    cluster.query("INSERT INTO kinds VALUES (2)")
    cluster.query("SELECT kintsugi.wait_for_backup()")
    target = start_cluster(coordinators=1, workers=1)
    target.query("SELECT kintsugi.restore_cluster(%s)", [str(tmp_path)])
    assert target.query("TABLE kinds") == [(2,)]


def wait_for_refusal(cluster, coordinator=0):
    def is_refused():
        try:
            assert cluster.query("SELECT id FROM kinds", coordinator=coordinator) is None
        except psycopg.OperationalError as error:
            return "its metadata is older than what" in str(error)

    wait_until(is_refused)


@pytest.mark.parametrize("restarts_workers", [False, True])
def test_a_sole_coordinator_does_not_serve_an_old_disk(start_cluster, restarts_workers):
    cluster = start_cluster(coordinators=1, workers=2)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    cluster.query("CREATE TABLE items (id int)")
    path = get_log_path(cluster, "coordinator-1")
    old_log = path.read_bytes()
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.query("INSERT INTO items SELECT id FROM kinds")
    cluster.kill("coordinator-1")
    if restarts_workers:
        cluster.restart("worker-1", "worker-2")
    current_log = path.read_bytes()

    def restart_coordinator(log=None, **settings):
        cluster.kill("coordinator-1")
        if log:
            path.write_bytes(log)
        cluster.start_node("coordinator-1", request_timeout_ms=1000, **settings)

    restart_coordinator(old_log)
    wait_for_refusal(cluster)
    restart_coordinator(current_log)
    assert wait_until(lambda: try_query(cluster, "SELECT * FROM kinds, items")) == [(1, 1)]


def test_an_operator_accepts_the_old_disk_of_a_sole_coordinator(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    path = get_log_path(cluster, "coordinator-1")
    cluster.query("CREATE TABLE items (id int)")
    old_log = path.read_bytes()
    for version in (1, 2):
        # The second time, the disk also lacks the generation that the first one has started.
        cluster.query("CREATE TABLE lost (id int PRIMARY KEY)")
        cluster.query("SELECT create_distributed_table('lost', 'id', shard_count => 1)")
        cluster.query("INSERT INTO lost VALUES (1)")
        cluster.query("INSERT INTO kinds VALUES (1)")
        cluster.query("INSERT INTO items SELECT %s FROM kinds", [version])
        shard_id = cluster.query_value("SELECT max(shard_id) FROM kintsugi.shards")
        cluster.kill("coordinator-1")
        path.write_bytes(old_log)
        cluster.start_node("coordinator-1", lost_coordinator="coordinator-1")
        wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
        assert cluster.query("SELECT count(*), (SELECT count(*) FROM kinds) FROM items") == [
            (version, 0)]
    create_table(cluster, "fresh")
    assert cluster.query_value("SELECT min(shard_id) FROM kintsugi.shards WHERE shard_id > 1") > (
        shard_id)
    assert cluster.query("TABLE fresh") == []


def test_a_coordinator_that_does_not_vote_reveals_old_disks_of_all_voters(start_cluster):
    cluster = start_cluster(workers=1)
    learner_name = cluster.add_coordinator()
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    cluster.kill("worker-1")
    names = ["coordinator-1", "coordinator-2", "coordinator-3"]
    old_logs = [get_log_path(cluster, name).read_bytes() for name in names]
    cluster.query("INSERT INTO kinds VALUES (1)", coordinator=learner_name)
    cluster.kill(*names)
    for name, old_log in zip(names, old_logs):
        get_log_path(cluster, name).write_bytes(old_log)
    cluster.start_node(*names, request_timeout_ms=1000)
    wait_for_refusal(cluster)


def test_an_empty_coordinator_that_starts_first_creates_no_second_cluster(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.stop()
    shutil.rmtree(cluster.get_node("coordinator-1")["data_directory"])
    cluster.start_node("coordinator-1", request_timeout_ms=3000)
    assert try_query(cluster, "SELECT 1") is None
    cluster.start_node("worker-1")
    log = Path(cluster.get_node("coordinator-1")["log_file"])
    wait_until(lambda: "waiting for the metadata of an existing cluster" in log.read_text())


def test_shards_continue_without_a_worker_that_is_lost_with_a_voter(start_cluster):
    cluster = start_cluster(workers=3, default_shard_count=6)
    create_table(cluster, "items", ", number serial")
    cluster.query("INSERT INTO items SELECT generate_series(1, 100)")
    cluster.wait_for_redundancy()
    cluster.kill("coordinator-1", "coordinator-2", "coordinator-3", "worker-3")
    cluster.start_node("coordinator-1", "coordinator-2", lost_coordinator="coordinator-3")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="remove worker-3"):
        cluster.query("SELECT nextval('items_number_seq')")
    cluster.query("SELECT kintsugi.remove_worker('worker-3')")
    assert cluster.query_value("SELECT count(*) FROM items") == 100
    cluster.query("INSERT INTO items SELECT generate_series(101, 200)")
    cluster.wait_for_redundancy("worker-3")
    cluster.assert_placements_match()


def test_a_failover_that_only_the_absent_worker_has_heard_of_is_not_undone(start_cluster):
    cluster, _ = start_plain_shard(start_cluster, workers=2)
    cluster.query("SELECT kintsugi.pause_repairs()")
    # worker-1 neither restarts nor has a connection that could buffer the later entries.
    cluster.pause("worker-1")
    names = cluster.get_node_names("coordinator")
    cluster.kill(*names)
    old_logs = [get_log_path(cluster, name).read_bytes() for name in names[:2]]
    cluster.start_node(*names)
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
    cluster.query("INSERT INTO items VALUES (2)")
    cluster.kill(*names, "worker-2")
    for name, old_log in zip(names, old_logs):
        get_log_path(cluster, name).write_bytes(old_log)
    cluster.resume("worker-1")
    cluster.start_node(*names[:2], lost_coordinator=names[2])
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"])
    assert_unavailable(cluster, timeout_ms=6000)
    cluster.start_node("worker-2")
    assert cluster.query("SELECT id FROM items ORDER BY id") == [(1,), (2,)]


def test_a_worker_with_the_log_of_another_cluster_does_not_stop_this_one(start_cluster):
    cluster, other = (start_cluster(coordinators=1, workers=1) for _ in range(2))
    other.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
    for each in (cluster, other):
        each.terminate("worker-1")
    source, target = (Path(each.get_node("worker-1")["data_directory"])
                      for each in (other, cluster))
    shutil.rmtree(target)
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("identity"))
    cluster.start_node("worker-1")
    wait_until(lambda: cluster.query_value(
        "SELECT incarnation FROM kintsugi.nodes WHERE role = 'worker'") == 2)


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


def wait_for_workers(cluster):
    wait_until(lambda: cluster.query_value(
        "SELECT bool_and(is_up) FROM kintsugi.nodes WHERE role = 'worker'"))


def test_a_sequence_repeats_no_value_of_a_loss_that_no_worker_has_seen(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE SEQUENCE numbers; CREATE SEQUENCE descending AS int INCREMENT -3;"
                  "CREATE SEQUENCE cached CACHE 1000000; CREATE SEQUENCE short AS smallint;"
                  "CREATE SEQUENCE cyclic MAXVALUE 5 CYCLE")
    draw = "SELECT nextval('numbers'), -nextval('descending'), nextval('cached')"
    rows = []
    lose_metadata(cluster, lambda: cluster.kill("worker-1", "worker-2"), "SELECT nextval('short')",
                  lambda: rows.extend(cluster.query(draw, coordinator=n)[0] for n in range(3)))
    cluster.start_node("worker-1", "worker-2")
    wait_for_workers(cluster)
    for value, lost_values in zip(cluster.query(draw)[0], zip(*rows)):
        assert value > max(lost_values)
    assert cluster.query_value("SELECT nextval('cyclic')") == 1
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="call setval"):
        cluster.query("SELECT nextval('short')")
    cluster.query("SELECT setval('short', 1)")
    assert cluster.query_value("SELECT nextval('short')") == 2


@pytest.mark.parametrize("change", [f"SELECT setval('numbers', {2**22})",
                                    "ALTER SEQUENCE numbers CACHE 10000000"])
def test_a_sequence_repeats_no_value_beyond_those_that_it_skips(start_cluster, change):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE SEQUENCE numbers")
    draw = "SELECT nextval('numbers')"

    def draw_without_workers():
        with cluster.connect(options="-c statement_timeout=500") as connection:
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute(draw)

    lose_metadata(cluster, lambda: cluster.kill("worker-1"), lambda: cluster.pause("worker-2"),
                  change, draw_without_workers, lambda: cluster.resume("worker-2"), draw,
                  stopped_names=["worker-2"])
    for name, message in (("worker-1", "remove worker-"), ("worker-2", "lost; call setval")):
        cluster.start_node(name)
        wait_until(lambda: cluster.get_metrics(name)["kintsugi_ready"])
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=message):
            cluster.query(draw)


def test_a_sequence_is_refused_after_a_lost_setval_without_a_draw(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE events (id serial)")
    lose_metadata(cluster, "SELECT setval('events_id_seq', 9000000)",
                  "CREATE TABLE lost (id int); INSERT INTO lost VALUES (1)")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="call setval"):
        cluster.query("INSERT INTO events DEFAULT VALUES")


def lose_repair(cluster, target_name, *earlier_steps):
    """Leaves row 2 only on `target_name`, which is down, and which the metadata does not list."""
    first, second = list_active_names(cluster)
    lose_metadata(cluster, *earlier_steps, lambda: cluster.kill(first),
                  lambda: cluster.wait_for_redundancy(first), "SELECT kintsugi.pause_repairs()",
                  lambda: cluster.kill(second), "INSERT INTO items VALUES (2)",
                  stopped_names=[target_name])
    cluster.start_node(first, second)


def assert_shard_waits_for(cluster, name, is_removed):
    assert_unavailable(cluster, timeout_ms=6000)
    if is_removed:
        cluster.query("SELECT kintsugi.remove_worker(%s)", [name])
    else:
        cluster.start_node(name)
    assert cluster.query_value("SELECT count(*) FROM items") == (1 if is_removed else 2)


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_shard_waits_for_an_unlisted_worker_that_holds_its_only_current_copy(
        start_cluster, is_removed):
    cluster, _ = start_plain_shard(start_cluster, workers=3)
    [third] = set(cluster.get_node_names("worker")) - set(list_active_names(cluster))
    lose_repair(cluster, third)
    assert_shard_waits_for(cluster, third, is_removed)


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_shard_waits_for_an_absent_worker_that_joined_in_the_lost_entries(
        start_cluster, is_removed):
    cluster, _ = start_plain_shard(start_cluster, workers=2)
    lose_repair(cluster, "worker-3", lambda: cluster.add_worker("rack-x"))
    assert_shard_waits_for(cluster, "worker-3", is_removed)


def test_a_shard_whose_listed_workers_have_new_disks_continues_from_its_newest_copy(start_cluster):
    cluster, moves = start_plain_shard(start_cluster, workers=4)
    workers = cluster.get_node_names("worker")
    old_names = list_active_names(cluster)
    lose_metadata(cluster, *moves, "INSERT INTO items VALUES (2)", stopped_names=workers)
    for name in old_names:
        shutil.rmtree(cluster.get_node(name)["data_directory"])
    cluster.start_node(*old_names)
    assert_unavailable(cluster)
    cluster.start_node(*set(workers) - set(old_names))
    assert wait_until(lambda: try_query(cluster, "SELECT count(*) FROM items")) == [(2,)]


def test_a_loss_is_not_accepted_for_an_active_placement_that_has_moved_away(start_cluster):
    cluster, moves = start_plain_shard(start_cluster, workers=4)
    first, second = list_active_names(cluster)
    lose_metadata(cluster, *moves, "INSERT INTO items VALUES (2)", stopped_names=[second])
    holders = wait_until(lambda: cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE state = 'inactive'"))
    accept = "SELECT kintsugi.accept_data_loss(1, %s, confirm => true)"
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has a newer copy"):
        cluster.query(accept, [first])
    cluster.query(accept, holders[0])
    assert cluster.query_value("SELECT count(*) FROM items") == 2


def test_restarted_coordinators_serve_nothing_before_a_worker_connects(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    cluster.kill(*cluster.get_node_names())
    cluster.start_node("coordinator-1", request_timeout_ms=5000)
    with pytest.raises(psycopg.OperationalError, match="no worker has confirmed"):
        cluster.query("TABLE kinds")
    cluster.start_node("worker-1")
    assert wait_until(lambda: try_query(cluster, "SELECT count(*) FROM kinds")) == [(0,)]
