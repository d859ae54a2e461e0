"""A statement that is refused temporary or disk space at any point fails alone."""

import contextlib

import pytest
from psycopg import errors

from limit_checks import MIB, assert_no_failover, create_table, start_pair
from test_disk_limits import WORKERS, restart_on_volume  # noqa: F401 (a fixture)

VALUES = "(SELECT repeat(md5(id::text || n), 8000) v FROM {source}, generate_series(1, {size}) n) s"
SOURCES = ["(SELECT id FROM items WHERE id = 1) items", "generate_series(1, 1) id"]
QUERIES = [
    "SELECT length(percentile_disc(0.5) WITHIN GROUP (ORDER BY v)) FROM {values}",
    "SELECT length(mode() WITHIN GROUP (ORDER BY v)), length(string_agg(DISTINCT v, '')) "
    "FROM {values}",
    "SELECT count(DISTINCT v) FROM {values}",
    "SELECT count(*) FROM (SELECT v FROM {values} ORDER BY v OFFSET 1) sorted",
]


@contextlib.contextmanager
def assert_others_unaffected(cluster):
    with assert_no_failover(cluster), cluster.connect() as other:
        other.execute("BEGIN")
        other.execute("INSERT INTO items VALUES (-1, 'of another transaction')")
        yield
        assert other.execute("COMMIT").statusmessage == "COMMIT"
    assert cluster.list_placement_faults() == []


def test_each_phase_of_a_sort_may_meet_the_temporary_space_limit(start_cluster):
    cluster = start_pair(start_cluster, cache_size_bytes=8 * MIB,
                         max_statement_temporary_bytes=6 * MIB)
    create_table(cluster, "items", shard_count=1)
    cluster.query("INSERT INTO items VALUES (1, '')")
    with assert_others_unaffected(cluster), cluster.connect() as connection:
        for source in SOURCES:
            for query in QUERIES:
                is_refused = []
                for size in (1, 36, 44, 60, 70, 400):
                    sql = query.format(values=VALUES.format(source=source, size=size))
                    try:
                        connection.execute(sql)
                        is_refused.append(False)
                    except errors.ConfigurationLimitExceeded:
                        is_refused.append(True)
                assert not is_refused[0] and is_refused[-1], (query, source)


@pytest.mark.parametrize("row_count", [1, 10, 100])
def test_large_values_stop_at_the_disk_reserve(start_cluster, restart_on_volume,  # noqa: F811
                                               row_count):
    volume_bytes = 96 * MIB
    cluster = start_pair(start_cluster, cache_size_bytes=8 * MIB, min_free_disk_bytes=32 * MIB)
    restart_on_volume(cluster, WORKERS, volume_bytes)
    create_table(cluster, "items", shard_count=1)
    cluster.query(f"INSERT INTO items SELECT n, 'x' FROM generate_series(1, {row_count}) n")
    with assert_others_unaffected(cluster):
        with pytest.raises(errors.DiskFull, match="nearly full"):
            cluster.query(f"UPDATE items SET content = repeat(content, {volume_bytes // row_count})"
                          " WHERE id = ANY(%s)", [list(range(1, row_count + 1))])
    assert cluster.query_value("SELECT max(length(content)) FROM items WHERE id > 0") == 1
