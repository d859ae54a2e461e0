"""Reports never take the threads that writes need, on workers and on coordinators."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import LONG_TIMEOUTS, wait_until
from process_status import list_thread_names

# One report runs and 128 are preempted. One shard has at most 256.
MAX_STARTED_REPORT_COUNT = 129
REPORT_COUNT = 260
ROW_COUNT = 9000
REPORTS = {
    "worker": "SELECT count(*) FROM items, generate_series(1, 1000000000000 + id) WHERE id = 1",
    "coordinator": "SELECT count(*) FROM generate_series(1, 1000000000000)",
}
WRITES = [
    "UPDATE items SET version = 1 WHERE version = 0",
    f"INSERT INTO items SELECT n, 2 FROM generate_series({ROW_COUNT + 1}, {2 * ROW_COUNT}) AS n",
    "INSERT INTO copies SELECT id, version FROM items WHERE version = 2",
    "INSERT INTO rates SELECT id FROM copies",
]


def count_long_threads(process_id):
    return list_thread_names(process_id).count("long")


@pytest.mark.parametrize("role", REPORTS)
def test_long_writes_end_while_reports_hold_every_thread(start_cluster, role):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, long_statement_thread_count=1,
                            **LONG_TIMEOUTS)
    cluster.query("""
        CREATE TABLE items (id integer PRIMARY KEY, version integer);
        SELECT create_distributed_table('items', 'id', shard_count => 2);
        CREATE TABLE copies (id integer PRIMARY KEY, version integer);
        CREATE TABLE rates (id integer PRIMARY KEY);
        SELECT create_reference_table('rates')""")
    cluster.query(f"INSERT INTO items SELECT n, 0 FROM generate_series(1, {ROW_COUNT}) AS n")
    process_ids = [cluster.get_node(name)["pid"] for name in cluster.get_node_names(role)]
    readers = [cluster.connect() for _ in range(REPORT_COUNT)]
    with ThreadPoolExecutor(REPORT_COUNT) as executor:
        reports = [executor.submit(reader.execute, REPORTS[role]) for reader in readers]
        try:
            wait_until(
                lambda: max(map(count_long_threads, process_ids)) >= MAX_STARTED_REPORT_COUNT, 120)
            with cluster.connect(options="-c statement_timeout=90s") as writer:
                for sql in WRITES:
                    assert writer.execute(sql).rowcount == ROW_COUNT
            assert not any(report.done() for report in reports)
        finally:
            while wait(reports, timeout=0.5).not_done:
                for reader in readers:
                    reader.cancel()
            for reader in readers:
                reader.close()
