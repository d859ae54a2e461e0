"""Expiry deletes no row that is live, and none once it is paused."""

import time

from harness import wait_until
from node_proxy import NodeProxy

CREATE_EVENTS = ("CREATE TABLE events (id int PRIMARY KEY, at timestamptz) "
                 "WITH (expire_column = at, expire_after = '10 minutes')")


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
