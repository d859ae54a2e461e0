"""A large change of the metadata, while the link to one coordinator is slow."""

import contextlib

from background_session import open_sessions
from node_proxy import NodeProxy
from slow_calls import get_listen_address


def test_a_coordinator_that_is_slower_than_the_majority_keeps_its_lease(start_cluster):
    cluster = start_cluster(coordinators=3, workers=2, racks=2)
    cluster.query("CREATE TABLE notes (body text); SELECT create_reference_table('notes')")
    names = cluster.get_node_names("coordinator")
    slow_name = names[-1]  # It restarts last, so it is not the primary.
    with contextlib.closing(NodeProxy(cluster, slow_name, is_advertised=False)) as proxy:
        proxy.bytes_per_second = dict.fromkeys(names, 400_000)
        for name in names:
            addresses = {other: get_listen_address(cluster, other) for other in names}
            if name != slow_name:
                addresses[slow_name] = proxy.address
            cluster.terminate(name)
            cluster.start_node(name, coordinators=",".join(map("=".join, addresses.items())))
            cluster.query("SELECT count(*) FROM notes", coordinator=name)
        with open_sessions(cluster, 1, slow_name) as [holder]:
            holder.execute("SELECT pg_advisory_lock(1)")
            cluster.query("INSERT INTO notes SELECT repeat('x', 2000000)")
            assert holder.execute("SELECT pg_advisory_unlock(1)") == [(True,)]
