"""Compares the effects of IntervalStyle and search_path with PostgreSQL's."""

import itertools

import psycopg
import pytest

from sql_outcomes import get_outcome

INTERVALS = [" ".join(parts) for parts in itertools.product(
    ["+0 mon", "+1 mon", "-1 mon", "+12 mon", "-26 mon"], ["+0 day", "+1 day", "-1 day", "+40 day"],
    ["+0:00", "+0:00:01", "-0:00:01", "-0:00:00.25", "+1:01:10.5", "-100:02"])] + [
    "-1 2:03:04", "-1 day 2 hours", "- 1-2 3 4:05", "-1 day +2 hours", "-1 year 2.5 days ago",
    "-0 days 1 hour", "P-1Y2M", "-2147483648 days -9223372036854775808 us"]


@pytest.fixture
def compare(module_cluster, postgres_url):
    with (module_cluster.connect() as connection,
          psycopg.connect(postgres_url, autocommit=True) as postgres):
        def compare_statements(*statements):
            for statement in statements:
                actual, message = get_outcome(connection, statement)
                assert actual == get_outcome(postgres, statement)[0], (statement, message)

        yield compare_statements


@pytest.mark.parametrize("style", ["postgres", "postgres_verbose", "SQL_standard", "iso_8601"])
def test_interval_style_applies_to_input_and_output(compare, style):
    rows = ", ".join(f"('{text}', '{text}')" for text in INTERVALS)
    compare(
        "SET IntervalStyle = unknown_style", f"SET IntervalStyle = '{style}'", "SHOW IntervalStyle",
        "CREATE TABLE spans (source text, span interval, fixed interval DEFAULT '-1 2:00')",
        f"INSERT INTO spans VALUES {rows}",
        "SELECT *, span::text, source::interval, span::text::interval = span, ARRAY[span], "
        "to_jsonb(span), concat(span) FROM spans WHERE source NOT LIKE '%us'",
        "UPDATE spans SET source = span",
        "SELECT interval '-1 2:03', interval '-1 2' day to hour, '{-1 2:03}'::interval[]",
        "PREPARE literals AS SELECT interval '-1 2:03', interval '-1 2' day to hour",
        "RESET IntervalStyle", "EXECUTE literals", "TABLE spans", "DROP TABLE spans")


def test_search_path_without_public_needs_qualified_names(compare):
    unqualified_statements = [
        "SELECT * FROM items", "EXECUTE listing", "INSERT INTO items DEFAULT VALUES",
        "DELETE FROM items WHERE id = 9", "SELECT nextval('items_id_seq')",
        "SELECT setval('items_id_seq', 20)", "SELECT 'items'::regclass", "TRUNCATE items",
        "SELECT to_regclass('items'), 'public.items'::regclass, current_schema(), "
        "current_schemas(true), pg_table_is_visible('public.items'::regclass)",
        "SELECT pg_get_constraintdef(oid), pg_get_indexdef(conindid, 0, true) FROM pg_constraint "
        "WHERE conrelid = 'public.items'::regclass",
        "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef "
        "WHERE adrelid = 'public.items'::regclass",
        "SHOW search_path"]
    compare(
        "SET search_path = ''",
        "CREATE TABLE public.items (id serial PRIMARY KEY, parent integer REFERENCES public.items)",
        "CREATE INDEX ON public.items (parent)", "CREATE INDEX ON public.items (parent)",
        "CREATE TABLE public.items_parent_idx1 (id integer)", "DROP TABLE IF EXISTS items",
        "INSERT INTO public.items DEFAULT VALUES RETURNING *",
        "WITH items AS (TABLE public.items) TABLE items",
        "RESET search_path", "PREPARE listing AS TABLE items", *unqualified_statements)
    for path in "", '"PUBLIC"', "other, Public, pg_catalog", "a,,b":
        compare(f"SELECT set_config('search_path', '{path}', false)", *unqualified_statements,
                "CREATE TABLE others (id integer)", "DROP TABLE others")
    compare("SET search_path = pg_catalog", *unqualified_statements)
