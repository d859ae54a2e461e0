"""Compares views with PostgreSQL's."""

import psycopg
import pytest

from harness import run_command
from schema_scripts import TABLE_KINDS, compare_script, drop_all_objects, get_sqlstate, run_script
from sql_outcomes import get_outcome

TABLES = """
CREATE TABLE parcels (id integer PRIMARY KEY, label varchar(10), weight numeric(5, 1), spare text);
CREATE TABLE events (id integer, number integer, note text, PRIMARY KEY (id, number));
DISTRIBUTE parcels;
DISTRIBUTE events;
INSERT INTO parcels SELECT i, 'p' || i, i * 1.5 FROM generate_series(1, 8) i;
INSERT INTO events SELECT i % 5 + 5, i, 'e' || i FROM generate_series(1, 12) i;
"""

QUERIES = [
    "SELECT p.id,label FROM public.parcels AS p WHERE weight > 3 -- comment",
    "SELECT*FROM\"events\"WHERE number < 5",
    "TABLE events",
    "SELECT public.events.*, public.events.id AS table FROM ONLY events",
    "SELECT id, note FROM parcels NATURAL JOIN events *",
    "SELECT * FROM (SELECT id, label FROM parcels) p FULL JOIN events USING (id)",
    "SELECT * FROM (SELECT id AS key FROM parcels) p JOIN events e (a, \"B\") ON key = a",
    "SELECT j.* FROM (events JOIN (SELECT id FROM parcels) p USING (id)) j",
    "SELECT p.id, label, count(number) FROM parcels p LEFT JOIN events USING (id) GROUP BY p.id",
    "SELECT label, (SELECT max(note) FROM events WHERE number > weight) FROM parcels",
    "SELECT id FROM parcels p WHERE EXISTS (SELECT * FROM events e WHERE e.id = p.id)",
    "WITH boxes AS (SELECT 1 AS one) SELECT one, weight FROM boxes, parcels",
    "SELECT id AS key FROM parcels UNION SELECT number FROM events ORDER BY key DESC LIMIT 3",
    "SELECT DISTINCT ON (id) id, rank() OVER (ORDER BY number) FROM events ORDER BY id, number",
    "SELECT row_to_json(p)::text FROM (SELECT id, label FROM parcels) p",
    "SELECT note FROM events e WHERE ROW(e.*) IS NOT NULL",
    "(VALUES (1, 'text', NULL, timestamptz'2027-01-01 12:00', interval '-1 2:00' day to minute))",
]
CHANGES = """
ALTER TABLE events ADD COLUMN weight integer DEFAULT 0, ADD COLUMN label text;
ALTER TABLE parcels ADD COLUMN note text, DROP COLUMN spare;
ALTER TABLE parcels RENAME label TO "Title";
ALTER TABLE parcels ADD COLUMN label text;
ALTER TABLE events RENAME id TO parcel_id;
ALTER TABLE parcels RENAME TO boxes;
ALTER TABLE events RENAME TO parcels;
"""

STATEMENTS = """
CREATE VIEW heavy (key) AS SELECT id, weight FROM parcels WHERE weight > 5;
CREATE VIEW notes AS SELECT * FROM heavy JOIN events ON id = key;
CREATE VIEW totals AS SELECT id, label FROM parcels GROUP BY id;
SELECT a.key, b.* FROM heavy a LEFT JOIN heavy b (k) ON k = a.key + 3;
SELECT row_to_json(h)::text FROM heavy h (k);
SELECT key, weight FROM heavy GROUP BY key;
UPDATE events SET note = weight FROM heavy WHERE key = id RETURNING events.*;
INSERT INTO events SELECT key, number + 100 FROM notes;
DELETE FROM parcels WHERE id IN (SELECT max(key) FROM notes);
CREATE VIEW heavy AS SELECT 1;
CREATE TABLE heavy (id integer);
CREATE OR REPLACE VIEW parcels AS SELECT 1;
CREATE VIEW wrong (a, b) AS SELECT 1;
CREATE VIEW wrong AS SELECT * FROM parcels, events;
CREATE VIEW wrong AS SELECT missing FROM parcels;
CREATE VIEW wrong AS SELECT $1;
CREATE VIEW wrong AS WITH d AS (DELETE FROM events RETURNING *) TABLE d;
CREATE VIEW wrong WITH (colour = red) AS SELECT 1;
CREATE OR REPLACE VIEW heavy AS SELECT id, weight FROM parcels;
CREATE OR REPLACE VIEW heavy (key) AS SELECT id FROM parcels;
CREATE OR REPLACE VIEW heavy (key, weight) AS SELECT id, weight + 1 FROM parcels;
CREATE OR REPLACE VIEW heavy (key) AS SELECT id, weight, 'x' AS note FROM parcels WHERE id < 7;
ALTER VIEW heavy RENAME COLUMN key TO id;
ALTER VIEW heavy RENAME COLUMN note TO id;
ALTER VIEW heavy RENAME TO light;
ALTER VIEW parcels RENAME TO other;
ALTER TABLE light RENAME weight TO mass;
TABLE light;
TABLE notes;
COMMENT ON VIEW light IS 'Few';
COMMENT ON COLUMN light.mass IS 'In kg';
COMMENT ON TABLE light IS 'Few';
SELECT obj_description('light'::regclass), col_description('light'::regclass, 2);
TRUNCATE light;
ALTER TABLE parcels ALTER weight TYPE numeric;
ALTER TABLE parcels DROP COLUMN weight;
ALTER TABLE parcels DROP CONSTRAINT parcels_pkey;
DROP TABLE events;
DROP TABLE light;
DROP VIEW events;
DROP VIEW light;
DROP VIEW missing;
DROP VIEW IF EXISTS missing;
BEGIN;
DROP VIEW light, notes;
CREATE VIEW light AS SELECT count(*) FROM events;
TABLE light;
ROLLBACK;
ALTER TABLE parcels DROP CONSTRAINT parcels_pkey CASCADE;
SELECT viewname, viewowner FROM pg_views WHERE schemaname = 'public';
ALTER TABLE parcels DROP COLUMN weight CASCADE;
SELECT viewname FROM pg_views WHERE schemaname = 'public';
"""

PRIVILEGES = """
CREATE ROLE view_owner;
CREATE ROLE view_reader;
CREATE VIEW labels AS SELECT id, label, current_user FROM parcels;
CREATE VIEW nested AS SELECT * FROM labels;
ALTER VIEW labels OWNER TO view_owner;
GRANT SELECT ON labels, nested TO view_reader;
GRANT SELECT ON parcels TO view_owner;
REVOKE SELECT ON labels FROM view_reader;
ALTER VIEW labels SET (security_invoker = on);
GRANT SELECT ON ALL TABLES IN SCHEMA public TO view_reader;
REVOKE ALL ON parcels FROM view_owner;
ALTER VIEW labels RESET (security_invoker);
DROP ROLE view_owner;
"""


@pytest.fixture
def empty_cluster(module_cluster):
    yield module_cluster
    drop_all_objects(module_cluster)


@pytest.fixture
def connection(empty_cluster):
    with empty_cluster.connect() as session:
        run_script(session, TABLES + "CREATE VIEW history AS "
                   "SELECT * FROM parcels JOIN events USING (id) ORDER BY number DESC")
        yield session


@pytest.mark.parametrize("kind", TABLE_KINDS)
def test_statements_behave_as_in_postgres(empty_cluster, postgres_url, kind):
    compare_script(empty_cluster, postgres_url, TABLES + STATEMENTS, kind)


def test_view_and_its_definition_keep_their_meaning(empty_cluster, postgres_url):
    creations = "".join(f"CREATE VIEW v{i} AS {query};\n" for i, query in enumerate(QUERIES))
    reads = "".join(f"TABLE v{i};\n" for i in range(len(QUERIES)))
    settings = "SET LOCAL TimeZone = 'Asia/Tokyo';\nSET LOCAL IntervalStyle = sql_standard;\n"
    script = f"{TABLES}BEGIN;\n{settings}{creations}COMMIT;\n{reads}{CHANGES}{reads}"
    compare_script(empty_cluster, postgres_url, script, "distributed")
    definitions = empty_cluster.query("SELECT viewname, definition FROM pg_views")
    assert len(definitions) == len(QUERIES)
    with psycopg.connect(postgres_url, autocommit=True) as postgres:
        for name, definition in definitions:
            assert get_outcome(postgres, definition) == get_outcome(postgres, f"TABLE {name}")


def test_privileges_are_those_of_postgres(empty_cluster, postgres_url):
    reads = "".join(
        f"BEGIN;\nSET LOCAL ROLE view_reader;\n{query};\nROLLBACK;\n"
        for query in ("SELECT label, id FROM labels WHERE id = 1", "TABLE nested",
                      "SELECT count(*) FROM parcels, nested"))
    script = TABLES + PRIVILEGES.replace(";\n", ";\n" + reads)
    compare_script(empty_cluster, postgres_url, script, "distributed")


def test_catalogs_describe_a_view_as_in_postgres(connection, empty_cluster, postgres_url):
    with psycopg.connect(postgres_url, autocommit=True) as postgres:
        definition = empty_cluster.query_value("SELECT pg_get_viewdef('history')")
        run_script(postgres, f"{TABLES}CREATE VIEW history AS {definition}", "plain")
    for command in (
            r"\d", r"\dv", r"\d history", "TABLE history",
            "SELECT table_name, table_type, is_insertable_into FROM information_schema.tables "
            "WHERE table_schema = 'public' ORDER BY 1",
            "SELECT column_name, data_type, numeric_scale, is_nullable, is_updatable "
            "FROM information_schema.columns WHERE table_name = 'history' ORDER BY 1",
            "SELECT table_name, check_option FROM information_schema.views "
            "WHERE table_schema = 'public'"):
        actual, expected = (run_command("psql", "-X", url, "-c", command).stdout
                            for url in (empty_cluster.url, postgres_url))
        assert actual == expected
    assert definition in run_command("psql", "-X", empty_cluster.url, "-c", r"\d+ history").stdout


@pytest.mark.parametrize("query", [
    "TABLE history", "SELECT id, count(*) FROM history GROUP BY id",
    "SELECT DISTINCT ON (id) * FROM events ORDER BY id, number DESC",
    "SELECT id, (SELECT count(*) FROM events e WHERE e.id = p.id) FROM parcels p",
    "SELECT id, note FROM events UNION ALL SELECT id, spare FROM parcels"])
def test_key_condition_routes_through_a_view_to_one_shard(connection, query):
    def explain_query(relation):
        lines = connection.execute(f"EXPLAIN SELECT * FROM {relation} WHERE id = 5").fetchall()
        # Table accesses name each query's own tables.
        return [line for line, in lines if not line.startswith(("  Search ", "  Scan "))]

    connection.execute(f"CREATE VIEW routed AS {query}")
    assert explain_query("routed") == explain_query("parcels")


def test_unsupported_use_is_refused(connection):
    connection.execute("CREATE SEQUENCE numbers; CREATE VIEW simple AS TABLE parcels")
    for statement in (
            "INSERT INTO simple VALUES (1)", "UPDATE simple SET label = ''", "DELETE FROM simple",
            "TABLE simple FOR UPDATE", "ALTER VIEW simple ALTER id SET DEFAULT 1",
            "CREATE TEMPORARY VIEW v AS SELECT 1", "CREATE RECURSIVE VIEW v (a) AS SELECT 1",
            "CREATE VIEW v WITH (security_barrier) AS SELECT 1",
            *(f"CREATE VIEW v AS {query}" for query in (
                "TABLE parcels WITH CHECK OPTION", "TABLE parcels FOR UPDATE", "TABLE numbers",
                "SELECT nextval('numbers')", "SELECT 'parcels'::regclass",
                "SELECT to_json(p) FROM parcels p", "SELECT p.* AS ignored FROM parcels p",
                "SELECT * FROM (parcels CROSS JOIN (SELECT 1 AS one) s) j (a)",
                "SELECT 1 FROM (SELECT * FROM (SELECT 1 AS a, 2 AS a) s) t"))):
        assert get_sqlstate(connection, statement) == "0A000", statement
    assert get_sqlstate(connection, "COPY simple TO STDOUT") == "42809"
    assert get_sqlstate(connection, "CREATE OR REPLACE VIEW simple AS TABLE simple") == "42P17"


@pytest.mark.parametrize("query", ["TABLE v{0}", "SELECT a.n FROM v{0} a, v{0} b"])
def test_nesting_of_views_is_limited(connection, query):
    connection.execute("CREATE VIEW v0 AS SELECT 1 AS n")
    with pytest.raises(psycopg.errors.StatementTooComplex, match="views"):
        for level in range(20):
            connection.execute(f"CREATE VIEW v{level + 1} AS {query.format(level)}")
