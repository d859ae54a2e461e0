"""Batching under concurrent load may delay a reply, but never withholds or reorders one."""

from concurrent.futures import ThreadPoolExecutor

from harness import run_bench
from wire_client import SYNC, WireClient, encode_statement


def test_reply_is_sent_while_the_next_pipelined_statement_waits_for_a_lock(start_cluster):
    cluster = start_cluster(workers=3, sql_thread_count=1)
    cluster.load_parcels(6, 1000)
    cluster.query("CREATE TABLE counters (total integer)")
    cluster.query("INSERT INTO counters VALUES (0)")
    increment = "UPDATE counters SET total = total + 1"
    with (ThreadPoolExecutor() as executor, WireClient(cluster.url) as client,
          cluster.connect(autocommit=False) as lock_holder):
        client.log_in()
        load = executor.submit(run_bench, "--url", cluster.url, "--duration=3",
                               connection_count=200)
        while not load.done():
            lock_holder.execute(increment)
            client.send(encode_statement("SELECT 1") + SYNC + encode_statement(increment) + SYNC)
            assert ("C", b"SELECT 1\0") in client.read_until("Z")
            lock_holder.commit()
            assert ("C", b"UPDATE 1\0") in client.read_until("Z")
        assert load.result()["exit_code"] == 0
