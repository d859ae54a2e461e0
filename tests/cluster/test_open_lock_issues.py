"""Known issues of lock waits. Each test states the right behavior, and is expected to fail."""

from concurrent.futures import wait

import pytest

from accounts import create_accounts
from background_session import open_sessions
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
