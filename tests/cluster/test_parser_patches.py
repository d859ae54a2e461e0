"""Statements in which libpg_query's grammar differs from PostgreSQL's."""

import psycopg
import pytest
from psycopg.pq import DiagnosticField

VARCHAR_OID = 1043
PARAMETER_STATEMENTS = [
    "SELECT now() - INTERVAL $1 DAY", "SELECT INTERVAL $1", "SELECT INTERVAL (2) $1",
    "SELECT date $1", "SELECT varchar(2) $1", "SELECT pg_catalog.bpchar(2) $1",
    "SELECT (SELECT ARRAY[text $1])", "SELECT extract($1 FROM now())",
    "CREATE ROLE app PASSWORD $1", "ALTER ROLE app ENCRYPTED PASSWORD $1",
    "SET application_name = $1", "SET search_path = public, $1", "SET ROLE $1", "SET SCHEMA $1",
    "SET TIME ZONE $1", "SET SESSION AUTHORIZATION $1", "ALTER ROLE app SET app.tenant = $1",
    "SELECT $1::interval day, CAST($1 AS int), substring($1 FROM 1), trim($1), $1 COLLATE \"C\"",
    "SELECT extract(day FROM $1::interval), timestamp '2020-01-01' AT TIME ZONE 'UTC' IS NULL"]
COMMENTED_STATEMENTS = [
    "SELECT 1 NOT # IN (2), 'a' NOT # LIKE 'b', 1 NOT # BETWEEN 2 AND 3",
    "SELECT 1 ORDER BY 1 NULLS # LAST", "SELECT NULL::timestamp WITH # TIME ZONE",
    "SELECT * FROM generate_series(1, 1) WITH # ORDINALITY", "SELECT U&'!0041' # UESCAPE # '!'",
    "SELECT 'a' #\n 'b'", "SELECT 'a'\n # 'b'", "SELECT E'a' #\n '\\'--'", "SELECT 2 *#-#-3",
    "SELECT '#', $x$#$x$, E'\\'#' AS \"#\"", "SELECT # 1 FROM # FROM", "SELECT # unknown_column",
    "SELECT 1 # /* unterminated", "#"]


@pytest.fixture
def compare(module_cluster, postgres_url):
    def get_outcome(connection, statement, values):
        result = connection.pgconn.exec_params(statement.encode(), values,
                                               [VARCHAR_OID] * len(values))
        return (result.error_field(DiagnosticField.SQLSTATE),
                result.error_field(DiagnosticField.STATEMENT_POSITION),
                [result.get_value(0, index) for index in range(result.nfields)])

    with (module_cluster.connect() as connection,
          psycopg.connect(postgres_url, autocommit=True) as postgres):
        def compare_statement(statement, *values):
            expected = get_outcome(postgres, statement, values)
            assert get_outcome(connection, statement, values) == expected, statement

        yield compare_statement


def test_parameter_cannot_replace_a_constant_of_the_grammar(compare):
    for statement in PARAMETER_STATEMENTS:
        compare(statement, b"90")


@pytest.mark.parametrize("comment", ["-- é's\n", "/* é /* ' */ */"])
def test_comment_is_white_space(compare, comment):
    for statement in COMMENTED_STATEMENTS:
        compare(statement.replace("#", comment))
