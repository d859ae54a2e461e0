"""A prepared transaction whose deciding shard needs seconds for each answer."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from background_session import open_sessions
from slow_calls import restart_with_slow_calls


def write_until(cluster, stop_event, key):
    with cluster.connect(0) as connection:
        while not stop_event.is_set():
            connection.execute("INSERT INTO orders VALUES (%s)", [key])


def test_a_transaction_is_resolved_while_each_sync_takes_two_seconds(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    directories = [restart_with_slow_calls(cluster, name)
                   for name in cluster.get_node_names("worker")]
    cluster.wait_for_redundancy()
    for table in ("orders", "payments"):
        cluster.query(f"CREATE TABLE {table} (k int, note text); SELECT create_distributed_table("
                      f"'{table}', 'k', shard_count => 1, colocate_with => 'none')")
    cluster.terminate("coordinator-3")
    cluster.start_node("coordinator-3", fault="pause:coordinator.two_phase_commit_prepared")
    stop_event = threading.Event()
    with open_sessions(cluster, 3) as (reader, locker, writer), ThreadPoolExecutor() as pool:
        # The participant with the fewest bytes decides.
        writer.execute("BEGIN; INSERT INTO orders VALUES (0); "
                       f"INSERT INTO payments VALUES (0, '{'x' * 500}')")
        writer.start_statement("COMMIT")
        try:
            for directory in directories:
                (directory / "slow-fdatasync").touch()
            # One of these writes always waits for the sync after the current one.
            writes = []
            for key in (1, 2, 3):
                writes.append(pool.submit(write_until, cluster, stop_event, key))
                time.sleep(0.2)
            cluster.kill("coordinator-3")
            read = reader.start_statement("SELECT k FROM payments WHERE k = 0")
            assert locker.execute("DELETE FROM payments WHERE k = 0", timeout=40) == "DELETE 0"
            assert read.result(40) == []
        finally:
            stop_event.set()
            for directory in directories:
                (directory / "slow-fdatasync").unlink(missing_ok=True)
        for write in writes:
            write.result()
