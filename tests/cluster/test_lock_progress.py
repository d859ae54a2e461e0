"""Waits for locks and commits end in time, and abort only transactions that are in their way."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from accounts import create_accounts, find_accounts_on_distinct_shards, get_placement_nodes
from background_session import open_sessions
from harness import wait_until
from schema_scripts import drop_all_objects

UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id IN ({})".format
# A removal of branch 2 waits for this before it locks any row.
REFERENCE_BRANCH = "INSERT INTO accounts (id, balance, branch_id) VALUES (100, 0, 2)"
# Longer than the 5 s after which a waiter aborts an idle holder.
IDLE_SECONDS = 7


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    drop_all_objects(module_cluster)


def create_branches(cluster, shard_count):
    """Accounts up to 20 reference branch 1, and the others branch 2. Branch 3 is unused."""
    create_accounts(cluster, account_count=60, shard_count=shard_count)
    cluster.query("CREATE TABLE branches (id int PRIMARY KEY); "
                  "SELECT create_reference_table('branches')")
    cluster.query("INSERT INTO branches VALUES (1), (2), (3)")
    cluster.query("ALTER TABLE accounts ADD branch_id int REFERENCES branches ON DELETE CASCADE")
    cluster.query("UPDATE accounts SET branch_id = CASE WHEN id <= 20 THEN 1 ELSE 2 END")


@pytest.mark.parametrize("sql, expected", [
    (UPDATE("1, 2"), "UPDATE 2"),
    ("UPDATE accounts SET balance = 0 WHERE random() < 2", "UPDATE 60"),
    ("DELETE FROM branches WHERE id = 2", "DELETE 1")])
def test_overlapping_transactions_do_not_starve_a_wider_lock(cluster, sql, expected):
    create_branches(cluster, shard_count=1)
    with open_sessions(cluster, 3) as (waiter, *holders):
        holders[0].execute(f"BEGIN; {UPDATE(1)}")
        statement = waiter.start_statement(sql)
        for step in range(1, 20):
            # Unless the next holder has to wait, it has its lock before the previous one commits.
            holders[step % 2].start_statement(f"BEGIN; {UPDATE(1 + step % 2)}")
            holders[1 - step % 2].execute("COMMIT")
            time.sleep(0.3)
            if statement.done():
                break
        assert statement.result(0) == expected


def test_a_cascade_obeys_lock_timeout(cluster):
    create_branches(cluster, shard_count=1)
    with open_sessions(cluster, 3) as (early, deleter, late):
        early.execute(f"BEGIN; {REFERENCE_BRANCH}")
        deleter.execute("SET lock_timeout = 2000")
        deletion = deleter.start_statement("DELETE FROM branches WHERE id = 2")
        late.execute(f"BEGIN; {UPDATE(22)}")
        late.start_statement("SELECT pg_sleep(60)")
        early.execute("COMMIT")
        assert deletion.result(20) == "55P03"


def test_a_cascade_does_not_deadlock_with_a_single_statement(cluster):
    create_branches(cluster, shard_count=4)
    account_ids = find_accounts_on_distinct_shards(cluster, 4)
    with open_sessions(cluster, 4) as (early, deleter, late, single):
        # `early` delays the cascade until `single` holds its first shard and waits for `late`.
        early.execute(f"BEGIN; {REFERENCE_BRANCH}")
        deletion = deleter.start_statement("DELETE FROM branches WHERE id = 2")
        late.execute(f"BEGIN; {UPDATE(account_ids[1])}")
        update = single.start_statement(UPDATE(", ".join(map(str, account_ids[:3]))))
        early.execute("COMMIT")
        late.execute("SELECT pg_sleep(0.3); COMMIT")
        assert (deletion.result(20), update.result(20)) == ("DELETE 1", "UPDATE 3")


def test_a_reference_delete_does_not_wait_for_writers_of_other_tables(cluster):
    create_branches(cluster, shard_count=1)
    with open_sessions(cluster, 2) as (unrelated, deleter):
        unrelated.execute("BEGIN; INSERT INTO ledger VALUES (1, 1, 0); "
                          "SELECT FROM accounts WHERE id = 2 FOR UPDATE")
        assert deleter.execute("DELETE FROM branches WHERE id = 3") == "DELETE 1"
        assert unrelated.execute("COMMIT") == "COMMIT"


def test_a_cascade_holds_no_shard_while_it_waits_for_an_earlier_transaction(cluster):
    create_branches(cluster, shard_count=4)
    account_ids = find_accounts_on_distinct_shards(cluster, 4)
    lock = "SELECT FROM accounts WHERE id = {} FOR UPDATE".format
    with open_sessions(cluster, 2) as (holder, deleter):
        holder.execute(f"BEGIN; {lock(account_ids[3])}")
        deletion = deleter.start_statement("DELETE FROM branches WHERE id = 2")
        assert holder.execute(f"{lock(account_ids[0])}; COMMIT") == "COMMIT"
        assert deletion.result(20) == "DELETE 1"


def test_a_slow_copy_keeps_its_reference_lock(cluster):
    create_branches(cluster, shard_count=1)
    with open_sessions(cluster, 1) as [writer], cluster.connect() as connection:
        with connection.cursor().copy("COPY branches FROM STDIN") as copy:
            insert = writer.start_statement("INSERT INTO branches VALUES (4)")
            for index in range(int(IDLE_SECONDS * 10)):
                copy.write(f"{10 + index}\n")
                connection.pgconn.flush()
                time.sleep(0.1)
        assert insert.result(20) == "INSERT 0 1"


def test_a_client_that_stalls_in_copy_loses_its_reference_lock(cluster):
    create_branches(cluster, shard_count=1)
    with open_sessions(cluster, 1) as [writer], cluster.connect() as connection:
        with pytest.raises(psycopg.errors.SerializationFailure):
            with connection.cursor().copy("COPY branches FROM STDIN") as copy:
                copy.write_row([4])
                assert writer.execute("INSERT INTO branches VALUES (5)") == "INSERT 0 1"
    assert cluster.query("SELECT id FROM branches WHERE id > 3") == [(5,)]


def test_requests_that_do_not_wait_abort_only_the_holders_of_a_silent_coordinator(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    create_accounts(cluster, account_count=2, shard_count=2)
    cluster.query("CREATE TABLE tokens (id int PRIMARY KEY, seen_at timestamptz) "
                  "WITH (expire_column = seen_at, expire_after = '2 seconds')")
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    lock = "SELECT id FROM accounts WHERE id IN ({}) FOR UPDATE NOWAIT".format
    with open_sessions(cluster, 2, primary) as (idle, poller), \
            open_sessions(cluster, 1, paused) as [silent]:
        idle.execute("INSERT INTO tokens VALUES (1, now())")
        idle.execute(f"BEGIN; UPDATE tokens SET seen_at = now() + '1 day'; {UPDATE(1)}")
        silent.execute(f"BEGIN; {UPDATE(2)}")
        cluster.pause(paused)
        try:
            time.sleep(IDLE_SECONDS)
            assert poller.execute(lock(1)) == poller.execute(lock("1, 2")) == "55P03"
            wait_until(lambda: poller.execute(lock(2)) == [(2,)], 10, "the silent holder's end")
            assert idle.execute("COMMIT") == "COMMIT"
        finally:
            cluster.resume(paused)


def test_statement_timeout_ends_a_metadata_commit_beside_a_silent_coordinator(start_cluster):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=20000)
    create_branches(cluster, shard_count=1)
    cluster.query("CREATE SEQUENCE numbers")
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    with open_sessions(cluster, 1, primary) as [session]:
        session.execute("SET statement_timeout = 200")
        cluster.pause(paused)
        try:
            for sql in ["INSERT INTO branches VALUES (4)", "SELECT setval('numbers', 5)",
                        "CREATE TABLE notes (id int)"]:
                assert session.execute(sql, timeout=5) in ("08007", "57014")
        finally:
            cluster.resume(paused)


def test_a_deadlock_of_an_advisory_lock_and_a_row_lock_is_detected(cluster):
    create_accounts(cluster, account_count=1, shard_count=1)
    with open_sessions(cluster, 2) as (first, second):
        for begin in ("BEGIN; ", ""):
            first.execute("SELECT pg_advisory_lock(1)")
            second.execute(f"BEGIN; {UPDATE(1)}")
            advisory_wait = second.start_statement("SELECT pg_advisory_xact_lock(1)")
            assert first.execute(begin + UPDATE(1)) == "UPDATE 1"
            assert advisory_wait.result(20) == "40P01"
            second.execute("ROLLBACK")
            first.execute("COMMIT")


@pytest.mark.parametrize("preparation, commit", [
    (f"BEGIN; SELECT pg_advisory_xact_lock(1); {UPDATE(1)}", "COMMIT"),
    ("SELECT pg_advisory_lock(1)", UPDATE(1))])
def test_an_advisory_lock_outlasts_a_commit_of_unknown_outcome(start_cluster, preparation, commit):
    cluster = start_cluster(workers=2, racks=2)
    create_accounts(cluster, account_count=1, shard_count=1)
    names = get_placement_nodes(cluster, 1)
    with open_sessions(cluster, 2) as (first, second):
        first.execute(preparation)
        first.execute("SET statement_timeout = 500")
        cluster.pause(*names)
        try:
            assert first.execute(commit) == "08007"
            first.execute("SELECT pg_advisory_unlock_all()")
            assert second.execute("SELECT pg_try_advisory_lock(1)") == [(False,)]
        finally:
            cluster.resume(*names)
        assert second.execute("SELECT pg_advisory_lock(1)") == [("",)]


def run_transactions_beside_stopping_leader(cluster):
    """Returns whether both commit. Their locks have no cycle, unless the leader holds `newer`."""
    leaders = {key: get_placement_nodes(cluster, key)[0] for key in range(1, 21)}
    first_id, second_id, *_ = (key for key in leaders if leaders[key] == leaders[1])
    other_id = next(key for key in leaders if leaders[key] != leaders[1])
    with cluster.connect() as older, cluster.connect() as newer, ThreadPoolExecutor() as pool:
        older.execute(f"BEGIN; {UPDATE(first_id)}")
        cluster.send_signal(signal.SIGTERM, leaders[1])
        time.sleep(0.1)
        newer.execute(f"BEGIN; {UPDATE(other_id)}")
        commits = [pool.submit(newer.execute, f"{UPDATE(second_id)}; COMMIT"),
                   pool.submit(older.execute, f"{UPDATE(other_id)}; COMMIT")]
        return [commit.exception(20) for commit in commits] == [None, None]


def test_a_stopping_leader_admits_a_transaction_that_another_waits_for(start_cluster):
    # A stopping leader waits only 1 s for open transactions, which a busy machine may exceed.
    for _ in range(4):
        cluster = start_cluster(coordinators=1, workers=2, racks=2, balance_leaders=False)
        create_accounts(cluster, account_count=20, shard_count=2)
        if run_transactions_beside_stopping_leader(cluster):
            return
    pytest.fail("a transaction was aborted in each attempt")


def test_long_overlapping_transactions_do_not_starve_a_wider_lock(cluster):
    create_accounts(cluster, account_count=2, shard_count=1)
    with open_sessions(cluster, 3) as (waiter, *holders):
        holders[0].execute(f"BEGIN; {UPDATE(1)}")
        statement = waiter.start_statement(UPDATE("1, 2"))
        for step in range(1, 5):
            # A holder stays until the next one has its lock, or has waited for long.
            holders[1 - step % 2].start_statement("SELECT pg_sleep(0.1)")
            wait([holders[step % 2].start_statement(f"BEGIN; {UPDATE(1 + step % 2)}")], timeout=4)
            holders[1 - step % 2].execute("COMMIT")
        assert statement.result(0) == "UPDATE 2"


def test_overlapping_transactions_do_not_starve_the_resolver_of_a_cascade(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    create_branches(cluster, shard_count=1)
    primary = cluster.get_primary_name()
    victim = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    cluster.kill(victim)
    cluster.start_node(victim, fault="kill:reference.cascade_decided")
    with open_sessions(cluster, 1, victim) as [deleter], \
            open_sessions(cluster, 3, primary) as (waiter, *holders):
        assert deleter.execute("DELETE FROM branches WHERE id = 2") is None
        holders[0].execute(f"BEGIN; {UPDATE(1)}")
        statement = waiter.start_statement("INSERT INTO branches VALUES (2)")
        for step in range(1, 80):
            holders[step % 2].start_statement(f"BEGIN; {UPDATE(1 + step % 2)}")
            holders[1 - step % 2].execute("COMMIT")
            time.sleep(0.3)
            if statement.done():
                break
        assert statement.result(0) == "INSERT 0 1"


def test_an_update_of_a_referenced_key_does_not_wait_for_a_running_query(cluster):
    create_accounts(cluster, account_count=2, shard_count=1)
    cluster.query("CREATE TABLE branches (id int PRIMARY KEY); "
                  "SELECT create_reference_table('branches'); INSERT INTO branches VALUES (1)")
    cluster.query(
        "ALTER TABLE accounts ADD branch_id int DEFAULT 1 REFERENCES branches ON UPDATE CASCADE")
    with open_sessions(cluster, 2) as (reader, writer):
        reader.start_statement("SELECT pg_sleep(60) FROM branches")
        assert writer.execute("UPDATE branches SET id = 2") == "UPDATE 1"


def test_statement_timeout_ends_a_migration_step_beside_a_silent_coordinator(start_cluster):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=20000)
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    with open_sessions(cluster, 1, primary) as [session]:
        session.execute("BEGIN; CREATE TABLE notes (id int); SET statement_timeout = 200")
        cluster.pause(paused)
        try:
            assert session.execute("INSERT INTO notes VALUES (1)", timeout=5) == "57014"
        finally:
            cluster.resume(paused)
        assert session.execute("ROLLBACK") == "ROLLBACK"
        assert session.execute("CREATE TABLE notes (id int); INSERT INTO notes VALUES (1)") == (
            "INSERT 0 1")


@pytest.mark.parametrize("timeout_ms", [0, 500])
def test_a_cancellation_ends_an_advisory_unlock_without_a_majority(start_cluster, timeout_ms):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=60000)
    name, *other_names = cluster.get_node_names("coordinator")
    with open_sessions(cluster, 2, name) as (holder, other):
        warnings = []
        holder.connection.add_notice_handler(lambda notice: warnings.append(notice.sqlstate))
        holder.execute(f"SELECT pg_advisory_lock(1); SET statement_timeout = {timeout_ms}")
        cluster.pause(*other_names)
        try:
            unlock = holder.start_statement("SELECT pg_advisory_unlock(1)")
            if timeout_ms == 0:
                wait_until(lambda: holder.connection.cancel() or unlock.done(), 15, "the unlock")
            assert (unlock.result(15), warnings) == ([(True,)], ["01000"])
        finally:
            cluster.resume(*other_names)
        assert other.execute("SELECT 1 FROM pg_advisory_lock(1)") == [(1,)]


@pytest.mark.parametrize("lock", ["SELECT pg_advisory_xact_lock(1)",
                                  "INSERT INTO branches VALUES (4) ON CONFLICT DO NOTHING"])
def test_a_cycle_through_a_reservation_ends_without_a_victim(cluster, lock):
    create_branches(cluster, shard_count=1)
    with open_sessions(cluster, 4) as (wide, early, blocker, yielding):
        assert yielding.execute(f"BEGIN; {lock}; SELECT 1") == [(1,)]
        early.execute(f"BEGIN; {UPDATE(1)}")
        update = wide.start_statement(UPDATE("1, 2, 3"))
        early.execute("SELECT pg_sleep(4)")
        blocker.execute(f"BEGIN; {UPDATE(2)}; SET lock_timeout = '7s'")
        # `wide` now reserves its keys for twice as long as it has waited.
        early.execute("COMMIT")
        statements = [yielding.start_statement(f"{UPDATE(3)}; ROLLBACK"),
                      blocker.start_statement(f"{lock}; ROLLBACK")]
        assert [statement.result(30) for statement in statements] == ["ROLLBACK"] * 2
        assert update.result(30) == "UPDATE 3"


@pytest.mark.parametrize("order", ["", "ORDER BY id"])
def test_locking_a_whole_table_does_not_wait_for_other_keys_of_its_group(cluster, order):
    create_accounts(cluster, account_count=4, shard_count=2)
    cluster.query("CREATE TABLE notes (id bigint); "
                  "SELECT create_distributed_table('notes', 'id', colocate_with => 'accounts')")
    with open_sessions(cluster, 3) as (holder, audit, writer):
        holder.execute("BEGIN; INSERT INTO notes VALUES (99)")
        audit.execute("BEGIN")
        assert audit.execute(f"SELECT 1 FROM accounts {order} FOR UPDATE NOWAIT") == [(1,)] * 4
        assert writer.execute("SELECT FROM accounts WHERE id = 2 FOR UPDATE NOWAIT") == "55P03"


@pytest.mark.parametrize("change", ["ALTER TABLE notes ADD body text DEFAULT ''", "TRUNCATE notes"])
def test_a_schema_change_waits_for_a_transaction_that_has_cascaded_to_its_table(cluster, change):
    create_accounts(cluster, account_count=4, shard_count=1)
    cluster.query("CREATE TABLE notes (id bigint); "
                  "SELECT create_distributed_table('notes', 'id', colocate_with => 'accounts'); "
                  "ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES accounts ON DELETE CASCADE")
    cluster.query("INSERT INTO notes VALUES (1), (2)")
    with open_sessions(cluster, 2) as (deleter, migration):
        assert deleter.execute("BEGIN; DELETE FROM accounts WHERE id = 1") == "DELETE 1"
        assert migration.execute(f"SET lock_timeout = 500; {change}") == "55P03"
        assert deleter.execute(f"{UPDATE(2)}; COMMIT") == "COMMIT"
