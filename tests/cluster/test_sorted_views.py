"""A LIMIT above computed values bounds the sort below them."""

import re

import pytest


@pytest.fixture(scope="module")
def connection(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, amount int);"
                           "INSERT INTO items SELECT i, i FROM generate_series(0, 10) i;"
                           "CREATE VIEW sorted_items AS SELECT * FROM items ORDER BY amount DESC")
        yield connection


@pytest.mark.parametrize("clause, parameters, expected", [
    ("LIMIT 3", None, [10, 11, 12]),
    ("LIMIT 2 OFFSET 8", None, [50, 100]),
    ("LIMIT %s OFFSET %s", [2, 3], [14, 16]),
    ("LIMIT 0", None, []),
])
def test_a_limit_bounds_the_sort_of_a_view(connection, clause, parameters, expected):
    sql = f"SELECT 100 / amount FROM sorted_items {clause}"
    assert [value for value, in connection.execute(sql, parameters)] == expected
    plan = " ".join(line for line, in connection.execute(f"EXPLAIN VERBOSE {sql}", parameters))
    assert "ORDER BY" in plan
    assert not re.search(r"ORDER BY [^()]* LIMIT -1", plan), plan
