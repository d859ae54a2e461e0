"""Once a client has seen one part of a transaction, no later read misses another."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from background_session import open_sessions
from harness import wait_until
from process_status import is_stopped

FAMILY = """
    CREATE TABLE parents (id int PRIMARY KEY);
    SELECT create_reference_table('parents');
    CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents {});
    SELECT create_distributed_table('children', 'id', shard_count => 2);
    INSERT INTO parents VALUES (1);
    INSERT INTO children VALUES (1, 1)"""


def arm_fault(cluster, fault):
    """Returns the primary, the coordinator with `fault`, and the third one."""
    primary = cluster.get_primary_name()
    faulty, other = sorted(set(cluster.get_node_names("coordinator")) - {primary})
    cluster.terminate(faulty)
    cluster.start_node(faulty, fault=fault)
    return primary, faulty, other


@pytest.mark.parametrize("action, write, new_rows", [
    ("ON DELETE CASCADE", "DELETE FROM parents", []),
    ("ON UPDATE CASCADE", "UPDATE parents SET id = 2", [(2,)])])
def test_a_reference_read_follows_the_cascade_of_a_dead_coordinator(start_cluster, action, write,
                                                                    new_rows):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=1500)
    cluster.query(FAMILY.format(action))
    primary, faulty, _ = arm_fault(cluster, "kill:reference.cascade_decided")
    with open_sessions(cluster, 1, faulty) as (writer,), \
            open_sessions(cluster, 1, primary) as (reader,):
        writer.start_statement(write)
        read = "SELECT parent_id FROM children WHERE id = 1"
        wait_until(lambda: reader.execute(read) == new_rows, description="the cascade")
        assert reader.execute("SELECT id FROM parents") == new_rows


@pytest.mark.parametrize("mode, write", [
    ("", "{}"), ("", "BEGIN; {}"), ("INITIALLY DEFERRED", "BEGIN; {}; COMMIT"),
    ("INITIALLY DEFERRED", "BEGIN; {}; SET CONSTRAINTS ALL IMMEDIATE")])
def test_the_new_key_of_a_cascade_is_no_foreign_key_violation(start_cluster, mode, write):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=20000)
    cluster.query(FAMILY.format(f"ON UPDATE CASCADE {mode}"))
    primary, faulty, _ = arm_fault(cluster, "pause:reference.cascade_decided")
    with open_sessions(cluster, 1, faulty) as (writer,), \
            open_sessions(cluster, 1, primary) as (reader,):
        update = writer.start_statement("UPDATE parents SET id = 2")
        wait_until(lambda: is_stopped(cluster.get_node(faulty)["pid"]), description="the decision")
        try:
            assert reader.execute("SELECT parent_id FROM children WHERE id = 1") == [(2,)]
            assert reader.execute(write.format("INSERT INTO children VALUES (2, 2)")) == "40001"
        finally:
            cluster.resume(faulty)
        update.result(30)
        assert reader.execute("ROLLBACK; INSERT INTO children VALUES (2, 2)") == "INSERT 0 1"
        assert reader.execute("INSERT INTO children VALUES (3, 1)") == "23503"


@pytest.mark.parametrize("change",
                         ["INSERT INTO parents VALUES (2)", "CREATE TABLE notes (id int)"])
def test_no_read_shows_a_mixed_commit_that_a_serving_coordinator_lacks(start_cluster, change):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=2000)
    cluster.query(FAMILY.format(""))
    primary, faulty, other = arm_fault(cluster, "pause:schema.commit_decided")
    with open_sessions(cluster, 1, faulty) as (writer,), \
            open_sessions(cluster, 1, primary) as (reader,):
        writer.start_statement(f"BEGIN; {change}; INSERT INTO children VALUES (2, 1); COMMIT")
        wait_until(lambda: is_stopped(cluster.get_node(faulty)["pid"]), description="the decision")
        cluster.pause(other)
        cluster.resume(faulty)
        try:
            assert reader.execute("SELECT id FROM children WHERE id = 2") == [(2,)]
            assert reader.execute(
                f"SELECT is_up FROM kintsugi.nodes WHERE node_name = '{other}'") == [(False,)]
        finally:
            cluster.resume(other)


def test_a_starting_coordinator_shows_no_mixed_commit_that_another_lacks(start_cluster):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=6000)
    starting = cluster.add_coordinator()
    cluster.query(FAMILY.format(""))
    primary = cluster.get_primary_name()
    faulty, other = sorted(set(cluster.get_node_names("coordinator")) - {primary, starting})
    cluster.terminate(faulty)
    cluster.start_node(faulty, fault="pause:schema.commit_decided")
    cluster.terminate(starting)
    with open_sessions(cluster, 1, faulty) as (writer,):
        writer.start_statement(
            "BEGIN; CREATE TABLE notes (id int); INSERT INTO children VALUES (2, 1); COMMIT")
        wait_until(lambda: is_stopped(cluster.get_node(faulty)["pid"]), description="the decision")
        cluster.pause(other)
        cluster.resume(faulty)
        try:
            wait_until(lambda: cluster.query_value("SELECT to_regclass('notes')", None, primary),
                       description="the publication")
            cluster.start_node(starting)
            assert cluster.query("SELECT id FROM children WHERE id = 2", None, starting) == [(2,)]
            assert not cluster.query_value("SELECT is_up FROM kintsugi.nodes WHERE node_name = %s",
                                           [other], primary)
        finally:
            cluster.resume(other)


def test_a_snapshot_includes_a_transaction_that_other_workers_have_decided(start_cluster):
    cluster = start_cluster(workers=2, racks=2, balance_leaders=False)
    create = ("CREATE TABLE {0} (k int PRIMARY KEY, note text); SELECT create_distributed_table("
              "'{0}', 'k', shard_count => {1}, colocate_with => 'none')")
    cluster.query(create.format("payments", 4))
    for rack in ("rack-1", "rack-2"):
        cluster.add_worker(rack)
    wait_until(lambda: cluster.query_value("SELECT count(*) FROM kintsugi.nodes WHERE is_up") == 7)
    cluster.query(create.format("orders", 1))
    cluster.query("INSERT INTO orders VALUES (0)")
    cluster.query("INSERT INTO payments SELECT generate_series(-9, 0)")
    primary, faulty, other = arm_fault(cluster, "pause:coordinator.two_phase_commit_decided")
    # The subquery needs a snapshot, which advances the clock of the deciding shard.
    read_order = "SELECT k FROM orders WHERE k = 1 AND k > (SELECT min(k) FROM orders)"
    with cluster.connect(faulty) as writer, cluster.connect(primary) as first_reader, \
            cluster.connect(other) as second_reader, ThreadPoolExecutor() as pool:
        # The participant with the fewest bytes decides.
        writer.execute("BEGIN; INSERT INTO orders VALUES (1); "
                       f"INSERT INTO payments VALUES (1, '{'x' * 500}')")
        for _ in range(20):
            first_reader.execute(read_order)
        commit = pool.submit(writer.execute, "COMMIT")
        try:
            # A delay would let the next metadata index order the reads.
            while not first_reader.execute(read_order).fetchall():
                assert not commit.done(), commit.exception()
            assert second_reader.execute("SELECT k FROM payments WHERE k > 0").fetchall() == [(1,)]
        finally:
            wait_until(lambda: cluster.resume(faulty) or commit.done(), description="the commit")
