"""Expiry deletes no row that is live, and none once it is paused."""

import time

from clock_faults import restart_with_fast_clock
from harness import wait_until
from node_proxy import NodeProxy

CREATE_EVENTS = ("CREATE TABLE events (id int PRIMARY KEY, at timestamptz) "
                 "WITH (expire_column = at, expire_after = '10 minutes')")


def test_fast_clock_of_a_sole_coordinator_expires_nothing(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=3, racks=3)
    cluster.query(CREATE_EVENTS)
    cluster.query("INSERT INTO events VALUES (1, now())")
    # A worker may share the coordinator's machine.
    for name in ["worker-1", "coordinator-1"]:
        restart_with_fast_clock(cluster, name, tmp_path)
    cluster.query("INSERT INTO events VALUES (2, now() - interval '3 days')")
    wait_until(lambda: not cluster.query("SELECT FROM events WHERE id = 2"))
    assert cluster.query("SELECT id FROM events") == [(1,)]


def test_delayed_delete_has_no_effect_after_a_pause(start_cluster):
    cluster = start_cluster(coordinators=2, workers=1, racks=1)
    proxy = NodeProxy(cluster, "worker-1")
    try:
        primary = cluster.get_primary_name()
        [deleting_name] = set(cluster.get_node_names("coordinator")) - {primary}
        cluster.query(CREATE_EVENTS)
        cluster.query("INSERT INTO events SELECT n, '2000-01-01' FROM generate_series(1, 50000) n")

        def count_events():
            return cluster.query_value("SELECT count(*) FROM events", None, primary)

        # One request in 33 is a read, so a single attempt may delay no delete.
        for _ in range(3):
            row_count = count_events()
            cluster.query("SELECT kintsugi.resume_expiry()", None, primary)
            wait_until(lambda: count_events() < row_count)
            proxy.blocked_names.add(deleting_name)
            time.sleep(0.2)
            cluster.query("SELECT kintsugi.pause_expiry()", None, primary)
            row_count = count_events()
            proxy.blocked_names.clear()
            time.sleep(1)
            assert count_events() == row_count
    finally:
        proxy.close()
