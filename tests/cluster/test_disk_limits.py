"""Small, nearly full and faulty disks: a statement fails alone, and space comes back."""

import os
import time
from pathlib import Path
from unittest import mock

import pytest
from psycopg import errors

from harness import run_command, wait_until
from limit_checks import MIB, assert_no_failover, create_table, start_pair

VOLUME_BYTES = 160 * MIB
SMALL_DISK_SETTINGS = {"min_free_disk_bytes": 48 * MIB, "cache_size_bytes": 8 * MIB}
WORKERS = ["worker-1", "worker-2"]
LARGE_SORT = ("SELECT max(rank) FROM (SELECT rank() OVER (PARTITION BY id ORDER BY "
              "repeat(md5(n::text), 100)) FROM items, generate_series(id, {}) n WHERE id = 1) s")
ENDLESS_INSERT = "INSERT INTO items SELECT n, repeat('x', 3000) FROM generate_series(2, 1e8::int) n"


def list_worker_processes(cluster, names):
    return set(cluster.query("SELECT node_name, incarnation FROM kintsugi.nodes "
                             "WHERE role = 'worker' AND node_name = ANY(%s)", [list(names)]))


@pytest.fixture(scope="session")
def restart_on_volume(tmp_path_factory):
    """restart_on_volume(cluster, names) restarts the nodes with disk_faults.c."""
    library = tmp_path_factory.mktemp("preload") / "disk_faults.so"
    run_command("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("disk_faults.c"))

    def restart(cluster, names, volume_bytes=VOLUME_BYTES, **variables):
        old_processes = list_worker_processes(cluster, names)
        cluster.kill(*names)
        for name in names:
            with mock.patch.dict(os.environ, LD_PRELOAD=str(library),
                                 DISK_FAULTS_DIRECTORY=cluster.get_node(name)["data_directory"],
                                 DISK_FAULTS_VOLUME_BYTES=str(volume_bytes), **variables,
                                 ASAN_OPTIONS=os.environ.get("ASAN_OPTIONS", "")
                                 + ":verify_asan_link_order=0"):
                cluster.start_node(name)
        # While voting workers are down, the views still show the state before the restart.
        wait_until(lambda: old_processes.isdisjoint(list_worker_processes(cluster, names)),
                   timeout=30, description=f"the registration of {names}")
        cluster.wait_for_redundancy(timeout=30)

    return restart


def insert_rows(cluster, first_id, row_count, table="items", content="repeat(md5(n::text), 30)"):
    cluster.query(f"INSERT INTO {table} SELECT n, {content} "
                  f"FROM generate_series({first_id}, {first_id + row_count - 1}) n")


def try_insert_rows(cluster, first_id, row_count, **options):
    try:
        insert_rows(cluster, first_id, row_count, **options)
        return True
    except errors.DiskFull as error:
        assert "min_free_disk_bytes" in str(error)
        return False


def fill_disk(cluster):
    """Inserts until the cluster refuses, and returns the number of rows."""
    row_count = 0
    while try_insert_rows(cluster, row_count + 1, 2000):
        row_count += 2000
        assert row_count * 960 < VOLUME_BYTES
    return row_count


def count_intact_rows(cluster, table="items"):
    return cluster.query_value(
        f"SELECT count(*) FROM {table} WHERE content = repeat(md5(id::text), 30)")


def measure_shard_files(cluster):
    """Returns the total size on the worker that has the most."""
    directories = [Path(cluster.get_node(name)["data_directory"]) for name in WORKERS]
    return max(sum(path.stat().st_size for path in directory.glob("shards/*.db"))
               for directory in directories)


def test_short_reads_do_not_make_a_checkpoint_overwrite_pages(start_cluster, restart_on_volume):
    cluster = start_pair(start_cluster)
    restart_on_volume(cluster, WORKERS, 1 << 40, DISK_FAULTS_SHORT_READS="1")
    create_table(cluster, "items", shard_count=1)
    insert_rows(cluster, 1, 16000)
    paths = wait_until(lambda: len(found := [
        path for path in cluster.directory.glob("*/shards/*.db")
        if path.stat().st_size > 15 * MIB]) == 2 and found, description="the first checkpoints")
    old_times = [path.stat().st_mtime_ns for path in paths]
    cluster.query("UPDATE items SET content = reverse(content) WHERE id % 8 = 0")
    wait_until(lambda: all(path.stat().st_mtime_ns != time
                           and not path.with_suffix(".redo").exists()
                           for path, time in zip(paths, old_times)), description="the next ones")
    cluster.restart(*WORKERS)
    assert count_intact_rows(cluster) == 14000


@pytest.mark.parametrize("small_worker", WORKERS)
def test_an_index_that_does_not_fit_fails_alone(start_cluster, restart_on_volume, small_worker):
    cluster = start_pair(start_cluster, min_free_disk_bytes=24 * MIB, cache_size_bytes=8 * MIB)
    restart_on_volume(cluster, [small_worker])
    create_table(cluster, "items", shard_count=1)
    insert_rows(cluster, 1, 10000)
    with assert_no_failover(cluster):
        with pytest.raises((errors.DiskFull, errors.ConfigurationLimitExceeded)):
            cluster.query("CREATE INDEX ON items (repeat(content, 20))")
        insert_rows(cluster, 10001, 100)
        assert count_intact_rows(cluster) == 10100
        wait_until(lambda: measure_shard_files(cluster) < 20 * MIB, description="smaller files")


@pytest.mark.parametrize("small_workers", [WORKERS, WORKERS[:1], WORKERS[1:]], ids="+".join)
def test_a_nearly_full_disk_refuses_growth_and_recovers(start_cluster, restart_on_volume,
                                                        small_workers):
    cluster = start_pair(start_cluster, **SMALL_DISK_SETTINGS)
    restart_on_volume(cluster, small_workers)
    # With one shard, a single small worker is only a leader or only a follower.
    create_table(cluster, "items", shard_count=4 if small_workers == WORKERS else 1)
    create_table(cluster, "kept", colocated_table="items")
    insert_rows(cluster, 1, 100, "kept")
    with assert_no_failover(cluster):
        row_count = fill_disk(cluster)
        assert row_count * 960 > VOLUME_BYTES / 8
        assert count_intact_rows(cluster) == row_count
        cluster.query("DELETE FROM items WHERE id <= 4000")
    restart_on_volume(cluster, small_workers)
    assert count_intact_rows(cluster) == row_count - 4000

    cluster.query("TRUNCATE items")
    wait_until(lambda: measure_shard_files(cluster) < 2 * MIB, description="smaller files")
    wait_until(lambda: try_insert_rows(cluster, 1, 8000), description="an accepted insert")
    assert count_intact_rows(cluster, "kept") == 100
    cluster.assert_placements_match()


def test_one_write_cannot_fill_the_disk(start_cluster, restart_on_volume):
    cluster = start_pair(start_cluster, min_free_disk_bytes=48 * MIB)
    restart_on_volume(cluster, WORKERS)
    create_table(cluster, "items")
    with assert_no_failover(cluster):
        assert not try_insert_rows(cluster, 1, 200000)
        wait_until(lambda: try_insert_rows(cluster, 1, 8000), description="an accepted insert")
        assert count_intact_rows(cluster) == 8000


@pytest.mark.parametrize("command", ["DROP TABLE", "TRUNCATE"])
def test_removing_a_table_shrinks_the_files(start_cluster, command):
    cluster = start_pair(start_cluster)
    create_table(cluster, "items", shard_count=2)
    insert_rows(cluster, 1, 20000)
    create_table(cluster, "kept", colocated_table="items")
    insert_rows(cluster, 1, 500, "kept")
    wait_until(lambda: measure_shard_files(cluster) > 18 * MIB, description="a checkpoint")
    cluster.query(f"{command} items")
    wait_until(lambda: measure_shard_files(cluster) < 4 * MIB, 30, "smaller files")
    cluster.restart(*WORKERS)
    assert count_intact_rows(cluster, "kept") == 500
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


@pytest.mark.parametrize("node_names, statement", [
    (WORKERS, LARGE_SORT.format(100_000_000)), (["coordinator-1"], ENDLESS_INSERT)],
    ids=["worker", "coordinator"])
def test_temporary_files_leave_free_space(start_cluster, restart_on_volume, node_names, statement):
    cluster = start_pair(start_cluster, max_statement_temporary_bytes=1 << 40,
                         **SMALL_DISK_SETTINGS)
    restart_on_volume(cluster, node_names)
    create_table(cluster, "items")
    insert_rows(cluster, 1, 1)
    with assert_no_failover(cluster), pytest.raises(errors.DiskFull, match="min_free_disk_bytes"):
        cluster.query(statement)


@pytest.mark.parametrize("setting", ["max_statement_temporary_bytes", "max_node_temporary_bytes"])
def test_temporary_files_stop_at_their_limit(start_cluster, setting):
    cluster = start_pair(start_cluster, **{setting: 64 * MIB})
    create_table(cluster, "items")
    insert_rows(cluster, 1, 1)
    with assert_no_failover(cluster):
        for statement in [
                LARGE_SORT.format(100_000_000), ENDLESS_INSERT,
                "SELECT count(DISTINCT repeat(md5(n::text), 30)) "
                "FROM generate_series(1, 1e8::int) n"]:
            with pytest.raises(errors.ConfigurationLimitExceeded, match=setting):
                cluster.query(statement)
            assert cluster.query_value(LARGE_SORT.format(5000)) == 5000


def test_copy_is_exempt_from_the_statement_limit_on_temporary_files(start_cluster):
    cluster = start_pair(start_cluster, max_statement_temporary_bytes=MIB)
    create_table(cluster, "items")
    with cluster.connect() as connection, connection.cursor().copy("COPY items FROM STDIN") as copy:
        for index in range(40000):
            copy.write(f"{index}\t{index:900}\n")
    assert cluster.query_value("SELECT count(*) FROM items") == 40000


def overwrite_row(cluster, table, size_bytes):
    """Logs about size_bytes without enlarging a shard, slowly enough for the workers' polls."""
    with cluster.connect() as connection:
        for _ in range(size_bytes // 100_000):
            connection.execute(f"UPDATE {table} SET content = %s WHERE id = 1",
                               [os.urandom(50_000).hex()])
            time.sleep(0.01)


def test_a_snapshot_ends_before_its_log_fills_the_disk(start_cluster, restart_on_volume):
    cluster = start_pair(start_cluster, min_free_disk_bytes=4 * MIB)
    restart_on_volume(cluster, WORKERS, 40 * MIB)
    create_table(cluster, "items", shard_count=1)
    insert_rows(cluster, 1, 1)
    with assert_no_failover(cluster), cluster.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("SELECT count(*) FROM items")
        overwrite_row(cluster, "items", 48 * MIB)
        with pytest.raises(errors.SnapshotTooOld):
            reader.execute("SELECT count(*) FROM items")
        reader.execute("ROLLBACK")


def test_an_inactive_placement_keeps_its_entries_without_pinning_the_log(start_cluster):
    cluster = start_pair(start_cluster, coordinators=3, log_retention_bytes=MIB)
    for table in ("idle_items", "items"):
        cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, content text)")
        cluster.query(f"SELECT create_distributed_table('{table}', 'id', shard_count => 1, "
                      "colocate_with => 'none')")
        insert_rows(cluster, 1, 10, table)
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('idle_items', 1)")
    source, name = (name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s ORDER BY is_leader DESC",
        [shard_id]))
    cluster.query("SELECT kintsugi.pause_repairs()")
    insert_rows(cluster, 11, 10, "idle_items")
    cluster.query("SELECT kintsugi.deactivate_placement(%s, %s)", [shard_id, name])
    overwrite_row(cluster, "items", 6 * MIB)
    wait_until(lambda: cluster.get_metrics(name)["kintsugi_worker_log_bytes"] < 3 * MIB, timeout=20,
               description="a trimmed log")
    old_processes = list_worker_processes(cluster, [name])
    cluster.kill(source, name)
    cluster.start_node(name)
    wait_until(lambda: old_processes.isdisjoint(list_worker_processes(cluster, [name])))
    wait_until(lambda: not cluster.query_value(
        "SELECT is_up FROM kintsugi.nodes WHERE node_name = %s", [source]))
    cluster.query("SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)", [shard_id, name])
    assert count_intact_rows(cluster, "idle_items") == 20


def test_a_repair_is_abandoned_before_its_log_fills_the_disk(start_cluster, restart_on_volume):
    cluster = start_cluster(workers=3, racks=3, failure_timeout_ms=3000,
                            balance_leaders=False, min_free_disk_bytes=4 * MIB,
                            repair_bytes_per_second=10_000)
    names = cluster.get_node_names("worker")
    restart_on_volume(cluster, names, 44 * MIB)
    create_table(cluster, "items", shard_count=1)
    insert_rows(cluster, 1, 3000)
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('items', 1)")
    follower = cluster.query_value(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s AND NOT is_leader",
        [shard_id])
    cluster.kill(follower)
    wait_until(lambda: cluster.query("SELECT FROM kintsugi.repairs WHERE shard_id = %s AND "
                                     "phase = 'copy' AND bytes_total > 0", [shard_id]))
    overwrite_row(cluster, "items", 48 * MIB)
    assert cluster.query("SELECT FROM kintsugi.repairs WHERE end_reason LIKE '%log grew too%'")
    assert count_intact_rows(cluster) == 2999


def test_accepting_a_loss_keeps_the_log_if_its_checkpoint_fails(start_cluster, restart_on_volume):
    cluster = start_pair(start_cluster, coordinators=3)
    create_table(cluster, "items", shard_count=1)
    insert_rows(cluster, 1, 3000)
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('items', 1)")
    cluster.pause(*WORKERS)
    cluster.kill(*WORKERS)
    node = cluster.get_node(WORKERS[0])
    used_bytes = sum(path.stat().st_size for path in Path(node["data_directory"]).rglob("*"))
    restart_on_volume(cluster, WORKERS[:1], used_bytes + 2 * MIB)
    wait_until(lambda: cluster.query("SELECT node_name FROM kintsugi.nodes WHERE is_up AND "
                                     "node_name LIKE 'worker%'") == [(WORKERS[0],)])
    cluster.query("SELECT kintsugi.accept_data_loss(%s, %s, confirm => true)",
                  [shard_id, WORKERS[0]])
    wait_until(lambda: "no disk space for a checkpoint" in Path(node["log_file"]).read_text())
    cluster.terminate(WORKERS[0])
    cluster.start_node(WORKERS[0])
    assert count_intact_rows(cluster) == 3000


def list_active_workers(cluster):
    """Returns those of the only shard of the table items, the leader first."""
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('items', 1)")
    return [name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE state = 'active' AND shard_id = %s "
        "ORDER BY is_leader DESC", [shard_id])]


def test_a_returning_worker_gets_no_shard_that_has_outgrown_it(start_cluster, restart_on_volume):
    cluster = start_cluster(workers=3, racks=3, min_free_disk_bytes=8 * MIB,
                            repair_grace_ms=200)
    create_table(cluster, "items", shard_count=1)
    name = list_active_workers(cluster)[1]
    cluster.kill(name)
    cluster.wait_for_redundancy(name)
    insert_rows(cluster, 1, 20000)
    wait_until(lambda: cluster.query("SELECT FROM kintsugi.shards WHERE size_bytes > 17e6"))
    restart_on_volume(cluster, [name], 20 * MIB)
    with pytest.raises(TimeoutError):
        wait_until(lambda: cluster.query("SELECT FROM kintsugi.repairs WHERE target_node_name = %s "
                                         "AND shard_id <> 1", [name]), timeout=3)


def test_a_worker_below_its_reserve_rejoins_a_shard_that_has_not_grown(start_cluster,
                                                                       restart_on_volume):
    cluster = start_pair(start_cluster, coordinators=3, min_free_disk_bytes=32 * MIB)
    create_table(cluster, "items", shard_count=1)
    insert_rows(cluster, 1, 6000)
    leader, follower = list_active_workers(cluster)
    wait_until(lambda: len(list(cluster.directory.glob("*/shards/*.db"))) == 2)
    restart_on_volume(cluster, [follower], 36 * MIB)
    wait_until(lambda: cluster.query("SELECT FROM kintsugi.repairs WHERE phase = 'done'"))
    cluster.query("DELETE FROM items WHERE id = 1")
    cluster.kill(follower)
    wait_until(lambda: list_active_workers(cluster) == [leader])
    restart_on_volume(cluster, [follower], 36 * MIB)


@pytest.mark.parametrize("small_worker", WORKERS)
def test_a_burst_of_updates_waits_for_the_log_to_be_trimmed(start_cluster, restart_on_volume,
                                                            small_worker):
    cluster = start_pair(start_cluster, min_free_disk_bytes=MIB, log_retention_bytes=MIB)
    restart_on_volume(cluster, [small_worker], 12 * MIB)
    create_table(cluster, "items", shard_count=1)
    insert_rows(cluster, 0, 1)
    with assert_no_failover(cluster), cluster.connect() as connection:
        for _ in range(150):
            connection.execute("UPDATE items SET content = %s WHERE id = 0",
                               [os.urandom(200_000).hex()])


def test_a_backup_image_ends_before_its_old_pages_fill_the_disk(start_cluster, restart_on_volume,
                                                                tmp_path):
    cluster = start_pair(start_cluster, min_free_disk_bytes=4 * MIB, cache_size_bytes=8 * MIB,
                         log_retention_bytes=2 * MIB)
    restart_on_volume(cluster, WORKERS, 88 * MIB)
    create_table(cluster, "items", shard_count=1)
    # Old pages with repeated text would be retained as small deltas.
    content = " || ".join(f"md5((30 * n + {index})::text)" for index in range(30))
    for first_id in range(0, 48000, 2000):
        wait_until(lambda: try_insert_rows(cluster, first_id, 2000, content=content))
    cluster.query("SELECT kintsugi.start_backup(%s, bytes_per_second => 100000)", [str(tmp_path)])
    wait_until(lambda: list(tmp_path.glob("*/images/*/*.tmp")), description="an image's start")
    with assert_no_failover(cluster), cluster.connect() as connection:
        for first_id in range(0, 48000, 200):
            connection.execute("UPDATE items SET content = reverse(content) WHERE id >= %s "
                               "AND id < %s", [first_id, first_id + 200])
    wait_until(lambda: any("the old pages that the image of shard" in Path(
        cluster.get_node(name)["log_file"]).read_text() for name in WORKERS))
    cluster.query("SELECT kintsugi.start_backup(%s)", [str(tmp_path)])
    cluster.query("SELECT kintsugi.wait_for_backup()")
