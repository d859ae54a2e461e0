"""Nodes that cannot reach each other at their advertise_address do not look healthy."""

import contextlib
import socket

import psycopg

from counter_load import create_counters
from harness import run_kintsugi, wait_until
from node_proxy import NodeProxy
from slow_calls import get_listen_address

FAULT_SQL = "SELECT node_name, fault FROM kintsugi.nodes WHERE fault IS NOT NULL"


def test_a_wrong_address_is_reported_until_it_is_corrected(start_cluster):
    cluster = start_cluster(workers=3)

    def count_unreachable_workers():
        return sum(cluster.get_metrics(name)["kintsugi_workers_unreachable"]
                   for name in cluster.get_node_names("coordinator"))

    def count_down_nodes():
        return sum(value for name, value in cluster.get_metrics("coordinator-1").items()
                   if name.startswith("kintsugi_cluster_nodes") and 'state="down"' in name)

    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        cluster.terminate("worker-1")
        cluster.start_node("worker-1", advertise_address=f"127.0.0.1:{unused.getsockname()[1]}")
        wait_until(lambda: cluster.fetch_health("worker-1")[0] == 503, 20, "503 from /health")
        wait_until(count_unreachable_workers)
        wait_until(lambda: cluster.query(FAULT_SQL) == [("worker-1", "unreachable")])
        wait_until(lambda: count_down_nodes() == 1, description="a down node on the status page")
        wait_until(lambda: "UNREACHABLE" in run_kintsugi("status", "--dir", cluster.directory,
                                                         check=False).stdout)
    cluster.terminate("worker-1")
    cluster.start_node("worker-1", advertise_address=get_listen_address(cluster, "worker-1"))
    wait_until(lambda: not count_unreachable_workers() and not cluster.query(FAULT_SQL))
    wait_until(lambda: cluster.fetch_health("worker-1")[0] == 200 and not count_down_nodes())


def test_a_coordinator_that_reaches_no_worker_is_not_ready(start_cluster):
    cluster = start_cluster(workers=3)
    isolated, other = "coordinator-3", "coordinator-1"

    def is_reported_after_query():
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(
                isolated, options="-c statement_timeout=1s") as connection:
            connection.execute("SELECT count(*) FROM counters")
        status, text = cluster.fetch_health(isolated)
        return status == 503 and "most workers" in text

    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(contextlib.closing(NodeProxy(cluster, name)))
                   for name in cluster.get_node_names("worker")]
        create_counters(cluster)
        cluster.wait_for_redundancy()
        for proxy in proxies:
            proxy.blocked_names.add(isolated)
        wait_until(is_reported_after_query)
        wait_until(lambda: cluster.fetch_health(other)[0] == 200)
        for proxy in proxies:
            proxy.blocked_names.clear()
        wait_until(lambda: cluster.fetch_health(isolated)[0] == 200)
