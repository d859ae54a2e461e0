"""Known issues of lock waits. Each test states the right behavior, and is expected to fail."""

from concurrent.futures import wait

import pytest

from accounts import create_accounts
from background_session import open_sessions
from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug

UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id IN ({})".format


def expect_completion(statement, timeout=3):
    expect_fixed(wait([statement], timeout).done, "the statement still waits")
    statement.result()


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=20000)
    create_accounts(cluster, account_count=2, shard_count=1)
    return cluster


@mark_open_bug("wide-locks-starve")
def test_long_overlapping_transactions_do_not_starve_a_wider_lock(cluster):
    with open_sessions(cluster, 3) as (waiter, *holders):
        holders[0].execute(f"BEGIN; {UPDATE(1)}")
        statement = waiter.start_statement(UPDATE("1, 2"))
        for step in range(1, 5):
            # A holder stays until the next one has its lock, or has waited for long.
            holders[1 - step % 2].start_statement("SELECT pg_sleep(0.1)")
            wait([holders[step % 2].start_statement(f"BEGIN; {UPDATE(1 + step % 2)}")], timeout=4)
            holders[1 - step % 2].execute("COMMIT")
        expect_completion(statement, timeout=0)


@mark_open_bug("timeouts-ignored-or-restarted")
def test_statement_timeout_ends_a_migration_step_beside_a_silent_coordinator(cluster):
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    with open_sessions(cluster, 1, primary) as [session]:
        session.execute("BEGIN; CREATE TABLE notes (id int); SET statement_timeout = 200")
        cluster.pause(paused)
        try:
            expect_completion(session.start_statement("INSERT INTO notes VALUES (1)"))
        finally:
            cluster.resume(paused)


@mark_open_bug("reference-writes-wait-for-others")
def test_an_update_of_a_referenced_key_does_not_wait_for_a_running_query(cluster):
    cluster.query("CREATE TABLE branches (id int PRIMARY KEY); "
                  "SELECT create_reference_table('branches'); INSERT INTO branches VALUES (1)")
    cluster.query(
        "ALTER TABLE accounts ADD branch_id int DEFAULT 1 REFERENCES branches ON UPDATE CASCADE")
    with open_sessions(cluster, 2) as (reader, writer):
        reader.start_statement("SELECT pg_sleep(60) FROM branches")
        expect_completion(writer.start_statement("UPDATE branches SET id = 2"))


@mark_open_bug("reference-writes-wait-for-others")
def test_a_mixed_commit_that_removes_a_key_does_not_wait_for_a_dump(cluster):
    cluster.query("CREATE TABLE branches (id int PRIMARY KEY); "
                  "SELECT create_reference_table('branches'); INSERT INTO branches VALUES (1)")
    cluster.query("ALTER TABLE accounts ADD branch_id int REFERENCES branches")
    with open_sessions(cluster, 2) as (dump, writer):
        assert dump.execute("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; "
                            "LOCK branches, accounts IN ACCESS SHARE MODE; "
                            "SELECT count(*) FROM branches, accounts") == [(2,)]
        expect_completion(writer.start_statement(
            f"BEGIN; DELETE FROM branches; {UPDATE(1)}; COMMIT"))


@mark_open_bug("reference-read-goes-backwards")
def test_no_foreign_key_check_shows_a_key_that_a_serving_coordinator_lacks(cluster):
    cluster.query("CREATE TABLE tags (id int PRIMARY KEY); SELECT create_reference_table('tags'); "
                  "ALTER TABLE accounts ADD tag_id int REFERENCES tags")
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    with open_sessions(cluster, 2, primary) as (writer, observer):
        cluster.pause(paused)
        try:
            writer.start_statement("INSERT INTO tags VALUES (1)")
            wait_until(lambda: observer.execute("UPDATE accounts SET tag_id = 1 WHERE id = 1", 60)
                       == "UPDATE 1", description="the key")
            [(is_up,)] = observer.execute(
                f"SELECT is_up FROM kintsugi.nodes WHERE node_name = '{paused}'")
            expect_fixed(not is_up, f"the check passed while {paused} lacks the key")
        finally:
            cluster.resume(paused)
