"""An error names its table as PostgreSQL does, also outside the schema public."""

import pytest
from psycopg import errors


def test_stacked_diagnostics_return_the_bare_table_name(module_cluster):
    module_cluster.query("""
        CREATE SCHEMA app; CREATE TABLE app.orders (id int PRIMARY KEY);
        CREATE FUNCTION insert_order(id int) RETURNS text LANGUAGE plpgsql AS $$
        DECLARE name text;
        BEGIN INSERT INTO app.orders VALUES (id); RETURN 'inserted';
        EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS name = TABLE_NAME; RETURN name;
        END $$""")
    assert [module_cluster.query_value(f"SELECT insert_order({value})")
            for value in ["1", "1", "NULL"]] == ["inserted", "orders", "orders"]


def test_a_duplicate_in_a_new_global_index_reports_its_schema(module_cluster):
    module_cluster.query("CREATE SCHEMA shop; CREATE TABLE shop.items (id int, code int)")
    module_cluster.query("SELECT create_distributed_table('shop.items', 'id')")
    module_cluster.query("INSERT INTO shop.items VALUES (1, 0), (2, 0)")
    with pytest.raises(errors.UniqueViolation) as error:
        module_cluster.query("CREATE UNIQUE INDEX ON shop.items (code)")
    assert (error.value.diag.schema_name, error.value.diag.table_name) == ("shop", "items")
