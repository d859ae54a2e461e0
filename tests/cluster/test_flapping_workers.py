"""A worker that keeps failing after it has got its placements back."""

import time

import pytest

from harness import wait_until
from test_placement_choice import count_active_placements


@pytest.mark.parametrize("is_long_pause", [True, False])
def test_a_flapping_worker_follows_the_log_and_is_activated_late(start_cluster, is_long_pause):
    cluster = start_cluster(workers=3, racks=3, repair_grace_ms=8000)
    cluster.query("CREATE TABLE items (k int); "
                  "SELECT create_distributed_table('items', 'k', shard_count => 6)")

    def has_long_rejoin():
        return cluster.query_value(
            "SELECT count(*) > 0 FROM kintsugi.repairs WHERE target_node_name = 'worker-1' AND "
            "phase = 'done' AND bytes_copied = 0 AND ended_at - started_at > interval '0.9 s'")

    def cause_failure():
        wait_until(lambda: count_active_placements(cluster, "worker-1") > 1)
        time.sleep(0.5)  # Closer deactivations count as one failure.
        cluster.pause("worker-1")
        cluster.query("INSERT INTO items SELECT generate_series(1, 200)")
        if is_long_pause:
            wait_until(lambda: cluster.query("SELECT FROM kintsugi.nodes WHERE NOT is_up"))
        cluster.resume("worker-1")
        cluster.wait_for_redundancy()

    # The backoff is 1 s after the fourth failure.
    failure_count = 0
    while failure_count < 6 and not has_long_rejoin():
        cause_failure()
        failure_count += 1
    assert has_long_rejoin(), f"the worker rejoined at once after {failure_count} failures"

    # The flapping worker is now the only target.
    cluster.kill("worker-2")
    cluster.wait_for_redundancy("worker-2")
    assert cluster.query_value("SELECT count(*) FROM items") == 200 * failure_count
