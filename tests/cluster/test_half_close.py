"""Clients that stop sending, or disconnect, while their statements are running."""

import pytest

from harness import wait_until
from wire_client import WireClient, encode_query


@pytest.mark.parametrize("last_query, row_count", [
    ("SELECT pg_sleep(0.1)", 1),
    ("SELECT repeat('x', 1000) FROM generate_series(1, 20000)", 20000),
    ("COPY scans FROM STDIN", 0),
])
def test_statements_sent_before_a_half_close_are_answered(module_cluster, last_query, row_count):
    module_cluster.query("DROP TABLE IF EXISTS scans; CREATE TABLE scans (id int)")
    with WireClient(module_cluster.url) as client:
        client.log_in()
        queries = [f"INSERT INTO scans VALUES ({index})" for index in range(20)] + [last_query]
        client.send(b"".join(map(encode_query, queries)))
        client.close_output()
        messages = client.read_until(None)
    assert messages.count(("C", b"INSERT 0 1\0")) == 20
    assert sum(message[0] == "D" for message in messages) == row_count
    assert module_cluster.query_value("SELECT count(*) FROM scans") == 20


def test_disconnect_ends_the_running_statement(module_cluster):
    def count_connections():
        metrics = module_cluster.get_metrics(module_cluster.get_node_names("coordinator")[0])
        return metrics["kintsugi_sql_connections"]

    with WireClient(module_cluster.url) as client:
        client.log_in()
        client.send(encode_query("SELECT pg_sleep(1000)"))
        wait_until(lambda: count_connections() == 1)
    wait_until(lambda: count_connections() == 0)
