"""Transactions that change the schema, interleaved with other sessions' changes and writes."""

import pytest

from background_session import open_sessions
from schema_scripts import TABLE_KINDS, drop_all_objects, run_script

ITEMS = """
    CREATE TABLE items (id int PRIMARY KEY, size int);
    DISTRIBUTE items;
    INSERT INTO items VALUES (1, 10), (2, 20);
"""


@pytest.fixture
def sessions(module_cluster):
    with open_sessions(module_cluster, 3) as sessions:
        yield sessions
    drop_all_objects(module_cluster)


def set_up(session, script, kind="distributed"):
    run_script(session.connection, script + "\n", kind)


@pytest.mark.parametrize("kind", TABLE_KINDS)
def test_a_write_waits_for_the_copy_of_a_renamed_table(sessions, kind):
    migration, writer, _ = sessions
    set_up(migration, ITEMS + """
        BEGIN;
        ALTER TABLE items RENAME TO old_items;
        CREATE TABLE items (id int PRIMARY KEY, size int);
        INSERT INTO items SELECT * FROM old_items;""", kind)
    insert = writer.start_statement("INSERT INTO items VALUES (3, 30)")
    assert migration.execute("DROP TABLE old_items; COMMIT") == "COMMIT"
    assert insert.result(20) == "INSERT 0 1"
    assert writer.execute("SELECT id FROM items ORDER BY id") == [(1,), (2,), (3,)]


@pytest.mark.parametrize("change", [
    "ALTER TABLE tags DROP CONSTRAINT item", "DROP TABLE tags", "DROP INDEX by_size",
    "CREATE INDEX ON items (id, size)", "ALTER TABLE items DROP IF EXISTS absent",
    "CREATE TABLE notes (id int REFERENCES items)"])
def test_a_read_locks_a_table_that_postgresql_has_locked(sessions, change):
    migration, writer, _ = sessions
    set_up(migration, ITEMS + f"""
        CREATE INDEX by_size ON items (size);
        CREATE TABLE tags (id int CONSTRAINT item REFERENCES items);
        BEGIN;
        {change};
        SELECT * FROM items;""", "plain")
    assert writer.execute("SET LOCAL lock_timeout = 50; INSERT INTO items VALUES (3)") == "55P03"


def test_a_cascade_waits_for_the_copy_of_a_renamed_table(sessions):
    migration, writer, _ = sessions
    set_up(migration, ITEMS + """
        CREATE TABLE tags (id int REFERENCES items ON DELETE CASCADE);
        DISTRIBUTE tags;
        INSERT INTO tags VALUES (1);
        BEGIN;
        ALTER TABLE tags RENAME TO old_tags;
        SELECT * FROM old_tags;""")
    assert writer.execute("SET LOCAL lock_timeout = 100; DELETE FROM items") == "55P03"


@pytest.mark.parametrize("change", ["COMMENT ON TABLE items IS 'a'",
                                    "GRANT SELECT ON items TO PUBLIC"])
def test_a_read_locks_no_table_whose_rows_keep_their_definition(sessions, change):
    migration, writer, _ = sessions
    set_up(migration, ITEMS + f"BEGIN;\n {change};\n SELECT * FROM items;")
    assert writer.execute("INSERT INTO items VALUES (3, 30)") == "INSERT 0 1"
    assert migration.execute("COMMIT") == "COMMIT"


@pytest.mark.parametrize("last_statement", ["SELECT 1", "SELECT * FROM zones"])
def test_a_new_reference_table_keeps_a_concurrent_insert(sessions, last_statement):
    migration, writer, _ = sessions
    set_up(migration, """
        CREATE TABLE zones (id int);
        BEGIN;
        DISTRIBUTE zones;
        INSERT INTO zones VALUES (1);""", "reference")
    insert = writer.start_statement("INSERT INTO zones VALUES (2)")
    assert migration.execute(f"{last_statement}; COMMIT") == "COMMIT"
    assert insert.result(20) == "INSERT 0 1"
    assert writer.execute("SELECT id FROM zones ORDER BY id") == [(1,), (2,)]


def test_first_reloads_of_a_table_take_turns(sessions):
    first, second, _ = sessions
    set_up(first, "CREATE TABLE rates (id int);\n DISTRIBUTE rates;\n BEGIN;\n TRUNCATE rates;")
    with first.connection.cursor().copy("COPY rates FROM STDIN") as copy:
        copy.write("1\n")
        reload = second.start_statement("TRUNCATE rates; INSERT INTO rates VALUES (2)")
    assert first.execute("COMMIT") == "COMMIT"
    assert reload.result(20) == "INSERT 0 1"
    assert first.execute("SELECT id FROM rates") == [(2,)]


def test_a_waiting_truncate_does_not_empty_a_table_that_was_renamed(sessions):
    migration, loader, _ = sessions
    set_up(migration, ITEMS + """
        CREATE TABLE next_items (id int);
        BEGIN;
        ALTER TABLE items ADD is_archived bool;
        UPDATE items SET is_archived = true;""")
    assert loader.execute("BEGIN; TRUNCATE items") == "TRUNCATE TABLE"
    reload = loader.start_statement("INSERT INTO items (id) VALUES (500); COMMIT")
    assert migration.execute("ALTER TABLE items RENAME TO archive; "
                             "ALTER TABLE next_items RENAME TO items; COMMIT") == "COMMIT"
    assert reload.result(20) == "40001"
    assert migration.execute("SELECT id FROM archive ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize("kind", ["distributed", "reference"])
def test_no_cascade_writes_a_reference_key_that_an_open_transaction_deleted(sessions, kind):
    deleter, updater, _ = sessions
    set_up(deleter, """
        CREATE TABLE audits (id int);
        CREATE TABLE depots (id int PRIMARY KEY);
        SELECT create_reference_table('depots');
        CREATE TABLE parcels (id int, depot_id int, PRIMARY KEY (id, depot_id));
        DISTRIBUTE parcels;
        CREATE TABLE scans (id int, depot_id int REFERENCES depots);
        SELECT create_distributed_table('scans', 'id');
        INSERT INTO depots VALUES (1), (2);
        INSERT INTO parcels VALUES (1, 1);
        ALTER TABLE scans ADD parcel_id int;
        INSERT INTO scans VALUES (1, 1, 1);""", kind)
    key = "id" if kind == "distributed" else "parcel_id"
    set_up(deleter, f"""
        ALTER TABLE scans ADD FOREIGN KEY ({key}, depot_id) REFERENCES parcels ON UPDATE CASCADE;
        BEGIN;
        DELETE FROM depots WHERE id = 2;
        INSERT INTO audits VALUES (1);""")
    update = updater.start_statement("UPDATE parcels SET depot_id = 2 WHERE id = 1")
    assert deleter.execute("COMMIT") == "COMMIT"
    assert update.result(20) == "23503"


def test_a_reference_delete_waits_for_the_conversion_of_a_foreign_key(sessions):
    migration, deleter, writer = sessions
    set_up(migration, """
        CREATE TABLE depots (id int PRIMARY KEY);
        SELECT create_reference_table('depots');
        CREATE TABLE parcels (id int, depot_id int REFERENCES depots);
        DISTRIBUTE parcels;
        INSERT INTO depots VALUES (1), (101);
        INSERT INTO parcels VALUES (1, 1);""")
    # This snapshot's table lock delays the conversion after its validation.
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM parcels")
    conversion = migration.start_statement(
        "ALTER TABLE parcels ALTER depot_id TYPE bigint USING depot_id + 100")
    deletion = deleter.start_statement("DELETE FROM depots WHERE id = 101")
    writer.execute("COMMIT")
    assert (conversion.result(20), deletion.result(20)) in [("ALTER TABLE", "23503"),
                                                            ("23503", "DELETE 1")]


SWAP = "ALTER TABLE items RENAME TO previous_items; ALTER TABLE next_items RENAME TO items"


@pytest.mark.parametrize("statement, concurrent_change", [
    ("DROP TABLE items", SWAP),
    ("TRUNCATE items", SWAP),
    ("GRANT SELECT ON items TO PUBLIC", SWAP),
    ("ALTER TABLE items DROP size", SWAP),
    ("ALTER TABLE items ALTER size TYPE int USING 0", SWAP),
    ("DROP TABLE IF EXISTS imports", "CREATE TABLE imports (id int)"),
    ("DROP TABLE IF EXISTS items", "DROP TABLE items; CREATE TABLE items (id int)"),
    ("DROP TABLE IF EXISTS items", "DROP TABLE items"),
    ("ALTER TABLE items DROP IF EXISTS weight", "ALTER TABLE items RENAME size TO weight"),
    ("GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC", "CREATE TABLE salaries (id int)"),
    ("DROP TABLE items CASCADE", "CREATE VIEW all_items AS TABLE items"),
    ("TRUNCATE items CASCADE", "ALTER TABLE next_items ADD FOREIGN KEY (id) REFERENCES items"),
    ("CREATE VIEW all_items AS SELECT * FROM items", "ALTER TABLE items ADD secret text"),
    ("CREATE SEQUENCE IF NOT EXISTS numbers", "DROP SEQUENCE numbers"),
])
def test_a_replay_with_another_effect_fails(sessions, statement, concurrent_change):
    first, second, _ = sessions
    set_up(first, ITEMS + f"""
        CREATE TABLE next_items (id int PRIMARY KEY, size int);
        DISTRIBUTE next_items;
        CREATE SEQUENCE numbers;
        BEGIN;
        {statement};""")
    second.connection.execute(concurrent_change)
    suffix = "ALTER SEQUENCE numbers INCREMENT 2" if "SEQUENCE" in statement else "COMMIT"
    assert first.execute(suffix) == "40001"


@pytest.mark.parametrize("statement, concurrent_change", [
    ("DROP TABLE items", "ALTER TABLE items ADD weight int"),
    ("ALTER TABLE items ADD a int CHECK (a > 0)", "ALTER TABLE items ADD b int CHECK (b > 0)"),
    ("ALTER TABLE items RENAME TO things", "CREATE INDEX ON items (size)"),
    ("CREATE TABLE a (id text); SELECT create_distributed_table('a', 'id')",
     "CREATE TABLE b (id text); SELECT create_distributed_table('b', 'id')"),
    ("CREATE TABLE a (id int); CREATE VIEW v AS SELECT id FROM a; INSERT INTO a VALUES (1)",
     "CREATE VIEW unrelated AS SELECT 1"),
])
def test_a_replay_with_the_same_effect_commits(sessions, statement, concurrent_change):
    first, second, _ = sessions
    set_up(first, ITEMS + f"BEGIN;\n {statement};")
    second.connection.execute(concurrent_change)
    assert first.execute("COMMIT") == "COMMIT"


def test_a_table_keeps_its_rows_when_its_colocation_partner_is_replaced(sessions):
    first, second, _ = sessions
    set_up(first, ITEMS + """
        CREATE TABLE next_items (id int);
        SELECT create_distributed_table('next_items', 'id', shard_count => 2);
        CREATE TABLE events (id int);
        INSERT INTO events SELECT generate_series(1, 10);
        BEGIN;
        SELECT create_distributed_table('events', 'id', colocate_with => 'items');
        SELECT * FROM events;""")
    second.connection.execute(SWAP)
    assert first.execute("COMMIT") == "40001"
    assert second.execute("SELECT count(*) FROM events") == [(10,)]


def test_a_new_role_keeps_its_id(sessions):
    first, second, _ = sessions
    first.connection.execute("BEGIN; CREATE ROLE restricted; SET ROLE restricted")
    second.connection.execute("CREATE ROLE administrator SUPERUSER")
    assert first.execute("COMMIT; SELECT current_user::text") == [("restricted",)]


@pytest.mark.parametrize("rename", ["", "ALTER TABLE items RENAME TO things;"])
def test_a_snapshot_does_not_read_a_copied_table_as_empty(sessions, rename):
    migration, reader, _ = sessions
    set_up(migration, ITEMS)
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    migration.connection.execute("CREATE TABLE events (id int); INSERT INTO events VALUES (1)")
    assert reader.execute("SELECT * FROM events") == []
    migration.connection.execute(
        f"ALTER TABLE items DROP CONSTRAINT items_pkey; UPDATE items SET size = 1; {rename}")
    assert reader.execute(f"SELECT * FROM {'things' if rename else 'items'}") == "40001"


@pytest.mark.parametrize("change", ["TRUNCATE items",
                                    "ALTER TABLE items ALTER size TYPE int USING size * 100"])
def test_a_snapshot_does_not_read_rows_that_a_later_schema_change_replaced(sessions, change):
    migration, reader, _ = sessions
    set_up(migration, ITEMS + """
        CREATE TABLE tags (id int);
        DISTRIBUTE tags;
        INSERT INTO tags VALUES (1);""")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    migration.connection.execute(change)
    assert reader.execute("SELECT * FROM tags") == [(1,)]
    assert reader.execute("SELECT * FROM items") == "40001"
