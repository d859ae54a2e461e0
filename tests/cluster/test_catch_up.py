"""Every kind of change lands on a shard while it is copied, and reaches the new placement.

KINTSUGI_CATCH_UP_MEGABYTES and KINTSUGI_CATCH_UP_SECONDS set the shard's size and the copy's
duration."""

import itertools
import os
import time

import psycopg

from accounts import get_placement_nodes
from harness import wait_until
from single_shard import Repeater, create_one_shard, wait_for_phase

SHARD_MEGABYTES = int(os.environ.get("KINTSUGI_CATCH_UP_MEGABYTES", 4))
COPY_SECONDS = int(os.environ.get("KINTSUGI_CATCH_UP_SECONDS", 10))
PADDING_ROWS_PER_MEGABYTE = 1290
TABLES = ["depots", "items", "scratch", "remote"]
SCHEMA = [
    "CREATE TABLE depots (depot_id integer PRIMARY KEY, name text NOT NULL)",
    "CREATE TABLE items (id bigint PRIMARY KEY, depot_id integer, label text)",
    "CREATE TABLE scratch (id bigint PRIMARY KEY)",
    "CREATE TABLE remote (id bigint PRIMARY KEY)",
]
DISTRIBUTION = [
    "SELECT create_reference_table('depots')",
    "SELECT create_distributed_table('items', 'id', colocate_with => 'accounts')",
    "SELECT create_distributed_table('scratch', 'id', colocate_with => 'accounts')",
    "SELECT create_distributed_table('remote', 'id', shard_count => 4, colocate_with => 'none')",
]


def generate_changes(n):
    """Returns the statements of round n."""
    statements = [
        f"INSERT INTO depots VALUES ({n}, 'depot {n}')",
        f"INSERT INTO items (id, depot_id, label) SELECT {4 * n}, depot_id, name FROM depots "
        f"WHERE depot_id = {n}",
        f"UPDATE depots SET name = 'renamed {n}' WHERE depot_id = {n}",
        f"INSERT INTO items (id, depot_id) VALUES ({4 * n + 1}, {n}), ({4 * n + 2}, {n})",
        f"UPDATE items SET label = 'updated {n}' WHERE id = {4 * n + 1}",
        f"DELETE FROM items WHERE id = {4 * n + 2}",
        f"INSERT INTO scratch VALUES ({n})",
        # Two-phase commit, with the copied shard on either side of the other.
        f"BEGIN; INSERT INTO items (id) VALUES ({4 * n + 3}); "
        f"INSERT INTO remote VALUES ({n}); COMMIT",
        f"BEGIN; INSERT INTO remote VALUES ({-n}); INSERT INTO scratch VALUES ({-n}); COMMIT",
    ]
    if n % 5 == 0:
        statements += ["TRUNCATE scratch", f"DELETE FROM depots WHERE depot_id = {n - 2}"]
    if n % 10 == 1:
        statements += [f"ALTER TABLE items ADD COLUMN extra integer DEFAULT {n}",
                       "CREATE INDEX items_label ON items (label)"]
    if n % 10 == 6:
        statements += ["ALTER TABLE items DROP COLUMN extra", "DROP INDEX items_label"]
    return statements


def read_tables(connection):
    return [connection.execute(f"SELECT * FROM {table} ORDER BY 1").fetchall() for table in TABLES]


def test_every_kind_of_change_lands_during_one_copy(start_cluster, postgres_url):
    cluster = start_cluster(repair_bytes_per_second=(SHARD_MEGABYTES << 20) // COPY_SECONDS)
    shard_id = create_one_shard(cluster, SHARD_MEGABYTES * PADDING_ROWS_PER_MEGABYTE)
    connections = [cluster.connect(index) for index in range(3)]
    oracle = psycopg.connect(postgres_url, autocommit=True)
    for statement in SCHEMA:
        oracle.execute(statement)
    for statement in SCHEMA + DISTRIBUTION:
        connections[0].execute(statement)
    for connection in (oracle, connections[0]):
        connection.execute("ALTER TABLE items ADD FOREIGN KEY (depot_id) REFERENCES depots "
                           "ON DELETE CASCADE")

    source, follower = get_placement_nodes(cluster, 1)
    cluster.kill(follower)
    target = wait_for_phase(cluster, shard_id, "copy")
    start_time = time.monotonic()
    next_connection = itertools.cycle(connections)
    repair_query = ("SELECT phase, bytes_copied, cutover_wait_ms FROM kintsugi.repairs "
                    f"WHERE shard_id = {shard_id}")

    def increment(connection):
        connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")

    with Repeater(cluster, increment) as repeater:
        for round_number in itertools.count(1):
            for statement in generate_changes(round_number):
                next(next_connection).execute(statement, prepare=False)
                oracle.execute(statement, prepare=False)
            [(phase, bytes_copied, cutover_wait_ms)] = connections[0].execute(repair_query)
            if phase == "done":
                break
            assert phase != "abandoned"
    print(f"{bytes_copied} bytes in {time.monotonic() - start_time:.0f} s, {round_number} rounds, "
          f"{repeater.success_count} increments, cutover wait {cutover_wait_ms} ms")
    assert round_number > 6, "the copy ended before every kind of change had landed"

    cluster.wait_for_redundancy(follower, timeout=60 + COPY_SECONDS)
    cluster.assert_placements_match()
    cluster.kill(source)
    wait_until(lambda: get_placement_nodes(cluster, 1)[0] == target)
    assert read_tables(connections[1]) == read_tables(oracle)
    assert cluster.query_value("SELECT balance - 1000 FROM accounts WHERE id = 1") == (
        repeater.success_count)
    assert cluster.query_value("SELECT count(*) FROM padding") == (
        SHARD_MEGABYTES * PADDING_ROWS_PER_MEGABYTE)
