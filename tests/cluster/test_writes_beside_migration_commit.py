"""A migration's commit interrupts the writes that wait for row locks in its tables."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from background_session import open_sessions
from harness import wait_until

SCHEMA = """
    DROP TABLE IF EXISTS accounts, notes, unrelated;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    SELECT create_distributed_table('accounts', 'id', shard_count => 3);
    CREATE TABLE notes (id int PRIMARY KEY);
    SELECT create_distributed_table('notes', 'id', colocate_with => 'accounts');
    INSERT INTO accounts SELECT generate_series(1, 20), 0"""
TRIGGER = """
    CREATE OR REPLACE FUNCTION add_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF current_setting('application_name') = 'writer' THEN
            INSERT INTO notes VALUES (nextval('note_ids'));
        END IF;
        RETURN NEW;
    END $$;
    CREATE SEQUENCE IF NOT EXISTS note_ids;
    CREATE TRIGGER audit {} EXECUTE FUNCTION add_note()"""


def count_lock_waits(cluster):
    return cluster.query_value(
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")


def run_update_beside_commit(cluster, earlier_statement, condition, timeout_s=0.5, notices=None):
    """Returns the outcome of an UPDATE that is waiting when a migration commits. That holds row 15.
    Row 6 is released once the UPDATE has ended, or after timeout_s. Its notices' messages are
    appended to the list `notices`."""
    with open_sessions(cluster, 3) as [holder, writer, migration]:
        assert holder.execute("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 6") == "UPDATE 1"
        migration.execute("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 15")
        writer.execute(f"SET application_name = writer; BEGIN; {earlier_statement}")
        if notices is not None:
            writer.connection.add_notice_handler(
                lambda notice: notices.append(notice.message_primary))
        update = writer.start_statement(
            f"UPDATE accounts SET balance = balance + 1 WHERE {condition}")
        wait_until(lambda: count_lock_waits(cluster) == 1, description="the wait of the UPDATE")
        migration.execute("CREATE TABLE unrelated (id int)")
        commit = migration.start_statement("COMMIT")
        wait_until(lambda: update.done() or count_lock_waits(cluster) == 2,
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


@pytest.mark.parametrize("condition, row_count", [("id = 15", 1), ("id IN (12, 13, 14, 15)", 4)])
@pytest.mark.parametrize("timing", [
    "BEFORE UPDATE ON accounts", "AFTER UPDATE ON accounts",
    "BEFORE UPDATE ON accounts FOR EACH ROW WHEN (OLD.id = 15)"])
def test_write_with_a_trigger_is_applied_once(module_cluster, timing, condition, row_count):
    module_cluster.query(SCHEMA)
    module_cluster.query(TRIGGER.format(timing))
    outcome = run_update_beside_commit(module_cluster, "INSERT INTO notes VALUES (0)", condition)
    assert outcome == f"UPDATE {row_count}"
    assert module_cluster.query("SELECT sum(balance), (SELECT count(*) FROM notes) FROM accounts"
                                ) == [(row_count, 2)]


@pytest.mark.parametrize("condition, row_count", [("id = 15", 1), ("id IN (12, 13, 14, 15)", 4)])
@pytest.mark.parametrize("body, expected_notices", [
    ("RAISE NOTICE 'a'; RAISE WARNING 'b'; RAISE NOTICE 'a'", ["a", "b", "a"]),
    ("BEGIN RAISE 'caught'; EXCEPTION WHEN OTHERS THEN END", []),
    ("PERFORM pg_advisory_xact_lock(1), pg_sleep(0.01)", [])])
def test_write_with_repeatable_effects_is_applied_once(module_cluster, body, expected_notices,
                                                       condition, row_count):
    module_cluster.query(SCHEMA)
    module_cluster.query(f"""
        CREATE OR REPLACE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF current_setting('application_name') = 'writer' THEN {body}; END IF;
            RETURN NULL;
        END $$;
        CREATE TRIGGER announce BEFORE UPDATE ON accounts EXECUTE FUNCTION announce()""")
    notices = []
    outcome = run_update_beside_commit(module_cluster, "", condition, notices=notices)
    assert (outcome, notices) == (f"UPDATE {row_count}", expected_notices)
    assert module_cluster.query_value("SELECT sum(balance) FROM accounts") == row_count


def copy_accounts(connection):
    with connection.cursor().copy("COPY accounts (id, code) FROM STDIN") as copy:
        for key in range(21, 41):
            copy.write_row([key, key])


def insert_accounts(connection):
    connection.execute("INSERT INTO accounts (id, code) SELECT n, n FROM generate_series(21, 40) n")


@pytest.mark.parametrize("is_in_block", [False, True])
@pytest.mark.parametrize("write, has_index, held_row", [
    (copy_accounts, False, (30, 30)), (copy_accounts, True, (30, 50)),
    (copy_accounts, True, (50, 30)), (insert_accounts, True, (30, 50)),
    (insert_accounts, True, (50, 30))])
def test_insert_of_a_key_that_the_migration_has_removed(module_cluster, write, has_index, held_row,
                                                        is_in_block):
    module_cluster.query(SCHEMA)
    module_cluster.query("ALTER TABLE accounts ADD code int")
    if has_index:
        module_cluster.query("CREATE UNIQUE INDEX ON accounts (code)")
    module_cluster.query(f"INSERT INTO accounts (id, code) VALUES {held_row}")
    with ThreadPoolExecutor(1) as pool, module_cluster.connect() as writer, \
            open_sessions(module_cluster, 1) as [migration]:
        migration.execute(f"BEGIN; DELETE FROM accounts WHERE id = {held_row[0]}")
        if is_in_block:
            writer.execute("BEGIN; INSERT INTO notes VALUES (0)")
        insert = pool.submit(write, writer)
        wait_until(lambda: count_lock_waits(module_cluster) == 1, description="the insert's wait")
        assert migration.execute("CREATE TABLE unrelated (id int); COMMIT") == "COMMIT"
        insert.result(30)
        writer.execute("COMMIT")
    assert module_cluster.query("SELECT count(code), (SELECT count(*) FROM notes), "
                                "(SELECT id FROM accounts WHERE code = 30) FROM accounts"
                                ) == [(20, int(is_in_block), 30)]
