"""Steps and checks for fault tests on a single padded shard."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from accounts import (INITIAL_BALANCE, add_to_balance, create_accounts, get_placement_nodes,
                      get_shard_id)
from harness import wait_until

# With PADDING_ROW_COUNT, a copy takes about three seconds.
SLOW_REPAIR = {"repair_bytes_per_second": 1 << 20, "repair_grace_ms": 200}
PADDING_ROW_COUNT = 3000


def create_one_shard(cluster, padding_row_count=PADDING_ROW_COUNT):
    """Creates ten accounts in one shard, pads the shard, and returns its id."""
    create_accounts(cluster, account_count=10, shard_count=1)
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE padding (id bigint PRIMARY KEY, content text)")
        connection.execute(
            "SELECT create_distributed_table('padding', 'id', colocate_with => 'accounts')")
        connection.execute("INSERT INTO padding SELECT g, repeat(md5(g::text), 25) "
                           f"FROM generate_series(1, {padding_row_count}) g")
        return get_shard_id(connection, 1)


def wait_for_phase(cluster, shard_id, *phases):
    """Returns the target of the shard's repair that is in one of the phases."""
    def find_targets():
        return [target for target, phase in cluster.query(
            "SELECT target_node_name, phase FROM kintsugi.repairs WHERE shard_id = %s", [shard_id])
            if phase in phases]

    return wait_until(find_targets, description=f"a repair in phase {phases}")[0]


def start_repair(cluster, shard_id):
    """Kills the shard's follower, and returns its name and the target's once the copy runs."""
    follower = get_placement_nodes(cluster, 1)[1]
    cluster.kill(follower)
    return follower, wait_for_phase(cluster, shard_id, "copy")


def read_from_each_placement(cluster, query):
    """Returns the rows of the query, which must be the same after the leader is killed."""
    cluster.assert_placements_match()
    rows = cluster.query(query)
    leader, _ = get_placement_nodes(cluster, 1)
    cluster.kill(leader)
    assert cluster.query(query) == rows
    return rows


class Repeater:
    """Calls `action(connection)` in a loop, and counts its outcomes."""

    def __init__(self, cluster, action, coordinator=0, tolerated_sqlstates=()):
        self.success_count = 0
        self.unknown_count = 0
        self.longest_wait = 0
        self._stop = threading.Event()
        self._pool = ThreadPoolExecutor(1)
        self._result = self._pool.submit(self._run, cluster.connect(coordinator), action,
                                         tolerated_sqlstates)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self._stop.set()
        self._result.result(timeout=60)
        self._pool.shutdown()

    def wait_for_successes(self, count=20):
        expected_count = self.success_count + count
        wait_until(lambda: self.success_count >= expected_count or self._result.done(),
                   description=f"{count} more successes")

    def _run(self, connection, action, tolerated_sqlstates):
        with connection:
            last_success_time = time.monotonic()
            while not self._stop.is_set():
                try:
                    action(connection)
                except psycopg.Error as error:
                    if error.sqlstate not in tolerated_sqlstates:
                        raise
                    self.unknown_count += error.sqlstate == "08007"
                    continue
                self.success_count += 1
                self.longest_wait = max(self.longest_wait, time.monotonic() - last_success_time)
                last_success_time = time.monotonic()


def increment_balance(connection):
    add_to_balance(connection, 1, 1)


def assert_incremented_once_per_write(cluster, *repeaters):
    [(balance,)] = read_from_each_placement(cluster, "SELECT balance FROM accounts WHERE id = 1")
    success_count = sum(repeater.success_count for repeater in repeaters)
    unknown_count = sum(repeater.unknown_count for repeater in repeaters)
    assert 0 < success_count <= balance - INITIAL_BALANCE <= success_count + unknown_count
