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


@expect_difference("constraints-checked-late-in-migrations")
def test_alter_table_with_pending_checks_of_a_repeated_update_is_refused(sides):
    for side in sides:
        side.execute("CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children "
                     "(parent_id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);"
                     "INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1)")
        side.execute("BEGIN" + "; UPDATE children SET parent_id = 1" * 2)
    try:
        expect_same_outcome(sides, "ALTER TABLE children ADD note text")
    finally:
        sides[0].execute("ROLLBACK")
