"""Foreign keys and new constraints are checked when PostgreSQL checks them."""

import pytest

from schema_scripts import TABLE_KINDS, compare_script, drop_all_objects, get_sqlstate


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    drop_all_objects(module_cluster)


@pytest.mark.parametrize("parent_kind, child_kind", [
    *zip(TABLE_KINDS, TABLE_KINDS), ("reference", "plain"), ("reference", "distributed")])
def test_deferred_check_ignores_truncated_rows(cluster, postgres_url, parent_kind, child_kind):
    calls = {"plain": "SELECT 1",
             "distributed": "SELECT 1 FROM create_distributed_table('{}', 'id')",
             "reference": "SELECT 1 FROM create_reference_table('{}')"}
    compare_script(cluster, postgres_url, f"""
        CREATE TABLE parcels (id int PRIMARY KEY);
        {calls[parent_kind].format("parcels")};
        CREATE TABLE scans (id int);
        {calls[child_kind].format("scans")};
        ALTER TABLE scans ADD FOREIGN KEY (id) REFERENCES parcels DEFERRABLE INITIALLY DEFERRED;
        INSERT INTO parcels VALUES (1);
        INSERT INTO scans VALUES (1);
        BEGIN;
        DELETE FROM parcels;
        SAVEPOINT before_truncation;
        TRUNCATE scans;
        ROLLBACK TO before_truncation;
        COMMIT;
        BEGIN;
        DELETE FROM parcels;
        TRUNCATE scans;
        COMMIT;
        TABLE parcels;
        TABLE scans""")


@pytest.mark.parametrize("change", [
    "CREATE UNIQUE INDEX ON imports (id)", "ALTER TABLE imports ADD CHECK (id > 1)",
    "ALTER TABLE imports ALTER source SET NOT NULL"])
@pytest.mark.parametrize("kind", ["distributed", "reference"])
def test_constraint_of_a_new_moved_table_fails_its_own_statement(cluster, postgres_url, kind,
                                                                 change):
    compare_script(cluster, postgres_url, f"""
        BEGIN;
        CREATE TABLE imports (id int NOT NULL, source text);
        INSERT INTO imports VALUES (1, 'first'), (1, NULL);
        DISTRIBUTE imports;
        SAVEPOINT before_change;
        {change};
        ROLLBACK TO before_change;
        COMMIT;
        TABLE imports""", kind)


@pytest.mark.parametrize("depot_depth", [1, 2, 3])
@pytest.mark.parametrize("parcel_depth", [1, 2, 3])
@pytest.mark.parametrize("are_depots_first", [False, True])
def test_reference_cascade_checks_keys_in_breadth_first_order(
        cluster, postgres_url, depot_depth, parcel_depth, are_depots_first):
    def render_chain(name, depth, call):
        names = ["regions", *[f"{name}_{level}" for level in range(1, depth)], name]
        return "".join(f"""
            CREATE TABLE {child} (id int PRIMARY KEY REFERENCES {parent} ON DELETE CASCADE);
            {call.format(child)};
            INSERT INTO {child} VALUES (1);
            """ for parent, child in zip(names, names[1:]))

    chains = [render_chain("parcels", parcel_depth, "SELECT 1"),
              render_chain("depots", depot_depth, "DISTRIBUTE {}")]
    compare_script(cluster, postgres_url, f"""
        CREATE TABLE regions (id int PRIMARY KEY);
        DISTRIBUTE regions;
        INSERT INTO regions VALUES (1);
        {"".join(chains[::-1] if are_depots_first else chains)}
        CREATE TABLE scans (parcel_id int REFERENCES parcels ON DELETE CASCADE,
                            depot_id int REFERENCES depots);
        INSERT INTO scans VALUES (1, 1);
        DELETE FROM regions;
        TABLE scans""", "reference")


@pytest.mark.parametrize("statement, expected_sqlstate", [
    ("DELETE FROM parcels WHERE id = 1", "0A000"),
    ("UPDATE parcels SET code = 3 WHERE id = 1", "0A000"),
    ("DELETE FROM depots", "0A000"),
    ("UPDATE parcels SET owner = 'second', code = code", None),
    ("INSERT INTO parcels VALUES (3, 3)", None)])
def test_no_key_is_removed_between_the_distribution_of_parent_and_child(cluster, statement,
                                                                        expected_sqlstate):
    with cluster.connect() as connection:
        connection.execute("""
            CREATE TABLE depots (id int PRIMARY KEY);
            SELECT create_reference_table('depots');
            CREATE TABLE parcels (id int, code int, owner text, PRIMARY KEY (id, code),
                                  depot_id int REFERENCES depots ON DELETE CASCADE);
            CREATE TABLE scans (id int, code int, FOREIGN KEY (id, code) REFERENCES parcels
                                ON DELETE CASCADE ON UPDATE CASCADE);
            INSERT INTO depots VALUES (1);
            INSERT INTO parcels VALUES (1, 1, 'first', 1), (2, 2, 'first', 1);
            INSERT INTO scans VALUES (1, 1), (2, 2)""")
        connection.execute("BEGIN; SELECT create_distributed_table('parcels', 'id');"
                           "SAVEPOINT before_statement")
        assert get_sqlstate(connection, statement + "; TABLE parcels") == expected_sqlstate
        if expected_sqlstate:
            connection.execute("ROLLBACK TO before_statement")
        connection.execute("SELECT create_distributed_table('scans', 'id');"
                           "DELETE FROM parcels WHERE id = 1; COMMIT")
        assert connection.execute("TABLE scans").fetchall() == [(2, 2)]
        connection.execute("DELETE FROM parcels")
        assert connection.execute("TABLE scans").fetchall() == []
