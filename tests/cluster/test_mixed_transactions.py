"""Schema changes, reference writes and writes on shards in one transaction."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from schema_scripts import (TABLE_KINDS, compare_script, drop_all_objects, get_sqlstate,
                            run_script)

ITEMS = """
    CREATE TABLE versions (version int);
    CREATE TABLE items (id int PRIMARY KEY, name text NOT NULL, size int CHECK (size > 0),
                        UNIQUE (id, name));
    DISTRIBUTE items;
    INSERT INTO items SELECT g, 'n' || g, g FROM generate_series(1, 9) g;
"""
SCRIPTS = {
    "new_tables": """
        BEGIN;
        INSERT INTO versions VALUES (1);
        CREATE TABLE tags (id serial PRIMARY KEY REFERENCES items ON DELETE CASCADE, tag text);
        DISTRIBUTE tags;
        SELECT * FROM tags;
        INSERT INTO tags (tag) VALUES ('a'), ('b'), ('c') RETURNING *;
        DELETE FROM items WHERE id = 2;
        SELECT setval('tags_id_seq', 6), * FROM tags JOIN items USING (id);
        {end};
        INSERT INTO tags (tag) VALUES ('d') RETURNING *;
        SELECT * FROM tags;
    """,
    "backfilled_columns": """
        BEGIN;
        UPDATE items SET size = size + 1;
        ALTER TABLE items ADD a int DEFAULT 5;
        INSERT INTO items VALUES (10, 'ten', 1, 7);
        UPDATE items SET a = a + id WHERE id > 4;
        ALTER TABLE items ADD b text, DROP size;
        UPDATE items SET b = name || a RETURNING *;
        ALTER TABLE items ALTER b SET NOT NULL, ADD UNIQUE (id, b);
        CREATE INDEX ON items (a);
        INSERT INTO versions VALUES (2);
        {end};
        INSERT INTO items (id, name) VALUES (11, 'x');
        ALTER TABLE items ADD c text DEFAULT 'c';
    """,
    "relaxed_constraints": """
        BEGIN;
        ALTER TABLE items ALTER name DROP NOT NULL, DROP CONSTRAINT items_size_check;
        INSERT INTO items VALUES (10, NULL, -1);
        {end};
        INSERT INTO items VALUES (11, NULL, 1);
        INSERT INTO items VALUES (12, 'x', -1);
    """,
    "repaired_rows": """
        CREATE TABLE pairs (id int, value int, is_extra boolean);
        DISTRIBUTE pairs;
        INSERT INTO pairs VALUES (1, 1, false), (1, 1, true), (2, 0, true), (2, 3, false);
        BEGIN;
        DELETE FROM pairs WHERE is_extra;
        CREATE UNIQUE INDEX ON pairs (id, value);
        CREATE UNIQUE INDEX ON pairs (id, (value * 2)) WHERE NOT is_extra;
        SAVEPOINT s;
        INSERT INTO pairs VALUES (1, 1);
        ROLLBACK TO s;
        INSERT INTO pairs VALUES (1, 2);
        {end};
        INSERT INTO pairs VALUES (2, 3);
        SELECT * FROM pairs;
    """,
    "savepoints": """
        BEGIN;
        UPDATE items SET size = 20 WHERE id = 1;
        SAVEPOINT s;
        ALTER TABLE items ADD a int DEFAULT 1, DROP name, DROP CONSTRAINT items_size_check;
        CREATE TABLE extra (id int);
        INSERT INTO extra VALUES (1);
        UPDATE items SET a = 2, size = 0;
        ROLLBACK TO s;
        UPDATE items SET size = 0 WHERE id = 3;
        ROLLBACK TO s;
        ALTER TABLE items ADD b text DEFAULT 'b';
        CREATE TABLE extra (id text);
        INSERT INTO extra SELECT b || name FROM items WHERE id < 3;
        {end};
        SELECT * FROM extra;
    """,
    "replaced_table": """
        BEGIN;
        ALTER TABLE items RENAME TO old_items;
        CREATE TABLE items (id int, label text);
        DISTRIBUTE items;
        INSERT INTO items SELECT id, upper(name) FROM old_items;
        DROP TABLE old_items;
        INSERT INTO versions VALUES (1);
        TRUNCATE versions;
        INSERT INTO versions SELECT count(*) FROM items;
        {end};
    """,
    "distributed_after_writes": """
        BEGIN;
        CREATE TABLE copies (id int PRIMARY KEY);
        INSERT INTO copies SELECT id FROM items;
        UPDATE items SET size = 1;
        DISTRIBUTE copies;
        INSERT INTO versions VALUES (1);
        CREATE TABLE spares (id int, note text);
        INSERT INTO spares SELECT id FROM items;
        DISTRIBUTE spares;
        UPDATE spares SET note = 'x' WHERE id > 3 RETURNING *;
        {end};
        SELECT * FROM copies;
    """,
    "rewritten_rows": """
        CREATE TABLE parts (id int REFERENCES items ON DELETE CASCADE, number serial, label text);
        DISTRIBUTE parts;
        INSERT INTO parts (id, label) VALUES (1, '10'), (2, '20');
        CREATE VIEW numbers AS SELECT number FROM parts;
        BEGIN;
        ALTER TABLE parts ALTER label TYPE numeric USING label::numeric,
            ADD PRIMARY KEY (id, label);
        ALTER TABLE items ALTER size TYPE smallint;
        DELETE FROM items WHERE id = 1;
        INSERT INTO parts (id, label) VALUES (2, 3);
        SELECT * FROM parts WHERE label > 4;
        {end};
        INSERT INTO parts (id, label) VALUES (1, '1');
        SELECT * FROM parts JOIN numbers USING (number);
    """,
    "reference_rows": """
        CREATE TABLE sizes (size int PRIMARY KEY);
        SELECT 1 FROM create_reference_table('sizes');
        INSERT INTO sizes SELECT generate_series(1, 9);
        ALTER TABLE items ADD FOREIGN KEY (size) REFERENCES sizes
            ON DELETE CASCADE ON UPDATE CASCADE;
        BEGIN;
        INSERT INTO sizes VALUES (10);
        INSERT INTO items VALUES (10, 'ten', 10);
        DELETE FROM sizes WHERE size = 1;
        INSERT INTO sizes VALUES (1);
        INSERT INTO items VALUES (11, 'eleven', 1);
        ALTER TABLE sizes ADD unit text DEFAULT 'cm';
        UPDATE sizes SET size = 20, unit = unit || '2' WHERE size = 2;
        SELECT * FROM items JOIN sizes USING (size);
        DELETE FROM sizes WHERE size = 3;
        {end};
        SELECT * FROM sizes;
    """,
}
EPILOGUE = "SELECT * FROM items;\nSELECT * FROM versions;\n"


@pytest.fixture
def empty_cluster(module_cluster):
    drop_all_objects(module_cluster)
    return module_cluster


@pytest.fixture
def connection(empty_cluster):
    with empty_cluster.connect() as connection:
        run_script(connection, ITEMS)
        yield connection


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
@pytest.mark.parametrize("kind", TABLE_KINDS)
@pytest.mark.parametrize("name", SCRIPTS)
def test_script_matches_postgresql(empty_cluster, postgres_url, name, kind, end):
    compare_script(empty_cluster, postgres_url, ITEMS + SCRIPTS[name].format(end=end) + EPILOGUE,
                   kind)


@pytest.mark.parametrize("statements, expected", [
    ("ALTER TABLE items ALTER name DROP NOT NULL; INSERT INTO items VALUES (10); "
     "ALTER TABLE items ALTER name SET NOT NULL", "23502"),
    ("CREATE TABLE t (a int); INSERT INTO t VALUES (1), (1); ALTER TABLE t ADD UNIQUE (a)",
     "23505"),
    ("UPDATE items SET size = 50 WHERE id = 1; ALTER TABLE items ADD CHECK (size < 50)", "23514"),
    ("ALTER TABLE items ALTER size TYPE int USING size - 1; SELECT * FROM items", "23514"),
    ("ALTER TABLE items ADD a serial; SELECT * FROM items", "0A000"),
    ("ALTER TABLE items ADD UNIQUE (id, size); "
     "INSERT INTO items VALUES (1, '', 1) ON CONFLICT (id, size) DO NOTHING", "0A000"),
])
def test_a_failed_transaction_leaves_nothing(connection, statements, expected):
    transaction = f"BEGIN; INSERT INTO versions VALUES (1); {statements}; COMMIT"
    assert get_sqlstate(connection, transaction) == expected
    connection.execute("ROLLBACK")
    assert connection.execute("SELECT count(*), sum(size) FROM items").fetchall() == [(9, 45)]
    assert connection.execute("SELECT * FROM versions").fetchall() == []
    assert get_sqlstate(connection, "INSERT INTO items VALUES (10)") == "23502"
    assert get_sqlstate(connection, "SELECT * FROM t") == "42P01"


def test_altered_sequences_match_postgresql(empty_cluster, postgres_url):
    script = """
        CREATE SEQUENCE s AS int; NEXT; NEXT; NEXT;
        BEGIN; ALTER SEQUENCE s AS bigint; SELECT setval('s', 3e9::bigint); NEXT; ROLLBACK; NEXT;
        BEGIN; ALTER SEQUENCE s MAXVALUE 10; SELECT setval('s', 11); COMMIT; NEXT;
        BEGIN; ALTER SEQUENCE s START 2; SELECT setval('s', 1); ROLLBACK; NEXT;
        ALTER SEQUENCE s MINVALUE 100 START 100; ALTER SEQUENCE s MAXVALUE 2; NEXT;
        BEGIN; ALTER SEQUENCE s AS bigint; SELECT setval('s', 3e9::bigint); NEXT; COMMIT; NEXT;
        BEGIN; ALTER SEQUENCE s RESTART; SAVEPOINT p; NEXT; ROLLBACK TO p; NEXT;
        ALTER SEQUENCE s INCREMENT 10; NEXT; ROLLBACK TO p; NEXT; COMMIT; NEXT;
        BEGIN; DROP SEQUENCE s; CREATE SEQUENCE s; ALTER SEQUENCE s START 50; COMMIT; NEXT;
        BEGIN; DROP SEQUENCE s; CREATE SEQUENCE s; SAVEPOINT p; NEXT; ROLLBACK TO p; COMMIT; NEXT;
    """
    compare_script(empty_cluster, postgres_url,
                   script.replace("; ", ";\n").replace("NEXT", "SELECT nextval('s')"))


@pytest.mark.parametrize("value, sqlstate, next_value", [(1, "40001", 3), (100, None, 101)])
def test_a_private_setval_repeats_no_concurrent_value(empty_cluster, connection, value, sqlstate,
                                                      next_value):
    connection.execute("CREATE SEQUENCE s AS int")
    connection.execute(f"BEGIN; ALTER SEQUENCE s AS bigint; SELECT setval('s', {value})")
    empty_cluster.query("SELECT nextval('s'), nextval('s')")
    assert get_sqlstate(connection, "COMMIT") == sqlstate
    assert connection.execute("SELECT nextval('s')").fetchall() == [(next_value,)]


def test_a_new_index_is_not_computed_for_rows_that_it_has_changed(connection):
    connection.execute("DELETE FROM items WHERE size = 1; CREATE INDEX ON items ((8 / (size - 1)))")
    assert get_sqlstate(connection, "UPDATE items SET size = 1") == "22012"


def test_only_a_table_that_is_changed_and_then_used_is_locked(empty_cluster, connection):
    with empty_cluster.connect(1) as other:
        other.execute("SET lock_timeout = '200ms'")
        connection.execute("BEGIN; ALTER TABLE items ADD a int; INSERT INTO versions VALUES (1)")
        other.execute("UPDATE items SET size = 1")
        connection.execute("CREATE TABLE first (a int); INSERT INTO first VALUES (1)")
        other.execute("CREATE TABLE second (a text)")
        connection.execute("UPDATE items SET a = size")
        assert get_sqlstate(other, "SELECT * FROM items") == "55P03"
        connection.execute("COMMIT")
        assert other.execute("SELECT sum(a) FROM items JOIN first USING (a)").fetchall() == [(9,)]
        assert other.execute("SELECT * FROM second").fetchall() == []


def test_no_cascade_passes_a_foreign_key_whose_drop_is_rolled_back(empty_cluster, connection):
    run_script(connection, """
        CREATE TABLE zones (id int PRIMARY KEY);
        SELECT create_reference_table('zones');
        CREATE TABLE routes (id int PRIMARY KEY REFERENCES zones ON DELETE CASCADE);
        CREATE TABLE stops (id int CONSTRAINT route REFERENCES routes);
        INSERT INTO zones VALUES (1); INSERT INTO routes VALUES (1); INSERT INTO stops VALUES (1);
        BEGIN; ALTER TABLE stops DROP CONSTRAINT route, ADD a int; SELECT * FROM stops;
    """)
    assert empty_cluster.query("SELECT * FROM kintsugi.locks")
    with empty_cluster.connect(1) as other:
        deletion = "DELETE FROM zones"
        assert get_sqlstate(other, f"SET LOCAL lock_timeout = '200ms'; {deletion}") == "55P03"
        connection.execute("ROLLBACK")
        assert get_sqlstate(other, deletion) == "23503"


def test_copy_fills_a_new_table(connection):
    connection.execute("BEGIN; CREATE TABLE t (id serial, a int); "
                       "SELECT create_distributed_table('t', 'id', colocate_with => 'none')")
    with connection.cursor().copy("COPY t (a) FROM STDIN") as copy:
        copy.write("1\n" * 100_000)
    connection.execute("ALTER TABLE t ADD b int DEFAULT 2; UPDATE t SET a = a + b WHERE id <= 10; "
                       "ALTER TABLE t ADD PRIMARY KEY (id); COMMIT; INSERT INTO t (a) VALUES (0)")
    assert connection.execute("SELECT sum(a), max(id) FROM t").fetchall() == [(100_020, 100_001)]


def test_writes_that_wait_for_its_row_locks_do_not_block_its_commit(empty_cluster, connection):
    connection.execute("BEGIN; UPDATE items SET size = 100 WHERE id = 1")
    with ThreadPoolExecutor(3) as pool:
        writes = [pool.submit(empty_cluster.query, "UPDATE items SET size = size + 1 WHERE id = 1",
                              coordinator=index) for index in range(3)]
        time.sleep(0.3)
        connection.execute("ALTER TABLE items ADD a int; COMMIT")
        for write in writes:
            write.result()
    assert connection.execute("SELECT size, a FROM items WHERE id = 1").fetchall() == [(103, None)]


@pytest.mark.parametrize("action, probe, is_committed", [
    ("kill", "schema.tables_staged", False),
    ("kill", "schema.validated", False),
    ("pause", "schema.commit_announced", False),
    ("kill", "coordinator.two_phase_commit_prepared", False),
    ("kill", "coordinator.two_phase_commit_decided", True),
    ("pause", "schema.commit_decided", True),
])
def test_it_is_atomic_when_its_coordinator_fails(start_cluster, action, probe, is_committed):
    cluster = start_cluster(workers=3, default_shard_count=4)
    with cluster.connect() as connection:
        run_script(connection, ITEMS + "CREATE TABLE notes (id int);\n"
                                       "SELECT create_reference_table('notes')")
    cluster.kill("coordinator-3")
    cluster.start_node("coordinator-3", fault=f"{action}:{probe}")
    migration = """
        BEGIN; INSERT INTO versions VALUES (1); INSERT INTO notes VALUES (1);
        ALTER TABLE items ADD a int; UPDATE items SET a = 1, size = 1;
        ALTER TABLE items ALTER a SET NOT NULL; COMMIT"""
    with ThreadPoolExecutor(1) as pool, cluster.connect("coordinator-3") as connection:
        outcome = pool.submit(get_sqlstate, connection, migration)
        try:
            wait_until(lambda: not cluster.query_value(
                "SELECT is_up FROM kintsugi.nodes WHERE node_name = 'coordinator-3'"))
            rows = cluster.query("SELECT (SELECT count(*) FROM versions), "
                                 "(SELECT count(*) FROM notes), * FROM items WHERE id = 9")
        finally:
            cluster.resume("coordinator-3")
        assert outcome.result(60) in ("connection lost", "08007", None if is_committed else "40001")
    assert rows == [(1, 1, 9, "n9", 1, 1) if is_committed else (0, 0, 9, "n9", 9)]
    cluster.query("ALTER TABLE items ADD b int DEFAULT 2")
    assert cluster.query_value("SELECT sum(b * size) FROM items") == (18 if is_committed else 90)
    cluster.assert_placements_match()


@pytest.mark.parametrize("probe, expected_row", [("schema.commit_announced", (1, "n1", 1)),
                                                 ("schema.commit_decided", (1, "n1", 2, None))])
def test_its_recovery_does_not_wait_for_unrelated_row_locks(start_cluster, probe, expected_row):
    cluster = start_cluster(workers=3, default_shard_count=1)
    with cluster.connect() as connection:
        run_script(connection, ITEMS + "CREATE TABLE notes (id int);\nDISTRIBUTE notes;\n")
    cluster.kill("coordinator-3")
    cluster.start_node("coordinator-3", fault=f"kill:{probe}")
    with ThreadPoolExecutor(1) as pool, cluster.connect() as lock_holder:
        with cluster.connect("coordinator-3") as connection:
            assert get_sqlstate(connection, "BEGIN; UPDATE items SET size = 2 WHERE id = 1; "
                                "ALTER TABLE items ADD a int; COMMIT") == "connection lost"
        lock_holder.execute("BEGIN; INSERT INTO notes VALUES (2)")
        read = pool.submit(cluster.query, "SELECT * FROM items WHERE id = 1")

        def has_read_ended():
            # The statement keeps the transaction from being aborted as idle.
            lock_holder.execute("INSERT INTO notes VALUES (2)")
            return read.done()

        wait_until(has_read_ended, timeout=30)
        lock_holder.execute("COMMIT")
    assert read.result() == [expected_row]
