"""Edge cases of input, formatting, patterns and catalog functions give PostgreSQL's outcomes."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import wait_until
from sql_outcomes import get_outcome

HOST_NAME_PATTERN = r"'^([a-z0-9]{1,63}\.){1,125}[a-z]{2,63}$'"
EXPRESSIONS = [
    "'2027-01-01'::timestamp::time IS NULL",
    "'infinity'::timestamp::time IS NULL",
    "coalesce('infinity'::timestamp::time, '01:00')",
    "to_char(0, 'FM9,.9'), to_char(0, 'FM0,.9'), to_char(0.5, '9,9.9'), to_char(1234, 'FM9,999.9')",
    "to_char(interval '-12 hours', 'HH'), to_char(interval '-12 hours', 'FMHH')",
    "'Sun 2021-03-14'::date",
    "'2021-03-14 Sun'::date, 'Sun Mar 14 2021'::date",
    "to_date('2024 24', 'YYYY YY')",
    "to_date('00/29/2', 'TZMth/DD/MM')",
    "to_date('24/24', 'TZH/MM')",
    "1 FROM generate_series(1, 2) n ORDER BY n "
    "OFFSET 1 FETCH FIRST 9223372036854775807 ROWS WITH TIES",
    f"repeat('a.', n) || 'com' ~ {HOST_NAME_PATTERN} FROM unnest(ARRAY[0, 1, 15, 16, 125, 126]) n",
    "regexp_match(repeat(repeat('a', 40) || 'b', 39) || repeat('a', 40) || 'c', '(a{40}(.)){40}')",
    r"'A' ~ '\x0000041', 'b' ~ '[a-\xffffff]'",
    r"'a' ~ '[\w-a]'",
    r"'a' ~* '[\w]', 'a' ~* '[^\w]', 'B.c' ~* '^[.\w]+$', 'w' ~* '^[]\w]$', '\w' ~* '^[\\w]+$'",
    r"regexp_replace('a-B c', '[^\w]', '', 'gi'), 'a' ~* ANY (ARRAY['[\w]', NULL])",
    r"'a' ~ pattern FROM (VALUES ('(?i)[\w]'), ('(?i)[[:digit:]\w]'), ('\[\w')) v (pattern)",
]


def test_expressions_give_the_outcomes_of_postgres(module_cluster, postgres_url):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        actual, expected = ({text: get_outcome(side, f"SELECT {text}", is_ordered=True)[0]
                             for text in EXPRESSIONS} for side in (kintsugi, postgres))
    assert actual == expected


def test_check_with_a_class_in_brackets_ignores_case(module_cluster):
    module_cluster.query(r"CREATE TABLE users (email text CHECK (email ~* '^[\w.]+@[\w.]+$'))")
    module_cluster.query("INSERT INTO users VALUES ('Ann.Lee@example.com')")
    assert module_cluster.query_value("SELECT count(*) FROM users") == 1
    definition = module_cluster.query_value(
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'users_email_check'")
    assert "normalized" not in definition and ":word:" not in definition


def test_clock_of_a_write_advances_during_its_lock_wait(module_cluster):
    module_cluster.query("CREATE TABLE offers (id int PRIMARY KEY, delay interval);"
                         "INSERT INTO offers VALUES (1, NULL)")
    upsert = ("INSERT INTO offers VALUES (1, NULL) ON CONFLICT (id) DO UPDATE SET delay = "
              "clock_timestamp() - statement_timestamp()")

    def is_wait_counted():
        """False also if the upsert reached the shard too late to wait."""
        with module_cluster.connect() as holder, ThreadPoolExecutor() as executor:
            holder.execute("BEGIN; UPDATE offers SET delay = NULL WHERE id = 1")
            write = executor.submit(module_cluster.query, upsert)
            time.sleep(1)
            holder.execute("COMMIT")
            write.result()
        return module_cluster.query_value("SELECT delay > '300 ms' FROM offers")

    wait_until(is_wait_counted, timeout=30)
    module_cluster.assert_placements_match()


CATALOG_SCHEMA = r"""
CREATE TABLE items (id int PRIMARY KEY, amount int CHECK (amount > 0 AND (amount < 5 OR id = 1)),
                    path text DEFAULT 'C:\data''s', period interval DEFAULT 'P1D',
                    CONSTRAINT either CHECK (id > 0 AND amount > 1 OR amount IS NULL));
CREATE INDEX items_next ON items ((amount + 1), abs(id)) WHERE id > 0 AND amount > 0;
COMMENT ON TABLE items IS 'comment';
CREATE SEQUENCE counter;
CREATE UNLOGGED TABLE drafts (id serial PRIMARY KEY);
CREATE UNLOGGED SEQUENCE drafts_counter;
CREATE UNLOGGED TABLE drafts_kept (id serial PRIMARY KEY);
ALTER TABLE drafts_kept SET LOGGED;
GRANT SELECT ON items TO PUBLIC;
SET IntervalStyle = iso_8601"""
CATALOG_QUERIES = [
    "SELECT has_table_privilege('counter', 'SELECT'), col_description('items'::regclass, 0)",
    "SELECT has_table_privilege('public', 'items', name) "
    "FROM unnest('{SELECT,INSERT,select with grant option}'::text[]) name",
    "SELECT has_table_privilege('items', 'SELECT WITH GRANT OPTION')",
    "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'items'::regclass",
    "SELECT pg_get_indexdef('items_next'::regclass, n, true) FROM generate_series(0, 2) n",
    "SELECT pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 'items'::regclass",
    "SELECT pg_get_indexdef('items_next'::regclass, 1, false)",
    "SELECT count(*) > 0 FROM pg_proc", "SELECT count(*) > 0 FROM pg_operator",
    "SELECT count(*) FROM pg_proc WHERE oid >= 16384 OR pronamespace = 2200",
    "SELECT castsource, casttarget, castcontext, castmethod FROM pg_cast "
    "WHERE castsource IN (20, 21, 23, 25) AND casttarget IN (20, 23, 701, 1043) "
    "AND castsource <> casttarget",
    "SELECT constraint_type::text, count(*), sum((constraint_name ~ '^2200_.*_not_null$')::int) "
    "FROM information_schema.table_constraints WHERE table_name = 'items' GROUP BY 1",
    "SELECT table_schema::text, table_type::text FROM information_schema.tables "
    "WHERE table_name IN ('pg_class', 'columns', 'items')",
    "SELECT data_type::text FROM information_schema.columns WHERE column_name = 'relname' "
    "AND table_name = 'pg_class'",
    "SELECT relname, relpersistence FROM pg_class WHERE relname LIKE 'drafts%'",
    "SELECT pg_typeof(relacl), cardinality(relacl) FROM pg_class WHERE relname = 'items'",
    "SELECT (k).x, (k).n FROM (SELECT information_schema._pg_expandarray(indkey) k FROM pg_index "
    "WHERE indexrelid = 'items_next'::regclass OR indrelid = 'items'::regclass) keys",
]
REFUSED_CATALOG_QUERIES = [
    "SELECT count(*) FROM pg_locks WHERE locktype = 'relation'",
    "SELECT count(*) FROM pg_locks WHERE locktype <> 'advisory'",
    "SELECT count(*) FROM pg_locks l JOIN pg_class c ON c.oid = l.relation",
    "SELECT information_schema._pg_expandarray(indkey) FROM pg_index",
    "SELECT to_json(information_schema._pg_expandarray(indkey)) FROM pg_index",
]


def test_catalog_functions_give_the_outcomes_of_postgres(module_cluster, postgres_url):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        for side in (kintsugi, postgres):
            side.execute(CATALOG_SCHEMA)
        for query in CATALOG_QUERIES:
            assert get_outcome(kintsugi, query) == get_outcome(postgres, query), query
        outcome, _ = get_outcome(kintsugi, "SELECT information_schema._pg_expandarray(ARRAY[1])")
        assert outcome == b"0A000"
        for query in REFUSED_CATALOG_QUERIES:
            assert get_outcome(kintsugi, query)[0] == b"0A000", query


PRETTY_CHECKS = [
    "a * 2 + 1 > 0", "a * (b + 1) - (a - b) - 1 > a / (b * 2) % 3", "-a + -(a + b) < 0",
    "NOT (a > 0 AND b > 0) OR NOT a > b", "(a > 0 OR b > 0) AND a IS NOT NULL",
    "a > 0 AND b IN (1, 2)", "abs(a + b) > coalesce(a * 2, b)",
    "(a + b) IS NULL OR (a & b) + 1 = 0", "tags[(a - b) * 2:(a + b) * 2] IS NULL",
    "a::bigint <> (a + b)::bigint", "(a > 0) = (b > 0)", "\"x (y\" || ') AND (' <> 'it''s'",
    "tags[1] + (array_append(tags, a + 1))[b] > 0", "a + 1 = ANY (ARRAY[b * 2, 3])"]


def test_pretty_expressions_and_view_columns_are_those_of_postgres(module_cluster, postgres_url):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        checks = ", ".join(f"CONSTRAINT pretty_{index} CHECK ({check})"
                           for index, check in enumerate(PRETTY_CHECKS))

        def describe_objects(side):
            side.execute(f'CREATE TABLE pairs (a int, b int, "x (y" text, tags int[], {checks});'
                         "CREATE VIEW sums AS SELECT b, a + b AS total, a FROM pairs")
            result = side.pgconn.exec_(b"SELECT sums.*, pairs.b FROM sums, pairs")
            origins = [(side.execute(f"SELECT {result.ftable(index)}::regclass::text").fetchone(),
                        result.ftablecol(index)) for index in range(result.nfields)]
            return origins + side.execute(
                "SELECT pg_get_constraintdef(oid, true) FROM pg_constraint "
                "WHERE conname LIKE 'pretty%' ORDER BY conname").fetchall()

        assert describe_objects(kintsugi) == describe_objects(postgres)
