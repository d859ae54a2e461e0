"""A restored dump keeps the operators and functions of extensions and schemas that it uses."""

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from dump_tools import run_pg_dump, run_psql
from sql_outcomes import get_outcome

# Each differs between citext and text on some row of `accounts`.
EXPRESSIONS = [
    "a = b", "a != b", "a < b", "'ANN' = a", "a >= 'b' AND NOT (b) <= ((a))", "a = b IS TRUE",
    "a LIKE 'a' || '%'", "a NOT LIKE b", "a LIKE 'A!n%' ESCAPE '!'", "a ~ 'N$'", "a !~ b",
    "a SIMILAR TO 'A%'", "a NOT SIMILAR TO 'A!n%' ESCAPE '!'", "a IN ('ANN', 'x')",
    "a NOT IN (b, 'BOB')", "a IN (plain, b)", "a = ANY ('{ANN}')", "a <> ALL (ARRAY[b])",
    "a BETWEEN 'B' AND 'C'", "a NOT BETWEEN SYMMETRIC 'C' AND 'B'", "a IS DISTINCT FROM b",
    "a IS NOT DISTINCT FROM 'ANN'", "(a, id) IS DISTINCT FROM (b, id)", "nullif(a, b) IS NULL",
    "CASE a WHEN 'ANN' THEN true WHEN b THEN false END", "(a, id) = (b, id)",
    "(id, a, plain) <= (id, b, plain)", "strpos(a, 'N') > 0", "nullif(nullif(a, 'BOB'), b) = 'ANN'",
    "a = CASE WHEN seen_at < '2020-01-01'::timestamp without time zone THEN b END",
    "a OPERATOR(extensions.=) b", "a OPERATOR(pg_catalog.=) b", "extensions.strpos(a, b) = 1",
    "pg_catalog.strpos(a, b) = 1", "a = util.echo(b)", "a::util.email = b"]
QUERIES = [
    "SELECT id FROM accounts WHERE a IN (SELECT b FROM accounts WHERE b <> 'BOB')",
    "SELECT id FROM accounts WHERE a NOT IN (SELECT b FROM accounts WHERE id < 3)",
    "SELECT id, a > ALL (SELECT b FROM accounts WHERE id < 3) AS is_last FROM accounts",
    "SELECT min(b), max(a) FILTER (WHERE a <> 'x') FROM accounts WHERE id > 1",
    "SELECT id, (nullif(a, b)), max(a) OVER (ORDER BY id DESC) FROM accounts",
    "SELECT x.id, y.id AS other FROM accounts x JOIN accounts y ON x.a = y.b /* a = b */",
    "SELECT a = b AS is_same, count(*) FROM accounts GROUP BY a = b",
    "SELECT * FROM (SELECT nullif(a, 'ANN')::text FROM accounts) s WHERE \"nullif\" IS NOT NULL",
    "SELECT id, encode(digest(a::text, 'md5'), 'hex'), similarity(a, b) FROM accounts",
    *(f"SELECT id, {expression} AS value FROM accounts" for expression in EXPRESSIONS)]
ROWS = ("(1, 'Ann', 'ANN', 'ann', '2001-01-01'), (2, 'bob', 'Bob', 'BOB', NULL), "
        "(3, 'Cy', 'al', 'cy', NULL), (4, NULL, NULL, NULL, NULL), (5, 'ann', 'aNN', 'x', NULL)")
COLUMNS = "id int, a citext, b citext, plain text, seen_at timestamp"
GENERATED_COLUMNS = ", ".join(f"g{index} bool GENERATED ALWAYS AS ({expression}) STORED"
                              for index, expression in enumerate(EXPRESSIONS))
SCHEMA = f"""
    CREATE SCHEMA extensions; CREATE SCHEMA util; SET search_path = public, extensions;
    CREATE EXTENSION citext SCHEMA extensions; CREATE EXTENSION pgcrypto SCHEMA extensions;
    CREATE EXTENSION pg_trgm SCHEMA extensions; CREATE DOMAIN util.email AS citext;
    CREATE DOMAIN util.login AS citext CHECK (VALUE IS DISTINCT FROM 'root');
    CREATE FUNCTION util.echo(citext) RETURNS citext IMMUTABLE LANGUAGE sql AS 'SELECT $1';
    CREATE TABLE accounts ({COLUMNS}); INSERT INTO accounts VALUES {ROWS};
    {"".join(f"CREATE VIEW v{index} AS {query};" for index, query in enumerate(QUERIES))}
    CREATE MATERIALIZED VIEW matches AS SELECT id FROM accounts WHERE a = b;
    CREATE TABLE derived ({COLUMNS}, {GENERATED_COLUMNS}); INSERT INTO derived VALUES {ROWS};
    CREATE TABLE logins (id int, name citext CHECK (strpos(name, 'admin') = 0), alias util.login,
                         is_same bool DEFAULT 'a'::citext IS NOT DISTINCT FROM 'A');
    CREATE UNIQUE INDEX ON logins (id) WHERE nullif(name, 'ann') IS NULL;
    CREATE FUNCTION util.skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE TRIGGER skip_row BEFORE INSERT ON logins FOR EACH ROW
        WHEN (NEW.name IN ('guest', 'nobody')) EXECUTE FUNCTION util.skip_row();
    ALTER TABLE accounts RENAME TO users; ALTER TABLE users RENAME a TO name;
    ALTER SCHEMA extensions RENAME TO "Add-ons";
"""
STATEMENTS = [
    *(f"TABLE v{index}" for index in range(len(QUERIES))), "TABLE derived", "TABLE matches",
    "INSERT INTO logins VALUES (1, 'ADMIN')", "INSERT INTO logins VALUES (1, 'x', 'ROOT')",
    "INSERT INTO logins VALUES (1, 'ann'), (1, 'ANN')", "INSERT INTO logins VALUES (1, 'GUEST')",
    "INSERT INTO logins VALUES (2, 'x') RETURNING is_same"]

# Their comparisons cannot name a schema, so PostgreSQL's own dumps change their results.
LEFT = "(SELECT id, name AS n FROM users) x"
RIGHT = "(SELECT id::bigint, b AS n FROM users) y"
NAMES = "(SELECT b AS n FROM users) y"
TEAM_JOIN = f"(teams JOIN {NAMES} USING (n)) j"
KEYED_TABLES = """
    CREATE TABLE teams (id int PRIMARY KEY, n citext, title text, settings json, history json[]);
    INSERT INTO teams VALUES (1, 'ann', 'first', '{"a":  1}', '{"[1, 2]"}'),
                             (2, 'BOB', 'b', '2', NULL);
    CREATE TABLE tags (n citext PRIMARY KEY, color text); INSERT INTO tags VALUES ('ann', 'red');"""
UNQUALIFIABLE_QUERIES = [
    f"SELECT * FROM {LEFT} JOIN {RIGHT} USING (n, id)",
    f"SELECT n, count(*) FROM {LEFT} RIGHT JOIN {RIGHT} USING (n) GROUP BY n ORDER BY n",
    f"SELECT *, (SELECT n::text) AS t FROM {LEFT} FULL JOIN {RIGHT} USING (id, n) WHERE n <> 'CY'",
    f"SELECT * FROM {LEFT} NATURAL LEFT JOIN {RIGHT} WHERE id > 0",
    f"SELECT * FROM {LEFT} NATURAL JOIN unnest('{{ANN}}'::citext[]) WITH ORDINALITY u (n, id)",
    f"SELECT n, plain FROM {LEFT} FULL JOIN {RIGHT} USING (n, id) JOIN users USING (id)",
    f"SELECT n FROM {LEFT} JOIN ({RIGHT} JOIN users USING (id)) USING (n)",
    f"SELECT * FROM ({LEFT} JOIN {RIGHT} USING (n, id)) j",
    f"SELECT j.n, n || 'x' AS t FROM (({LEFT} NATURAL FULL JOIN {RIGHT})) AS j WHERE id > 0",
    f"SELECT n, plain FROM users JOIN ({LEFT} LEFT JOIN {RIGHT} USING (n, id)) j USING (id)",
    f"SELECT k.n FROM (({LEFT} JOIN {RIGHT} USING (n)) j JOIN (SELECT b n FROM users) z "
    "USING (n)) k",
    f"SELECT n FROM (({LEFT} JOIN {RIGHT} USING (n, id)) JOIN users u ON u.b = n) k",
    f"SELECT u.id, n FROM users u, (unnest(ARRAY[u.name]) a (n) JOIN {RIGHT} USING (n)) j",
    f"SELECT n, (SELECT count(*) FROM users x WHERE x.b = n) FROM {LEFT} JOIN {RIGHT} USING (n)",
    f"SELECT id, title, count(*) FROM {TEAM_JOIN} GROUP BY id",
    f"SELECT j.n, j.title || '!' AS t, settings::text FROM {TEAM_JOIN} "
    "GROUP BY 1, id ORDER BY title",
    f"SELECT settings, j.settings -> 'a' AS a, j.history[1], (SELECT settings) s FROM {TEAM_JOIN} "
    "WHERE settings IS NOT NULL GROUP BY DISTINCT (id), ROLLUP (n) HAVING title > 'a'",
    f"SELECT title FROM {TEAM_JOIN} GROUP BY id "
    f"UNION ALL SELECT title FROM {TEAM_JOIN} GROUP BY id",
    f"SELECT k.title, settings, count(z) FROM ({TEAM_JOIN} CROSS JOIN (SELECT 1 z) o) k "
    "GROUP BY id",
    f"SELECT title, settings FROM ({TEAM_JOIN} JOIN (SELECT b n FROM users) z USING (n)) k "
    "GROUP BY id",
    f"SELECT *, count(*) FROM (tags JOIN {NAMES} USING (n)) j GROUP BY n",
    f"SELECT n, color, (SELECT count(*) FROM users tags WHERE b = n) FROM tags JOIN {NAMES} "
    "USING (n) GROUP BY n",
    f"SELECT title, settings FROM teams JOIN {NAMES} USING (n) GROUP BY id",
    "SELECT id FROM users WHERE (id, name) IN (SELECT id, b FROM users)",
    "SELECT id, (name, 'BOB') NOT IN (SELECT b, name FROM users WHERE id < 3) AS c FROM users",
    "SELECT id, (name, id) <= (SELECT b, id FROM users WHERE id = u.id) AS c FROM users u"]


def list_outcomes(url, statements=STATEMENTS):
    """Returns the SQLSTATE, or the tag, column names and rows, of each statement."""
    outcomes = {}
    with psycopg.connect(url, autocommit=True) as connection:
        for statement in statements:
            outcome, message = get_outcome(connection, statement)
            outcomes[statement] = outcome if message else (
                outcome[0], [column[0] for column in outcome[1]], outcome[2])
    return outcomes


def create_database(cluster, name):
    cluster.query(f"CREATE DATABASE {name}")
    return make_conninfo(cluster.url, dbname=name)


@pytest.fixture(scope="module")
def dump(module_cluster):
    url = create_database(module_cluster, "original")
    run_psql(url, SCHEMA)
    return run_pg_dump(url)


@pytest.fixture(scope="module")
def expected_outcomes(postgres):
    url = postgres.create_database()
    run_psql(url, SCHEMA)
    return list_outcomes(url)


def test_a_restore_into_postgres_keeps_the_results(dump, postgres_url, expected_outcomes):
    run_psql(postgres_url, dump)
    assert list_outcomes(postgres_url) == expected_outcomes


def test_a_restore_into_kintsugi_keeps_the_results(dump, module_cluster, expected_outcomes):
    url = create_database(module_cluster, "restored")
    run_psql(url, dump)
    assert run_pg_dump(url).count("OPERATOR") == dump.count("OPERATOR")
    assert list_outcomes(url) == expected_outcomes


def test_joins_and_row_subqueries_ignore_case_after_a_restore(module_cluster, postgres):
    schema = (f"CREATE EXTENSION citext; CREATE TABLE users ({COLUMNS}); "
              f"ALTER TABLE users RENAME a TO name; INSERT INTO users VALUES {ROWS};{KEYED_TABLES}")
    for index, query in enumerate(UNQUALIFIABLE_QUERIES):
        schema += f"CREATE VIEW v{index} AS {query};"

    def load_and_read(url, script):
        run_psql(url, script)
        return list_outcomes(url, [f"TABLE v{i}" for i in range(len(UNQUALIFIABLE_QUERIES))])

    expected = load_and_read(postgres.create_database(), schema)
    url = create_database(module_cluster, "joined")
    assert load_and_read(url, schema) == expected
    dump = run_pg_dump(url)
    assert load_and_read(postgres.create_database(), dump) == expected
    assert load_and_read(create_database(module_cluster, "joined_again"), dump) == expected
