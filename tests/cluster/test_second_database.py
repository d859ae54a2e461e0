"""Each database has a shard of its own for its plain tables."""

from concurrent.futures import ThreadPoolExecutor, wait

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


def test_oids_of_another_database_name_nothing(module_cluster):
    with psycopg.connect(create_database(module_cluster, "shop"), autocommit=True) as shop:
        shop.execute("CREATE TABLE orders (id serial PRIMARY KEY); CREATE VIEW one AS SELECT 1;"
                     "COMMENT ON TABLE orders IS 'private'")
        table, sequence, view = (shop.execute(f"SELECT '{name}'::regclass::oid").fetchone()[0]
                                 for name in ["orders", "orders_id_seq", "one"])
        shop.execute("CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'")
        [(function,)] = shop.execute("SELECT max(oid::int8) FROM pg_proc")
        shop.execute("CREATE TYPE mood AS ENUM ('sad')")
        [(enum,)] = shop.execute("SELECT 'mood'::regtype::oid")
        with module_cluster.connect() as connection:
            for call in [f"setval({sequence}, 100)", f"create_distributed_table('{table}', 'id')",
                         f"pg_relation_size({table})", f"kintsugi.set_placement_count({table}, 3)"]:
                assert get_sqlstate(connection, f"SELECT {call}") == "42P01", call
            assert connection.execute(
                f"SELECT pg_get_viewdef({view}), obj_description({table})").fetchall() == [
                    (None, None)]
            assert connection.execute(
                f"SELECT {table}::regclass::text, {function}::regproc::text, "
                f"{enum}::regtype::text").fetchall() == [(str(table), str(function), str(enum))]
        assert shop.execute("SELECT nextval('orders_id_seq')").fetchall() == [(1,)]


def test_restarted_coordinator_does_not_deny_a_new_database(start_cluster):
    cluster = start_cluster(coordinators=3, workers=2, racks=2)
    # These writes make it compact its log, so that it starts with a catalog.
    cluster.query("CREATE TABLE notes (body text); SELECT create_reference_table('notes')")
    for _ in range(4):
        cluster.query("INSERT INTO notes VALUES (repeat('x', 1000000))")
    cluster.terminate("coordinator-3")
    create_database(cluster, "billing")
    cluster.pause("coordinator-1", "coordinator-2")
    cluster.start_node("coordinator-3")
    with ThreadPoolExecutor(1) as pool:
        login = pool.submit(cluster.connect, "coordinator-3", dbname="billing")
        wait([login], timeout=0.5)
        cluster.resume("coordinator-1", "coordinator-2")
        login.result().close()
