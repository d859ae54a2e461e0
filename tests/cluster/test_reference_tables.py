"""Reference writes, and foreign keys from shards to reference tables."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from schema_scripts import compare_script, drop_all_objects, get_sqlstate, run_script

SCHEMA = """
    CREATE TABLE depots (depot_id int PRIMARY KEY, name text);
    SELECT create_reference_table('depots');
    CREATE TABLE parcels (id int PRIMARY KEY, depot_id int REFERENCES depots {actions});
    DISTRIBUTE parcels;
    INSERT INTO depots SELECT g, 'depot ' || g FROM generate_series(1, 10) g;
"""
ORPHANS = "SELECT id FROM parcels p LEFT JOIN depots d USING (depot_id) " \
          "WHERE p.depot_id IS NOT NULL AND d.name IS NULL"


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    drop_all_objects(module_cluster)


@pytest.mark.parametrize("kind", ["plain", "distributed"])
@pytest.mark.parametrize("action", ["NO ACTION", "RESTRICT", "CASCADE", "SET NULL"])
def test_referential_action_matches_postgresql(cluster, postgres_url, action, kind):
    compare_script(cluster, postgres_url, SCHEMA.format(
        actions=f"ON DELETE {action} ON UPDATE {action}") + """
        DELETE FROM depots WHERE depot_id = 10;
        INSERT INTO parcels SELECT g, g % 5 + 1 FROM generate_series(1, 40) g;
        INSERT INTO parcels VALUES (41, 10);
        UPDATE parcels SET depot_id = 10 WHERE id = 1;
        UPDATE depots SET name = 'renamed' WHERE depot_id = 1;
        DELETE FROM depots WHERE depot_id = 9 RETURNING *;
        DELETE FROM depots WHERE depot_id IN (2, 8);
        INSERT INTO parcels VALUES (42, 8), (43, NULL);
        UPDATE depots SET depot_id = 30 WHERE depot_id = 3;
        INSERT INTO parcels VALUES (44, 3);
        INSERT INTO parcels VALUES (45, 30);
        SELECT * FROM parcels LEFT JOIN depots USING (depot_id);
        SELECT * FROM depots;
    """, kind)


def test_a_cascade_that_fails_on_one_shard_changes_nothing(cluster, postgres_url):
    compare_script(cluster, postgres_url, SCHEMA.format(actions="ON DELETE CASCADE") + """
        CREATE TABLE events (id int REFERENCES parcels);
        DISTRIBUTE events;
        INSERT INTO parcels SELECT g, 1 FROM generate_series(1, 40) g;
        INSERT INTO events VALUES (17);
        DELETE FROM depots WHERE depot_id = 1;
        INSERT INTO parcels VALUES (41, 1);
        SELECT count(*) FROM parcels JOIN depots USING (depot_id);
        DELETE FROM events;
        BEGIN;
        UPDATE depots SET name = 'undone';
        DELETE FROM depots WHERE depot_id = 1;
        INSERT INTO depots VALUES (1, 'again');
        COMMIT;
        SELECT count(*) FROM parcels;
        SELECT * FROM depots;
    """, "distributed")


def test_a_cascade_passes_through_reference_tables_to_shards(cluster, postgres_url):
    compare_script(cluster, postgres_url, """
        CREATE TABLE regions (code numeric PRIMARY KEY);
        CREATE TABLE depots (code numeric REFERENCES regions ON DELETE CASCADE, name char(4),
            PRIMARY KEY (code, name));
        CREATE TABLE parcels (id int, code numeric, name char(6),
            FOREIGN KEY (code, name) REFERENCES depots ON DELETE SET NULL);
        INSERT INTO regions VALUES (1.0), (2.50);
        INSERT INTO depots VALUES (1, 'a'), (2.5, 'b');
        INSERT INTO parcels VALUES (1, 1.00, 'a'), (2, 2.500, 'b');
        SELECT create_reference_table('regions');
        SELECT create_reference_table('depots');
        DISTRIBUTE parcels;
        INSERT INTO parcels VALUES (3, 1.000, 'a ');
        DELETE FROM regions WHERE code = 1;
        SELECT * FROM parcels;
        SELECT * FROM depots;
    """, "distributed")


@pytest.mark.sanitizers
def test_reference_transactions_match_postgresql(cluster, postgres_url):
    compare_script(cluster, postgres_url, """
        BEGIN;
        CREATE TABLE r (id int PRIMARY KEY, a text);
        SELECT create_reference_table('r');
        INSERT INTO r VALUES (1, 'a'), (2, 'b');
        ALTER TABLE r ADD b int DEFAULT 5;
        COMMIT;
        BEGIN;
        INSERT INTO r SELECT id + 10, a FROM r;
        SAVEPOINT before;
        DELETE FROM r WHERE id < 12;
        SELECT * FROM r;
        INSERT INTO r VALUES (12);
        ROLLBACK TO before;
        UPDATE r SET b = (SELECT count(*) FROM r) WHERE id = 1;
        COMMIT;
        BEGIN;
        DELETE FROM r;
        ROLLBACK;
        SELECT * FROM r;
        INSERT INTO r VALUES (1, 'upserted') ON CONFLICT (id) DO UPDATE SET a = excluded.a;
        SELECT * FROM r;
    """)


def test_reference_and_shard_writes_commit_together(cluster):
    writes = ["INSERT INTO depots VALUES ({0}, 'new {0}')", "INSERT INTO parcels VALUES ({0}, 1)"]
    with cluster.connect() as connection:
        run_script(connection, SCHEMA.format(actions=""))
        for key, statements in ((11, writes), (12, writes[::-1])):
            connection.execute("; ".join(statements).format(key))
    assert cluster.query("SELECT count(*) FROM depots UNION ALL SELECT count(*) FROM parcels "
                         "ORDER BY 1") == [(2,), (12,)]


def test_concurrent_increments_are_all_applied(cluster):
    def increment(index):
        with cluster.connect(index % 3) as connection:
            return [connection.execute("UPDATE r SET n = n + 1 RETURNING n").fetchone()[0]
                    for _ in range(30)]

    with cluster.connect() as connection:
        run_script(connection, "CREATE TABLE r (n int);\n DISTRIBUTE r;\n INSERT INTO r VALUES (0)",
                   "reference")
    with ThreadPoolExecutor(9) as pool:
        values = sum(pool.map(increment, range(9)), [])
    assert sorted(values) == list(range(1, 271))


def test_an_idle_transaction_loses_its_reference_lock_to_a_waiter(cluster):
    with cluster.connect(0) as idle, cluster.connect(1) as waiter:
        run_script(idle, SCHEMA.format(actions="") + "BEGIN;\n DELETE FROM depots;\n")
        waiter.execute("INSERT INTO depots VALUES (11, 'new')")
        assert get_sqlstate(idle, "COMMIT") == "40001"
    assert cluster.query_value("SELECT count(*) FROM depots") == 11


@pytest.mark.parametrize("actions", ["", "ON DELETE CASCADE", "ON DELETE SET NULL"])
def test_no_orphan_survives_a_race_of_inserts_and_deletes(cluster, actions):
    deadline = time.monotonic() + 5

    def insert_parcels(index):
        generator = random.Random(index)
        outcomes = set()
        with cluster.connect(index % 3) as connection:
            while time.monotonic() < deadline:
                key = generator.randrange(1 << 30)
                connection.execute("BEGIN")
                outcomes.add(get_sqlstate(
                    connection, f"INSERT INTO parcels VALUES ({key}, {generator.randint(1, 3)})"))
                time.sleep(generator.random() * 0.01)
                outcomes.add(get_sqlstate(connection, "COMMIT"))
                if not actions:
                    outcomes.add(get_sqlstate(connection, f"DELETE FROM parcels WHERE id = {key}"))
        return outcomes

    def delete_depots(depot_id):
        delete_count = 0
        with cluster.connect(depot_id % 3) as connection:
            while time.monotonic() < deadline:
                sqlstate = get_sqlstate(connection,
                                        f"DELETE FROM depots WHERE depot_id = {depot_id}")
                assert sqlstate in (None, "23503", "40P01")
                if sqlstate is None:
                    delete_count += 1
                    time.sleep(0.02)
                    assert connection.execute(
                        f"SELECT id FROM parcels WHERE depot_id = {depot_id}").fetchall() == []
                    connection.execute(f"INSERT INTO depots VALUES ({depot_id}, 'again')")
        return delete_count

    with cluster.connect() as connection:
        run_script(connection, SCHEMA.format(actions=actions))
    with ThreadPoolExecutor(9) as pool:
        inserters = pool.map(insert_parcels, range(6))
        assert sum(pool.map(delete_depots, range(1, 4))) > 3
        assert {None, "23503"} <= set().union(*inserters) <= {None, "23503", "40001", "40P01"}
    assert cluster.query(ORPHANS) == []
    cluster.assert_placements_match()
