"""A declared loss of metadata has undone reservations and assignments of sequence values."""

import contextlib

import psycopg
import pytest

from harness import wait_until
from metadata_loss import lose_metadata, wait_for_workers


def test_a_sequence_repeats_no_value_after_a_declared_loss(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    cluster.query("CREATE TABLE kinds (id int); SELECT create_reference_table('kinds')")
    cluster.query("CREATE TABLE events (id serial); INSERT INTO events DEFAULT VALUES")
    insert = "INSERT INTO events SELECT FROM generate_series(1, 100)"
    # The workers hear of a reference write at once, and of other entries within 400 ms.
    lose_metadata(cluster, insert, "INSERT INTO kinds VALUES (1)", "SELECT * FROM kinds, events")
    cluster.query(insert)
    assert cluster.query("SELECT count(*), count(DISTINCT id) FROM events") == [(201, 201)]


def test_a_restored_sequence_still_requires_setval(start_cluster, tmp_path):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE events (id smallserial)")
    insert = "INSERT INTO events DEFAULT VALUES RETURNING id"
    lose_metadata(cluster, insert)
    cluster.query("SELECT kintsugi.start_backup(%s)", [str(tmp_path)])
    cluster.query("SELECT kintsugi.wait_for_backup()")
    target = start_cluster(coordinators=1, workers=1)
    target.query("SELECT kintsugi.restore_cluster(%s)", [str(tmp_path)])
    with pytest.raises(psycopg.errors.SequenceGeneratorLimitExceeded):
        target.query(insert)
    target.query("SELECT setval('events_id_seq', (SELECT max(id) FROM events))")
    assert target.query_value(insert) == 2


def test_a_sequence_repeats_no_value_of_a_loss_that_no_worker_has_seen(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE SEQUENCE numbers; CREATE SEQUENCE descending AS int INCREMENT -3;"
                  "CREATE SEQUENCE cached CACHE 1000000; CREATE SEQUENCE short AS smallint;"
                  "CREATE SEQUENCE cyclic MAXVALUE 5 CYCLE")
    draw = "SELECT nextval('numbers'), -nextval('descending'), nextval('cached')"
    rows = []
    lose_metadata(cluster, lambda: cluster.kill("worker-1", "worker-2"), "SELECT nextval('short')",
                  lambda: rows.extend(cluster.query(draw, coordinator=n)[0] for n in range(3)))
    cluster.start_node("worker-1", "worker-2")
    wait_for_workers(cluster)
    for value, lost_values in zip(cluster.query(draw)[0], zip(*rows)):
        assert value > max(lost_values)
    for name in ("short", "cyclic"):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="call setval"):
            cluster.query(f"SELECT nextval('{name}')")
        cluster.query(f"SELECT setval('{name}', 1)")
        assert cluster.query_value(f"SELECT nextval('{name}')") == 2


@pytest.mark.parametrize("change", [f"SELECT setval('numbers', {2**22})",
                                    "ALTER SEQUENCE numbers CACHE 10000000"])
def test_a_sequence_repeats_no_value_beyond_those_that_it_skips(start_cluster, change):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE SEQUENCE numbers")
    draw = "SELECT nextval('numbers')"

    def draw_without_workers():
        with cluster.connect(options="-c statement_timeout=500") as connection:
            with contextlib.suppress(psycopg.errors.TransactionResolutionUnknown):
                connection.execute(change)
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute(draw)

    lose_metadata(cluster, lambda: cluster.kill("worker-1"), lambda: cluster.pause("worker-2"),
                  draw_without_workers, lambda: cluster.resume("worker-2"), draw,
                  stopped_names=["worker-2"])
    for name, message in (("worker-1", "remove worker-"), ("worker-2", "lost; call setval")):
        cluster.start_node(name)
        wait_until(lambda: cluster.get_metrics(name)["kintsugi_ready"])
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=message):
            cluster.query(draw)


def test_a_sequence_is_refused_after_a_lost_setval_without_a_draw(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE events (id serial)")
    lose_metadata(cluster, "SELECT setval('events_id_seq', 9000000)",
                  "CREATE TABLE lost (id int); INSERT INTO lost VALUES (1)")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="call setval"):
        cluster.query("INSERT INTO events DEFAULT VALUES")


@pytest.mark.parametrize("assignment", ["SELECT setval('numbers', 9000000)",
                                        "ALTER SEQUENCE numbers RESTART 9000000"])
def test_an_assignment_is_not_acknowledged_before_a_worker_has_stored_it(start_cluster, assignment):
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.query("CREATE SEQUENCE numbers")
    cluster.pause("worker-1")
    with cluster.connect(options="-c statement_timeout=2000") as connection:
        with pytest.raises(psycopg.errors.TransactionResolutionUnknown):
            connection.execute(assignment)
    cluster.resume("worker-1")
    cluster.query(assignment)


def test_a_cyclic_sequence_repeats_no_value_after_a_declared_loss(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE SEQUENCE tickets AS int CYCLE")
    draw = "SELECT nextval('tickets')"
    lost_values = []
    lose_metadata(cluster, lambda: lost_values.append(cluster.query_value(draw)),
                  "CREATE TABLE lost (id int); INSERT INTO lost VALUES (1)")
    wait_for_workers(cluster)
    assert cluster.query_value("SELECT to_regclass('lost')") is None
    assert cluster.query_value(draw) > max(lost_values)


def test_a_sequence_waits_for_the_only_worker_that_lost_entries_left(start_cluster):
    """No quorum of workers can replace this wait: see journal/bugs/waits-that-protect-data.md."""
    cluster = start_cluster(workers=3)
    cluster.query("CREATE SEQUENCE numbers")
    draw = "SELECT nextval('numbers')"
    removed_names = ["worker-1", "worker-2"]

    def remove_workers():
        for name in removed_names:
            cluster.wait_for_redundancy()
            cluster.kill(name)
            wait_until(lambda: not cluster.query("SELECT FROM kintsugi.placements WHERE "
                                                 "node_name = %s AND state = 'active'", [name]))
            cluster.query("SELECT kintsugi.remove_worker(%s)", [name])

    # The next value is the first after those that a generation skips.
    lose_metadata(cluster, remove_workers, f"SELECT setval('numbers', {2**22})", draw,
                  stopped_names=["worker-3"])
    cluster.start_node(*removed_names)
    wait_until(lambda: all(cluster.get_metrics(name)["kintsugi_ready"] for name in removed_names))
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="remove worker-3"):
        cluster.query(draw)
