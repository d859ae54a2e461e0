"""A worker that keeps failing after it has got its placements back."""

import time

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug


@mark_open_bug("false-suspicion-and-flapping")
def test_a_flapping_worker_of_a_small_cluster_is_suspended(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3, racks=3)
    cluster.query("CREATE TABLE items (k int); "
                  "SELECT create_distributed_table('items', 'k', shard_count => 6)")

    def is_suspended():
        log = (cluster.directory / "logs" / "coordinator-1.log").read_text()
        return "suspending a flapping worker" in log

    for _ in range(3):
        wait_until(lambda: is_suspended() or cluster.query_value(
            "SELECT count(*) > 1 FROM kintsugi.placements "
            "WHERE node_name = 'worker-1' AND state = 'active'"))
        time.sleep(0.5)  # Closer deactivations count as one failure.
        cluster.pause("worker-1")
        cluster.query("INSERT INTO items SELECT generate_series(1, 200)")
        cluster.resume("worker-1")
        cluster.wait_for_redundancy()
    expect_fixed(is_suspended(), "the worker got placements again after its third failure")
