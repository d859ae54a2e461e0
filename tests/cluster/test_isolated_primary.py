"""With five voters, the primary loses its links to the other coordinators, and keeps a majority."""

import contextlib
import time
from pathlib import Path

import psycopg
import pytest

from harness import BINARY, wait_until
from routed_cluster import run_routed_cluster
from routed_network import PARTITION, can_create_network, list_links
from test_voters import list_voters

pytestmark = pytest.mark.skipif(not can_create_network(), reason="network namespaces need root")


def try_insert(cluster, name):
    with contextlib.suppress(psycopg.OperationalError):
        return cluster.query("INSERT INTO kinds VALUES (1) RETURNING id", coordinator=name)


def test_the_coordinators_that_reach_each_other_take_over():
    with run_routed_cluster(workers=3, default_placement_count=3,
                            request_timeout_ms=2000) as cluster:
        cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
        cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
        wait_until(lambda: len(list_voters(cluster, 0)) == 5, 30)
        primary = cluster.get_primary_name()
        other_names = set(cluster.get_node_names("coordinator")) - {primary}
        with cluster.network.apply_conditions(list_links([primary], other_names), PARTITION):
            # The primary's log grows beyond theirs, so the workers do not vote for them.
            try_insert(cluster, primary)
            for name in other_names:
                wait_until(lambda: try_insert(cluster, name), 30)
                assert cluster.get_primary_name(name) in other_names
        wait_until(lambda: try_insert(cluster, primary), 30)


def test_a_primary_stays_if_the_other_coordinators_lack_most_workers():
    with run_routed_cluster(workers=6, default_placement_count=3,
                            request_timeout_ms=2000) as cluster:
        cluster.query("CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
        cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
        wait_until(lambda: len(list_voters(cluster, 0)) == 5, 30)
        primary = cluster.get_primary_name()
        other_names = set(cluster.get_node_names("coordinator")) - {primary}
        lost_names = set(cluster.get_node_names("worker")) - set(list_voters(cluster, 0))
        with cluster.network.apply_conditions(list_links([primary, *lost_names], other_names),
                                              PARTITION):
            try_insert(cluster, primary)
            time.sleep(5)
            # A stall of the machine can start an ordinary election, so the role alone may change.
            log = Path(cluster.get_node(primary)["log_file"]).read_text()
            message = "the other coordinators do not reach it"
            assert message not in log
    assert message.encode() in Path(BINARY).read_bytes(), "the handover's message has changed"
