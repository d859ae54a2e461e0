"""Rare statements that differ, or once differed, from PostgreSQL."""

import pytest
from psycopg import errors

from open_bugs import expect_fixed, mark_open_bug
from schema_scripts import drop_all_objects


@pytest.fixture(name="cluster")
def get_empty_cluster(module_cluster):
    yield module_cluster
    drop_all_objects(module_cluster)


@pytest.mark.parametrize("column_type", ["float4", "float8"])
def test_added_column_keeps_a_default_of_negative_zero(cluster, column_type):
    cluster.query("CREATE TABLE readings (id int PRIMARY KEY)")
    cluster.query("INSERT INTO readings VALUES (0)")
    cluster.query(f"""BEGIN; INSERT INTO readings VALUES (1);
        ALTER TABLE readings ADD value {column_type} DEFAULT '-0';
        INSERT INTO readings VALUES (2); COMMIT""")
    assert cluster.query("SELECT value::text FROM readings") == [("-0",)] * 3


@mark_open_bug("steps-exceed-column-limit", is_strict=True)
def test_interpreted_trigger_accepts_a_table_of_810_columns(cluster):
    columns = ",".join(f"c{index} int" for index in range(809))
    cluster.query(f"""
        CREATE TABLE forms (id int PRIMARY KEY, {columns}); CREATE TABLE audits (id int);
        CREATE FUNCTION audit_form() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO audits VALUES (NEW.id); RETURN NEW; END';
        CREATE TRIGGER audit BEFORE INSERT ON forms FOR EACH ROW EXECUTE FUNCTION audit_form()""")
    try:
        cluster.query("INSERT INTO forms VALUES (1)")
    except errors.InternalError_ as error:
        expect_fixed(False, error)


@mark_open_bug("expressions-run-for-skipped-rows", is_strict=True)
def test_loop_does_not_evaluate_rows_far_beyond_its_exit(cluster):
    try:
        cluster.query("""DO 'DECLARE item record; BEGIN
            FOR item IN SELECT n, 1 / (60 - n) FROM generate_series(1, 100) n LOOP
              EXIT WHEN item.n = 2;
            END LOOP; END'""")
    except errors.DivisionByZero as error:
        expect_fixed(False, error)
