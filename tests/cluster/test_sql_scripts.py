"""Runs each script of sql_corpus/scripts.sql in one session of Kintsugi and one of PostgreSQL.

A statement succeeds with the same outcome in both, unless its comment says that it fails in both
or that Kintsugi refuses it.
"""

from pathlib import Path

import psycopg
import pytest

from sql_outcomes import distribute_table, get_outcome
from wire_client import SYNC, WireClient, encode_bind, encode_execute, encode_parse, encode_query

SCRIPT_TEXTS = (Path(__file__).parent / "sql_corpus" / "scripts.sql").read_text().split("\n\n")
SCRIPTS = {text.splitlines()[0][3:]: text.splitlines()[1:] for text in SCRIPT_TEXTS}


def create_objects(connection, table_kind):
    for name, in connection.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'"):
        connection.execute(f"DROP TABLE {name}")
    connection.execute("DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s;"
                       "CREATE TABLE t (id bigint PRIMARY KEY, v int, label varchar(30))")
    distribute_table(connection, "t", table_kind, "id")
    connection.execute("INSERT INTO t VALUES (1, 10, 'é'), (2, NULL, 'b'), (3, 30, 'b')")


@pytest.mark.parametrize("table_kind", "pc")
@pytest.mark.parametrize("name", SCRIPTS)
def test_script_gives_the_outcomes_of_postgres(module_cluster, postgres_url, name, table_kind):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        create_objects(kintsugi, table_kind)
        create_objects(postgres, "p")
        differences = []
        for line in SCRIPTS[name]:
            statement, _, comment = line.partition(" -- ")
            expected = b"0A000"
            if comment != "refused":
                expected, message = get_outcome(postgres, statement)
                assert bool(message) == (comment == "fails"), f"{statement} {message}"
            actual, message = get_outcome(kintsugi, statement)
            if actual != expected:
                differences.append(f"{statement}\n expected {expected}\n got {actual} {message}")
        assert not differences, "\n".join(differences)
    module_cluster.assert_placements_match()


def test_parsed_statement_keeps_the_time_zone_of_its_literals(module_cluster):
    statement = encode_parse("SELECT timestamptz '2027-01-01 12:00'", name="read_time")
    for zone, expected in [("Asia/Tokyo", b"03:00:00+00"), ("Europe/Paris", b"11:00:00+00")]:
        with WireClient(module_cluster.url) as client:
            client.log_in(TimeZone=zone)
            client.exchange(statement + SYNC)
            client.exchange(encode_query("SET TIME ZONE 'UTC'"))
            messages = client.exchange(encode_bind(statement="read_time") + encode_execute() + SYNC)
            assert dict(messages)["D"].endswith(expected)


@pytest.mark.parametrize("statement, read_only", [
    ("SET TRANSACTION READ ONLY; SELECT 1 / 0", "on"),
    ("SAVEPOINT inner_work; SET TRANSACTION READ ONLY", "off"),
])
def test_chained_transaction_has_the_outermost_characteristics(module_cluster, statement,
                                                               read_only):
    with module_cluster.connect() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        get_outcome(connection, statement)
        connection.execute("COMMIT AND CHAIN")
        assert connection.execute("SHOW transaction_isolation").fetchone() == ("repeatable read",)
        assert connection.execute("SHOW transaction_read_only").fetchone() == (read_only,)


def test_union_has_at_most_500_queries(module_cluster):
    queries = [f"SELECT abs({index}) + 1" for index in range(501)]
    assert len(module_cluster.query(" UNION ".join(queries[:500]))) == 500
    with pytest.raises(psycopg.errors.StatementTooComplex):
        module_cluster.query(" UNION ".join(queries))
