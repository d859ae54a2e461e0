"""Rare statements that differ from PostgreSQL. See the README's known issues."""

import pytest
from psycopg import errors

from background_session import open_sessions
from harness import LONG_TIMEOUTS, wait_until
from limit_checks import MIB
from open_bugs import expect_fixed, mark_open_bug
from schema_scripts import drop_all_objects
from test_writes_beside_migration_commit import SCHEMA, run_update_beside_commit


@pytest.fixture(name="cluster")
def get_empty_cluster(module_cluster):
    yield module_cluster
    drop_all_objects(module_cluster)


@mark_open_bug("not-valid-key-on-second-update", is_strict=True)
def test_update_checks_a_row_that_its_transaction_wrote_before_it_added_the_key(cluster):
    cluster.query("CREATE TABLE parents (id int PRIMARY KEY);"
                  "CREATE TABLE children (id int PRIMARY KEY, n int)")
    with open_sessions(cluster, 1) as [session]:
        assert session.execute(
            "BEGIN; INSERT INTO children VALUES (1, 0);"
            "ALTER TABLE children ADD FOREIGN KEY (id) REFERENCES parents NOT VALID"
        ) == "ALTER TABLE"
        outcome = session.execute("UPDATE children SET n = 1")
        session.execute("ROLLBACK")
    expect_fixed(outcome == "23503", outcome)


@mark_open_bug("match-full-unchecked-on-update", is_strict=True)
def test_deferred_check_skips_a_deleted_row_whose_key_another_row_has(cluster):
    cluster.query("CREATE TABLE parents (id int PRIMARY KEY);"
                  "CREATE TABLE children (id int PRIMARY KEY, parent_id int);"
                  "INSERT INTO children VALUES (1, 7)")
    cluster.query("ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents "
                  "INITIALLY DEFERRED NOT VALID")
    with open_sessions(cluster, 1) as [session]:
        assert session.execute("BEGIN; INSERT INTO children VALUES (2, 7);"
                               "DELETE FROM children WHERE id = 2") == "DELETE 1"
        outcome = session.execute("COMMIT")
    expect_fixed(outcome == "COMMIT", outcome)


@mark_open_bug("table-expressions-ignore-execute", is_strict=True)
def test_index_on_an_emptied_table_needs_no_execute(cluster):
    cluster.query("CREATE ROLE owner_role; CREATE TABLE rates (n int);"
                  "ALTER TABLE rates OWNER TO owner_role;"
                  "CREATE FUNCTION get_key(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n';"
                  "REVOKE EXECUTE ON FUNCTION get_key FROM PUBLIC")
    cluster.query("INSERT INTO rates VALUES (1)")
    cluster.query("DELETE FROM rates")
    cluster.query("VACUUM rates")
    try:
        cluster.query("CREATE INDEX ON rates (get_key(n))")
    except errors.InsufficientPrivilege as error:
        expect_fixed(False, error)


@mark_open_bug("expressions-run-for-skipped-rows", is_strict=True)
def test_inlined_function_is_not_evaluated_beyond_a_sorted_limit(cluster):
    cluster.query("CREATE TABLE divisors (n int); INSERT INTO divisors VALUES (0), (1), (2);"
                  "CREATE FUNCTION divide(n int) RETURNS int STABLE LANGUAGE plpgsql "
                  "AS 'BEGIN RETURN 6 / n; END'")
    try:
        assert cluster.query("SELECT divide(n) FROM divisors ORDER BY n DESC LIMIT 1") == [(3,)]
    except errors.DivisionByZero as error:
        expect_fixed(False, error)


@mark_open_bug("migration-commit-fails-waiting-write")
def test_write_that_has_changed_a_setting_outlasts_a_migration(cluster):
    cluster.query(SCHEMA)
    cluster.query("""
        CREATE FUNCTION set_author() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM set_config('app.author', 'trigger', true); RETURN NULL; END $$;
        CREATE TRIGGER audit BEFORE UPDATE ON accounts EXECUTE FUNCTION set_author()""")
    outcome = run_update_beside_commit(cluster, "", "id IN (12, 13, 14, 15)")
    expect_fixed(outcome == "UPDATE 4", outcome)


@mark_open_bug("overlapping-transactions-starve-schema-change")
def test_grant_does_not_wait_for_an_open_writer(cluster):
    cluster.query(SCHEMA)
    with open_sessions(cluster, 2) as (writer, owner):
        writer.execute("BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1")
        writer.start_statement("SELECT pg_sleep(600)")
        wait_until(lambda: cluster.query(
            "SELECT FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(600)'"))
        outcome = owner.execute("SET lock_timeout = '2s'; GRANT SELECT ON accounts TO PUBLIC")
    expect_fixed(outcome == "GRANT", outcome)


@mark_open_bug("large-upsert-must-fit-in-memory", is_strict=True)
def test_large_upsert_that_reads_its_table_is_sent_in_batches(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, max_statement_memory_bytes=32 * MIB,
                            **LONG_TIMEOUTS)
    cluster.query("CREATE TABLE pages (id int PRIMARY KEY, content text)")
    cluster.query("SELECT create_distributed_table('pages', 'id', shard_count => 1)")
    try:
        cluster.query("INSERT INTO pages SELECT DISTINCT n, repeat('x', 1000) || n "
                      "FROM generate_series(1, 40000) n "
                      "ON CONFLICT (id) DO UPDATE SET content = "
                      "(SELECT content FROM pages other WHERE other.id = excluded.id)")
    except errors.OutOfMemory as error:
        expect_fixed(False, error)
