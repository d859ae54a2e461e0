"""A voter stops on SIGTERM and starts again, while another voter is down."""

import pytest

from harness import wait_until
from metadata_loss import try_query, wait_for_refusal


@pytest.mark.parametrize("name", ["coordinator-1", "coordinator-2"])
def test_a_cleanly_restarted_voter_waits_for_the_third(start_cluster, name):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    wait_until(lambda: not any(cluster.get_metrics(each)["kintsugi_raft_is_recovering"]
                               for each in cluster.get_node_names("coordinator")))
    cluster.kill("coordinator-3", "worker-1")  # No node can take the vote.
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.terminate(name)
    cluster.start_node(name, request_timeout_ms=2000)
    wait_for_refusal(cluster, "has not heard from coordinator-3;", coordinator=name)
    cluster.start_node("coordinator-3", "worker-1")
    assert wait_until(lambda: try_query(cluster, "TABLE kinds")) == [(1,)]
