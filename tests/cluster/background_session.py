"""Sessions whose statements may block, for tests that interleave transactions."""

import contextlib
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg

# Enough for a statement to end, or to reach the lock for which it waits.
BLOCKING_TIMEOUT_S = 0.4


class BackgroundSession:
    """Runs its statements in order on another thread."""

    def __init__(self, connection):
        self.connection = connection
        self._executor = ThreadPoolExecutor(1)

    def start_statement(self, sql):
        """Returns a future of the last result's rows, its command tag if it has none, or the
        SQLSTATE of an error. Waits up to BLOCKING_TIMEOUT_S for it."""
        future = self._executor.submit(self._get_outcome, sql)
        wait([future], timeout=BLOCKING_TIMEOUT_S)
        return future

    def execute(self, sql, timeout=20):
        return self.start_statement(sql).result(timeout)

    def close(self):
        self._executor.shutdown(wait=False, cancel_futures=True)
        with contextlib.suppress(psycopg.Error):
            self.connection.cancel()
        self._executor.shutdown()
        self.connection.close()

    def _get_outcome(self, sql):
        try:
            cursor = self.connection.execute(sql)
            while cursor.nextset():
                pass
            return cursor.fetchall() if cursor.description is not None else cursor.statusmessage
        except psycopg.Error as error:
            return error.sqlstate


@contextlib.contextmanager
def open_sessions(cluster, count, coordinator=None):
    """Yields `count` sessions, on `coordinator` or else on each coordinator in turn."""
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(contextlib.closing(BackgroundSession(cluster.connect(
            index % len(cluster.urls) if coordinator is None else coordinator))))
            for index in range(count)]
