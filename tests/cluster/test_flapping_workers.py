"""A worker that keeps failing after it has got its placements back."""

import time

import pytest

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug


@pytest.mark.parametrize("is_long_pause", [
    True, pytest.param(False, marks=mark_open_bug("false-suspicion-and-flapping"))])
def test_a_flapping_worker_of_a_small_cluster_is_suspended(start_cluster, is_long_pause):
    cluster = start_cluster(coordinators=1, workers=3, racks=3)
    cluster.query("CREATE TABLE items (k int); "
                  "SELECT create_distributed_table('items', 'k', shard_count => 6)")

    def is_suspended():
        log = (cluster.directory / "logs" / "coordinator-1.log").read_text()
        return "suspending a flapping worker" in log

    def cause_failure():
        wait_until(lambda: is_suspended() or cluster.query_value(
            "SELECT count(*) > 1 FROM kintsugi.placements "
            "WHERE node_name = 'worker-1' AND state = 'active'"))
        time.sleep(0.5)  # Closer deactivations count as one failure.
        cluster.pause("worker-1")
        cluster.query("INSERT INTO items SELECT generate_series(1, 200)")
        # A suspicion that ends within failure_timeout_ms does not count as a failure.
        if is_long_pause:
            wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_workers_down"])
        cluster.resume("worker-1")
        cluster.wait_for_redundancy()

    # Three failures suffice, unless another worker happens to be suspected at the third.
    failure_count = 0
    while failure_count < (6 if is_long_pause else 3) and not is_suspended():
        cause_failure()
        failure_count += 1
    expect_fixed(is_suspended(), f"the worker got placements after {failure_count} failures")

    # The suspended worker is now the only target.
    cluster.kill("worker-2")
    cluster.wait_for_redundancy("worker-2")
    assert cluster.query_value("SELECT count(*) FROM items") == 200 * failure_count
