"""Coordinators that die, freeze or lose their disks. Shard locks and prepared transactions are in
test_transaction_faults.py."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from counter_load import CounterLoad, create_counters
from harness import wait_until

LOCK_RELEASE_TIMEOUT = 10
COORDINATORS = ["coordinator-1", "coordinator-2", "coordinator-3"]


def list_others(name):
    return [other for other in COORDINATORS if other != name]


def list_lock_modes(cluster, owner, coordinator):
    return {mode for mode, in cluster.query(
        "SELECT mode FROM kintsugi.locks WHERE owner_node_name = %s AND is_granted", [owner],
        coordinator)}


def assert_locks_are_released(cluster, owner):
    def are_locks_released():
        return not any(list_lock_modes(cluster, owner, name) for name in list_others(owner))

    start_time = time.monotonic()
    wait_until(are_locks_released, LOCK_RELEASE_TIMEOUT)
    assert time.monotonic() - start_time < LOCK_RELEASE_TIMEOUT


def find_primary(cluster):
    def list_primaries():
        return [name for name in COORDINATORS if cluster.get_metrics(name)["kintsugi_is_primary"]]

    return wait_until(list_primaries)[0]


def arm_coordinator(cluster, is_primary, fault):
    """Restarts a coordinator with a fault at a probe, and returns its name once it has the role."""
    victim = COORDINATORS[0]
    cluster.terminate(victim)
    cluster.start_node(victim, fault=fault)
    # A graceful stop hands the role to one of the other two.
    for _ in range(40):
        primary = find_primary(cluster)
        if (primary == victim) == is_primary:
            return victim
        cluster.terminate(primary)
        cluster.start_node(primary, fault=fault if primary == victim else None)
        for name in COORDINATORS:
            cluster.query("SELECT count(*) FROM kinds", coordinator=name)
    raise AssertionError(f"{victim} did not get the role")


def execute_until_fault(cluster, coordinator, sql):
    with contextlib.suppress(psycopg.Error):
        cluster.query(sql, coordinator=coordinator)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("is_primary", [True, False], ids=["primary", "secondary"])
@pytest.mark.parametrize("mode", ["schema", "exclusive"])
def test_table_locks_of_a_failed_coordinator_are_released(cluster, mode, is_primary, fault):
    create_counters(cluster)
    victim = arm_coordinator(cluster, is_primary, f"{fault}:metadata.{mode}_lock_granted")
    survivors = list_others(victim)
    with ThreadPoolExecutor() as pool, CounterLoad(cluster, survivors) as load:
        try:
            pool.submit(execute_until_fault, cluster, victim,
                        "ALTER TABLE counters ADD COLUMN abandoned int")
            wait_until(lambda: mode in list_lock_modes(cluster, victim, survivors[0]))
            assert_locks_are_released(cluster, victim)
            cluster.query("ALTER TABLE counters ADD COLUMN added int", coordinator=survivors[1])
        finally:
            cluster.resume(victim)
    assert load.longest_latency < LOCK_RELEASE_TIMEOUT
    assert cluster.query("SELECT count(added) FROM counters", coordinator=survivors[0]) == [(0,)]
    cluster.assert_placements_match(survivors[0])


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("is_primary", [True, False], ids=["primary", "secondary"])
def test_shared_table_lock_of_a_failed_coordinator_is_released(cluster, is_primary, fault):
    create_counters(cluster)
    cluster.query("CREATE TABLE notes (id integer)")
    cluster.query("SELECT create_distributed_table('notes', 'id', colocate_with => 'none')")
    primary = find_primary(cluster)
    victim = primary if is_primary else list_others(primary)[0]
    survivor = list_others(victim)[0]
    with contextlib.closing(cluster.connect(victim)) as holder, \
            cluster.connect(survivor) as other, \
            CounterLoad(cluster, list_others(victim)):
        holder.execute("BEGIN")
        holder.execute("INSERT INTO notes VALUES (1)")
        other.execute("SET lock_timeout = '500ms'")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            other.execute("TRUNCATE notes")
        getattr(cluster, fault)(victim)
        other.execute(f"SET lock_timeout = 0; SET statement_timeout = '{LOCK_RELEASE_TIMEOUT}s'")
        other.execute("TRUNCATE notes")
        assert other.execute("SELECT count(*) FROM notes").fetchone() == (0,)
        cluster.resume(victim)
        with pytest.raises(psycopg.Error):
            holder.execute("COMMIT")
        assert other.execute("SELECT count(*) FROM notes").fetchone() == (0,)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("probe", ["copy_locked", "cutover_locked", "cutover_granted"])
def test_repair_locks_of_a_failed_primary_are_released(start_cluster, probe, fault):
    cluster = start_cluster(repair_grace_ms=600000)
    create_counters(cluster, shard_count=1)
    victim = arm_coordinator(cluster, True, f"{fault}:repair.{probe}")
    survivors = list_others(victim)

    def query(sql):
        return cluster.query(sql, coordinator=survivors[0])

    # Only requested repairs run, so that no other activates the abandoned target.
    query("SELECT kintsugi.pause_repairs()")
    query("SELECT kintsugi.deactivate_placement(shard_id, node_name) FROM kintsugi.placements "
          "WHERE shard_id = 2 AND NOT is_leader")
    with ThreadPoolExecutor() as pool, CounterLoad(cluster, survivors):
        try:
            pool.submit(execute_until_fault, cluster, victim, "SELECT kintsugi.repair_placement(2)")
            wait_until(lambda: query("SELECT 1 FROM kintsugi.repairs"))
            assert_locks_are_released(cluster, victim)
            # The next primary finishes a copy, and abandons a cutover.
            expected = ("done", 2) if probe == "copy_locked" else ("abandoned", 1)
            assert wait_until(lambda: query(
                "SELECT phase, active_placement_count FROM kintsugi.repairs JOIN kintsugi.shards "
                "USING (shard_id) WHERE repair_id = 1 AND phase IN ('done', 'abandoned')"),
                LOCK_RELEASE_TIMEOUT) == [expected]
            query("SELECT kintsugi.repair_placement(2)")
        finally:
            cluster.resume(victim)
    cluster.wait_for_redundancy(coordinator=survivors[0], timeout=1)
    cluster.assert_placements_match(survivors[0])


@pytest.mark.sanitizers
def test_rack_is_repaired_although_the_primary_dies_with_it(cluster):
    create_counters(cluster)
    primary = find_primary(cluster)
    survivors = list_others(primary)
    with CounterLoad(cluster, survivors):
        cluster.kill(primary, "rack-1")
        cluster.wait_for_redundancy("rack-1", coordinator=survivors[0])
    cluster.assert_placements_match(survivors[0])


def test_resumed_coordinator_does_not_answer_from_old_metadata(cluster):
    create_counters(cluster)
    for version, victim in enumerate(COORDINATORS, start=1):
        with cluster.connect(victim) as connection, ThreadPoolExecutor() as pool:
            cluster.pause(victim)
            try:
                cluster.query("UPDATE kinds SET version = %s", [version], list_others(victim)[0])
                read = pool.submit(connection.execute, "SELECT version FROM kinds")
                time.sleep(0.1)
            finally:
                cluster.resume(victim)
            assert read.result().fetchall() == [(version,)]


def test_coordinator_with_an_empty_disk_catches_up_from_an_image(cluster):
    cluster.query("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    cluster.query("SELECT create_reference_table('notes')")
    for note_id in range(12):
        cluster.query("INSERT INTO notes VALUES (%s, repeat('x', 1000000))", [note_id])
    for name in COORDINATORS:
        cluster.kill(name)
        shutil.rmtree(cluster.get_node(name)["data_directory"])
        cluster.start_node(name)
        assert cluster.query_value("SELECT sum(length(body)) FROM notes",
                                   coordinator=name) == 12000000


@pytest.mark.parametrize("method", ["function_before", "function_after", "setting"])
def test_restart_waits_for_a_missing_coordinator_until_it_is_declared_lost(start_cluster, method):
    cluster = start_cluster(request_timeout_ms=5000)
    create_counters(cluster)
    declaration = "SELECT kintsugi.declare_coordinator_lost('coordinator-3', confirm => %s)"
    cluster.kill("coordinator-3")
    shutil.rmtree(cluster.get_node("coordinator-3")["data_directory"])
    cluster.query("UPDATE kinds SET version = 7")
    with cluster.connect() as connection:
        assert "are lost" in connection.execute(declaration, [False]).fetchone()[0]
        if method == "function_before":
            connection.execute(declaration, [True])
        cluster.restart("coordinator-2")
        if method != "function_before":
            with pytest.raises(psycopg.Error):
                connection.execute("CREATE TABLE probe (id int)")
        if method == "function_after":
            cluster.query(declaration, [True])
        if method == "setting":
            cluster.kill("coordinator-2")
            cluster.start_node("coordinator-2", lost_coordinator="coordinator-3")
    assert cluster.query_value("SELECT version FROM kinds", coordinator=1) == 7

    cluster.start_node("coordinator-3")
    assert cluster.query("SELECT version, membership FROM kinds, kintsugi.nodes "
                         "WHERE node_name = 'coordinator-3'", coordinator=2) == [(7, "member")]


def test_single_coordinator_keeps_its_metadata(start_cluster):
    cluster = start_cluster(coordinators=1)
    create_counters(cluster)
    cluster.restart("coordinator-1")
    with CounterLoad(cluster, [0]):
        cluster.kill("worker-1")
        cluster.wait_for_redundancy("worker-1")
