"""SKIP LOCKED hands each job of a queue to one consumer."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from open_bugs import expect_fixed, mark_open_bug
from sql_outcomes import distribute_table, get_outcome

JOB_COUNT = 240
CLAIM = "SELECT id FROM jobs WHERE state = 0 {} FOR UPDATE SKIP LOCKED".format
CLAIM_AND_UPDATE = ("UPDATE jobs SET state = state + 1 WHERE id = (" + CLAIM("ORDER BY id LIMIT 1")
                    + ") RETURNING id")
IS_DUE = ("CREATE OR REPLACE FUNCTION is_due(id int) RETURNS bool LANGUAGE plpgsql "
          "AS 'DECLARE n int := id; BEGIN RETURN n < 4; END'")


def create_queue(session, kind):
    session.execute("DROP TABLE IF EXISTS jobs, results")
    session.execute("CREATE TABLE jobs (id int PRIMARY KEY, priority text, state int)")
    session.execute("CREATE TABLE results (id int, consumer int)")
    for table in ["jobs", "results"]:
        distribute_table(session, table, kind, "id")
    session.execute("INSERT INTO jobs SELECT id, md5(id::text), 0 "
                    f"FROM generate_series(1, {JOB_COUNT}) id")


def test_claims_on_several_shards_get_the_rows_of_postgres(module_cluster, postgres_url):
    statements = [CLAIM("ORDER BY id LIMIT 1"), CLAIM("ORDER BY priority DESC LIMIT 7"),
                  CLAIM("ORDER BY id % 5, -id LIMIT 3 OFFSET 2"), CLAIM_AND_UPDATE,
                  CLAIM("AND id IN (1, 2, 3, 50, 51, 52) ORDER BY id LIMIT 2"), CLAIM("LIMIT 0"),
                  f"WITH next AS ({CLAIM('ORDER BY id LIMIT 4')}) UPDATE jobs SET state = 1 "
                  "FROM next WHERE jobs.id = next.id RETURNING jobs.id",
                  CLAIM("AND id < 60"), CLAIM("LIMIT 1000")]
    with ExitStack() as stack:
        sides = [[stack.enter_context(module_cluster.connect(index)) for index in range(2)],
                 [stack.enter_context(psycopg.connect(postgres_url, autocommit=True))
                  for _ in range(2)]]
        for side, kind in zip(sides, "cp"):
            create_queue(side[0], kind)
        for statement in ["SET lock_timeout = 2000; BEGIN", *statements]:
            for index in range(2):
                actual, expected = (get_outcome(side[index], statement) for side in sides)
                assert actual == expected, statement


@pytest.mark.parametrize("kind", "pc")
def test_16_consumers_complete_each_job_once_through_a_rack_loss(cluster, kind):
    with cluster.connect() as session:
        create_queue(session, kind)
        [(leader_rack,)] = session.execute(
            "SELECT rack FROM kintsugi.nodes JOIN kintsugi.placements USING (node_name) "
            "WHERE is_leader ORDER BY shard_id LIMIT 1")

    def complete_jobs(consumer):
        completed_ids = []
        with cluster.connect(consumer % 3) as session:
            while True:
                try:
                    with session.transaction():
                        row = session.execute(
                            CLAIM_AND_UPDATE if consumer % 2 else CLAIM("ORDER BY id LIMIT 1")
                        ).fetchone()
                        if row is None:
                            return completed_ids
                        if consumer % 2 == 0:
                            session.execute("UPDATE jobs SET state = state + 1 WHERE id = %s", row)
                        session.execute("INSERT INTO results VALUES (%s, %s)", [*row, consumer])
                        if row[0] == JOB_COUNT // 3:
                            cluster.kill(leader_rack)
                    completed_ids.append((row[0], consumer))
                except psycopg.errors.SerializationFailure:
                    continue

    with ThreadPoolExecutor(16) as pool:
        completions = sorted(sum(pool.map(complete_jobs, range(16)), []))
    assert [job_id for job_id, _ in completions] == list(range(1, JOB_COUNT + 1))
    assert cluster.query("SELECT * FROM results ORDER BY id") == completions
    assert cluster.query("SELECT DISTINCT state FROM jobs") == [(1,)]


@pytest.mark.parametrize("statement, expected", [
    ("WITH urgent AS (SELECT id FROM jobs WHERE id + 0 = 1 FOR UPDATE), "
     f"oldest AS ({CLAIM('ORDER BY id LIMIT 2')}) "
     "SELECT sum(id) FROM (TABLE urgent UNION ALL TABLE oldest) ids", 1 + 1 + 3),
    (f"WITH due AS ({CLAIM('AND is_due(id)')}), claimed AS (UPDATE jobs SET state = 1 FROM due "
     "WHERE jobs.id = due.id RETURNING jobs.id) SELECT sum(id) FROM claimed",
     1 + 3)], ids=["two-queries", "function"])
def test_claim_does_not_skip_the_rows_that_its_statement_has_locked(module_cluster, statement,
                                                                    expected):
    with module_cluster.connect() as consumer:
        create_queue(consumer, "c")
        consumer.execute(IS_DUE)
        consumer.execute("UPDATE jobs SET state = 1 WHERE id = 2")
        assert consumer.execute(statement).fetchone() == (expected,)


def claim_beside_a_locked_job(cluster, condition):
    """Returns the outcome of a claim that does not join on the distribution column."""
    with cluster.connect() as holder, cluster.connect() as consumer:
        create_queue(holder, "c")
        holder.execute(IS_DUE)
        holder.execute("BEGIN; SELECT FROM jobs WHERE id = 1 FOR UPDATE")
        consumer.execute("BEGIN; SET lock_timeout = '2s'")
        try:
            return consumer.execute(
                f"WITH due AS (SELECT priority FROM jobs {condition} FOR UPDATE SKIP LOCKED) "
                "UPDATE jobs SET state = 1 FROM due WHERE jobs.priority = due.priority"
            ).rowcount
        except psycopg.errors.LockNotAvailable as error:
            return error.sqlstate


@pytest.mark.parametrize("condition, row_count", [("", JOB_COUNT - 1), ("WHERE id < 4", 2)])
def test_claim_that_joins_on_another_column_does_not_wait(module_cluster, condition, row_count):
    assert claim_beside_a_locked_job(module_cluster, condition) == row_count


@mark_open_bug("write-locks-unchanged-rows", is_strict=True)
def test_claim_that_calls_a_function_does_not_wait(module_cluster):
    outcome = claim_beside_a_locked_job(module_cluster, "WHERE is_due(id)")
    expect_fixed(outcome == 2, f"the claim got {outcome}")


def list_failed_claims(cluster, kind, claim):
    """Runs `claim` in 8 sessions, and returns the outcomes that do not have 2 rows."""
    with cluster.connect() as session:
        session.execute("DROP TABLE IF EXISTS jobs, results")
        session.execute("CREATE TABLE jobs (id int, queue_id int, state int, delay_s int, "
                        "PRIMARY KEY (queue_id, id)); CREATE INDEX ON jobs (state, id)")
        distribute_table(session, "jobs", kind, "queue_id")
        session.execute("INSERT INTO jobs SELECT id, id % 5, 0, 0 FROM generate_series(1, 6000) id")
    failures = []
    deadline = time.monotonic() + 20

    def claim_jobs(consumer):
        with cluster.connect(consumer % 3) as session:
            for _ in range(300):
                if failures or time.monotonic() > deadline:
                    return
                try:
                    with session.transaction():
                        row_count = session.execute(claim).rowcount
                    if row_count != 2:
                        failures.append(row_count)
                except psycopg.Error as error:
                    failures.append(error.sqlstate)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(claim_jobs, range(8)))
    return failures


@mark_open_bug("restarted-claim-locks-shard")
def test_concurrent_claims_with_a_coordinator_condition_get_rows(module_cluster):
    failures = list_failed_claims(
        module_cluster, "p",
        f"WITH next AS ({CLAIM('ORDER BY id LIMIT 2')}) UPDATE jobs SET state = 1 FROM next "
        "WHERE jobs.id = next.id AND clock_timestamp() > now() - delay_s * interval '1 s'")
    expect_fixed(not failures, f"claims got {failures} instead of 2 rows")


@mark_open_bug("claims-on-many-shards-deadlock")
def test_concurrent_claims_in_blocks_do_not_deadlock(module_cluster):
    failures = list_failed_claims(
        module_cluster, "c",
        f"UPDATE jobs SET state = 1 WHERE id IN ({CLAIM('ORDER BY id LIMIT 2')})")
    expect_fixed(not failures, f"claims got {failures} instead of 2 rows")
