"""Whom a transaction waits for if it removes a reference key and also writes shards."""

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
