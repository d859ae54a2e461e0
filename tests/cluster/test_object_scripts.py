"""Runs each script of sql_corpus/objects/ in a new database of Kintsugi and one of PostgreSQL.

Each line is a statement with the same outcome in both, or has one of these comments:
  fails              The same SQLSTATE, message and object names.
  fails differently  The same SQLSTATE.
  refused            Kintsugi fails with 0A000, and PostgreSQL does not run it.
  distribute T C     Kintsugi then gives table T the test's kind, with distribution column C.
A line that starts with a backslash is a psql command. The final state must survive pg_dump.
"""

import contextlib
import itertools
import re
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import make_conninfo
from psycopg.pq import DiagnosticField

from dump_tools import normalize_dump, run_pg_dump, run_psql
from sql_outcomes import distribute_table, get_outcome, has_defined_order

SCRIPT_PATHS = sorted((Path(__file__).parent / "sql_corpus" / "objects").glob("*.sql"))
ROLES = "CREATE ROLE script_owner SUPERUSER; CREATE ROLE script_user"
ERROR_FIELDS = [DiagnosticField.SQLSTATE, DiagnosticField.MESSAGE_PRIMARY,
                DiagnosticField.TABLE_NAME]
FIRST_EXTENSION_OID = 10000
database_numbers = itertools.count()


@pytest.fixture(scope="module")
def cluster(module_cluster, postgres):
    module_cluster.query(ROLES)
    url = postgres.create_database()
    run_psql(url, "DROP ROLE IF EXISTS script_owner, script_user;" + ROLES)
    postgres.drop_database(url)
    return module_cluster


def add_owner_role(url):
    return make_conninfo(url, options="-c role=script_owner")


@contextlib.contextmanager
def create_kintsugi_database(cluster):
    name = f"script_{next(database_numbers)}"
    cluster.query(f"CREATE DATABASE {name}")
    yield add_owner_role(make_conninfo(cluster.url, dbname=name))
    cluster.assert_placements_match()
    cluster.query(f"DROP DATABASE {name}")


def describe_error(connection, statement):
    result = connection.pgconn.exec_(statement.encode())
    fields = [result.error_field(field) for field in ERROR_FIELDS]
    if fields[-1] is not None:
        fields += [result.error_field(DiagnosticField.SCHEMA_NAME),
                   result.error_field(DiagnosticField.MESSAGE_DETAIL)]
    return fields


def describe_result(connection, statement):
    """Returns get_outcome, with names for the types whose OIDs differ between servers."""
    outcome, message = get_outcome(connection, statement, has_defined_order(statement))
    if message:
        return message
    tag, columns, rows = outcome
    for index, (name, oid, modifier) in enumerate(columns):
        if oid >= FIRST_EXTENSION_OID:
            columns[index] = name, get_outcome(connection, f"SELECT {oid}::regtype"), modifier
    return tag, columns, rows


def run_line(line, kintsugi, postgres, table_kind):
    """Returns the actual and the expected outcome."""
    statement, _, comment = line.partition(" -- ")
    if comment == "refused":
        return describe_error(kintsugi, statement)[0], b"0A000"
    if comment.startswith("fails"):
        actual, expected = (describe_error(server, statement) for server in (kintsugi, postgres))
        assert expected[0] is not None, line
        return (actual, expected) if comment == "fails" else (actual[0], expected[0])
    actual, expected = (describe_result(server, statement) for server in (kintsugi, postgres))
    assert not isinstance(expected, bytes), f"{line} {expected}"
    if comment and actual == expected:
        _, table, column = comment.split()
        distribute_table(kintsugi, table, table_kind, column)
    return actual, expected


def describe_dump(postgres, url):
    """Loads the dump of `url` into PostgreSQL, which normalizes its text, and dumps it again."""
    restored_url = postgres.create_database()
    run_psql(restored_url, run_pg_dump(url))
    dump = run_pg_dump(restored_url)
    postgres.drop_database(restored_url)
    return normalize_dump(re.sub(r"ALTER .* SET \(n_distinct=0\);\n", "", dump))


@pytest.mark.parametrize("table_kind", "pcr")
@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_script_and_its_dump_match_postgres(cluster, postgres, postgres_url, path, table_kind):
    postgres_url = add_owner_role(postgres_url)
    with create_kintsugi_database(cluster) as url:
        differences = []
        with psycopg.connect(url, autocommit=True) as kintsugi, \
                psycopg.connect(postgres_url, autocommit=True) as control:
            for line in filter(None, path.read_text().splitlines()):
                if line.startswith("\\"):
                    actual, expected = run_psql(url, line), run_psql(postgres_url, line)
                else:
                    actual, expected = run_line(line, kintsugi, control, table_kind)
                if actual != expected:
                    differences.append(f"{line}\n expected {expected!r}\n got      {actual!r}")
        assert not differences, "\n".join(differences)
        with create_kintsugi_database(cluster) as restored_url:
            run_psql(restored_url, run_pg_dump(url))
            assert describe_dump(postgres, restored_url) == describe_dump(postgres, postgres_url)
    if table_kind == "p":
        with create_kintsugi_database(cluster) as restored_url:
            run_psql(restored_url, run_pg_dump(postgres_url))
            assert describe_dump(postgres, restored_url) == describe_dump(postgres, postgres_url)


def test_each_database_has_its_own_default_colocation_groups(cluster):
    script = """CREATE TABLE {0} (id int); SELECT FROM create_distributed_table('{0}', 'id');
                SELECT get_shard_id_for_distribution_column('{0}', 1)"""
    with create_kintsugi_database(cluster) as first, create_kintsugi_database(cluster) as second:
        shard_ids = [run_psql(url, script.format(name))
                     for url, name in [(first, "a"), (second, "b"), (first, "c"), (second, "d")]]
    assert shard_ids[0] == shard_ids[2] != shard_ids[1] == shard_ids[3]
