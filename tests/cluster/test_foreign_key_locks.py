"""LOCK TABLE and SERIALIZABLE take account of the checks and cascades of constraints."""

import pytest

from background_session import open_sessions
from sql_outcomes import distribute_table

KINDS = ["pp", "cc", "rp", "rc", "rr"]  # Of the parent and the child.


def create_tables(cluster, kinds, action=""):
    with cluster.connect() as connection:
        connection.execute(
            "DROP TABLE IF EXISTS children, parents, flags;"
            "CREATE TABLE parents (id int PRIMARY KEY, note text);"
            "CREATE TABLE children (id int, note text); CREATE TABLE flags (id int PRIMARY KEY)")
        for table, kind in zip(["parents", "children"], kinds):
            distribute_table(connection, table, kind, "id")
        connection.execute(f"ALTER TABLE children ADD FOREIGN KEY (id) REFERENCES parents {action}")
        connection.execute("INSERT INTO parents VALUES (1), (2)")
        connection.execute("INSERT INTO children VALUES (1)")


@pytest.mark.parametrize("kinds", KINDS)
@pytest.mark.parametrize("action, lock, write, unrelated_write", [
    ("ON DELETE CASCADE", "LOCK children IN SHARE MODE", "DELETE FROM parents WHERE id = 1",
     "UPDATE parents SET note = 'a'"),
    ("", "LOCK parents IN EXCLUSIVE MODE", "INSERT INTO children VALUES (2)",
     "UPDATE children SET note = 'a'"),
    ("", "LOCK children IN EXCLUSIVE MODE", "DELETE FROM parents WHERE id = 2",
     "INSERT INTO parents VALUES (3)")])
@pytest.mark.parametrize("locks_first", [True, False])
def test_lock_conflicts_with_checks_and_cascades(module_cluster, kinds, action, lock, write,
                                                 unrelated_write, locks_first):
    create_tables(module_cluster, kinds, action)
    with open_sessions(module_cluster, 2) as (holder, waiter):
        holder.execute("BEGIN; " + (lock if locks_first else write))
        if locks_first:
            assert waiter.execute(unrelated_write).startswith(unrelated_write.split()[0])
        outcome = waiter.start_statement(write if locks_first else f"BEGIN; {lock}")
        assert not outcome.done()
        assert holder.execute("COMMIT") == "COMMIT"
        assert outcome.result(20).startswith(write.split()[0] if locks_first else "LOCK")


@pytest.mark.parametrize("kinds, probe, probe_outcome, change", [
    *((kinds, *case) for kinds in ["pp", "cc", "rp", "rc"] for case in [
        ("INSERT INTO children VALUES (5)", "23503", "INSERT INTO parents VALUES (5)"),
        ("INSERT INTO children VALUES (2)", "INSERT 0 1", "DELETE FROM parents WHERE id = 2")]),
    *((kinds, "DELETE FROM parents WHERE id = 1", "23503", "DELETE FROM children")
      for kinds in ["pp", "cc", "rc"])])
@pytest.mark.parametrize("is_changed", [True, False])
def test_undone_check_is_a_serializable_read(module_cluster, kinds, probe, probe_outcome, change,
                                             is_changed):
    create_tables(module_cluster, kinds)
    with open_sessions(module_cluster, 2) as (prober, changer):
        prober.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT probe")
        assert prober.execute(probe) == probe_outcome
        prober.execute("ROLLBACK TO probe")
        if is_changed:
            assert changer.execute(change).startswith(change.split()[0])
        outcome = prober.execute("INSERT INTO flags VALUES (1); COMMIT")
        writes_reference_table = kinds[0] == "r" and "parents" in probe
        assert outcome == ("0A000" if writes_reference_table else
                           "40001" if is_changed else "COMMIT")


@pytest.mark.parametrize("kind", "pc")
@pytest.mark.parametrize("probe, probe_outcome, change, commit_outcome", [
    ("INSERT INTO users VALUES (1, 'new')", "23505", "DELETE FROM users WHERE id = 1", "40001"),
    ("INSERT INTO users VALUES (1, 'new')", "23505", "DELETE FROM users WHERE id = 2", "COMMIT"),
    ("INSERT INTO users VALUES (7, 'a')", "23505", "UPDATE users SET name = name || 'x'", "40001"),
    ("INSERT INTO users VALUES (7, 'c'), (8, 'd')", "INSERT 0 2",
     "INSERT INTO users VALUES (8, 'e')", "40001"),
    ("INSERT INTO users SELECT generate_series(0, 1)", "23505", "DELETE FROM users", "40001"),
    ("INSERT INTO users VALUES (1) ON CONFLICT DO NOTHING", "INSERT 0 0", "DELETE FROM users",
     "40001"),
    ("UPDATE users SET name = 'a' WHERE id = 2", "23505", "DELETE FROM users WHERE id = 1",
     "40001"),
    ("UPDATE users SET note = 'a' WHERE id = 2", "UPDATE 1", "DELETE FROM users WHERE id = 1",
     "COMMIT")])
def test_undone_unique_check_is_a_serializable_read(module_cluster, kind, probe, probe_outcome,
                                                    change, commit_outcome):
    with module_cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS users, flags; CREATE TABLE flags (id int);"
                           "CREATE TABLE users (id int PRIMARY KEY, name text, note text)")
        distribute_table(connection, "users", kind, "id")
        options = "WITH (global = true)" if kind == "c" else ""
        connection.execute(f"CREATE UNIQUE INDEX ON users (name) {options}")
        connection.execute("INSERT INTO users VALUES (1, 'a'), (2, 'b')")
    with open_sessions(module_cluster, 2) as (prober, changer):
        prober.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT probe")
        assert prober.execute(probe) == probe_outcome
        prober.execute("ROLLBACK TO probe")
        assert changer.execute(change).startswith(change.split()[0])
        assert prober.execute("INSERT INTO flags VALUES (1); COMMIT") == commit_outcome


@pytest.mark.parametrize("kinds", ["pp", "cc", "rp", "rc"])
@pytest.mark.parametrize("is_changed", [True, False])
def test_failed_set_constraints_is_a_serializable_read(module_cluster, kinds, is_changed):
    create_tables(module_cluster, kinds, "DEFERRABLE INITIALLY DEFERRED")
    with open_sessions(module_cluster, 2) as (prober, changer):
        prober.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO children VALUES (2);"
                       "INSERT INTO children VALUES (5); SAVEPOINT probe")
        assert prober.execute("SET CONSTRAINTS ALL IMMEDIATE") == "23503"
        prober.execute("ROLLBACK TO probe")
        assert prober.execute("DELETE FROM children WHERE id = 5") == "DELETE 1"
        if is_changed:
            assert changer.execute("INSERT INTO parents VALUES (5)") == "INSERT 0 1"
        assert prober.execute("COMMIT") == ("40001" if is_changed else "COMMIT")
