"""Outcomes that are known to differ from PostgreSQL's. Each test is expected to fail."""

import psycopg
import pytest

from sql_outcomes import distribute_table, get_outcome


def expect_difference(journal_name):
    return pytest.mark.xfail(raises=AssertionError, strict=True,
                             reason=f"journal/bug-{journal_name}.md")


@pytest.fixture
def sides(module_cluster, postgres_url):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        yield kintsugi, postgres


def assert_same_outcome(sides, statement):
    actual, expected = (get_outcome(side, statement, is_ordered=True)[0] for side in sides)
    assert actual == expected


@expect_difference("errors-from-unread-rows")
def test_subquery_of_lag_is_not_evaluated_for_the_last_row(sides):
    assert_same_outcome(sides, "SELECT lag((SELECT 6 / n)) OVER (ORDER BY n DESC) "
                               "FROM generate_series(0, 2) n ORDER BY n")


@expect_difference("returning-order")
def test_upsert_on_an_expression_that_skips_rows_returns_the_input_order(sides):
    for side in sides:
        side.execute("CREATE TABLE marks (group_id int, code text);"
                     "CREATE UNIQUE INDEX ON marks (group_id, lower(code))")
    distribute_table(sides[0], "marks", "c", "group_id")
    for side in sides:
        side.execute("INSERT INTO marks VALUES (1, 'a')")
    assert_same_outcome(sides, "INSERT INTO marks VALUES (1, 'A'), (2, 'b'), (1, 'c') ON CONFLICT "
                               "(group_id, lower(code)) DO UPDATE SET code = 'x' WHERE false "
                               "RETURNING *")


@expect_difference("routine-runs-for-unread-rows")
def test_cursor_takes_only_the_locks_of_the_fetched_rows(sides):
    for side in sides:
        side.execute("BEGIN; DECLARE jobs CURSOR FOR "
                     "SELECT pg_try_advisory_xact_lock(n) FROM generate_series(1, 5) n; FETCH jobs")
    assert_same_outcome(sides, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")


@expect_difference("routine-runs-for-unread-rows")
def test_update_of_no_row_makes_no_call_of_its_subquery(sides):
    for side in sides:
        side.execute("CREATE TABLE jobs (state int); CREATE SEQUENCE counter;"
                     "UPDATE jobs SET state = (SELECT setval('counter', 7))")
    assert_same_outcome(sides, "SELECT nextval('counter')")


@expect_difference("small-value-differences")
def test_group_that_ends_with_an_optional_group_captures_the_longest_text(sides):
    assert_same_outcome(sides, "SELECT regexp_match('aabc', '((ab*a{0,2})?(?:aab?.+)?).*')")
