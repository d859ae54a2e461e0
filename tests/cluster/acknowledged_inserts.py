"""Clients that insert rows without retries, and remember which were acknowledged."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import wait_until


class AcknowledgedInserts:
    def __init__(self, cluster, shard_count):
        self.acknowledged_ids = []
        self.errors = []
        self._cluster = cluster
        self._ids = itertools.count()
        cluster.query("CREATE TABLE inserts (id bigint PRIMARY KEY)")
        cluster.query("SELECT create_distributed_table('inserts', 'id', shard_count => %s)",
                      [shard_count])

    def _run_client(self, stop_event):
        with self._cluster.connect() as connection:
            while not stop_event.is_set():
                row_id = next(self._ids)
                try:
                    connection.execute("INSERT INTO inserts VALUES (%s)", [row_id])
                    self.acknowledged_ids.append(row_id)
                    assert connection.execute("SELECT id FROM inserts WHERE id = %s",
                                              [row_id]).fetchall() == [(row_id,)]
                except psycopg.Error as error:
                    self.errors.append(error)
                    stop_event.wait(0.01)

    @contextlib.contextmanager
    def run_clients(self, client_count=4):
        stop_event = threading.Event()
        with ThreadPoolExecutor(client_count) as executor:
            clients = [executor.submit(self._run_client, stop_event) for _ in range(client_count)]
            try:
                yield
            finally:
                stop_event.set()
        for client in clients:
            client.result()

    def wait_for_inserts(self, row_count=300):
        expected_count = len(self.acknowledged_ids) + row_count
        wait_until(lambda: len(self.acknowledged_ids) >= expected_count, description="inserts")

    def list_lost_ids(self):
        present_ids = {row_id for row_id, in self._cluster.query("SELECT id FROM inserts")}
        return sorted(set(self.acknowledged_ids) - present_ids)
