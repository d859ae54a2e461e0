"""Updates of referenced keys."""

import pytest

from schema_scripts import compare_script, drop_all_objects, get_sqlstate, run_script

EQUAL_VALUES = [("numeric", "1.0", "1.00"), ("float8", "-0", "0"), ("float4", "0", "-0"),
                ("interval", "1 day", "24 hours"), ("float8", "NaN", "NaN")]


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL", "RESTRICT", "NO ACTION"])
@pytest.mark.parametrize("kind", ["plain", "distributed", "reference"])
def test_action_follows_a_change_of_representation(module_cluster, postgres_url, kind, action):
    drop_all_objects(module_cluster)
    compare_script(module_cluster, postgres_url, "".join(f"""
        CREATE TABLE parents (key {type_name} PRIMARY KEY);
        SELECT 1 {"" if kind == "plain" else "FROM create_reference_table('parents')"};
        CREATE TABLE children (id int, key {type_name} REFERENCES parents ON UPDATE {action});
        DISTRIBUTE children;
        INSERT INTO parents VALUES ('{old_key}');
        INSERT INTO children VALUES (1, '{old_key}');
        UPDATE parents SET key = '{new_key}';
        SELECT key::text FROM children;
        DROP TABLE children, parents;
        """ for type_name, old_key, new_key in EQUAL_VALUES), kind)


@pytest.mark.parametrize("other_key", ["parents", "parents INITIALLY DEFERRED", "subtypes"])
def test_cascade_satisfies_another_key_of_the_column(module_cluster, postgres_url, other_key):
    drop_all_objects(module_cluster)
    compare_script(module_cluster, postgres_url, f"""
        CREATE TABLE parents (key int PRIMARY KEY);
        SELECT 1 FROM create_reference_table('parents');
        CREATE TABLE subtypes (key int PRIMARY KEY REFERENCES parents ON UPDATE CASCADE);
        SELECT 1 FROM create_reference_table('subtypes');
        CREATE TABLE children (id int,
                               key int REFERENCES parents ON UPDATE CASCADE REFERENCES {other_key});
        DISTRIBUTE children;
        INSERT INTO parents VALUES (1);
        INSERT INTO subtypes VALUES (1);
        INSERT INTO children SELECT generate_series(1, 9), 1;
        UPDATE parents SET key = 2;
        TABLE children;
        UPDATE parents SET key = 3; UPDATE parents SET key = 4;
        TABLE children;
        """, "distributed")


@pytest.mark.parametrize("ending, expected", [
    ("DROP TABLE children", None),
    ("ALTER TABLE children DROP CONSTRAINT late", "55006"),
    ("ALTER TABLE children DROP CONSTRAINT late, ADD FOREIGN KEY (id) REFERENCES parents", "55006"),
    ("ALTER TABLE children ADD note text", "23503")])
def test_schema_change_follows_a_deferred_removal(module_cluster, ending, expected):
    """The expected values are those of PostgreSQL."""
    drop_all_objects(module_cluster)
    with module_cluster.connect() as connection:
        run_script(connection, """
            CREATE TABLE parents (id int PRIMARY KEY);
            SELECT create_reference_table('parents');
            CREATE TABLE children (id int CONSTRAINT late REFERENCES parents INITIALLY DEFERRED);
            DISTRIBUTE children;
            INSERT INTO parents VALUES (1);
            INSERT INTO children VALUES (1)""")
        assert get_sqlstate(connection, f"UPDATE parents SET id = 2; {ending}") == expected
