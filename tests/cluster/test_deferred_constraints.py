"""Deferrable foreign keys and SET CONSTRAINTS."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import LONG_TIMEOUTS
from schema_scripts import compare_script, drop_all_objects, get_sqlstate, run_script

SCHEMA = """
    CREATE TABLE parents (id int PRIMARY KEY);
    {distribution};
    CREATE TABLE children (
        id int CONSTRAINT late REFERENCES parents DEFERRABLE INITIALLY DEFERRED, note text);
    DISTRIBUTE children;
    CREATE TABLE pets (id int, CONSTRAINT early FOREIGN KEY (id) REFERENCES parents
                       ON DELETE RESTRICT DEFERRABLE);
    DISTRIBUTE pets;
"""
REFERENCE_PARENTS = "SELECT 1 FROM create_reference_table('parents')"
TRANSACTIONS = [
    "INSERT INTO children SELECT generate_series(1, 700); "
    "INSERT INTO parents SELECT generate_series(1, 700)",
    "INSERT INTO children VALUES (1), (2), (701)",
    "INSERT INTO children VALUES (701); DELETE FROM children WHERE id = 701",
    "DELETE FROM parents WHERE id = 1; INSERT INTO parents VALUES (1)",
    "DELETE FROM parents WHERE id > 9; DELETE FROM children WHERE id > 9",
    "DELETE FROM parents WHERE id = 2",
    "DELETE FROM parents WHERE id = 2; SET CONSTRAINTS late IMMEDIATE",
    "INSERT INTO pets VALUES (20)",
    "SET CONSTRAINTS early DEFERRED; INSERT INTO pets VALUES (20); INSERT INTO parents VALUES (20)",
    "SET CONSTRAINTS ALL DEFERRED; INSERT INTO pets VALUES (21); SET CONSTRAINTS late IMMEDIATE",
    "SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO children VALUES (22)",
    "INSERT INTO children VALUES (23); SAVEPOINT s; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s; "
    "INSERT INTO children VALUES (24); INSERT INTO parents VALUES (23), (24)",
    "INSERT INTO children VALUES (25); SAVEPOINT s; INSERT INTO parents VALUES (25); "
    "SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s",
    "INSERT INTO children VALUES (1); SAVEPOINT s; INSERT INTO children VALUES (26); ROLLBACK TO s",
    "SET CONSTRAINTS missing DEFERRED",
    "SET CONSTRAINTS parents_pkey DEFERRED",
    # These copy a table, which gives its foreign keys new ids.
    "SET CONSTRAINTS late IMMEDIATE; ALTER TABLE children ALTER note TYPE int USING length(note); "
    "INSERT INTO children VALUES (40)",
    "SET CONSTRAINTS early DEFERRED; SAVEPOINT s; ALTER TABLE pets ADD PRIMARY KEY (id); "
    "INSERT INTO pets VALUES (41); ROLLBACK TO s; INSERT INTO pets VALUES (42); "
    "INSERT INTO parents VALUES (42)",
    "SET CONSTRAINTS early DEFERRED; ALTER TABLE pets ADD PRIMARY KEY (id); "
    "INSERT INTO pets VALUES (43)",
    "ALTER TABLE pets ALTER CONSTRAINT early INITIALLY DEFERRED; INSERT INTO pets VALUES (27); "
    "INSERT INTO parents VALUES (27)",
    "CREATE TABLE t (id int REFERENCES parents NOT DEFERRABLE INITIALLY DEFERRED)",
    "SELECT * FROM parents; SELECT * FROM children; SELECT * FROM pets",
    "SELECT conname, condeferrable, condeferred, pg_get_constraintdef(oid) FROM pg_constraint "
    "WHERE contype = 'f'; SELECT constraint_name::text, is_deferrable, initially_deferred "
    "FROM information_schema.table_constraints WHERE constraint_type = 'FOREIGN KEY'",
]


@pytest.mark.parametrize("kind, distribution", [
    ("plain", "DISTRIBUTE parents"), ("distributed", "DISTRIBUTE parents"),
    ("reference", "DISTRIBUTE parents"), ("distributed", REFERENCE_PARENTS)])
def test_transactions_match_postgresql(module_cluster, postgres_url, kind, distribution):
    drop_all_objects(module_cluster)
    script = "".join(f"BEGIN; {text}; COMMIT; " for text in TRANSACTIONS).replace("; ", ";\n")
    script += "INSERT INTO children VALUES (30);\nINSERT INTO children VALUES (1), (2), (30)"
    compare_script(module_cluster, postgres_url, SCHEMA.format(distribution=distribution) + script,
                   kind)


def test_the_check_sees_concurrent_changes_of_a_reference_table(module_cluster):
    drop_all_objects(module_cluster)
    with module_cluster.connect(0) as first, module_cluster.connect(1) as second, \
            ThreadPoolExecutor(1) as pool:
        run_script(first, SCHEMA.format(distribution=REFERENCE_PARENTS))
        first.execute("BEGIN; INSERT INTO children VALUES (1)")
        # The read evicts the transaction from the shard's connection.
        assert second.execute("SELECT * FROM children").fetchall() == []
        second.execute("INSERT INTO parents VALUES (1)")
        first.execute("COMMIT")

        first.execute("BEGIN; INSERT INTO children VALUES (2)")
        second.execute("INSERT INTO parents VALUES (2)")
        deletion = pool.submit(get_sqlstate, second, "DELETE FROM parents WHERE id = 2")
        assert (get_sqlstate(first, "COMMIT"), deletion.result()) in [(None, "23503"),
                                                                      ("40001", None)]
        assert first.execute("SELECT id FROM children EXCEPT TABLE parents").fetchall() == []


def test_modes_and_counters_follow_ids_that_another_session_shifts(module_cluster):
    drop_all_objects(module_cluster)
    with module_cluster.connect() as connection:
        connection.execute("BEGIN; CREATE TABLE nodes (id serial PRIMARY KEY, parent int "
                           "CONSTRAINT up REFERENCES nodes DEFERRABLE); "
                           "SET CONSTRAINTS up DEFERRED")
        module_cluster.query("CREATE TABLE other (id int)")
        connection.execute("INSERT INTO nodes (parent) VALUES (2); "
                           "INSERT INTO nodes (parent) VALUES (1); COMMIT")
        assert connection.execute("TABLE nodes ORDER BY id").fetchall() == [(1, 2), (2, 1)]


@pytest.mark.parametrize("statement", [
    "DELETE FROM parents WHERE id = 2",
    "ALTER TABLE pets ADD CHECK (id > 0)",
])
def test_a_deadlock_with_the_checks_of_a_commit_ends(module_cluster, statement):
    drop_all_objects(module_cluster)
    with ThreadPoolExecutor(1) as pool, module_cluster.connect(0) as migration, \
            module_cluster.connect(1) as writer:
        run_script(migration, SCHEMA.format(distribution=REFERENCE_PARENTS) + """
            CREATE TABLE versions (version int PRIMARY KEY);
            INSERT INTO parents VALUES (1), (2);
            INSERT INTO children VALUES (1);
            INSERT INTO pets VALUES (1);
        """)
        writer.execute("SET statement_timeout = '30s'")
        writer.execute("BEGIN; INSERT INTO pets VALUES (1)")
        migration.execute(f"BEGIN; INSERT INTO versions VALUES (1); {statement}")
        # The commit waits for the writer's table, and the writer for the migration's row.
        commit = pool.submit(get_sqlstate, migration, "COMMIT")
        assert get_sqlstate(writer, "INSERT INTO versions VALUES (1)") == "40P01"
        writer.execute("ROLLBACK")
        assert commit.result() is None
        assert writer.execute("TABLE versions").fetchall() == [(1,)]
        assert writer.execute("TABLE pets").fetchall() == [(1,)]


@pytest.mark.parametrize("mode", ["", "DEFERRABLE INITIALLY DEFERRED"])
def test_rows_before_their_parents_do_not_each_scan_the_table(start_cluster, mode):
    """One scan for each of these rows would exceed statement_timeout."""
    row_count = 400_000
    cluster = start_cluster(coordinators=1, workers=1, racks=1, **LONG_TIMEOUTS)
    cluster.query(f"CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes {mode})")
    rows = "".join(f"{i}\t{row_count + 1 - i}\n" for i in range(1, row_count + 1))
    with cluster.connect() as connection:
        def copy_rows(text):
            with connection.transaction(), \
                    connection.cursor().copy("COPY nodes FROM STDIN") as copy:
                copy.write(text)

        connection.execute("SET statement_timeout = '300s'")
        with pytest.raises(errors.ForeignKeyViolation, match=r"\(parent_id\)=\(-1\)"):
            copy_rows("0\t-1\n" + rows)
        copy_rows(rows)
    assert cluster.query_value("SELECT count(*) FROM nodes") == row_count


@pytest.mark.parametrize("is_valid", [False, True])
def test_a_long_check_of_a_deferred_key_runs_beside_many_tables(start_cluster, is_valid):
    """It runs on a view, which for other reads loads only the tables that their text names."""
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    cluster.query("CREATE TABLE parents (id int PRIMARY KEY);"
                  "CREATE TABLE children (id int REFERENCES parents INITIALLY DEFERRED)")
    columns = ", ".join(f"value{index} int" for index in range(100))
    cluster.query(";".join(f"CREATE TABLE wide{index} ({columns})" for index in range(400)))
    cluster.query("INSERT INTO parents VALUES (0);"
                  "INSERT INTO children SELECT 0 FROM generate_series(1, 200000)")
    with cluster.connect() as connection:
        connection.execute("BEGIN; INSERT INTO children VALUES (1)")
        if is_valid:
            connection.execute("UPDATE children SET id = 0 WHERE id = 1")
        assert get_sqlstate(connection, "COMMIT") == (None if is_valid else "23503")
