"""Each database has a shard of its own for its plain tables."""

import psycopg
import pytest

from dump_tools import run_pg_dump, run_psql
from schema_scripts import get_sqlstate


def create_database(cluster, name):
    """Returns its URL."""
    cluster.query(f"CREATE DATABASE {name}")
    return f"{cluster.url.rpartition('/')[0]}/{name}"


@pytest.mark.parametrize("has_table", [False, True])
def test_plain_shard_is_not_split(start_cluster, has_table):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    with psycopg.connect(create_database(cluster, "billing"), autocommit=True) as connection:
        if has_table:
            connection.execute("CREATE TABLE invoices (id int PRIMARY KEY)")
        sql = "SELECT kintsugi.split_shard(max(shard_id)) FROM kintsugi.shards"
        assert get_sqlstate(connection, sql) == "0A000"
    assert cluster.query_value("SELECT count(*) FROM kintsugi.shards") == 2


@pytest.mark.parametrize("name, call", [
    ("distributed", "create_distributed_table('invoices', 'id')"),
    ("reference", "create_reference_table('invoices')")])
def test_transaction_uses_the_table_that_it_has_moved(module_cluster, name, call):
    with psycopg.connect(create_database(module_cluster, name), autocommit=True) as connection:
        connection.execute("CREATE TABLE invoices (id int PRIMARY KEY)")
        connection.execute("INSERT INTO invoices VALUES (1), (2)")
        connection.execute(f"BEGIN; SELECT {call}; INSERT INTO invoices VALUES (3); COMMIT")
        assert connection.execute("SELECT sum(id) FROM invoices").fetchall() == [(6,)]


def test_dump_keeps_the_placement_count_of_plain_tables(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3)
    source_url, target_url = create_database(cluster, "source"), create_database(cluster, "target")
    run_psql(source_url, "CREATE TABLE invoices (id int PRIMARY KEY);"
                         "SELECT kintsugi.set_placement_count('invoices', 3)")
    run_psql(target_url, run_pg_dump(source_url))
    assert cluster.query("SELECT placement_count FROM kintsugi.shards ORDER BY shard_id") == [
        (2,), (3,), (3,)]
