"""What PostgreSQL accepts and Kintsugi lacks is refused with 0A000, in the words of SQL."""

import psycopg
import pytest

from sql_outcomes import get_outcome

REFUSED = b"0A000"


@pytest.fixture
def kintsugi(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS depots (id int PRIMARY KEY)")
        yield connection


@pytest.fixture
def reference(postgres_url):
    with psycopg.connect(postgres_url, autocommit=True) as connection:
        connection.execute("CREATE TABLE depots (id int PRIMARY KEY)")
        yield connection


def list_wrong_errors(kintsugi, reference, statements):
    """Returns the statements that succeed on PostgreSQL, and fail without being refused."""
    errors = []
    for statement in statements:
        actual, message = get_outcome(kintsugi, statement)
        if message and actual != REFUSED and not get_outcome(reference, statement)[1]:
            errors.append(f"{statement}: {actual.decode()}")
    return errors


def get_type_names(kintsugi, reference):
    """Maps each supported type to its name, and each polymorphic one to an instance."""
    oids = [oid for oid, in kintsugi.execute("SELECT oid FROM pg_type")]
    names = dict(reference.execute("SELECT oid, quote_ident(typname) FROM pg_type "
                                   "WHERE oid = ANY (%s::oid[]) AND typtype = 'b'", [oids]))
    for oid, name in reference.execute("SELECT oid, typname FROM pg_type WHERE typname ~ '^any' "
                                       "AND typname !~ 'range|enum'"):
        names[oid] = "int[]" if name.endswith("array") and "non" not in name else "int"
    return names


def test_every_function_of_postgres_is_supported_or_refused(kintsugi, reference):
    type_names = get_type_names(kintsugi, reference)
    statements = []
    for name, types in reference.execute(
            "SELECT quote_ident(proname), ARRAY(SELECT unnest(proargtypes)) FROM pg_proc "
            "WHERE pronamespace = 'pg_catalog'::regnamespace"):
        if all(oid in type_names for oid in types):
            arguments = ", ".join(f"NULL::{type_names[oid]}" for oid in types)
            statements.append(f"EXPLAIN SELECT {name}({arguments})")
    assert len(statements) > 1000
    assert list_wrong_errors(kintsugi, reference, statements) == []


def test_every_operator_and_cast_of_postgres_is_supported_or_refused(kintsugi, reference):
    type_names = get_type_names(kintsugi, reference)
    operands = {0: "", **{oid: f"NULL::{name}" for oid, name in type_names.items()}}
    statements = [f"SELECT {operands[left]} {symbol} {operands[right]}" for left, symbol, right
                  in reference.execute("SELECT oprleft, oprname, oprright FROM pg_operator")
                  if left in operands and right in operands]
    statements += [f"SELECT NULL::{source}::{target}"
                   for source in type_names.values() for target in type_names.values()]
    assert list_wrong_errors(kintsugi, reference, statements) == []


def test_every_setting_of_postgres_is_supported_or_refused(kintsugi, reference):
    statements = [f'SHOW "{name}"' for name, in reference.execute("SELECT name FROM pg_settings")]
    assert list_wrong_errors(kintsugi, reference, statements) == []


def test_every_time_zone_abbreviation_is_right_or_refused(kintsugi, reference):
    for name, in reference.execute("SELECT abbrev FROM pg_timezone_abbrevs").fetchall():
        statement = (f"SELECT timestamptz '2012-07-01 12:00 {name}', "
                     f"timestamp '1990-01-01' AT TIME ZONE '{name}'")
        expected, _ = get_outcome(reference, statement)
        assert get_outcome(kintsugi, statement)[0] in (expected, REFUSED)


@pytest.mark.parametrize("statement, construct", [
    ("SELECT NULL::depots", 'row type of table "depots"'),
    ("SELECT 'depots'::regtype", 'row type of table "depots"'),
    ("SELECT to_regtype('public.depots[]')", 'row type of table "depots"'),
    ("CREATE TABLE routes (origin depots)", 'row type of table "depots"'),
    ("SELECT 1::information_schema.cardinal_number", "cardinal_number"),
    ("SELECT attcacheoff FROM pg_attribute", "attcacheoff"),
    ("SELECT macaddr('08:00:2b:01:02:03'::text)", "macaddr"),
    ("SELECT date 'y2027m01d02'", "letter before each field"),
    ("SET lc_numeric = 'C'", "lc_numeric"),
    ("SELECT current_setting('log_lock_waits', true)", "log_lock_waits"),
    ("SET TIME ZONE 'EST5EDT,M3.2.0,M11.1.0'", "POSIX time zone"),
    ("WITH RECURSIVE r(n) AS (SELECT 1 UNION (SELECT n FROM r UNION SELECT 2)) TABLE r",
     "recursive term"),
    ("WITH RECURSIVE r(n) AS (SELECT 1 UNION (WITH w AS (TABLE r) SELECT w.n FROM w, w AS v)) "
     "TABLE r", "recursive term"),
    ("CREATE TABLE routes (id int) PARTITION BY HASH (id)", "PARTITION BY"),
    ("CREATE TABLE routes () INHERITS (depots)", "INHERITS"),
    ("CREATE VIEW routes AS TABLE depots WITH CHECK OPTION", "CHECK OPTION"),
    ("ALTER TABLE depots ENABLE TRIGGER ALL", "ENABLE TRIGGER ALL"),
    ("ALTER TABLE depots FORCE ROW LEVEL SECURITY", "FORCE ROW LEVEL SECURITY"),
    ("CREATE FOREIGN DATA WRAPPER routes", "CREATE FOREIGN DATA WRAPPER"),
    ("CREATE PUBLICATION everything FOR ALL TABLES", "CREATE PUBLICATION"),
    ("DROP PUBLICATION IF EXISTS everything", "publication"),
    ("SELECT pg_create_logical_replication_slot('s', 'pgoutput', true)", "replication_slot"),
    ("SELECT * FROM pg_replication_slots", "pg_replication_slots"),
    ("ALTER TABLE depots REPLICA IDENTITY FULL", "REPLICA IDENTITY"),
    ("LISTEN changes", "LISTEN"),
    ("NOTIFY changes", "NOTIFY"),
    ("SELECT pg_notify('changes', '')", "pg_notify"),
    ("SELECT oid FROM pg_proc WHERE proname = 'lower'", "proname"),
    ("SELECT 1 FROM pg_type t JOIN pg_operator o ON o.oprname = '+'", "oprname"),
])
def test_refusal_names_the_construct(kintsugi, reference, statement, construct):
    assert get_outcome(reference, statement)[1] == b""
    sqlstate, message = get_outcome(kintsugi, statement)
    assert sqlstate == REFUSED
    assert construct in message.decode()


@pytest.mark.parametrize("mode", ["database", "true"])
def test_a_replication_connection_is_refused(module_cluster, mode):
    with pytest.raises(psycopg.OperationalError, match="replication connections are not supported"):
        psycopg.connect(module_cluster.url, replication=mode)


def test_index_takes_no_function_that_depends_on_the_session(kintsugi, reference):
    type_names = get_type_names(kintsugi, reference)
    kintsugi.execute("CREATE TABLE samples (value text)")
    indexed_calls = []
    for name, types in reference.execute(
            "SELECT quote_ident(proname), ARRAY(SELECT unnest(proargtypes)) FROM pg_proc "
            "WHERE provolatile <> 'i' AND pronargs > 0"):
        # 2276 is "any". The text of a floating-point number depends on extra_float_digits.
        names = ["int" if oid == 2276 else type_names.get(oid) for oid in types]
        if all(names):
            instances = {"int": "float8", "int[]": "float8[]"}
            arguments = ", ".join(f"value::{instances.get(item, item)}" for item in names)
            call = f"{name}({arguments})"
            if not get_outcome(kintsugi, f"CREATE INDEX ON samples (({call} IS NULL))")[1]:
                indexed_calls.append(call)
    assert indexed_calls == []
    statement = "CREATE INDEX ON samples ((value || value::float8))"
    assert get_outcome(kintsugi, statement)[1] != b""


def test_a_sequence_that_a_default_names_as_text_keeps_its_name(kintsugi):
    kintsugi.execute("CREATE SEQUENCE labels")
    kintsugi.execute("CREATE TABLE crates (id int DEFAULT nextval('labels'::text))")
    assert kintsugi.execute("INSERT INTO crates DEFAULT VALUES RETURNING id").fetchall() == [(1,)]
    for statement in ["DROP SEQUENCE labels", "ALTER SEQUENCE labels RENAME TO tags"]:
        assert get_outcome(kintsugi, statement)[0] == REFUSED


def test_row_types_and_a_sequences_log_count_are_refused(kintsugi):
    kintsugi.execute("CREATE SEQUENCE counter")
    kintsugi.execute("CREATE VIEW depot_ids AS SELECT id FROM depots")
    assert kintsugi.execute("SELECT last_value, is_called FROM counter").fetchall() == [(1, False)]
    for statement in ["SELECT log_cnt FROM counter", "TABLE counter",
                      "SELECT c.b FROM counter c (a, b) JOIN depots ON true",
                      "SELECT NULL::depots", "PREPARE p (depots) AS SELECT 1",
                      "SELECT 'public.depots[]'::regtype", "SELECT to_regtype('depot_ids')",
                      "ALTER TABLE depots ADD CHECK (NULL::depots IS NULL)",
                      "CREATE TABLE nested (a depots)", "CREATE TABLE nested (a depot_ids)"]:
        assert get_outcome(kintsugi, statement)[0] == REFUSED, statement
