"""In a transaction block, the statement that violates a constraint fails, as in PostgreSQL."""

import psycopg
import pytest

from background_session import open_sessions
from schema_scripts import drop_all_objects
from sql_outcomes import distribute_table, get_outcome

ACTIONS = ["", "ON DELETE RESTRICT ON UPDATE CASCADE", "ON DELETE CASCADE ON UPDATE CASCADE",
           "ON DELETE SET NULL ON UPDATE SET NULL", "INITIALLY DEFERRED"]
REMOVALS = ["DELETE FROM rates WHERE id = 4", "DELETE FROM rates WHERE id = 1",
            "UPDATE rates SET id = 100 WHERE id = 2", "UPDATE rates SET id = 5 WHERE id = 3",
            "DELETE FROM rates WHERE id = 5", "DELETE FROM rates WHERE id = 2",
            "DELETE FROM rates WHERE id = 1"]


@pytest.fixture
def sides(module_cluster, postgres_url):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        yield kintsugi, postgres
    drop_all_objects(module_cluster)


def create_tables(sides, kind, action):
    for side in sides:
        side.execute("CREATE TABLE rates (id int PRIMARY KEY);"
                     "CREATE TABLE items (id int PRIMARY KEY, rate_id int CHECK (rate_id < 100),"
                     "                    CHECK (id <> 1 OR rate_id IS NOT NULL));"
                     "CREATE TABLE notes (id int, rate_id int)")
    for table, table_kind in [("rates", "r"), ("items", kind), ("notes", kind)]:
        distribute_table(sides[0], table, table_kind, "id")
    for side in sides:
        side.execute(f"ALTER TABLE items ADD FOREIGN KEY (rate_id) REFERENCES rates {action};"
                     "ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES items,"
                     "  ADD FOREIGN KEY (rate_id) REFERENCES rates ON DELETE CASCADE")
        side.execute("INSERT INTO rates VALUES (1), (2), (3), (4)")
        side.execute("INSERT INTO items VALUES (1, 1), (2, 2), (3, 3);"
                     "INSERT INTO notes VALUES (1, 2)")


def assert_same_outcome(sides, statement):
    actual, expected = (get_outcome(side, statement) for side in sides)
    assert actual[0] == expected[0], (statement, actual, expected)
    return not actual[1]


def run_under_savepoints(sides, statements):
    for statement in statements:
        assert_same_outcome(sides, "SAVEPOINT before")
        if not assert_same_outcome(sides, statement):
            assert_same_outcome(sides, "ROLLBACK TO before")


@pytest.mark.parametrize("first_statement", [
    "SELECT 1", "UPDATE items SET rate_id = 4 WHERE id = 2", "ALTER TABLE items ADD size int"])
@pytest.mark.parametrize("action", ACTIONS)
@pytest.mark.parametrize("kind", "pc")
def test_the_removal_of_a_reference_key_fails_at_its_statement(sides, kind, action,
                                                               first_statement):
    create_tables(sides, kind, action)
    assert_same_outcome(sides, f"BEGIN; {first_statement}")
    run_under_savepoints(sides, REMOVALS)
    for statement in ("COMMIT", "TABLE rates", "TABLE items", "TABLE notes"):
        assert_same_outcome(sides, statement)


def test_a_violation_after_many_cascades_fails_at_its_statement(sides):
    create_tables(sides, "c", "ON UPDATE CASCADE")
    assert_same_outcome(sides, "BEGIN; UPDATE rates SET id = 80 WHERE id = 3")
    run_under_savepoints(sides, ["UPDATE rates SET id = id + 1 WHERE id >= 80"] * 21)
    for statement in ("COMMIT", "TABLE items"):
        assert_same_outcome(sides, statement)


def test_the_check_keeps_no_lock_and_the_commit_repeats_it(sides, module_cluster):
    create_tables(sides, "c", "ON UPDATE CASCADE")
    with open_sessions(module_cluster, 2) as (remover, writer):
        assert remover.execute("BEGIN; UPDATE rates SET id = 5 WHERE id = 3;"
                               "DELETE FROM rates WHERE id = 4") == "DELETE 1"
        assert writer.execute("UPDATE items SET rate_id = 4 WHERE id = 3") == "UPDATE 1"
        assert remover.execute("COMMIT") == "23503"


@pytest.mark.parametrize("moved_table", ["parents", "children"])
@pytest.mark.parametrize("parent_kind, child_kind", ["cc", "rc", "rr"])
def test_a_foreign_key_of_a_moved_table_fails_at_its_statement(sides, parent_kind, child_kind,
                                                               moved_table):
    for side in sides:
        side.execute("CREATE TABLE parents (id bigint PRIMARY KEY, code int, UNIQUE (code, id));"
                     "CREATE TABLE children (id bigint, code int)")
        side.execute("INSERT INTO parents SELECT id, id FROM generate_series(1, 50) id;"
                     "INSERT INTO children SELECT id, id % 50 FROM generate_series(1, 50) id")
    kinds = {"parents": parent_kind, "children": child_kind}
    moved_kind = kinds.pop(moved_table)
    distribute_table(sides[0], *kinds.popitem(), "id")
    assert_same_outcome(sides, "BEGIN")
    distribute_table(sides[0], moved_table, moved_kind, "id")
    run_under_savepoints(sides, [
        f"ALTER TABLE children ADD FOREIGN KEY ({key}) REFERENCES parents ({key})"
        for key in ("id", "code, id")])
    assert_same_outcome(sides, "COMMIT")
