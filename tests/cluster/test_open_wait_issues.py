"""Open bugs in which statements wait for, or abort, work that does not concern them."""

import threading

from background_session import open_sessions
from harness import LONG_TIMEOUTS
from open_bugs import expect_fixed, mark_open_bug

DEPOT_SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY, name text);
    SELECT create_reference_table('depots');
    CREATE TABLE parcels (id int PRIMARY KEY, depot_id int REFERENCES depots ON DELETE CASCADE);
    SELECT create_distributed_table('parcels', 'id', shard_count => 6);
    CREATE TABLE invoices (id int PRIMARY KEY, total int);
    SELECT create_distributed_table('invoices', 'id', colocate_with => 'parcels');
    INSERT INTO depots VALUES (1), (2), (3);
    INSERT INTO parcels SELECT n, n % 2 + 1 FROM generate_series(1, 60) n;
    INSERT INTO invoices SELECT generate_series(1, 200), 0"""


def start_depot_cluster(start_cluster, **options):
    cluster = start_cluster(**{"workers": 2, "racks": 2, **options})
    cluster.query(DEPOT_SCHEMA)
    cluster.wait_for_redundancy()
    return cluster


@mark_open_bug("stalls-at-the-limits", is_strict=True)
def test_key_removal_ignores_writers_of_other_keys(start_cluster):
    cluster = start_depot_cluster(start_cluster, coordinators=1, **LONG_TIMEOUTS)
    with open_sessions(cluster, 2) as [holder, remover]:
        holder.execute("BEGIN; INSERT INTO parcels VALUES (61, 1)")
        remover.execute("SET lock_timeout = '500ms'")
        outcome = remover.execute("DELETE FROM depots WHERE id = 3")
    expect_fixed(outcome == "DELETE 1", f"the delete gave {outcome}")


@mark_open_bug("stalls-at-the-limits")
def test_readers_ignore_a_coordinator_that_falls_silent_during_a_cascade(start_cluster):
    cluster = start_depot_cluster(start_cluster, session_lease_ms=25000, failure_timeout_ms=3000)
    primary = cluster.get_primary_name()
    paused, other = (name for name in cluster.get_node_names("coordinator") if name != primary)
    with open_sessions(cluster, 1, primary) as [writer], \
            open_sessions(cluster, 1, other) as [reader]:
        reader.execute("SET statement_timeout = '2s'")
        # Each attempt pauses the coordinator at a later step.
        for key in range(100, 140):
            writer.execute(f"INSERT INTO depots VALUES ({key})")
            writer.execute(f"INSERT INTO parcels VALUES ({key}, {key})")
            timer = threading.Timer((key - 100) / 1000, cluster.pause, [paused])
            timer.start()
            removal = writer.start_statement(f"DELETE FROM depots WHERE id = {key}")
            timer.join()
            try:
                outcome = reader.execute("SELECT id FROM depots WHERE id = 1")
            finally:
                cluster.resume(paused)
            removal.result(60)
            expect_fixed(outcome == [(1,)], f"the read gave {outcome}")
