"""Statements on a shard without a live placement fail with 55000, and others do not wait."""

import pytest
from harness import wait_until
from process_status import is_stopped
from psycopg import errors
from test_prepared_transactions import (INITIAL_BALANCE, READ_BALANCE, commit_until_pause,
                                        create_accounts, find_accounts_on_disjoint_workers,
                                        get_placement_nodes, open_sessions, restart_with_pause)

# A statement that waited for the request timeout would get 57014 first.
REQUEST_TIMEOUT_MS = 600_000
OPTIONS = "-c statement_timeout=60s"
KEY_WORKERS_SQL = """
    SELECT node_name FROM get_shard_id_for_distribution_column('items', '{}') shard_id
    JOIN kintsugi.placements USING (shard_id) WHERE state = 'active'"""


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_statements_on_an_unavailable_shard_fail_until_it_returns(start_cluster, fault):
    cluster = start_cluster(workers=6, racks=3, request_timeout_ms=REQUEST_TIMEOUT_MS,
                            failure_timeout_ms=3000)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, amount int); "
                  "SELECT create_distributed_table('items', 'id', shard_count => 12)")
    cluster.query("INSERT INTO items SELECT id, 0 FROM generate_series(1, 60) id")
    cluster.wait_for_redundancy()
    workers = {key: {name for name, in cluster.query(KEY_WORKERS_SQL.format(key))}
               for key in range(1, 61)}
    healthy_key = next(key for key in workers if not workers[key] & workers[1])
    cluster.pause(*workers[1])
    if fault == "kill":
        cluster.kill(*workers[1])
    with cluster.connect(options=OPTIONS) as connection:
        for sql in ("SELECT amount FROM items WHERE id = 1", "SELECT sum(amount) FROM items",
                    "UPDATE items SET amount = 1 WHERE id = 1",
                    f"UPDATE items SET amount = 1 WHERE id IN (1, {healthy_key})"):
            with pytest.raises(errors.ObjectNotInPrerequisiteState, match="is unavailable"):
                connection.execute(sql)
        connection.execute("BEGIN; SAVEPOINT before_write")
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="is unavailable"):
            connection.execute("UPDATE items SET amount = 1 WHERE id = 1")
        connection.execute("ROLLBACK TO before_write")
        connection.execute(f"UPDATE items SET amount = amount + 10 WHERE id = {healthy_key}")
        connection.execute("COMMIT")
        (cluster.start_node if fault == "kill" else cluster.resume)(*workers[1])

        def read_total():
            try:
                return connection.execute("SELECT sum(amount) FROM items").fetchall()
            except errors.ObjectNotInPrerequisiteState:
                return None

        assert wait_until(read_total) == [(10,)]


def test_statements_do_not_wait_for_the_decision_of_an_unavailable_shard(start_cluster):
    cluster = start_cluster(request_timeout_ms=REQUEST_TIMEOUT_MS, balance_leaders=False)
    create_accounts(cluster, account_count=100, shard_count=12)
    locked_id, written_id = find_accounts_on_disjoint_workers(cluster)
    deciding_names = get_placement_nodes(cluster, locked_id)
    paused, primary = restart_with_pause(cluster, "coordinator.two_phase_commit_decided")
    with open_sessions(cluster, 1, paused) as [writer], \
            cluster.connect(primary, options=OPTIONS) as connection:
        try:
            commit_until_pause(cluster, paused, writer, locked_id, written_id)
            cluster.pause(*deciding_names)
            for sql in (READ_BALANCE(written_id), READ_BALANCE(written_id) + " FOR UPDATE"):
                try:  # The decision may have been delivered before the workers paused.
                    assert connection.execute(sql).fetchall() == [(INITIAL_BALANCE + 1,)]
                except errors.ObjectNotInPrerequisiteState as error:
                    assert "is unavailable" in str(error)
        finally:
            cluster.resume(paused, *deciding_names)


def test_a_reference_delete_fails_on_an_unavailable_shard(start_cluster):
    cluster = start_cluster(workers=6, racks=3, request_timeout_ms=REQUEST_TIMEOUT_MS,
                            failure_timeout_ms=3000)
    cluster.query("CREATE TABLE depots (id int PRIMARY KEY); "
                  "SELECT create_reference_table('depots'); INSERT INTO depots VALUES (1), (2)")
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, depot_id int REFERENCES depots, "
                  "origin_id int REFERENCES depots ON DELETE CASCADE); "
                  "SELECT create_distributed_table('items', 'id', shard_count => 12)")
    cluster.query("INSERT INTO items SELECT id, 1, 1 FROM generate_series(1, 60) id")
    cluster.wait_for_redundancy()
    names = [name for name, in cluster.query(KEY_WORKERS_SQL.format(1))]
    cluster.pause(*names)
    cluster.kill(*names)
    with cluster.connect(options=OPTIONS) as connection:
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="is unavailable"):
            connection.execute("DELETE FROM depots WHERE id = 2")
        # Without a key that could refuse it, the statement first needs the shard for its commit.
        connection.execute("ALTER TABLE items DROP CONSTRAINT items_depot_id_fkey")
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="is unavailable"):
            connection.execute("DELETE FROM depots WHERE id = 2")
        connection.execute("INSERT INTO depots VALUES (3)")
        assert connection.execute("SELECT count(*) FROM depots").fetchall() == [(3,)]


def test_a_commit_does_not_wait_for_an_unavailable_participant(start_cluster):
    cluster = start_cluster(request_timeout_ms=REQUEST_TIMEOUT_MS, balance_leaders=False,
                            session_lease_ms=60_000, failure_timeout_ms=3000)
    create_accounts(cluster, account_count=100, shard_count=12)
    locked_id, written_id = find_accounts_on_disjoint_workers(cluster)
    names = get_placement_nodes(cluster, written_id)
    paused, _ = restart_with_pause(cluster, "coordinator.two_phase_commit_prepared")
    with open_sessions(cluster, 1, paused) as [writer]:
        try:
            commit = commit_until_pause(cluster, paused, writer, locked_id, written_id)
            cluster.pause(*names)
            cluster.kill(*names)
        finally:
            cluster.resume(paused)
        # If the pause has lasted for seconds, the participant may have aborted the transaction.
        outcome = commit.result(60)
    assert outcome in ("08007", "40001")
    cluster.start_node(*names)

    def read_balance():
        try:
            return cluster.query(READ_BALANCE(written_id))
        except errors.ObjectNotInPrerequisiteState:
            return None

    assert wait_until(read_balance) == [(INITIAL_BALANCE + (outcome == "08007"),)]


def test_statements_ignore_the_undecided_write_of_another_table(start_cluster):
    cluster = start_cluster(request_timeout_ms=REQUEST_TIMEOUT_MS, balance_leaders=False,
                            failure_timeout_ms=3000)
    create_accounts(cluster, account_count=100, shard_count=12)
    cluster.query("CREATE TABLE marks (id int PRIMARY KEY)")
    cluster.wait_for_redundancy()
    # The plain shard has the smallest write, and so decides.
    deciding_names = [name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = 1 AND state = 'active'")]
    key = next(key for key in range(1, 101)
               if set(get_placement_nodes(cluster, key)).isdisjoint(deciding_names))
    cluster.query(f"INSERT INTO marks VALUES (0); INSERT INTO ledger VALUES ({key}, 0, 0)")
    paused, primary = restart_with_pause(cluster, "coordinator.two_phase_commit_prepared")
    with open_sessions(cluster, 1, paused) as [writer], \
            cluster.connect(primary, options=OPTIONS) as connection:
        try:
            writer.execute("BEGIN; UPDATE accounts SET balance = 0 WHERE random() < 2 AND "
                           f"balance::text <> '{'x' * 1000}'; INSERT INTO marks VALUES (1)")
            writer.start_statement("COMMIT")
            wait_until(lambda: is_stopped(cluster.get_node(paused)["pid"]))
            cluster.pause(*deciding_names)
            connection.execute(f"INSERT INTO ledger VALUES ({key}, 1, 0)")
            assert connection.execute(
                f"SELECT count(*) FROM ledger WHERE id = {key}").fetchall() == [(2,)]
        finally:
            cluster.resume(paused, *deciding_names)
