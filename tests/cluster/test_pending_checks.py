"""Schema changes of a table with pending deferred checks get PostgreSQL's 55006."""

import psycopg
import pytest

from schema_scripts import TABLE_KINDS, compare_script, drop_all_objects
from sql_outcomes import distribute_table, get_outcome

KEEP_KEY = "UPDATE children SET parent_id = 2 WHERE id = 2"
CHECK_NOW = "SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED"
INSERT_CHECKED = f"INSERT INTO children VALUES (1, 1); {CHECK_NOW}"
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
    "INSERT INTO children VALUES (2, 2) ON CONFLICT (id) DO UPDATE SET parent_id = 9",
    KEEP_KEY, f"{KEEP_KEY}; {KEEP_KEY}", "UPDATE children SET id = 3; UPDATE children SET id = 4",
    f"{KEEP_KEY}; UPDATE children SET parent_id = NULL",
    f"SAVEPOINT s; {KEEP_KEY}; ROLLBACK TO s; {KEEP_KEY}",
    f"{INSERT_CHECKED}; SAVEPOINT s; {KEEP_KEY}; ROLLBACK TO s; {KEEP_KEY}",
    f"{INSERT_CHECKED}; UPDATE children SET id = 3 WHERE id = 1",
    f"{KEEP_KEY}; INSERT INTO children VALUES (2, 2) ON CONFLICT (id) DO UPDATE SET parent_id = 2",
    f"ALTER TABLE children ALTER id TYPE bigint; {KEEP_KEY}",
    f"ALTER TABLE children ALTER id TYPE int; {KEEP_KEY}"]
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


def format_attempts(writes, change):
    return "".join(f"BEGIN; {write};\n {change};\n ROLLBACK;\n" for write in writes)


@pytest.mark.parametrize("kind", TABLE_KINDS)
def test_only_a_second_update_of_the_same_row_queues_a_check(module_cluster, postgres_url, kind):
    drop_all_objects(module_cluster)
    update = "UPDATE lines SET amount = 1 WHERE"
    compare_script(module_cluster, postgres_url, """
        CREATE TABLE orders (id int PRIMARY KEY);
        DISTRIBUTE orders;
        CREATE TABLE lines (id int, position int, amount int);
        DISTRIBUTE lines;
        ALTER TABLE lines ADD FOREIGN KEY (id) REFERENCES orders INITIALLY DEFERRED;
        INSERT INTO orders SELECT generate_series(0, 99);
        INSERT INTO lines SELECT n % 100, n FROM generate_series(1, 2000) n;
    """ + format_attempts([f"{update} position <= 1000; {update} position > 1000",
                           f"{update} id < 50; {update} id >= 50",
                           f"{update} position <= 1000; {update} position >= 1000"],
                          "ALTER TABLE lines ALTER amount SET NOT NULL"), kind)


def test_the_cascade_of_a_reference_write_queues_a_check(module_cluster, postgres_url):
    drop_all_objects(module_cluster)
    update = "UPDATE rates SET id = 2"
    compare_script(module_cluster, postgres_url, """
        CREATE TABLE rates (id int PRIMARY KEY);
        DISTRIBUTE rates;
        CREATE TABLE limits (id int PRIMARY KEY);
        CREATE TABLE prices (rate int REFERENCES rates ON UPDATE CASCADE ON DELETE CASCADE,
                             FOREIGN KEY (rate) REFERENCES limits INITIALLY DEFERRED);
        INSERT INTO rates VALUES (1);
        INSERT INTO limits VALUES (1), (2);
        INSERT INTO prices VALUES (1);
    """ + format_attempts([update, "DELETE FROM rates", f"{update}; {CHECK_NOW}",
                           f"UPDATE rates SET id = 3; {CHECK_NOW}", f"{update}; TABLE prices",
                           f"{update}; SAVEPOINT s; TABLE prices; ROLLBACK TO s",
                           f"SET CONSTRAINTS ALL IMMEDIATE; {update};"
                           "SET CONSTRAINTS ALL DEFERRED"],
                          "ALTER TABLE prices ADD note text"), "reference")


def test_a_copy_into_a_self_referencing_table_queues_a_check(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE parts (id int PRIMARY KEY,"
                           "parent_id int REFERENCES parts INITIALLY DEFERRED)")
        connection.execute("BEGIN")
        with connection.cursor().copy("COPY parts FROM STDIN") as copy:
            copy.write_row((1, 1))
        assert get_outcome(connection, "ALTER TABLE parts ADD note text")[0] == b"55006"
