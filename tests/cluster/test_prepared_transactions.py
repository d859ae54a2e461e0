"""What other sessions see of a transaction between its PREPARE and its end."""

import contextlib
import itertools
import os
import signal

import pytest

from accounts import (INITIAL_BALANCE, create_accounts, find_accounts_on_distinct_shards,
                      get_placement_nodes, get_shard_id)
from background_session import open_sessions
from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from process_status import is_stopped

ADD_ONE = "UPDATE accounts SET balance = balance + 1 WHERE id IN ({})".format
READ_BALANCE = "SELECT balance FROM accounts WHERE id = {}".format
LOCK_ACCOUNT = "SELECT 1 FROM accounts WHERE id = {} FOR UPDATE".format


def restart_with_pause(cluster, probe):
    """Makes a coordinator other than the primary pause at `probe`. Returns both names."""
    primary = cluster.get_primary_name()
    name = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    cluster.terminate(name)
    cluster.start_node(name, fault=f"pause:{probe}")
    wait_until(lambda: cluster.get_metrics(name)["kintsugi_ready"], description="readiness")
    return name, primary


def find_accounts_on_disjoint_workers(cluster):
    """Requires 12 shards."""
    nodes = {key: set(get_placement_nodes(cluster, key))
             for key in find_accounts_on_distinct_shards(cluster, 12)}
    return next((first, second) for first, second in itertools.combinations(nodes, 2)
                if nodes[first].isdisjoint(nodes[second]))


def format_transaction(locked_id, written_id):
    """The shard of `locked_id` decides, because it has the smaller statement."""
    return (f"BEGIN; {LOCK_ACCOUNT(locked_id)}; "
            f"{ADD_ONE(written_id)} AND balance::text <> '{'x' * 1000}'")


def commit_until_pause(cluster, name, session, locked_id, written_id):
    session.execute(format_transaction(locked_id, written_id))
    commit = session.start_statement("COMMIT")
    pid = cluster.get_node(name)["pid"]
    wait_until(lambda: is_stopped(pid), description="the pause")
    return commit


def kill_after_prepare(cluster, worker_names, locked_id, written_id):
    """Kills the workers and the coordinator before its COMMIT. Returns a live coordinator."""
    paused, primary = restart_with_pause(cluster, "coordinator.two_phase_commit_prepared")
    pids = [cluster.get_node(name)["pid"] for name in worker_names]
    with open_sessions(cluster, 1, paused) as [writer]:
        try:
            commit_until_pause(cluster, paused, writer, locked_id, written_id)
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
        finally:
            cluster.kill(paused, *worker_names)
    return primary


@pytest.mark.parametrize("has_written_shard", [False, True])
def test_the_next_lock_holder_reads_the_previous_holder_s_write(start_cluster, has_written_shard):
    cluster = start_cluster(workers=2, racks=2)
    create_accounts(cluster, account_count=20, shard_count=2)
    locked_id, written_id = find_accounts_on_distinct_shards(cluster, 2)
    with cluster.connect() as connection:
        neighbor_id = next(key for key in range(20, 0, -1)
                           if get_shard_id(connection, key) == get_shard_id(connection, written_id))
    paused, primary = restart_with_pause(cluster, "coordinator.two_phase_commit_decided")
    with open_sessions(cluster, 1, paused) as [first], \
            open_sessions(cluster, 1, primary) as [second]:
        try:
            commit_until_pause(cluster, paused, first, locked_id, written_id)
            second.execute(f"BEGIN; {LOCK_ACCOUNT(locked_id)}")
            if has_written_shard:
                second.execute(ADD_ONE(neighbor_id))
            assert second.execute(READ_BALANCE(written_id)) == [(INITIAL_BALANCE + 1,)]
        finally:
            cluster.resume(paused)


def test_a_read_fails_while_the_outcome_of_a_prepared_write_is_unavailable(start_cluster):
    cluster = start_cluster(request_timeout_ms=2000, balance_leaders=False)
    create_accounts(cluster, account_count=100, shard_count=12)
    locked_id, written_id = find_accounts_on_disjoint_workers(cluster)
    deciding_names = get_placement_nodes(cluster, locked_id)
    paused, primary = restart_with_pause(cluster, "coordinator.two_phase_commit_decided")
    with open_sessions(cluster, 1, paused) as [writer], \
            open_sessions(cluster, 1, primary) as [reader]:
        try:
            commit_until_pause(cluster, paused, writer, locked_id, written_id)
            cluster.pause(*deciding_names)
            # The decision may have been delivered before the workers paused.
            assert reader.execute(READ_BALANCE(written_id)) in ("40001", [(INITIAL_BALANCE + 1,)])
        finally:
            cluster.resume(paused, *deciding_names)


def test_the_report_of_a_loss_names_the_participants_of_its_transactions(start_cluster):
    cluster = start_cluster(balance_leaders=False)
    create_accounts(cluster, account_count=100, shard_count=12)
    locked_id, written_id = find_accounts_on_disjoint_workers(cluster)
    deciding_names = get_placement_nodes(cluster, locked_id)
    survivor = get_placement_nodes(cluster, written_id)[0]
    with cluster.connect() as connection:
        deciding_id, participant_id = (get_shard_id(connection, key)
                                       for key in (locked_id, written_id))
    primary = kill_after_prepare(cluster, deciding_names, locked_id, written_id)
    wait_until(lambda: cluster.query_value(
        "SELECT count(*) FROM kintsugi.nodes WHERE role = 'worker' AND NOT is_up",
        coordinator=primary) == 2, description="the loss")
    wait_until(lambda: f"Shards [{participant_id}] have prepared" in cluster.query_value(
        "SELECT kintsugi.accept_data_loss(%s, %s)", [deciding_id, survivor], primary),
        20, "the report")


def test_no_shard_prepares_while_the_deciding_shard_is_silent(start_cluster):
    cluster = start_cluster(balance_leaders=False)
    create_accounts(cluster, account_count=100, shard_count=12)
    locked_id, written_id = find_accounts_on_disjoint_workers(cluster)
    deciding_names = get_placement_nodes(cluster, locked_id)
    with open_sessions(cluster, 2) as [writer, other]:
        assert writer.execute(format_transaction(locked_id, written_id)) == "UPDATE 1"
        writer.execute("SET statement_timeout = 500")
        cluster.pause(*deciding_names)
        try:
            assert writer.execute("COMMIT") in ("57014", "40001", "08007")
            assert other.execute(ADD_ONE(written_id) + " RETURNING balance") == [
                (INITIAL_BALANCE + 1,)]
        finally:
            cluster.resume(*deciding_names)


@mark_open_bug("dead-coordinator-blocks-healthy-shards")
def test_a_healthy_shard_is_writable_after_its_coordinator_and_deciding_shard_die(start_cluster):
    cluster = start_cluster(balance_leaders=False)
    create_accounts(cluster, account_count=100, shard_count=12)
    locked_id, written_id = find_accounts_on_disjoint_workers(cluster)
    primary = kill_after_prepare(
        cluster, get_placement_nodes(cluster, locked_id), locked_id, written_id)
    with open_sessions(cluster, 1, primary) as [session]:
        outcome = session.execute(f"SET lock_timeout = '10s'; {ADD_ONE(written_id)}")
    expect_fixed(outcome == "UPDATE 1", "the key stays locked")


def test_a_deadlock_with_a_statement_that_prepares_its_shards_is_detected(module_cluster):
    create_accounts(module_cluster, account_count=100, shard_count=4)
    account_ids = find_accounts_on_distinct_shards(module_cluster, 3)
    with open_sessions(module_cluster, 2) as (holder, single):
        holder.execute(f"BEGIN; {ADD_ONE(account_ids[2])}")
        statement = single.start_statement(ADD_ONE(", ".join(map(str, account_ids))))
        # The statement is younger, so it is the victim and runs again.
        assert holder.execute(ADD_ONE(account_ids[1])) == "UPDATE 1"
        assert holder.execute("COMMIT") == "COMMIT"
        assert statement.result(20) == "UPDATE 3"


def test_a_waiting_statement_holds_no_read_after_a_change_of_leader(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3, balance_leaders=False)
    create_accounts(cluster, account_count=100, shard_count=9)
    leaders = {key: get_placement_nodes(cluster, key)[0]
               for key in find_accounts_on_distinct_shards(cluster, 9)}
    first_id, second_id, third_id = next(
        keys for keys in itertools.combinations(leaders, 3)
        if leaders[keys[1]] not in (leaders[keys[0]], leaders[keys[2]]))
    with open_sessions(cluster, 3) as (holder, single, reader):
        holder.execute(f"BEGIN; {ADD_ONE(third_id)}")
        holder.start_statement("SELECT pg_sleep(60)")
        statement = single.start_statement(ADD_ONE(f"{first_id}, {second_id}, {third_id}"))
        cluster.kill(leaders[second_id])
        assert reader.execute("SELECT DISTINCT balance FROM accounts") == [(INITIAL_BALANCE,)]
        assert not statement.done()


def test_an_acknowledged_commit_does_not_depend_on_its_deciding_shard(start_cluster):
    cluster = start_cluster(balance_leaders=False)
    create_accounts(cluster, account_count=100, shard_count=12)
    locked_id, written_id = find_accounts_on_disjoint_workers(cluster)
    primary = cluster.get_primary_name()
    coordinator = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    victims = [get_placement_nodes(cluster, written_id)[0], coordinator,
               *get_placement_nodes(cluster, locked_id)]
    pids = [cluster.get_node(name)["pid"] for name in victims]
    with contextlib.closing(cluster.connect(coordinator)) as connection:
        connection.execute(format_transaction(locked_id, written_id))
        connection.execute("COMMIT")
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
    with open_sessions(cluster, 1, primary) as [reader]:
        assert reader.execute(READ_BALANCE(written_id)) == [(INITIAL_BALANCE + 1,)]
