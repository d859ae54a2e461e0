"""A worker stays within its memory, address space and descriptors."""

import os
import resource
from pathlib import Path

from harness import run_kintsugi, wait_until
from limit_checks import MIB, create_table
from process_status import read_peak_memory_bytes

WORKER = "worker-1"
ROW_COUNT = 60_000


def start_loaded_worker(start_cluster, shard_count=1, **settings):
    """Returns a cluster whose only worker has about 60 MB of rows, four in each page."""
    cluster = start_cluster(coordinators=1, workers=1, racks=1, cache_size_bytes=8 * MIB,
                            **settings)
    create_table(cluster, "items", shard_count)
    for first_id in range(0, ROW_COUNT, 5000):
        cluster.query("INSERT INTO items SELECT n, repeat(md5(n::text), 28) "
                      f"FROM generate_series({first_id}, {first_id + 4999}) n")
    return cluster


def reset_peak_memory(cluster):
    """Returns a function that measures the worker's growth since."""
    pid = cluster.get_node(WORKER)["pid"]
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    initial_bytes = read_peak_memory_bytes(pid)
    return lambda: read_peak_memory_bytes(pid) - initial_bytes


def restart_with_limit(cluster, limit, value):
    cluster.kill(WORKER)
    run_kintsugi("cluster", "start-node", "--dir", cluster.directory, WORKER,
                 preexec_fn=lambda: resource.setrlimit(limit, (value, value)))


def test_the_short_writes_of_a_transaction_spill(start_cluster):
    cluster = start_loaded_worker(start_cluster)
    measure_growth = reset_peak_memory(cluster)
    with cluster.connect(autocommit=False) as connection:
        connection.cursor().executemany(
            "UPDATE items SET content = 'changed' WHERE id = %s",
            [[row_id] for row_id in range(0, ROW_COUNT, 4)])
        assert measure_growth() < 70 * MIB


def test_paused_scans_share_a_cache(start_cluster):
    cluster = start_loaded_worker(start_cluster)
    measure_growth = reset_peak_memory(cluster)
    connections = [cluster.connect() for _ in range(30)]
    for connection in connections:
        connection.pgconn.send_query(b"SELECT * FROM items WHERE id % 5 = 0")
    for connection in connections:
        assert [result.ntuples for result in iter(connection.pgconn.get_result, None)] == [
            ROW_COUNT // 5]
        connection.close()
    assert measure_growth() < 120 * MIB


def test_copy_into_a_self_referencing_table_stays_within_the_memory_limits(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, cache_size_bytes=8 * MIB,
                            max_node_memory_bytes=32 * MIB, max_statement_memory_bytes=32 * MIB)
    cluster.query("CREATE TABLE comments "
                  "(id int PRIMARY KEY, content text, parent_id int REFERENCES comments)")
    measure_growth = reset_peak_memory(cluster)
    with cluster.connect() as connection:
        with connection.cursor().copy("COPY comments FROM STDIN") as copy:
            for row_id in range(80_000):
                copy.write(f"{row_id}\t{'x' * 1000}\t0\n")
    assert measure_growth() < 110 * MIB
    assert cluster.query_value("SELECT count(*) FROM comments") == 80_000


def test_page_misses_take_no_address_space_under_a_limit(start_cluster):
    cluster = start_loaded_worker(start_cluster, shard_count=4)
    wait_until(lambda: len(list(cluster.directory.glob("*/shards/*.db"))) == 4)
    restart_with_limit(cluster, resource.RLIMIT_AS, 32 << 30)
    for path in cluster.directory.glob("*/shards/*.db"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    assert cluster.query_value("SELECT count(content) FROM items") == ROW_COUNT
    assert "/shards/" not in Path(f"/proc/{cluster.get_node(WORKER)['pid']}/maps").read_text()


def test_more_shards_than_descriptors_cause_no_fault(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, log_retention_bytes=64 << 10)
    restart_with_limit(cluster, resource.RLIMIT_NOFILE, 256)
    create_table(cluster, "items", shard_count=300)
    with cluster.connect(options="-c statement_timeout=20s") as connection:
        for row_id in range(2000):
            connection.execute("INSERT INTO items VALUES (%s, %s)", [row_id, os.urandom(300).hex()])
    wait_until(lambda: cluster.list_placement_faults()
               or len(list(cluster.directory.glob("*/shards/*.db"))) > 256)
    assert cluster.list_placement_faults() == []
