"""Subqueries nest deeper than SQLite's parser allows, with PostgreSQL's outcomes."""

import psycopg
import pytest

from sql_outcomes import distribute_table, get_outcome

DEPTH = 14
# Integer expressions. {0} is the level's own alias, {1} the enclosing one, and {2} the next level.
LEVELS = [
    "(SELECT {2} FROM items {0} WHERE {0}.id = {1}.id)",
    "(SELECT max({0}.id) FROM items {0} WHERE {0}.id = {1}.id AND {0}.id <= {2})",
    "(SELECT {2} + length('w1 ''(WITH ') FROM items {0} WHERE {0}.id = {1}.id ORDER BY 1 LIMIT 1)",
    "({1}.id IN (SELECT {2} FROM items {0} WHERE {0}.id = {1}.id))::int",
    "({1}.id > ALL (SELECT {2} FROM items {0} WHERE {0}.id = {1}.id))::int",
    "(EXISTS (SELECT FROM items {0} WHERE {0}.id = {1}.id AND {2} = 1))::int"]
STATEMENTS = [
    "SELECT id, {} FROM items t0", "UPDATE items t0 SET amount = {} RETURNING *",
    "INSERT INTO items AS t0 VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = {} RETURNING *"]


@pytest.mark.parametrize("table_kind", "pcr")
def test_deep_correlated_subqueries(module_cluster, postgres_url, table_kind):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        for side in (kintsugi, postgres):
            side.execute("SET jit = off; DROP TABLE IF EXISTS items;"
                         "CREATE TABLE items (id int PRIMARY KEY, amount int)")
            side.execute("INSERT INTO items VALUES (1), (2), (3)")
        distribute_table(kintsugi, "items", table_kind, "id")
        for level in LEVELS:
            value = "t0.id"
            for depth in range(DEPTH, 0, -1):
                value = level.format(f"t{depth}", f"t{depth - 1}", value)
            for statement in STATEMENTS:
                expected = get_outcome(postgres, statement.format(value))
                assert not expected[1]
                assert get_outcome(kintsugi, statement.format(value)) == expected, level
