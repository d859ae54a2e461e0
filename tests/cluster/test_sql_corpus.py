"""Runs the statements of sql_corpus/ on Kintsugi and on PostgreSQL, for several table layouts.

A statement must give PostgreSQL's outcome in every layout, and may be refused only where its
comment says so.
"""

from pathlib import Path

import psycopg
import pytest

from sql_outcomes import distribute_table, get_outcome, has_defined_order

CORPUS_DIRECTORY = Path(__file__).parent / "sql_corpus"
TABLES = ["a", "b", "c", "empty", "u"]
# The kind of each table, as in sql_outcomes.py.
LAYOUTS = ["ppppp", "ccccc", "rrrrr", "ddddd", "rcpcd", "cprdp", "pdcrc"]


def read_statements(file_name):
    """Yields each statement and the tables in its comment.

    It is refused if its one table is a reference table, or if only some of its tables are.
    """
    for line in (CORPUS_DIRECTORY / file_name).read_text().splitlines():
        statement, _, tables = line.partition(" -- refused for reference ")
        yield statement, tables.split()


def create_tables(connection, layout):
    definitions, rows = (CORPUS_DIRECTORY / "schema.sql").read_text().split("-- distribute")
    connection.execute(f"DROP TABLE IF EXISTS {', '.join(TABLES)}")
    connection.execute(definitions)
    for table, kind in zip(TABLES, layout):
        distribute_table(connection, table, kind, "id")
    for statement in rows.split(";\n"):
        connection.execute(statement)


def read_tables(connection):
    return [get_outcome(connection, f"TABLE {table}") for table in TABLES]


@pytest.mark.parametrize("file_name", ["queries.sql", "writes.sql"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_statements_give_the_outcomes_of_postgres(module_cluster, postgres_url, layout, file_name):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        create_tables(kintsugi, layout)
        create_tables(postgres, "")
        differences = []
        for statement, tables in read_statements(file_name):
            actual, message = get_outcome(kintsugi, statement, has_defined_order(statement))
            kinds = {layout[TABLES.index(table)] == "r" for table in tables}
            if kinds == ({True} if len(tables) == 1 else {True, False}):
                expected = b"0A000"
            else:
                expected, _ = get_outcome(postgres, statement, has_defined_order(statement))
            if actual != expected:
                differences.append(f"{statement}\n expected {expected}\n got {actual} {message}")
            if file_name == "writes.sql" and read_tables(kintsugi) != read_tables(postgres):
                differences.append(f"the tables differ after {statement}")
                break
        assert not differences, "\n".join(differences)
    module_cluster.assert_placements_match()


def test_function_with_side_effects_is_refused_in_a_branch(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("CREATE SEQUENCE untouched")
        outcome, _ = get_outcome(connection,
                                 "SELECT CASE WHEN false THEN setval('untouched', 9) END")
        assert outcome == b"0A000"
        assert connection.execute("SELECT nextval('untouched')").fetchone() == (1,)
