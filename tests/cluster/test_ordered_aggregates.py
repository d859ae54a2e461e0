"""DISTINCT and ordered aggregates sort more rows than fit in a statement's memory."""

import hashlib

import psycopg
import pytest

ROW_COUNT = 600_000


def test_aggregates_merge_sorted_runs(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, max_statement_memory_bytes=64 << 20)
    rows = f"(SELECT i, i * 7919::bigint % {ROW_COUNT} AS v FROM generate_series(1, {ROW_COUNT}) i)"
    stable_order = sorted(range(1, ROW_COUNT + 1), key=lambda number: -(number % 3))
    for aggregate, expected in [
            ("percentile_cont(0.5) WITHIN GROUP (ORDER BY v)", (ROW_COUNT - 1) / 2),
            ("percentile_disc(1) WITHIN GROUP (ORDER BY nullif(v, 0) DESC)", 1),
            ("mode() WITHIN GROUP (ORDER BY least(v, 500000))", 500000),
            ("md5(string_agg(i::text, ',' ORDER BY i % 3 DESC))",
             hashlib.md5(",".join(map(str, stable_order)).encode()).hexdigest()),
            ("array_agg(DISTINCT nullif(v % 1000, 0))", [*range(1, 1000), None])]:
        assert cluster.query_value(f"SELECT {aggregate} FROM {rows} AS r") == expected


def test_a_percentile_of_a_distributed_table_exceeds_the_value_size_limit(module_cluster):
    module_cluster.query("CREATE TABLE weights (id int)")
    module_cluster.query("SELECT create_distributed_table('weights', 'id', shard_count => 4)")
    module_cluster.query("INSERT INTO weights SELECT generate_series(0, 2499)")
    assert module_cluster.query_value(
        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id * 1000 + i) "
        "FROM weights, generate_series(0, 999) i") == 1249999.5


def test_runs_count_against_the_temporary_space_limit(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, max_statement_temporary_bytes=1 << 20)
    with pytest.raises(psycopg.Error, match="max_statement_temporary_bytes"):
        cluster.query("SELECT mode() WITHIN GROUP (ORDER BY repeat('x', 1000) || i) "
                      "FROM generate_series(1, 100000) i")
