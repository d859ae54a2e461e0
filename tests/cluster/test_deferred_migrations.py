"""Shards that put off or skip schema versions answer like those that applied each one."""

import psycopg
import pytest

ROW_IDS = range(1, 201)


@pytest.fixture
def connection(start_cluster):
    with start_cluster(workers=2, racks=2).connect() as connection:
        connection.execute("CREATE TABLE t (id integer PRIMARY KEY, "
                           "value integer CHECK (value >= 0), note text)")
        connection.execute("SELECT create_distributed_table('t', 'id', shard_count => 400)")
        connection.execute("INSERT INTO t SELECT g, 0, 'n' FROM generate_series(1, 200) g")
        yield connection


def get_violation_detail(connection, sql, row_id):
    with pytest.raises(psycopg.IntegrityError) as error:
        connection.execute(sql, [row_id])
    return error.value.diag.message_detail


def test_writes_that_precede_a_shards_migration_get_the_new_default(connection):
    connection.execute("ALTER TABLE t ADD COLUMN weight integer DEFAULT 7")
    for row_id in ROW_IDS:
        connection.execute("UPDATE t SET value = value + 1 WHERE id = %s", [row_id])
    assert connection.execute("SELECT * FROM t ORDER BY id").fetchall() == [
        (row_id, 1, "n", 7) for row_id in ROW_IDS]
    assert connection.execute(
        "SELECT bool_and(is_consistent) FROM kintsugi.verify_placements()").fetchone() == (True,)


def test_an_error_shows_the_row_of_the_current_schema(connection):
    connection.execute("ALTER TABLE t ADD COLUMN weight integer DEFAULT 7, DROP COLUMN note")
    for row_id in ROW_IDS:
        assert get_violation_detail(connection, "UPDATE t SET value = -1 WHERE id = %s",
                                    row_id) == f"Failing row contains ({row_id}, -1, 7)."


def test_a_truncation_beside_an_added_column_takes_effect_at_once(connection):
    with connection.transaction():
        connection.execute("ALTER TABLE t ADD COLUMN weight integer")
        connection.execute("TRUNCATE t")
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (0,)


def test_shards_at_any_version_follow_a_compacted_history(connection):
    for index in range(40):
        connection.execute(f"ALTER TABLE t ADD COLUMN added_{index} integer DEFAULT {index}")
        connection.execute("INSERT INTO t (id, value, note) VALUES (%s, 0, 'n')", [201 + index])
    connection.execute("INSERT INTO t SELECT g, 0, 'n' FROM generate_series(241, 400) g")
    added_values = ", ".join(map(str, range(40)))
    for row_id in range(1, 401):
        assert (get_violation_detail(connection, "UPDATE t SET value = -1 WHERE id = %s", row_id)
                == f"Failing row contains ({row_id}, -1, n, {added_values}).")


def create_child_table(connection):
    connection.execute("ALTER TABLE t ADD UNIQUE (id, value)")
    connection.execute("CREATE TABLE child (id integer, value integer)")
    connection.execute("SELECT create_distributed_table('child', 'id', colocate_with => 't')")
    connection.execute("INSERT INTO child SELECT id, value FROM t")


def test_a_cascade_meets_a_new_constraint_of_its_target(connection):
    create_child_table(connection)
    connection.execute(
        "ALTER TABLE child ADD FOREIGN KEY (id, value) REFERENCES t (id, value) ON UPDATE CASCADE")
    connection.execute("TABLE child")  # Migrates every shard.
    connection.execute("ALTER TABLE child ADD CHECK (value = 0) NOT VALID")
    for row_id in ROW_IDS:
        get_violation_detail(connection, "UPDATE t SET value = 1 WHERE id = %s", row_id)
