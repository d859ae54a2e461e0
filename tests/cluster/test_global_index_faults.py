"""Global indexes stay unique and equal to their table under load, faults, builds and losses."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import wait_until
from process_status import is_stopped
from test_backup import (destroy_placements, query_with_timeout, restore_cluster, start_backup,
                         wait_for_backup)

ROW_COUNT = 10_000
MOVED_COUNT = 4
BLOCKED_COUNT = 50


def create_parcels(cluster):
    cluster.query("CREATE TABLE parcels (id bigint PRIMARY KEY, tracking text UNIQUE, code bigint)")
    cluster.query("SELECT create_distributed_table('parcels', 'id', shard_count => 6)")
    cluster.query("INSERT INTO parcels SELECT n, 't' || n, n FROM generate_series(0, %s) AS n",
                  [ROW_COUNT - 1])


class ParcelLoad:
    """Moves a few tracking numbers between shards, looks them up, races for new ones and changes
    codes. On exit, each new number belongs to the one insert that was acknowledged."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._owners = []
        self._counts = {action: 0 for action in (self._move, self._find, self._race, self._recode)}
        self._stop = threading.Event()
        self._pool = ThreadPoolExecutor(2 * len(self._counts))
        self._results = [self._pool.submit(self._run, cluster.connect(coordinator), action)
                         for coordinator in (0, 1) for action in self._counts]

    def __enter__(self):
        self.wait_for_progress()
        return self

    def __exit__(self, exception_type, *_):
        try:
            if exception_type is None:
                self.wait_for_progress()
        finally:
            self._stop.set()
        for result in self._results:
            result.result()
        assert sorted(self._owners) == sorted(self._cluster.query(
            "SELECT tracking, id FROM parcels WHERE tracking LIKE 'new%%'", coordinator=1))

    def wait_for_progress(self):
        old_counts = dict(self._counts)
        wait_until(lambda: any(result.done() and result.result() for result in self._results) or
                   all(count > old_counts[action] + 20 for action, count in self._counts.items()),
                   description="progress of the load")

    def _run(self, connection, action):
        with connection:
            while not self._stop.is_set():
                try:
                    action(connection)
                    self._counts[action] += 1
                except (errors.SerializationFailure, errors.DeadlockDetected):
                    pass

    def _move(self, connection):
        tracking = f"t{random.randrange(MOVED_COUNT)}"
        with connection.transaction():
            assert connection.execute("DELETE FROM parcels WHERE tracking = %s",
                                      [tracking]).rowcount == 1
            connection.execute("INSERT INTO parcels VALUES (%s, %s, NULL)",
                               [random.getrandbits(62), tracking])

    def _find(self, connection):
        assert connection.execute("SELECT id FROM parcels WHERE tracking = %s",
                                  [f"t{random.randrange(MOVED_COUNT)}"]).rowcount == 1

    def _race(self, connection):
        row = (f"new{len(self._owners)}", random.getrandbits(62))
        if connection.execute("INSERT INTO parcels (tracking, id) VALUES (%s, %s) "
                              "ON CONFLICT (tracking) DO NOTHING", row).rowcount:
            self._owners.append(row)

    def _recode(self, connection):
        connection.execute("UPDATE parcels SET code = %s WHERE id = %s",
                           [random.getrandbits(62), random.randrange(ROW_COUNT - BLOCKED_COUNT)])


def list_code_indexes(cluster):
    return cluster.query("SELECT indisvalid FROM pg_index JOIN pg_class ON oid = indexrelid "
                         "WHERE relname = 'by_code'")


def prepare_builder(cluster):
    """Returns a connection to coordinator-3, which pauses after its first batch of a backfill."""
    cluster.terminate("coordinator-3")
    cluster.start_node("coordinator-3", fault="pause:global_index.batch_filled")
    return cluster.connect(2)


def start_blocked_build(cluster, pool, builder, blocker):
    """Starts a build whose backfill waits for the rows that `blocker` locks."""
    build = pool.submit(builder.execute, "CREATE UNIQUE INDEX by_code ON parcels (code)")
    wait_until(lambda: is_stopped(cluster.get_node("coordinator-3")["pid"]),
               description="the first batch")
    blocker.execute("BEGIN")
    blocker.execute("SELECT FROM parcels WHERE id = ANY (%s) FOR UPDATE",
                    [list(range(ROW_COUNT - BLOCKED_COUNT, ROW_COUNT))])
    cluster.resume("coordinator-3")
    wait_until(lambda: cluster.query("SELECT FROM kintsugi.index_builds WHERE index_name = "
                                     "'by_code' AND phase = 'backfilling' AND rows_done > 0"),
               description="the progress of the backfill")
    assert list_code_indexes(cluster) == [(False,)]
    return build


def test_an_index_builds_under_load_through_the_loss_of_a_rack(cluster):
    create_parcels(cluster)
    builder = prepare_builder(cluster)
    names = [node["name"] for node in cluster.nodes
             if node["role"] == "worker" and node["rack"] == "rack-2"]
    with ParcelLoad(cluster) as load, ThreadPoolExecutor(1) as pool:
        blocker = cluster.connect()
        try:
            build = start_blocked_build(cluster, pool, builder, blocker)
            load.wait_for_progress()
            cluster.kill(*names)
        finally:
            blocker.close()
        build.result()
    assert list_code_indexes(cluster) == [(True,)]
    cluster.wait_for_redundancy(*names)
    cluster.assert_placements_match()


def test_indexes_are_maintained_and_built_while_their_shards_split(start_cluster):
    cluster = start_cluster(workers=3)
    create_parcels(cluster)
    with ParcelLoad(cluster), ThreadPoolExecutor(1) as pool:
        build = pool.submit(cluster.query, "CREATE UNIQUE INDEX by_code ON parcels (code)")
        cluster.query("SELECT alter_distributed_table('parcels', shard_count => 8)")
        build.result()
    assert list_code_indexes(cluster) == [(True,)]
    cluster.assert_placements_match()


@pytest.mark.parametrize("interruption", ["cancel", "kill"])
def test_an_interrupted_build_leaves_no_index(start_cluster, interruption):
    cluster = start_cluster(workers=3)
    create_parcels(cluster)
    builder = prepare_builder(cluster)
    with ThreadPoolExecutor(1) as pool:
        blocker = cluster.connect()
        try:
            build = start_blocked_build(cluster, pool, builder, blocker)
            if interruption == "cancel":
                builder.cancel()
            else:
                cluster.kill("coordinator-3")
            with pytest.raises(errors.QueryCanceled if interruption == "cancel"
                               else errors.OperationalError):
                build.result(timeout=60)
        finally:
            blocker.close()
    wait_until(lambda: list_code_indexes(cluster) == [], description="the removal of the index")
    cluster.query("UPDATE parcels SET code = 1 WHERE id < 10")
    cluster.assert_placements_match()


def test_an_accepted_loss_invalidates_the_index_until_it_is_rebuilt(start_cluster):
    cluster = start_cluster(workers=2)
    create_parcels(cluster)
    cluster.kill("worker-1")
    cluster.query("UPDATE parcels SET tracking = 'late' || id WHERE id < 100")
    shard_ids = [shard_id for shard_id, in cluster.query("SELECT shard_id FROM kintsugi.shards "
                                                         "WHERE colocation_id > 1")]
    cluster.kill("worker-2")
    cluster.start_node("worker-1")
    wait_until(lambda: cluster.query("SELECT node_name FROM kintsugi.nodes "
                                     "WHERE role = 'worker' AND is_up") == [("worker-1",)])
    for shard_id in shard_ids[:3]:
        assert "parcels_tracking_key" in cluster.query_value(
            "SELECT kintsugi.accept_data_loss(%s, 'worker-1', confirm => true)", [shard_id])
    cluster.start_node("worker-2")
    cluster.wait_for_redundancy()

    query = "SELECT count(*) FROM parcels WHERE tracking = ANY (%s)"
    numbers = [f"{prefix}{number}" for prefix in ("t", "late") for number in range(100)]
    assert cluster.query_value(query, [numbers]) == 100
    assert cluster.query("SELECT FROM kintsugi.verify_placements() WHERE NOT is_consistent")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="parcels_tracking_key"):
        cluster.query("INSERT INTO parcels VALUES (-1, 'new', 0)")
    cluster.query("DELETE FROM parcels WHERE tracking = 't500'")
    cluster.query("REINDEX INDEX parcels_tracking_key")
    cluster.query("INSERT INTO parcels VALUES (-1, 't500', 0)")
    assert cluster.query_value(query, [numbers]) == 100
    cluster.assert_placements_match()


def assert_index_finds_every_row(cluster):
    rows = sorted(cluster.query("SELECT tracking, id FROM parcels"))
    assert sorted(cluster.query("SELECT tracking, id FROM parcels WHERE tracking = ANY (%s)",
                                [[tracking for tracking, _ in rows]])) == rows
    with pytest.raises(errors.UniqueViolation):
        cluster.query("INSERT INTO parcels VALUES (-1, %s, NULL)", [rows[0][0]])
    cluster.assert_placements_match()


def test_a_restored_index_equals_its_table_and_an_unfinished_one_is_dropped(start_cluster,
                                                                            tmp_path):
    source = start_cluster(workers=3)
    create_parcels(source)
    builder = prepare_builder(source)
    start_backup(source, tmp_path)
    with ParcelLoad(source) as load, ThreadPoolExecutor(1) as pool:
        with source.connect() as blocker:
            build = start_blocked_build(source, pool, builder, blocker)
            time_during_build = source.query_value("SELECT now()")
        build.result()
        load.wait_for_progress()
        time_after_build = source.query_value("SELECT now()")
    wait_for_backup(source)
    source.stop()

    for target_time, indexes in [(time_during_build, []), (time_after_build, [(True,)])]:
        target = start_cluster(coordinators=1, workers=2, racks=2)
        restore_cluster(target, tmp_path, target_time)
        wait_until(lambda: list_code_indexes(target) == indexes, description="the index's state")
        assert "global index" in str(target.query(
            "EXPLAIN SELECT id FROM parcels WHERE tracking = 't1'"))
        assert_index_finds_every_row(target)
        target.stop()


def test_a_restored_shard_invalidates_the_index_until_it_is_rebuilt(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, racks=4)
    create_parcels(cluster)
    start_backup(cluster, tmp_path)
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('parcels', 1)")
    destroy_placements(cluster, shard_id)
    wait_until(lambda: len(cluster.query("SELECT FROM kintsugi.nodes WHERE NOT is_up")) == 2)
    lost_ids = cluster.query("SELECT shard_id FROM kintsugi.shards WHERE NOT is_available")
    assert "parcels_tracking_key" in query_with_timeout(
        cluster, "SELECT string_agg(description, ' ') FROM (SELECT kintsugi.restore_shard(id, "
        "confirm => true) AS description FROM unnest(%s::bigint[]) id) restores",
        [[lost_id for lost_id, in lost_ids]])
    assert cluster.query("SELECT id FROM parcels WHERE tracking = 't1'") == [(1,)]
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="parcels_tracking_key"):
        cluster.query("INSERT INTO parcels VALUES (-1, 't1', 0)")
    cluster.query("REINDEX TABLE parcels")
    cluster.wait_for_redundancy()
    assert_index_finds_every_row(cluster)
