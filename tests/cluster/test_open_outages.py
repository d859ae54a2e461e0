"""Open bugs in which a node makes no progress and keeps its role, or a move does not happen."""

import contextlib

import psycopg

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from test_shard_files import create_shard

# A fix may take up to five failure timeouts, and the primary's 3 s.
RECOVERY_TIMEOUT_SECONDS = 10


def does_succeed(cluster, sql, coordinator=0):
    options = f"-c statement_timeout={RECOVERY_TIMEOUT_SECONDS}s"
    with cluster.connect(coordinator, options=options) as connection:
        with contextlib.suppress(psycopg.OperationalError):
            return connection.execute(sql) is not None
    return False


def does_hold_soon(condition):
    with contextlib.suppress(TimeoutError):
        return wait_until(condition, RECOVERY_TIMEOUT_SECONDS)
    return False


@mark_open_bug("drains-and-rebalance")
def test_concurrent_drains_leave_two_workers(start_cluster):
    cluster = start_cluster(workers=3)
    create_shard(cluster, row_count=1)
    connections = [cluster.connect(index) for index in range(2)]
    for number, connection in enumerate(connections, 1):
        connection.pgconn.send_query(
            b"SELECT kintsugi.drain_worker('worker-%d', wait => false)" % number)
    for connection in connections:
        connection.pgconn.get_result()
        connection.close()
    count = cluster.query_value("SELECT count(*) FROM kintsugi.nodes WHERE membership = 'draining'")
    expect_fixed(count == 1, f"{count} of 3 workers are draining")
