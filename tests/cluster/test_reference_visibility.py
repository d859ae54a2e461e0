"""When, and together with which shard rows, a statement sees a reference write."""

import pytest

from background_session import open_sessions
from harness import wait_until

SCHEMA = """
    CREATE TABLE rates (id int PRIMARY KEY, value int);
    CREATE TABLE zones (id int PRIMARY KEY, value int);
    CREATE TABLE items (id int PRIMARY KEY, value int);
    SELECT create_reference_table('rates'), create_reference_table('zones'),
           create_distributed_table('items', 'id', shard_count => 2)"""


def create_tables(cluster):
    cluster.query(SCHEMA)
    for table in ("rates", "zones", "items"):
        cluster.query(f"INSERT INTO {table} VALUES (1, 0)")


@pytest.mark.parametrize("read", [
    "SELECT value FROM rates",
    "SELECT rates.value FROM rates, items WHERE items.id = 1",
    "SELECT max(rates.value) FROM rates, items"])
def test_no_read_shows_a_write_that_a_serving_coordinator_lacks(start_cluster, read):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=2000)
    create_tables(cluster)
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    with open_sessions(cluster, 2, primary) as (writer, reader):
        cluster.pause(paused)
        try:
            writer.start_statement("UPDATE rates SET value = 1")
            wait_until(lambda: reader.execute(read) == [(1,)], description="the write")
            assert reader.execute(
                f"SELECT is_up FROM kintsugi.nodes WHERE node_name = '{paused}'") == [(False,)]
        finally:
            cluster.resume(paused)
