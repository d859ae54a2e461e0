"""A statement on a transaction's new objects must not reach those of a concurrent commit."""

import pytest

from background_session import open_sessions
from open_bugs import expect_fixed, mark_open_bug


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


@mark_open_bug("migration-uses-foreign-objects", is_strict=True)
def test_new_table_keeps_its_oid(module_cluster):
    with open_sessions(module_cluster, 1) as [session]:
        session.execute("BEGIN; CREATE TABLE mine (id int)")
        [(oid,)] = session.execute("SELECT 'mine'::regclass::oid")
        module_cluster.query("CREATE TABLE theirs (id int)")
        rows = session.execute(f"SELECT relname FROM pg_class WHERE oid = {oid}")
    expect_fixed(rows == [("mine",)], f"the OID names {rows}")
