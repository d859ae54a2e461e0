"""A voter stops on SIGTERM and starts again, while another voter is down."""

import shutil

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


def test_an_unneeded_declaration_does_not_count_again_on_an_empty_disk(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    cluster.kill("coordinator-1")
    cluster.start(lost_coordinator="coordinator-3")
    wait_until(lambda: cluster.get_metrics("coordinator-1")["kintsugi_ready"]
               and (cluster.directory / "coordinator-2" / "used_declarations").exists())
    cluster.kill("coordinator-2")
    cluster.query("INSERT INTO kinds VALUES (1)")
    cluster.kill("coordinator-1", "coordinator-3")
    shutil.rmtree(cluster.get_node("coordinator-1")["data_directory"])
    cluster.start_node("coordinator-1", "coordinator-2", request_timeout_ms=4000)
    wait_for_refusal(cluster, 'lost_coordinator = "coordinator-3:2"')
    cluster.start_node("coordinator-3")
    assert wait_until(lambda: try_query(cluster, "SELECT count(*) FROM kinds")) == [(1,)]
