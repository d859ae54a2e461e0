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


@expect_difference("routine-runs-for-unread-rows")
def test_cursor_with_a_limit_draws_values_only_for_fetched_rows(sides):
    for side in sides:
        side.execute("CREATE SEQUENCE numbers")
        side.execute("BEGIN; DECLARE pending CURSOR FOR SELECT nextval('numbers') "
                     "FROM generate_series(1, 9) LIMIT 5 OFFSET 1; FETCH pending")
    try:
        expect_same_outcome(sides, "SELECT nextval('numbers')")
    finally:
        sides[0].execute("ROLLBACK")


@expect_difference("routine-runs-for-unread-rows")
def test_update_of_no_row_takes_no_advisory_lock(sides):
    for side in sides:
        side.execute("CREATE TABLE jobs (note text)")
        side.execute("BEGIN; UPDATE jobs SET note = (SELECT pg_advisory_xact_lock(1)::text)")
    try:
        expect_same_outcome(sides, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' "
                                   "AND pid = pg_backend_pid()")
    finally:
        sides[0].execute("ROLLBACK")


@expect_difference("constraints-checked-late-in-migrations")
def test_alter_table_with_pending_checks_of_an_update_is_refused(sides):
    for side in sides:
        side.execute("CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children "
                     "(parent_id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);"
                     "INSERT INTO parents VALUES (1); INSERT INTO children VALUES (NULL)")
        side.execute("BEGIN; UPDATE children SET parent_id = 1")
    try:
        expect_same_outcome(sides, "ALTER TABLE children ADD note text")
    finally:
        sides[0].execute("ROLLBACK")
