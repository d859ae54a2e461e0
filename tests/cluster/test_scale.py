"""Many shards and many workers. bench/scale has the full-size runs."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from counter_load import create_counters, read_counters
from harness import REPOSITORY, Cluster, wait_until

sys.path.insert(0, str(REPOSITORY / "bench" / "scale"))
from measurement import count_deactivations, count_descriptors  # noqa: E402
from target_size import measure_target_size  # noqa: E402

pytestmark = pytest.mark.scale

SHARD_COUNT = 20000
REPAIR_COUNT = 200
WRITER_COUNT = 12


def count_open_repairs(cluster):
    return cluster.query_value(
        "SELECT count(*) FROM kintsugi.repairs WHERE phase NOT IN ('done', 'abandoned')")


def test_reference_table_and_every_shard_take_writes_during_200_repairs(start_cluster):
    cluster = start_cluster(repair_grace_ms=0)
    create_counters(cluster, shard_count=SHARD_COUNT, counter_count=0)
    counter_ids = dict(cluster.query("SELECT get_shard_id_for_distribution_column('counters', g), "
                                     "g FROM generate_series(1, 400000) g"))
    assert len(counter_ids) == SHARD_COUNT
    repaired_shard_ids = sorted(counter_ids)[:REPAIR_COUNT]
    with cluster.connect() as connection:
        for shard_id in repaired_shard_ids:
            connection.execute("INSERT INTO counters VALUES (%s, 0, 1, repeat(md5('x'), 10000))",
                               [counter_ids[shard_id]])
    cluster.query("SELECT kintsugi.set_repair_bandwidth(1000)")
    cluster.query("SELECT kintsugi.deactivate_placement(shard_id, node_name) "
                  "FROM kintsugi.placements WHERE NOT is_leader AND shard_id = ANY(%s)",
                  [repaired_shard_ids])
    wait_until(lambda: count_open_repairs(cluster) == REPAIR_COUNT)
    for coordinator in range(3):
        wait_until(lambda: cluster.query(
            "SELECT 1 FROM kintsugi.locks WHERE resource = 'table kinds' AND mode = 'shared'",
            coordinator=coordinator))

    def write_counters(writer_index):
        with cluster.connect(writer_index % 3) as connection:
            connection.execute("SET statement_timeout = '10s'")
            for count, counter_id in enumerate(
                    list(counter_ids.values())[writer_index::WRITER_COUNT]):
                if count % 100 == 0:
                    kind = 2 + writer_index * SHARD_COUNT + count
                    connection.execute("INSERT INTO kinds VALUES (%s, 0)", [kind])
                connection.execute("INSERT INTO counters VALUES (%s, 1, %s) ON CONFLICT (id) "
                                   "DO UPDATE SET value = counters.value + 1", [counter_id, kind])

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(write_counters, range(WRITER_COUNT)))
    assert count_open_repairs(cluster) == REPAIR_COUNT

    cluster.query("SELECT kintsugi.set_repair_bandwidth(0)")
    cluster.wait_for_redundancy()
    assert read_counters(cluster) == dict.fromkeys(counter_ids.values(), 1)
    cluster.assert_placements_match()


def test_reads_of_unwritten_shards_follow_the_schema_and_create_no_files(start_cluster):
    cluster = start_cluster()
    create_counters(cluster, shard_count=2000, counter_count=0)
    assert cluster.query("SELECT count(*), max(value) FROM counters") == [(0, None)]
    cluster.query("ALTER TABLE counters ADD COLUMN weight integer DEFAULT 3")
    assert cluster.query("SELECT count(*), sum(weight) FROM counters") == [(0, None)]
    cluster.query("INSERT INTO counters VALUES (7, 0, 1)")
    assert cluster.query("SELECT count(*), sum(weight) FROM counters") == [(1, 3)]
    assert wait_until(lambda: cluster.query_value(
        "SELECT count(*) FROM kintsugi.shards WHERE size_bytes > 0")) == 1


def test_a_copy_that_spills_to_disk_reaches_thousands_of_shards(start_cluster):
    cluster = start_cluster()
    create_counters(cluster, shard_count=2000, counter_count=0)
    counter_ids = range(1, 40001)
    with cluster.connect() as connection, connection.cursor().copy(
            "COPY counters FROM STDIN") as copy:
        for index in counter_ids:
            copy.write_row([index, 2 * index, 1, "x" * (1500000 if index % 10000 == 0 else 1000)])
    assert read_counters(cluster) == {index: 2 * index for index in counter_ids}
    sample_ids = list(counter_ids[::100])
    assert cluster.query_value("SELECT count(*) FROM counters WHERE id = ANY(%s)",
                               [sample_ids]) == len(sample_ids)


def test_closed_shards_with_changes_release_their_descriptors(start_cluster):
    cluster = start_cluster(workers=2, racks=2, max_open_shard_count=16,
                            log_retention_bytes=64 << 10)
    create_counters(cluster, shard_count=400, counter_count=0)
    cluster.query("INSERT INTO counters SELECT g, 0, 1 FROM generate_series(1, 3000) g")
    wait_until(lambda: len(list(cluster.directory.glob("worker-1/shards/*.db"))) > 200)
    cluster.stop()
    cluster.start(log_retention_bytes=1 << 30)
    cluster.wait_for_redundancy()
    cluster.query("UPDATE counters SET value = 1")
    wait_until(lambda: count_descriptors(cluster.get_node("worker-1")) < 90)
    assert read_counters(cluster) == dict.fromkeys(range(1, 3001), 1)


def test_delivering_a_decision_to_20000_shards_stalls_no_worker(start_cluster):
    cluster = start_cluster(failure_timeout_ms=1000)
    create_counters(cluster, shard_count=SHARD_COUNT, counter_count=0)
    cluster.kill("coordinator-3")
    cluster.start_node("coordinator-3", fault="kill:coordinator.two_phase_commit_decided")
    with pytest.raises(psycopg.OperationalError):
        cluster.query("INSERT INTO counters SELECT g, 1, 1 FROM generate_series(1, 100000) g",
                      coordinator=2)
    deadline = time.monotonic() + 8  # The delivery starts after 3 s.
    while time.monotonic() < deadline:
        cluster.query("SELECT count(*) FROM counters")
    wait_until(lambda: cluster.query_value("SELECT count(*) FROM counters") == 100000)
    cluster.start_node("coordinator-3")
    wait_until(lambda: cluster.query_value("SELECT bool_and(is_up) FROM kintsugi.nodes"))
    assert count_deactivations(cluster) == 0


def test_tenth_of_the_target_size_meets_its_time_limits():
    cluster = Cluster(workers=40, racks=10)
    report = {}
    try:
        measure_target_size(cluster, shard_count=6400, parcel_count=20000, rate=1000, report=report)
    finally:
        print(report)
        cluster.destroy()
    assert report["windows"]["whole_run"]["failed_count"] == 0
    assert [kind["failed_count"] for kind in report["periodic_statements"].values()] == [0, 0]
    limits = {"start_seconds": 30, "schema_seconds": 10, "restart_seconds": 60,
              "coordinator_peak_memory_mb": 500, "deactivation_seconds": 1, "restore_seconds": 60,
              "add_column_seconds": 5, "count_seconds": 5, "empty_count_seconds": 5}
    assert {key: report[key] for key, limit in limits.items() if report[key] >= limit} == {}
