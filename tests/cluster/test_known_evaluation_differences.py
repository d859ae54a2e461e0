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
def test_alter_table_after_a_repeated_update_of_many_rows_is_refused(sides):
    for side in sides:
        side.execute("CREATE TABLE parents (id int PRIMARY KEY);"
                     "CREATE TABLE children (id int, position int, amount int)")
    # Each shard reports its share of the rows that a transaction tracks.
    sides[0].execute("SELECT create_distributed_table('parents', 'id', shard_count => 100),"
                     "create_distributed_table('children', 'id', colocate_with => 'parents')")
    for side in sides:
        side.execute("ALTER TABLE children ADD FOREIGN KEY (id) REFERENCES parents "
                     "INITIALLY DEFERRED")
        side.execute("INSERT INTO parents VALUES (1);"
                     "INSERT INTO children SELECT 1, generate_series(1, 3000)")
        side.execute("BEGIN; UPDATE children SET amount = 1 WHERE id = 1;"
                     "UPDATE children SET amount = 2 WHERE id = 1 AND position = 3000")
    try:
        expect_same_outcome(sides, "ALTER TABLE children ADD note text")
    finally:
        sides[0].execute("ROLLBACK")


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


@expect_difference("sequence-state-after-error-or-alter")
def test_any_alter_sequence_discards_the_cached_values(sides):
    for side in sides:
        side.execute("CREATE SEQUENCE cached CACHE 10")
        side.execute("SELECT nextval('cached')")
        side.execute("ALTER SEQUENCE cached NO CYCLE")
    expect_same_outcome(sides, "SELECT nextval('cached')")


@expect_difference("sequence-state-after-error-or-alter")
def test_currval_has_the_last_value_of_a_failed_statement(sides):
    for side in sides:
        side.execute("CREATE SEQUENCE bounded MAXVALUE 3")
        with pytest.raises(psycopg.errors.SequenceGeneratorLimitExceeded):
            side.execute("SELECT nextval('bounded') FROM generate_series(1, 5)")
    expect_same_outcome(sides, "SELECT currval('bounded')")
