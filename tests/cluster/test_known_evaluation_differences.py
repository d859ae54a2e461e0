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
def test_delete_of_a_referenced_reference_row_fails_at_once(sides):
    for side in sides:
        side.execute("CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates VALUES (1)")
    sides[0].execute("SELECT create_reference_table('rates')")
    for side in sides:
        side.execute("CREATE TABLE prices (id int REFERENCES rates); INSERT INTO prices VALUES (1)")
        side.execute("BEGIN")
    try:
        expect_same_outcome(sides, "DELETE FROM rates")
    finally:
        sides[0].execute("ROLLBACK")
