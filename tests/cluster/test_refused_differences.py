"""Statements that are refused, because their answer would differ from that of PostgreSQL."""

import pytest
from psycopg import errors


def test_an_aggregate_whose_function_ignores_an_outer_column_is_refused(module_cluster):
    module_cluster.query("""
        CREATE TABLE numbers (value int); INSERT INTO numbers VALUES (1), (2);
        CREATE FUNCTION get_one(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1'""")
    assert module_cluster.query("SELECT sum(get_one(value)) FROM numbers") == [(2,)]
    assert module_cluster.query("SELECT (SELECT sum(get_one(5))) FROM numbers") == [(1,), (1,)]
    with pytest.raises(errors.FeatureNotSupported, match="ignores its columns"):
        module_cluster.query("SELECT (SELECT sum(get_one(numbers.value))) FROM numbers")


@pytest.mark.parametrize("name, definition", [
    ("interpreted", "plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM interpreted); END'"),
    ("inlined", "sql STABLE AS 'SELECT count(*) FROM inlined'")])
def test_a_refresh_that_reads_its_view_is_refused(module_cluster, name, definition):
    header = f"FUNCTION count_{name}() RETURNS bigint LANGUAGE"
    module_cluster.query(f"CREATE {header} plpgsql AS 'BEGIN RETURN 7; END'")
    module_cluster.query(f"CREATE MATERIALIZED VIEW {name} AS SELECT count_{name}()")
    module_cluster.query(f"REFRESH MATERIALIZED VIEW {name}")
    module_cluster.query(f"CREATE OR REPLACE {header} {definition}")
    with pytest.raises(errors.FeatureNotSupported, match="in its own refresh"):
        module_cluster.query(f"REFRESH MATERIALIZED VIEW {name}")
    assert module_cluster.query(f"SELECT *, count_{name}() FROM {name}") == [(7, 1)]


def test_the_rank_of_a_word_and_its_prefix_is_refused_in_a_long_query(module_cluster):
    query = "SELECT ts_rank('ab:1'::tsvector, %s::tsquery)"
    assert module_cluster.query_value(query, ["e | a:* | b | c | g | d | f | h"]) > 0
    with pytest.raises(errors.FeatureNotSupported, match="with and without"):
        module_cluster.query(query, ["e | a:* | a | c | g | d | f | h"])
