"""Schema changes and reference writes under concurrency, and when their coordinator fails."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from schema_scripts import get_sqlstate, run_script

SCHEMA = """
    CREATE TABLE depots (depot_id int PRIMARY KEY);
    SELECT create_reference_table('depots');
    CREATE TABLE parcels (id int, weight int,
        depot_id int REFERENCES depots ON DELETE CASCADE ON UPDATE CASCADE);
    SELECT create_distributed_table('parcels', 'id', shard_count => 6);
    CREATE TABLE plain (id int);
    INSERT INTO depots VALUES (1), (2), (3);
    INSERT INTO parcels SELECT g, 1, g % 2 + 1 FROM generate_series(1, 100) g;
    INSERT INTO plain SELECT generate_series(1, 100);
"""


def fail_during(cluster, fault, statement):
    """Runs the statement on coordinator-3, which meets the fault. Returns after its locks go."""
    def has_no_locks():
        return cluster.query("SELECT * FROM kintsugi.locks") == []

    def is_session_expired():
        return not cluster.query_value(
            "SELECT is_up FROM kintsugi.nodes WHERE node_name = 'coordinator-3'")

    with cluster.connect() as connection:
        run_script(connection, SCHEMA)
    cluster.kill("coordinator-3")
    cluster.start_node("coordinator-3", fault=fault)
    with ThreadPoolExecutor(1) as pool, cluster.connect("coordinator-3") as connection:
        outcome = pool.submit(get_sqlstate, connection, statement)
        try:
            wait_until(is_session_expired, 10)
            wait_until(has_no_locks, 5)
            # Taking the schema locks resolves the operation now, unless recovery has done so.
            cluster.query("COMMENT ON TABLE depots IS 'x'; COMMENT ON TABLE parcels IS 'x'; "
                          "COMMENT ON TABLE plain IS 'x'")
        finally:
            cluster.resume("coordinator-3")
        return outcome.result(60)


@pytest.mark.parametrize("action", ["kill", "pause"])
@pytest.mark.parametrize("probe, statement", [
    ("schema.staged", "ALTER TABLE parcels ADD CHECK (weight > 0)"),
    ("schema.validated", "ALTER TABLE parcels ADD PRIMARY KEY (id)"),
    ("schema.locked", "TRUNCATE parcels"),
    ("schema.staged", "SELECT create_distributed_table('plain', 'id')"),
    ("schema.rows_moved", "SELECT create_distributed_table('plain', 'id')"),
    ("reference.keys_retiring", "DELETE FROM depots WHERE depot_id = 1"),
    ("reference.keys_checked", "DELETE FROM depots WHERE depot_id = 3"),
    ("reference.cascade_executed", "DELETE FROM depots WHERE depot_id = 1"),
])
def test_an_undecided_change_leaves_no_trace(start_cluster, action, probe, statement):
    cluster = start_cluster(workers=3)
    outcome = fail_during(cluster, f"{action}:{probe}", statement)
    assert outcome in ("connection lost", "40001", "08007")
    cluster.query("INSERT INTO parcels VALUES (1, -1, 1), (1, -1, 3)")
    cluster.query("INSERT INTO plain VALUES (0)")
    assert cluster.query_value("SELECT count(*) FROM parcels JOIN depots USING (depot_id)") == 102
    assert cluster.query_value("SELECT count(*) FROM plain") == 101
    assert cluster.query_value("SELECT count(*) FROM kintsugi.shards") == 7
    cluster.assert_placements_match()


@pytest.mark.parametrize("action", ["kill", "pause"])
@pytest.mark.parametrize("statement, expected_counts", [
    ("DELETE FROM depots WHERE depot_id = 1", [(2, 50)]),
    ("UPDATE depots SET depot_id = 9 WHERE depot_id = 1", [(2, 50), (9, 50)]),
])
def test_a_decided_cascade_is_rolled_forward(start_cluster, action, statement, expected_counts):
    cluster = start_cluster(workers=3)
    assert fail_during(cluster, f"{action}:reference.cascade_decided", statement) in (
        "connection lost", "08007", None)
    assert cluster.query("SELECT depot_id, count(*) FROM parcels GROUP BY 1 ORDER BY 1") == \
        expected_counts
    assert cluster.query("SELECT depot_id FROM depots WHERE depot_id <> 3 ORDER BY 1") == [
        (depot_id,) for depot_id, _ in expected_counts]
    cluster.assert_placements_match()


def kill_after_validation(cluster, statement):
    with cluster.connect() as connection:
        run_script(connection, SCHEMA)
    cluster.kill("coordinator-3")
    cluster.start_node("coordinator-3", fault="kill:schema.validated")
    with cluster.connect("coordinator-3") as connection:
        assert get_sqlstate(connection, statement) == "connection lost"


def test_recovery_unblocks_writes_without_another_schema_change(start_cluster):
    cluster = start_cluster(workers=3)
    kill_after_validation(cluster, "ALTER TABLE parcels ADD PRIMARY KEY (id)")
    start_time = time.monotonic()
    cluster.query("INSERT INTO parcels VALUES (1, 1, 1)")
    assert time.monotonic() - start_time < 10


def test_recovery_ends_the_refusal_of_duplicates_by_an_unpublished_index(start_cluster):
    cluster = start_cluster(workers=3)
    kill_after_validation(cluster, "CREATE UNIQUE INDEX ON parcels (id)")
    with cluster.connect() as connection:
        connection.execute("SET lock_timeout = 1; INSERT INTO parcels VALUES (101, 1, 1)")
        deadline = time.monotonic() + 10
        while sqlstate := get_sqlstate(connection, "INSERT INTO parcels VALUES (1, 1, 1)"):
            assert sqlstate == "40001" and time.monotonic() < deadline


@pytest.mark.parametrize("constraint, violations", [
    ("CHECK (weight > 0)", "SELECT id FROM parcels WHERE weight < 0"),
    ("UNIQUE (id)", "SELECT id FROM parcels GROUP BY id HAVING count(*) > 1"),
    ("FOREIGN KEY (weight) REFERENCES depots", "SELECT id FROM parcels WHERE weight < 0"),
])
def test_no_violation_passes_a_concurrent_validation(start_cluster, constraint, violations):
    cluster = start_cluster(workers=3)
    deadline = time.monotonic() + 5

    def write_violations(index):
        generator = random.Random(index)
        with cluster.connect(index % 3) as connection:
            while time.monotonic() < deadline:
                key = generator.randint(1, 100)
                get_sqlstate(connection, f"INSERT INTO parcels VALUES ({key}, -1, 1)")
                while get_sqlstate(connection,
                                   f"DELETE FROM parcels WHERE id = {key} AND weight < 0"):
                    pass
                time.sleep(generator.random() * 0.01)

    outcomes = set()
    with cluster.connect() as connection, ThreadPoolExecutor(3) as pool:
        run_script(connection, SCHEMA)
        writers = pool.map(write_violations, range(3))
        while time.monotonic() < deadline:
            sqlstate = get_sqlstate(connection,
                                    f"ALTER TABLE parcels ADD CONSTRAINT c {constraint}")
            outcomes.add(sqlstate)
            if sqlstate is None:
                assert connection.execute(violations).fetchall() == []
                connection.execute("ALTER TABLE parcels DROP CONSTRAINT c")
        list(writers)
    assert None in outcomes and outcomes <= {None, "23503", "23505", "23514"}
    cluster.assert_placements_match()


def test_no_write_is_lost_while_a_table_is_distributed(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.query("CREATE TABLE t (id bigint PRIMARY KEY)")
    cluster.query("INSERT INTO t SELECT -g FROM generate_series(1, 200000) g")
    deadline = time.monotonic() + 3

    def insert_rows(index):
        count = 0
        with cluster.connect(index) as connection:
            while time.monotonic() < deadline:
                connection.execute("INSERT INTO t VALUES (%s)", [count * 3 + index])
                count += 1
        return count

    with ThreadPoolExecutor(3) as pool:
        counts = pool.map(insert_rows, range(3))
        time.sleep(0.5)
        cluster.query("SELECT create_distributed_table('t', 'id')")
        assert sum(counts) + 200000 == cluster.query_value("SELECT count(*) FROM t")


def test_repairs_truncates_and_schema_changes_in_any_order_all_finish(start_cluster):
    """Every coordinator does all three at once, on overlapping tables, beside checked writes."""
    cluster = start_cluster(repair_grace_ms=60000)
    tables = ["a", "b", "c", "r"]
    round_count = 15
    with cluster.connect() as connection:
        run_script(connection, """
            CREATE TABLE r (id int PRIMARY KEY);
            SELECT create_reference_table('r');
            CREATE TABLE a (id int, r_id int REFERENCES r);
            CREATE TABLE b (id int, r_id int REFERENCES r);
            CREATE TABLE c (id int, r_id int REFERENCES r);
            CREATE TABLE kept (id int PRIMARY KEY);
            SELECT create_distributed_table('a', 'id', shard_count => 6);
            SELECT create_distributed_table('b', 'id', colocate_with => 'a');
            SELECT create_distributed_table('kept', 'id', colocate_with => 'a');
        """)
    shard_ids = [shard_id for shard_id, in cluster.query("SELECT shard_id FROM kintsugi.shards")]

    def truncate_tables(connection, generator, index):
        names = generator.sample(tables, generator.randint(2, 4))
        connection.execute(f"TRUNCATE {', '.join(names)} CASCADE")

    def change_schema(connection, generator, index):
        for change in (f"ADD x{index} int DEFAULT 1 CHECK (x{index} > 0)", f"DROP x{index}"):
            with connection.transaction():
                for name in generator.sample(tables, 4):
                    connection.execute(f"ALTER TABLE {name} {change}")

    def repair_shard(connection, generator, index):
        shard_id = generator.choice(shard_ids[index::3])
        node_name = generator.choice(connection.execute(
            "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s AND state = 'active'",
            [shard_id]).fetchall())[0]
        connection.execute("SELECT kintsugi.deactivate_placement(%s, %s)", [shard_id, node_name])
        connection.execute("SELECT kintsugi.repair_placement(%s)", [shard_id])

    def repeat_action(action, index):
        generator = random.Random(f"{action.__name__} {index}")
        with cluster.connect(index) as connection:
            connection.execute("SET statement_timeout = '30s'")
            for _ in range(round_count):
                action(connection, generator, index)

    def insert_rows(index):
        keys = []
        with cluster.connect(index) as connection:
            while not all(future.done() for future in actions):
                keys.append(len(keys) * 3 + index)
                for name in ("kept", tables[index]):
                    connection.execute(f"INSERT INTO {name} (id) VALUES (%s)", [keys[-1]])
        return keys

    with ThreadPoolExecutor(12) as pool:
        actions = [pool.submit(repeat_action, action, index) for index in range(3)
                   for action in (truncate_tables, change_schema, repair_shard)]
        keys = sum(pool.map(insert_rows, range(3)), [])
        for future in actions:
            future.result()
    assert [key for key, in cluster.query("SELECT id FROM kept ORDER BY id")] == sorted(keys)
    wait_until(lambda: cluster.query("SELECT * FROM kintsugi.locks") == [], 10, "release of locks")
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()
