"""Outcomes that are known to differ from PostgreSQL's. Each test is expected to fail."""

import psycopg
import pytest

from open_bugs import expect_fixed, mark_open_bug
from sql_outcomes import get_outcome


def expect_difference(journal_name):
    return mark_open_bug(journal_name, is_strict=True)


@pytest.fixture
def sides(module_cluster, postgres_url):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        yield kintsugi, postgres


def expect_same_outcome(sides, statement):
    actual, expected = (get_outcome(side, statement, is_ordered=True)[0] for side in sides)
    expect_fixed(actual == expected, f"{actual}, where PostgreSQL has {expected}")


@expect_difference("portal-snapshot-at-first-fetch")
def test_locking_cursor_skips_a_row_that_its_transaction_has_deleted(sides):
    for side in sides:
        side.execute("CREATE TABLE jobs (job_id int); INSERT INTO jobs VALUES (1)")
        side.execute("BEGIN; DECLARE pending CURSOR FOR SELECT * FROM jobs FOR UPDATE;"
                     "DELETE FROM jobs")
    try:
        expect_same_outcome(sides, "FETCH pending")
    finally:
        sides[0].execute("ROLLBACK")


@expect_difference("constraints-checked-late-in-migrations")
def test_alter_table_with_pending_checks_of_an_update_is_refused(sides):
    for side in sides:
        side.execute("CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children "
                     "(parent_id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);"
                     "INSERT INTO children VALUES (NULL)")
        side.execute("BEGIN; UPDATE children SET parent_id = 1")
    try:
        expect_same_outcome(sides, "ALTER TABLE children ADD note text")
    finally:
        sides[0].execute("ROLLBACK")


@expect_difference("reference-cascades-run-in-wrong-order")
def test_deferred_key_outlasts_the_cascade_of_one_reference_write(sides):
    for side in sides:
        side.execute("CREATE TABLE depots (id int PRIMARY KEY);"
                     "CREATE TABLE carriers (id int PRIMARY KEY)")
    sides[0].execute("SELECT create_reference_table('depots'), create_reference_table('carriers')")
    for side in sides:
        side.execute("CREATE TABLE routes (id int PRIMARY KEY REFERENCES depots ON DELETE CASCADE);"
                     "CREATE TABLE trips (route_id int REFERENCES routes INITIALLY DEFERRED, "
                     "carrier_id int REFERENCES carriers ON DELETE CASCADE)")
        for rows in ["depots VALUES (1)", "carriers VALUES (1)", "routes VALUES (1)",
                     "trips VALUES (1, 1)"]:
            side.execute(f"INSERT INTO {rows}")
        side.execute("BEGIN; DELETE FROM depots; DELETE FROM carriers")
    expect_same_outcome(sides, "COMMIT")


@expect_difference("catalog-function-differences")
@pytest.mark.parametrize("query", [
    "SELECT count(*) > 0 FROM pg_locks",
    "SELECT pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conname = 'drafts_id_check'"])
def test_catalog_query_has_the_rows_of_postgres(sides, query):
    for side in sides:
        side.execute("CREATE UNLOGGED TABLE IF NOT EXISTS drafts "
                     "(id int NOT NULL CHECK (id * 2 + 1 > 0))")
    expect_same_outcome(sides, query)
