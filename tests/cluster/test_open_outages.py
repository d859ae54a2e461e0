"""Waits that the tests of open outages share."""

import contextlib

import psycopg

from harness import wait_until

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
