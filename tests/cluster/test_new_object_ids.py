"""A statement on a transaction's new objects must not reach those of a concurrent commit."""

import pytest

from background_session import open_sessions


def render_objects(name):
    return (f"CREATE TABLE {name} (id int PRIMARY KEY, value int);"
            f"SELECT create_reference_table('{name}'); CREATE SEQUENCE {name}_ids")


@pytest.mark.parametrize("statement, expected_outcome", [
    ("DELETE FROM mine WHERE id = (SELECT wait_for_commit())", "DELETE 0"),
    ("INSERT INTO mine VALUES (2, wait_for_commit())", "INSERT 0 1"),
    ("SELECT * FROM mine WHERE id = (SELECT 1 FROM pg_sleep(1.5))", []),
    ("SELECT setval('mine_ids', wait_for_commit())", [(1,)])])
def test_running_statement_keeps_its_objects(start_cluster, statement, expected_outcome):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    cluster.query("CREATE FUNCTION wait_for_commit() RETURNS int LANGUAGE plpgsql AS "
                  "'BEGIN PERFORM pg_sleep(1.5); PERFORM 1; RETURN 1; END'")
    with open_sessions(cluster, 1) as [session]:
        session.execute("BEGIN;" + render_objects("mine"))
        outcome = session.start_statement(statement)
        cluster.query(render_objects("theirs") + "; INSERT INTO theirs VALUES (1, 77);"
                      "SELECT setval('theirs_ids', 90)")
        assert (outcome.result(60), session.execute("COMMIT")) == (expected_outcome, "COMMIT")
    assert cluster.query("SELECT *, nextval('theirs_ids') FROM theirs") == [(1, 77, 91)]


@pytest.mark.parametrize("definition, query", [
    ("TABLE mine (id int)", "SELECT 'mine'::regclass::oid"),
    ("TABLE mine (id int)", "SELECT to_regclass('mine')::oid"),
    ("TABLE mine (id int)", "SELECT oid FROM pg_class WHERE relname = 'mine'"),
    ("TYPE mine AS ENUM ('a')", "SELECT 'mine'::regtype::oid")])
def test_new_object_keeps_the_oid_that_was_read(module_cluster, definition, query):
    with open_sessions(module_cluster, 1) as [session]:
        session.execute(f"BEGIN; CREATE {definition}")
        [row] = session.execute(query)
        module_cluster.query("DROP TABLE IF EXISTS theirs; CREATE TABLE theirs (id int)")
        assert session.execute(query) == [row]
        assert session.execute("COMMIT") == "COMMIT"
        rows = session.execute(query)
        session.execute(f"DROP {definition.split()[0]} mine")
    assert rows == [row]
