"""A migration's commit interrupts the writes that wait for row locks in its tables."""

from concurrent.futures import wait

import pytest

from background_session import open_sessions
from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug

SCHEMA = """
    DROP TABLE IF EXISTS accounts, notes, unrelated;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    SELECT create_distributed_table('accounts', 'id', shard_count => 3);
    CREATE TABLE notes (id int PRIMARY KEY);
    SELECT create_distributed_table('notes', 'id', colocate_with => 'accounts');
    INSERT INTO accounts SELECT generate_series(1, 20), 0"""
TRIGGER = """
    CREATE OR REPLACE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN RETURN NULL; END';
    CREATE TRIGGER audit AFTER UPDATE ON accounts EXECUTE FUNCTION do_nothing()"""


def run_update_beside_commit(cluster, earlier_statement, condition, timeout_s=0.5):
    """Returns the outcome of an UPDATE that is waiting when a migration commits. That holds row 15.
    Row 6 is released once the UPDATE has ended, or after timeout_s."""
    def count_lock_waits():
        return cluster.query(
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")[0][0]

    with open_sessions(cluster, 3) as [holder, writer, migration]:
        assert holder.execute("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 6") == "UPDATE 1"
        migration.execute("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 15")
        writer.execute(f"BEGIN; {earlier_statement}")
        update = writer.start_statement(
            f"UPDATE accounts SET balance = balance + 1 WHERE {condition}")
        wait_until(lambda: count_lock_waits() == 1, description="the wait of the UPDATE")
        migration.execute("CREATE TABLE unrelated (id int)")
        commit = migration.start_statement("COMMIT")
        wait_until(lambda: update.done() or count_lock_waits() == 2,
                   description="the wait of the COMMIT")
        wait([update], timeout_s)
        holder.execute("COMMIT")
        outcome = update.result(30)
        writer.execute("COMMIT")
        assert commit.result(30) == "COMMIT"
    return outcome


@pytest.mark.parametrize("earlier_statement, condition, row_count, note_count", [
    ("", "id IN (1, 2, 3, 4, 5, 6)", 6, 0),
    ("", "id IN (12, 13, 14, 15)", 4, 0),
    ("", "true", 20, 0),
    ("INSERT INTO notes SELECT generate_series(1, 9)", "id IN (1, 2, 3, 4, 5, 6)", 6, 9),
    ("UPDATE accounts SET balance = 0 WHERE id = 1", "id IN (1, 2, 3, 4, 5, 6)", 6, 0)])
def test_write_of_several_shards_is_applied_once(module_cluster, earlier_statement, condition,
                                                 row_count, note_count):
    module_cluster.query(SCHEMA)
    outcome = run_update_beside_commit(module_cluster, earlier_statement, condition)
    assert outcome == f"UPDATE {row_count}"
    assert module_cluster.query("SELECT sum(balance), max(balance), (SELECT count(*) FROM notes) "
                                "FROM accounts") == [(row_count, 1, note_count)]


@mark_open_bug("migration-commit-fails-waiting-write", is_strict=True)
def test_write_with_a_trigger_succeeds(module_cluster):
    module_cluster.query(SCHEMA)
    module_cluster.query(TRIGGER)
    outcome = run_update_beside_commit(module_cluster, "", "id IN (12, 13, 14, 15)", timeout_s=30)
    expect_fixed(outcome == "UPDATE 4", f"the update gave {outcome}")
