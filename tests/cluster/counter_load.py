"""A checked load of increments, for tests of cluster operations."""

import collections
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

COUNTER_COUNT = 1000


def create_counters(cluster, shard_count=12, counter_count=COUNTER_COUNT, padding_bytes=0):
    """Creates a distributed table of counters that references the reference table `kinds`."""
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE kinds (id int PRIMARY KEY, version int NOT NULL)")
        connection.execute("SELECT create_reference_table('kinds')")
        connection.execute("INSERT INTO kinds VALUES (1, 0)")
        connection.execute("CREATE TABLE counters (id bigint PRIMARY KEY, value bigint NOT NULL, "
                           "kind int NOT NULL, padding text)")
        connection.execute("SELECT create_distributed_table('counters', 'id', shard_count => %s)",
                           [shard_count])
        connection.execute("ALTER TABLE counters ADD FOREIGN KEY (kind) REFERENCES kinds")
        with connection.cursor().copy("COPY counters FROM STDIN") as copy:
            for counter_id in range(counter_count):
                copy.write_row([counter_id, 0, 1, random.randbytes(padding_bytes // 2).hex()])


def read_counters(cluster, coordinator=0):
    return dict(cluster.query("SELECT id, value FROM counters WHERE value > 0",
                              coordinator=coordinator))


class CounterLoad:
    """Increments counters through the given coordinators. Any error fails the test. On exit, each
    counter must have risen by exactly its number of acknowledged increments."""

    def __init__(self, cluster, coordinators=(0, 1, 2)):
        self.longest_latency = 0
        self._cluster = cluster
        self._coordinators = coordinators
        self._initial_values = read_counters(cluster, coordinators[0])
        self._acknowledged_ids = []
        self._stop = threading.Event()
        self._pool = ThreadPoolExecutor(len(coordinators))
        self._results = [self._pool.submit(self._run, cluster.connect(coordinator))
                         for coordinator in coordinators]

    def __enter__(self):
        self.wait_for_writes()
        return self

    def __exit__(self, exception_type, *_):
        try:
            if exception_type is None:
                self.wait_for_writes()
        finally:
            self._stop.set()
        for result in self._results:
            result.result(timeout=60)
        self._pool.shutdown()
        if exception_type is None:
            expected = collections.Counter(self._initial_values)
            expected.update(self._acknowledged_ids)
            assert read_counters(self._cluster, self._coordinators[0]) == dict(expected)

    def wait_for_writes(self, count=50):
        expected_count = len(self._acknowledged_ids) + count
        wait_until(lambda: len(self._acknowledged_ids) >= expected_count
                   or any(result.done() for result in self._results),
                   description=f"{count} more writes")

    def _run(self, connection):
        with connection:
            while not self._stop.is_set():
                counter_id = random.randrange(COUNTER_COUNT)
                start_time = time.monotonic()
                connection.execute("UPDATE counters SET value = value + 1 WHERE id = %s",
                                   [counter_id])
                self.longest_latency = max(self.longest_latency, time.monotonic() - start_time)
                self._acknowledged_ids.append(counter_id)
