"""A short differential run against PostgreSQL. run_differential does long ones."""

import re
from pathlib import Path

import psycopg
import pytest

from comparison import compare_statements, execute_statement, run_seed
from statement import Statement
from tables import distribute_table

# A regression that refuses what it used to answer must not pass as "no difference".
MAX_REFUSED_SHARE = 0.15


@pytest.mark.parametrize("suite, seed", [
    pytest.param(suite, seed, marks=[pytest.mark.sanitizers] if seed < sanitized_count else [])
    for suite, seed_count, sanitized_count in [
        ("general", 40, 5), ("evaluation", 12, 2), ("features", 6, 3), ("splits", 8, 0),
        ("grouping", 3, 1), ("merge", 3, 1), ("skipping", 8, 1)]
    for seed in range(seed_count)])
def test_outcomes_equal_those_of_postgres(urls, suite, seed):
    report = run_seed(seed, *urls, suite)
    print(report.format_summary())
    assert not report.differences, "\n".join(report.differences[:10])
    assert report.refused_counts.total() < MAX_REFUSED_SHARE * report.statement_counts.total()


# Reduced from differences that long runs found. Table t has the rows 1, 2 and 3.
REGRESSIONS = [
    "SELECT a.k, b.s FROM t a LEFT JOIN (SELECT k, (SELECT max(k) FROM t) s FROM t) b "
    "ON a.k = b.k AND a.k <> 2",
    "SELECT (SELECT a.k FROM t ORDER BY 1 LIMIT 1), (SELECT count(*) FROM t GROUP BY a.k) FROM t a",
    "SELECT max(k) FILTER (WHERE k <> 2) OVER (ORDER BY k ROWS 1 PRECEDING) FROM t",
    "SELECT NULLIF(date '2024-01-01' + k, timestamptz '2024-01-03') FROM t",
    "SELECT '294277-01-01'::timestamptz",
    "SELECT count(DISTINCT k), max(DISTINCT v) FROM d",
]


def test_earlier_differences_are_gone(urls):
    setup = ["SET TIME ZONE 'Asia/Tokyo'", "CREATE TABLE t (k integer)",
             "INSERT INTO t VALUES (1), (2), (3)", "CREATE TABLE d (k integer, v integer)",
             "SELECT create_distributed_table('d', 'k')", "INSERT INTO d VALUES (1, 1), (1, 2)"]
    with psycopg.connect(urls[0], autocommit=True) as kintsugi, \
            psycopg.connect(urls[1], autocommit=True) as postgres:
        statements = [Statement("query", sql, is_kintsugi_only="create_distributed" in sql)
                      for sql in setup + REGRESSIONS]
        report = compare_statements(0, statements, kintsugi, postgres)
    assert (report.differences, report.refused_counts.total(), report.error_count) == ([], 0, 0)


BLOCKS = (Path(__file__).parent / "regressions.sql").read_text().split("\n\n")
CASES = {name.removeprefix("-- "): lines for name, *lines in map(str.splitlines, BLOCKS)}


@pytest.mark.parametrize("kind", ["plain", "distributed", "reference"])
@pytest.mark.parametrize("case", CASES)
def test_regression_case_gives_the_outcomes_of_postgres(urls, case, kind):
    """A case is a name in a comment, and one statement per line.

    A statement must succeed, unless a comment after it has its SQLSTATE. The distribution column is
    k, and a table without it is a reference table.
    """
    with psycopg.connect(urls[0], autocommit=True) as kintsugi, \
            psycopg.connect(urls[1], autocommit=True) as postgres:
        for line in CASES[case]:
            sql, _, sqlstate = line.partition(" -- ")
            created = re.match(r"CREATE TABLE (\w+) \((k )?", sql)
            for connection in (kintsugi, postgres) if created else ():
                connection.execute(f"DROP TABLE IF EXISTS {created[1]} CASCADE")
            statement = Statement("query", sql, is_ordered=bool(re.search(r"ORDER BY[^)]*$", sql)))
            expected = execute_statement(postgres, statement)
            assert (expected.sqlstate or "") == sqlstate, f"{sql}: {expected.message}"
            assert execute_statement(kintsugi, statement) == expected, sql
            if created and kind != "plain":
                for call in distribute_table(created[1], kind if created[2] else "reference", "k"):
                    kintsugi.execute(call.sql)


@pytest.mark.parametrize("kintsugi_query, postgres_query", [
    ("SELECT 1.0 AS a", "SELECT 1.00 AS a"),
    ("SELECT 1 AS a", "SELECT 1 AS b"),
    ("SELECT 1 AS a", "SELECT 1::bigint AS a"),
    ("SELECT '' AS a", "SELECT NULL AS a"),
    ("VALUES (1), (1)", "VALUES (1)"),
    ("VALUES (1), (2)", "VALUES (2), (1)"),
    ("SELECT 1 / 0", "SELECT 2147483647 + 1"),
])
def test_comparison_detects_a_different_outcome(urls, kintsugi_query, postgres_query):
    class DivergingStatement(Statement):
        """Kintsugi executes a statement first."""

        queries = iter([kintsugi_query, postgres_query, "diverging statement"])
        sql = property(lambda self: next(self.queries), lambda self, value: None)

    with psycopg.connect(urls[0], autocommit=True) as kintsugi, \
            psycopg.connect(urls[1], autocommit=True) as postgres:
        statement = DivergingStatement("query", "", is_ordered=True)
        assert len(compare_statements(0, [statement], kintsugi, postgres).differences) == 1
