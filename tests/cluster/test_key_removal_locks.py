"""Whom a transaction waits for if it removes a reference key."""

from concurrent.futures import wait

import pytest

from background_session import open_sessions
from schema_scripts import drop_all_objects

SCHEMA = """
    CREATE TABLE rates (id int PRIMARY KEY);
    CREATE TABLE items (id int PRIMARY KEY, value int);
    SELECT create_reference_table('rates'),
           create_distributed_table('items', 'id', shard_count => 2);
    INSERT INTO rates VALUES (1);
    INSERT INTO items VALUES (1, 0)"""
DUMP = ("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; LOCK rates, items IN ACCESS SHARE MODE; "
        "SELECT count(*) FROM rates, items")
READ_KEYS = "SELECT rates.id, items.value, rate_id FROM rates, items"


@pytest.fixture
def cluster(module_cluster):
    module_cluster.query(SCHEMA)
    yield module_cluster
    drop_all_objects(module_cluster)


@pytest.mark.parametrize("rate_id", ["NULL", "1"])
def test_a_mixed_commit_that_removes_a_key_does_not_wait_for_a_dump(cluster, rate_id):
    cluster.query("ALTER TABLE items ADD rate_id int REFERENCES rates ON DELETE SET NULL")
    cluster.query(f"UPDATE items SET rate_id = {rate_id}")
    rows = cluster.query(READ_KEYS)
    with open_sessions(cluster, 2) as (dump, writer):
        assert dump.execute(DUMP) == [(1,)]
        assert writer.execute("BEGIN; DELETE FROM rates; UPDATE items SET value = 1") == "UPDATE 1"
        assert dump.execute(READ_KEYS) == rows
        assert writer.execute("COMMIT") == "COMMIT"
        assert dump.execute(READ_KEYS) == rows
        assert writer.execute("TABLE items") == [(1, 1, None)]


@pytest.mark.parametrize("ending", ["COMMIT", "UPDATE items SET note = 'new'; COMMIT"])
def test_a_schema_change_after_the_removal_of_a_key_waits_for_a_dump(cluster, ending):
    cluster.query("ALTER TABLE items ADD rate_id int REFERENCES rates")
    with open_sessions(cluster, 2) as (dump, writer):
        assert dump.execute(DUMP) == [(1,)]
        assert writer.execute("BEGIN; DELETE FROM rates; UPDATE items SET value = 1") == "UPDATE 1"
        commit = writer.start_statement(f"ALTER TABLE items ADD note text; {ending}")
        assert not wait([commit], 0.5).done
        assert dump.execute(READ_KEYS) == [(1, 0, None)]
        dump.execute("COMMIT")
        assert commit.result(30) == "COMMIT"


DEPOT_SCHEMA = """
    CREATE TABLE depots (region text, id {}, PRIMARY KEY (id, region));
    CREATE TABLE parcels (id int PRIMARY KEY, note text, depot_id {}, region varchar,
                          FOREIGN KEY (region, depot_id) REFERENCES depots (region, id) {});
    SELECT create_reference_table('depots'),
           create_distributed_table('parcels', 'id', shard_count => 2);
    INSERT INTO depots VALUES ('north', 1), ('north', 2), ('north', 3), ('south', 3);
    INSERT INTO parcels VALUES (1, '', 1, 'north'), (2, '', 2, 'north')"""
REMOVAL = "DELETE FROM depots WHERE (region, id) = ('north', 3)"


@pytest.mark.parametrize("action", ["", "ON DELETE CASCADE"])
@pytest.mark.parametrize("write", ["INSERT INTO parcels VALUES (3, '', 3, 'south')",
                                   "UPDATE parcels SET note = 'late' WHERE id = 1",
                                   "UPDATE parcels SET depot_id = 2 WHERE id = 1",
                                   "DELETE FROM parcels WHERE id = 1"])
def test_a_removal_does_not_wait_for_the_writers_of_other_keys(cluster, action, write):
    cluster.query(DEPOT_SCHEMA.format("int", "int", action))
    if action:
        cluster.query("INSERT INTO parcels SELECT generate_series(10, 19), '', 3, 'north'")
    with open_sessions(cluster, 2) as [writer, remover]:
        writer.execute(f"BEGIN; {write}")
        assert remover.execute(REMOVAL) == "DELETE 1"
        assert writer.execute("COMMIT") == "COMMIT"


@pytest.mark.parametrize("parent_type, child_type, write", [
    ("int", "int", "INSERT INTO parcels VALUES (3, '', 3, 'north')"),
    ("bigint", "smallint", "INSERT INTO parcels VALUES (3, '', 3, 'north')"),
    ("numeric", "numeric", "INSERT INTO parcels VALUES (3, '', 3.00, 'north')"),
    ("int", "int", "UPDATE parcels SET depot_id = 3 WHERE id = 1"),
    ("int", "int", "UPDATE parcels SET depot_id = 3"),
    ("int", "int", "INSERT INTO parcels SELECT generate_series(3, 30000), '', 3, 'north'")])
def test_a_removal_waits_for_a_new_reference_to_its_key(cluster, parent_type, child_type, write):
    cluster.query(DEPOT_SCHEMA.format(parent_type, child_type, ""))
    with open_sessions(cluster, 2) as [writer, remover]:
        writer.execute(f"BEGIN; {write}")
        removal = remover.start_statement(REMOVAL)
        assert not removal.done()
        assert writer.execute("COMMIT") == "COMMIT"
        assert removal.result(20) == "23503"
