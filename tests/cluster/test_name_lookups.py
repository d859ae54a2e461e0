"""Nodes with host names, whose name server has become slow."""

from slow_calls import get_listen_address, restart_with_slow_calls
from test_shard_files import create_shard


def test_repair_outlasts_lookups_that_exceed_the_handshake_timeout(start_cluster):
    cluster = start_cluster(workers=3)
    directories = [restart_with_slow_calls(cluster, name)
                   for name in cluster.get_node_names("coordinator")] + [
        restart_with_slow_calls(cluster, name, advertise_address=get_listen_address(
            cluster, name).replace(":", ".test:")) for name in cluster.get_node_names("worker")]
    cluster.wait_for_redundancy()
    _, leader, _ = create_shard(cluster, row_count=100)
    for directory in directories:
        (directory / "getaddrinfo").touch()
    cluster.kill(leader)
    cluster.wait_for_redundancy(leader, timeout=60)
    assert cluster.query_value("SELECT count(*) FROM items") == 100
