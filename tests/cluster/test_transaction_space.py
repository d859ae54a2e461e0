"""A transaction's log entry counts against the free space, however few pages it changes."""

import contextlib
import os

import pytest
from psycopg import errors

from limit_checks import MIB, assert_no_failover, create_table, start_pair
from test_disk_limits import WORKERS, restart_on_volume  # noqa: F401

VOLUME_BYTES = 64 * MIB
VALUE_BYTES = 256 << 10


@pytest.mark.parametrize("expression", ["%s", "reverse(%s || left(content, 1))"])
def test_overwrites_of_one_row_stop_before_the_disk_is_full(
        start_cluster, restart_on_volume, expression):  # noqa: F811
    cluster = start_pair(start_cluster, min_free_disk_bytes=16 * MIB, cache_size_bytes=8 * MIB)
    restart_on_volume(cluster, WORKERS, volume_bytes=VOLUME_BYTES)
    create_table(cluster, "items", shard_count=1)
    cluster.query(f"INSERT INTO items VALUES (1, repeat('x', {3 * VALUE_BYTES}))")

    def overwrite_row(connection, total_bytes):
        with connection.transaction():
            for _ in range(total_bytes // VALUE_BYTES):
                connection.execute(f"UPDATE items SET content = {expression} WHERE id = 1",
                                   [os.urandom(VALUE_BYTES // 2).hex()])

    with assert_no_failover(cluster), cluster.connect() as connection:
        overwrite_row(connection, 4 * MIB)
        expected_rows = cluster.query("SELECT md5(content) FROM items")
        with pytest.raises(errors.DiskFull, match="min_free_disk_bytes"):
            overwrite_row(connection, 60 * MIB)
        assert cluster.query("SELECT md5(content) FROM items") == expected_rows


def test_the_open_transactions_of_one_shard_share_the_free_space(
        start_cluster, restart_on_volume):  # noqa: F811
    cluster = start_pair(start_cluster, min_free_disk_bytes=16 * MIB)
    restart_on_volume(cluster, WORKERS, volume_bytes=VOLUME_BYTES)
    create_table(cluster, "items", shard_count=1)
    cluster.query("INSERT INTO items SELECT generate_series(0, 19), ''")
    with assert_no_failover(cluster), contextlib.ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect()) for _ in range(20)]
        with pytest.raises(errors.DiskFull, match="min_free_disk_bytes"):
            for row_id, connection in enumerate(connections):
                connection.execute("BEGIN")
                for _ in range(4 * MIB // VALUE_BYTES):
                    connection.execute("UPDATE items SET content = %s WHERE id = %s",
                                       [os.urandom(VALUE_BYTES // 2).hex(), row_id])
        for connection in connections:
            connection.execute("COMMIT")
        assert cluster.query_value("SELECT count(*) FROM items WHERE content <> ''") == row_id > 0
