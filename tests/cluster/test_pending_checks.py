"""Schema changes of a table with pending deferred checks get PostgreSQL's 55006."""

import psycopg
import pytest

from sql_outcomes import distribute_table, get_outcome

WRITES = [
    "INSERT INTO children VALUES (1, 1)", "INSERT INTO children VALUES (1, NULL)",
    "INSERT INTO children SELECT 1, 1 WHERE false", "DELETE FROM parents WHERE id = 1",
    "DELETE FROM children", "INSERT INTO parents VALUES (3)", "UPDATE children SET parent_id = 2",
    "INSERT INTO children VALUES (2, 2) ON CONFLICT (id) DO UPDATE SET parent_id = 2",
    "SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO children VALUES (1, 1)",
    "INSERT INTO children VALUES (1, 1); SET CONSTRAINTS parent_key IMMEDIATE",
    "SAVEPOINT s; INSERT INTO children VALUES (1, 1); ROLLBACK TO s",
    "INSERT INTO children VALUES (1, 1); SAVEPOINT s; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s",
    "INSERT INTO children VALUES (1, 1); ALTER TABLE children RENAME TO old_children;"
    "CREATE TABLE children (id int)",
    "UPDATE children SET parent_id = 1", "UPDATE children SET parent_id = NULL",
    "UPDATE parents SET id = id", "UPDATE parents SET id = 5 WHERE id = 1",
    "WITH added AS (INSERT INTO children VALUES (1, 1)) SELECT 1",
    "UPDATE children SET parent_id = 1; SET CONSTRAINTS ALL IMMEDIATE;"
    "SET CONSTRAINTS ALL DEFERRED; INSERT INTO parents VALUES (3)",
    "TRUNCATE parents CASCADE; INSERT INTO parents VALUES (3)",
    "ALTER TABLE children ALTER id TYPE smallint; DELETE FROM children WHERE id = 2",
    "UPDATE children SET parent_id = 9", "UPDATE parents SET id = 9 WHERE id = 2",
    "INSERT INTO children VALUES (2, 2) ON CONFLICT (id) DO UPDATE SET parent_id = 9"]
CHANGES = ["ALTER TABLE children ADD note text", "ALTER TABLE parents ADD note text",
           "CREATE INDEX ON children (id)", "TRUNCATE children", "DROP TABLE public.children",
           "ALTER TABLE children DROP CONSTRAINT parent_key", "TRUNCATE parents CASCADE"]


@pytest.mark.parametrize("table_kind", "pr")
def test_schema_change_after_a_write_has_the_outcome_of_postgres(module_cluster, postgres_url,
                                                                 table_kind):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        for side in (kintsugi, postgres):
            side.execute("DROP TABLE IF EXISTS children, parents;"
                         "CREATE TABLE parents (id int PRIMARY KEY);"
                         "CREATE TABLE children (id int PRIMARY KEY, parent_id int)")
        for table in ("parents", "children"):
            distribute_table(kintsugi, table, table_kind, "id")
        for side in (kintsugi, postgres):
            side.execute("ALTER TABLE children ADD CONSTRAINT parent_key FOREIGN KEY (parent_id) "
                         "REFERENCES parents INITIALLY DEFERRED")
            side.execute("INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (2, 2)")

        def get_change_outcome(side, write, change):
            side.execute(f"BEGIN; {write}")
            outcome, _ = get_outcome(side, change)
            side.execute("ROLLBACK")
            return outcome

        for write in WRITES:
            for change in CHANGES:
                assert (get_change_outcome(kintsugi, write, change) ==
                        get_change_outcome(postgres, write, change)), f"{write}; {change}"


@pytest.mark.parametrize("ending", ["COMMIT", "SET CONSTRAINTS ALL IMMEDIATE; COMMIT"])
def test_deferred_key_may_break_between_the_cascades_of_a_mixed_transaction(module_cluster, ending):
    module_cluster.query("DROP TABLE IF EXISTS rates, prices, offers")
    module_cluster.query("CREATE TABLE rates (id int PRIMARY KEY);"
                         "SELECT create_reference_table('rates')")
    module_cluster.query(
        "CREATE TABLE prices (rate int UNIQUE REFERENCES rates ON UPDATE CASCADE);"
        "CREATE TABLE offers (rate int REFERENCES prices (rate) INITIALLY DEFERRED)")
    module_cluster.query("INSERT INTO rates VALUES (1), (2)")
    module_cluster.query("INSERT INTO prices VALUES (1), (2); INSERT INTO offers VALUES (1)")
    writes = "BEGIN; INSERT INTO prices VALUES (NULL); UPDATE rates SET id = 6 WHERE id = 1"
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        module_cluster.query(f"{writes}; {ending}")
    module_cluster.query(f"{writes}; UPDATE rates SET id = 1 WHERE id = 2; {ending}")
    assert module_cluster.query("SELECT rate FROM prices ORDER BY 1") == [(1,), (6,), (None,)]
