"""Helpers for tests that compare statements' outcomes with those of PostgreSQL."""

import re

import psycopg

# By the kind of table: reference, co-located, or distributed in a group of its own. "p" is plain.
DISTRIBUTION_CALLS = {
    "r": "SELECT create_reference_table('{0}')",
    "c": "SELECT create_distributed_table('{0}', '{1}')",
    "d": "SELECT create_distributed_table('{0}', '{1}', colocate_with => 'none', shard_count => 3)",
}


def distribute_table(connection, table, kind, column):
    if kind != "p":
        connection.execute(DISTRIBUTION_CALLS[kind].format(table, column))


def has_defined_order(statement):
    previous = None
    while previous != statement:
        previous, statement = statement, re.sub(r"\([^()]*\)", "", statement)
    is_row_list = statement.startswith("INSERT") and "VALUES" in statement
    return is_row_list or "ORDER BY" in statement


def get_outcome(connection, statement, is_ordered=False):
    """Returns the SQLSTATE or the tag, columns and rows, and then the error message."""
    result = connection.pgconn.exec_(statement.encode())
    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE), result.error_message
    indexes = range(result.nfields)
    columns = [(result.fname(index), result.ftype(index), result.fmod(index)) for index in indexes]
    rows = [[result.get_value(row, index) for index in indexes] for row in range(result.ntuples)]
    if not is_ordered:
        rows.sort(key=repr)
    return (result.command_status, columns, rows), b""
