"""A silent coordinator's transactions end whether or not a request waits for their locks."""

import time

from background_session import open_sessions
from harness import wait_until

CLAIM = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"


def test_skip_locked_gets_the_rows_of_a_silent_coordinator(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    cluster.query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
    with open_sessions(cluster, 3) as sessions:
        names = cluster.get_node_names("coordinator")
        primary_index = names.index(cluster.get_primary_name())
        silent_index = (primary_index + 1) % 3
        idle, silent = sessions[primary_index], sessions[silent_index]
        assert idle.execute(f"BEGIN; {CLAIM}") == [(1,)]
        assert silent.execute(f"BEGIN; {CLAIM}") == [(2,)]
        cluster.pause(names[silent_index])
        try:
            wait_until(lambda: cluster.query(CLAIM, coordinator=primary_index), timeout=30)
            time.sleep(2)
            # The transaction of the live coordinator has been idle for longer.
            assert cluster.query(CLAIM, coordinator=primary_index) == [(2,)]
            assert idle.execute("COMMIT") == "COMMIT"
        finally:
            cluster.resume(names[silent_index])
