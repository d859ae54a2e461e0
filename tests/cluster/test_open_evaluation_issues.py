"""Statements that still fail on a row or at a time at which PostgreSQL evaluates nothing."""

import psycopg
import pytest

from open_bugs import expect_fixed, mark_open_bug
from sql_outcomes import distribute_table, get_outcome

SCHEMA = ["CREATE TABLE owners (id int PRIMARY KEY, n int)",
          "CREATE TABLE pets (id int REFERENCES owners DEFERRABLE)"]
ROWS = ("INSERT INTO owners SELECT id, id / 40 FROM generate_series(1, 40) id; "
        "INSERT INTO pets VALUES (1)")


def make_case(name, journal_name, statement):
    return pytest.param(statement, id=name, marks=mark_open_bug(journal_name, is_strict=True))


@pytest.mark.parametrize("statement", [
    make_case("set_call_on_other_shard", "expressions-run-for-skipped-rows",
              "SELECT generate_series(1, 1 / n) FROM owners ORDER BY n DESC LIMIT 1"),
    make_case("volatile_subquery_before_sort", "expressions-run-for-skipped-rows",
              "SELECT (SELECT 1 / n) > random() FROM owners ORDER BY n DESC LIMIT 1"),
    make_case("merge_under_deferrable_key", "rare-statement-differences",
              "MERGE INTO owners USING (VALUES (1), (0)) s (id) ON owners.id = s.id "
              "WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (1)")])
def test_a_statement_has_the_outcome_of_postgres(module_cluster, postgres_url, statement):
    with psycopg.connect(postgres_url, autocommit=True) as reference:
        reference.execute("; ".join([*SCHEMA, ROWS]))
        expected, message = get_outcome(reference, statement)
    assert message == b""
    with module_cluster.connect() as connection:
        for definition in SCHEMA:
            connection.execute(definition)
            distribute_table(connection, definition.split()[2], "c", "id")
        connection.execute(ROWS)
        actual, _ = get_outcome(connection, statement)
        connection.execute("DROP TABLE pets, owners")
    expect_fixed(actual == expected, f"the outcome is {actual}, expected {expected}")
