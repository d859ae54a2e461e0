"""A worker far from the coordinators still joins."""

import pytest

from harness import wait_until
from routed_cluster import run_routed_cluster
from routed_network import LinkConditions, can_create_network, list_links

pytestmark = pytest.mark.skipif(not can_create_network(), reason="needs network namespaces")

INCARNATION_SQL = "SELECT incarnation FROM kintsugi.nodes WHERE node_name = 'worker-1'"


def test_a_worker_with_a_round_trip_of_900_ms_registers():
    with run_routed_cluster(1, 3, 3) as cluster:
        incarnation = cluster.query_value(INCARNATION_SQL)
        cluster.terminate("worker-1")
        with cluster.network.apply_conditions(list_links(["worker-1"], ["coordinator-1"]),
                                              LinkConditions(delay_ms=450)):
            cluster.start_node("worker-1")
            wait_until(lambda: cluster.query_value(INCARNATION_SQL) > incarnation, 40,
                       "the registration")
