"""Compares psql's descriptions and catalog queries with PostgreSQL's."""

import psycopg
import pytest

from harness import run_command

SCHEMA = """
CREATE TABLE customers (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    email varchar(80) NOT NULL UNIQUE,
    "Tags" text[],
    created_at timestamp(3) with time zone DEFAULT now());
CREATE TABLE orders (
    id serial,
    customer_id bigint NOT NULL REFERENCES customers ON DELETE CASCADE,
    total numeric(9, 2) DEFAULT 0,
    quantity integer CHECK (quantity > 0),
    note text,
    PRIMARY KEY (customer_id, id));
CREATE INDEX orders_by_total ON orders (total DESC NULLS LAST, id) WHERE quantity > 1;
CREATE INDEX orders_by_note ON orders (lower(note));
COMMENT ON TABLE orders IS 'One row per order';
COMMENT ON COLUMN orders.total IS 'With tax';
GRANT SELECT, DELETE ON orders TO PUBLIC;
"""


@pytest.fixture(scope="module")
def urls(module_cluster, postgres):
    both_urls = module_cluster.url, postgres.create_database()
    for url in both_urls:
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(SCHEMA)
    return both_urls


@pytest.mark.parametrize("command", [
    r"\dt", r"\di", r"\d", r"\ds", r"\dv", r"\d customers", r"\d orders", r"\d orders_pkey",
    r"\d orders_id_seq", r"\dt cust*", r"\d+ orders", r"\dp"])
def test_psql_prints_what_it_prints_for_postgres(urls, command):
    actual, expected = (run_command("psql", "-X", url, "-c", command).stdout for url in urls)
    assert actual == expected


@pytest.mark.parametrize("sql", [
    "SELECT table_name, table_type FROM information_schema.tables "
    "WHERE table_schema = 'public' ORDER BY 1",
    "SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, "
    "character_maximum_length, numeric_precision, numeric_scale, datetime_precision, udt_name, "
    "is_identity FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 3",
    "SELECT c.constraint_name, constraint_type, column_name, ordinal_position "
    "FROM information_schema.table_constraints c JOIN information_schema.key_column_usage k "
    "USING (constraint_schema, constraint_name) WHERE c.table_schema = 'public' ORDER BY 1, 4",
    "SELECT constraint_name, unique_constraint_name, update_rule, delete_rule "
    "FROM information_schema.referential_constraints",
    "SELECT indexname, indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1",
    "SELECT conname, pg_get_constraintdef(oid), conkey FROM pg_constraint "
    "WHERE conrelid = 'orders'::regclass ORDER BY 1",
    "SELECT attname, format_type(atttypid, atttypmod) FROM pg_index JOIN pg_attribute "
    "ON attrelid = indrelid AND attnum = ANY(indkey) "
    "WHERE indrelid = 'public.orders'::regclass AND indisprimary ORDER BY 1",
    "SELECT 'orders'::regclass, to_regclass('missing'), 'pg_class'::regclass::oid, "
    "pg_get_serial_sequence('orders', 'id'), obj_description('orders'::regclass, 'pg_class'), "
    "col_description('orders'::regclass, 3), has_table_privilege('orders', 'select')",
    "SELECT current_schema(), current_schemas(true), current_user, pg_is_in_recovery()",
    "SELECT typname, typlen, typelem, typarray, typdelim FROM pg_type "
    "WHERE oid IN (23, 1007, 1700, 2950) ORDER BY oid",
    "SELECT setval('orders_id_seq', 41), nextval('orders_id_seq')",
])
def test_catalog_query_equals_that_of_postgres(urls, sql):
    actual, expected = (run_command("psql", "-X", url, "-c", sql).stdout for url in urls)
    assert actual == expected


def test_missing_system_relation_is_refused_as_unsupported(module_cluster):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="pg_stat_replication"):
        module_cluster.query("SELECT * FROM pg_stat_replication")


def test_every_system_relation_is_readable(module_cluster, urls):
    relations = module_cluster.query(
        "SELECT oid::regclass::text, relnatts FROM pg_class WHERE oid < 16384")
    assert len(relations) > 40
    with module_cluster.connect() as connection:
        for name, column_count in relations:
            condition = "NOT granted" if name.endswith("pg_locks") else "true"
            cursor = connection.execute(f"SELECT * FROM {name} WHERE {condition}")
            assert len(cursor.description) == column_count
