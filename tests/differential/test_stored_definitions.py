"""Stores generated queries as views, and generated calls as defaults. What Kintsugi prints for
them, and so puts in a dump, must mean the same to PostgreSQL as the original text."""

import os
from collections import Counter

import psycopg
import pytest

from calls import load_signatures
from comparison import REFUSAL, compare_statements, execute_statement, generate_statements
from statement import Statement

SEED_COUNT = int(os.environ.get("KINTSUGI_DEFINITION_SEEDS", "5"))


def execute_sql(connection, sql):
    return execute_statement(connection, Statement("query", sql))


def store_view(kintsugi, query, column_count):
    """Returns the outcome of a failed creation, or else of reading the view; and its definition."""
    columns = ", ".join(f"c{index}" for index in range(column_count))
    outcome = execute_sql(kintsugi, f"CREATE VIEW stored ({columns}) AS {query}; TABLE stored")
    if outcome.sqlstate:
        return outcome, None
    return outcome, kintsugi.execute("SELECT pg_get_viewdef('stored')").fetchone()[0]


def store_default(kintsugi, expression):
    """Returns the printed default, or None if `expression` cannot be one."""
    outcome = execute_sql(
        kintsugi, f"CREATE TABLE stored (value text DEFAULT (({expression})::text)); "
        "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'stored'::regclass")
    return outcome.rows[0][0].decode() if outcome.rows else None


def list_comparisons(statement, kintsugi, postgres):
    """Yields the kind of check, the text that was run, and the actual and expected outcomes."""
    expected = execute_sql(postgres, statement.sql)
    if expected.sqlstate or execute_sql(kintsugi, statement.sql).sqlstate:
        return
    with kintsugi.transaction(force_rollback=True):
        outcome, definition = store_view(kintsugi, statement.sql, len(expected.columns))
    if outcome.sqlstate != REFUSAL:
        yield "view", statement.sql, outcome, expected
    if definition:
        yield "definition", definition, execute_sql(postgres, definition), expected
    expression = statement.sql.removeprefix("SELECT ")
    with kintsugi.transaction(force_rollback=True):
        default = store_default(kintsugi, expression)
    if default:
        yield ("default", default, execute_sql(postgres, f"SELECT {default}"),
               execute_sql(postgres, f"SELECT ({expression})::text"))


@pytest.mark.parametrize("seed", range(1000, 1000 + SEED_COUNT))
def test_printed_definitions_keep_their_meaning(urls, seed):
    counts, differences = Counter(), []
    with psycopg.connect(urls[0], autocommit=True) as kintsugi, \
            psycopg.connect(urls[1], autocommit=True) as postgres:
        postgres.execute("SET jit = off")
        for statement in generate_statements(seed, load_signatures(postgres)):
            is_idle = postgres.info.transaction_status == psycopg.pq.TransactionStatus.IDLE
            if statement.is_kintsugi_only or not statement.sql.startswith("SELECT") or not is_idle:
                differences += compare_statements(seed, [statement], kintsugi, postgres).differences
            elif not statement.parameters:
                for kind, text, actual, expected in list_comparisons(statement, kintsugi, postgres):
                    counts[kind] += 1
                    if (actual.sqlstate, actual.rows) != (expected.sqlstate, expected.rows):
                        differences.append(f"{statement.sql}\n  {kind}: {text}\n  {actual.message} "
                                           f"{actual.rows[:3]}, expected {expected.rows[:3]}")
    print(dict(counts))
    assert counts and not differences, "\n".join(differences[:10])
