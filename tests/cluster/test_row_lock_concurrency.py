"""Concurrent transactions on the rows of one distribution key, or of plain tables."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from background_session import open_sessions
from sql_outcomes import distribute_table

ROW_COUNT = 200
UPDATE = "UPDATE jobs SET amount = amount + {1} WHERE tenant = 1 AND id = {0}".format


@pytest.fixture(params="pc")
def cluster(module_cluster, request):
    with module_cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS jobs, notes")
        for table in ("jobs", "notes"):
            connection.execute(
                f"CREATE TABLE {table} (tenant int, id int, amount int, PRIMARY KEY (id, tenant))")
            distribute_table(connection, table, request.param, "tenant")
        connection.execute(f"INSERT INTO jobs SELECT 1, generate_series(1, {ROW_COUNT}), 0")
    return module_cluster


def run_clients(cluster, run_client):
    def connect_and_run(index):
        with cluster.connect(index % 3) as connection:
            run_client(connection, random.Random(index))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(connect_and_run, range(8)))


def test_transfers_that_lock_in_order_do_not_deadlock(cluster):
    def transfer(connection, generator):
        for _ in range(30):
            first_id, second_id = sorted(generator.sample(range(1, 7), 2))
            with connection.transaction():
                connection.execute(UPDATE(first_id, -1))
                connection.execute(UPDATE(second_id, 1))

    run_clients(cluster, transfer)
    assert cluster.query("SELECT sum(amount) FROM jobs") == [(0,)]


def test_consumers_with_skip_locked_claim_each_job_once(cluster):
    def consume(connection, _):
        while True:
            with connection.transaction():
                row = connection.execute("SELECT id FROM jobs WHERE tenant = 1 AND amount = 0 "
                                         "ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED").fetchone()
                if row is None:
                    return
                connection.execute(UPDATE(row[0], 1))

    run_clients(cluster, consume)
    assert cluster.query("SELECT amount, count(*) FROM jobs GROUP BY 1") == [(1, ROW_COUNT)]


@pytest.mark.parametrize("prefix, suffix", [("", ""), ("BEGIN;", "; COMMIT")])
def test_a_long_write_that_meets_a_locked_row_is_applied_once(cluster, prefix, suffix):
    cluster.query(f"INSERT INTO jobs SELECT 1, generate_series({ROW_COUNT + 1}, 9000), 0")
    with open_sessions(cluster, 2) as (holder, writer):
        holder.execute(f"BEGIN; {UPDATE(9000, 1)}")
        write = writer.start_statement(
            f"{prefix} UPDATE jobs SET amount = amount + 1 WHERE tenant = 1 {suffix}")
        assert cluster.query("SELECT sum(amount) FROM jobs") == [(0,)]
        assert holder.execute("COMMIT") == "COMMIT"
        write.result(20)
    assert cluster.query("SELECT sum(amount) FROM jobs") == [(9001,)]


def test_a_write_of_very_many_rows_locks_only_its_own_table(cluster):
    cluster.query(f"INSERT INTO jobs SELECT 1, generate_series({ROW_COUNT + 1}, 31000), 0")
    cluster.query("INSERT INTO notes VALUES (1, 1, 0)")
    lock = "SELECT id FROM {} WHERE tenant = 1 AND id = 1 FOR UPDATE NOWAIT".format
    with open_sessions(cluster, 2) as (holder, other):
        holder.execute("BEGIN; UPDATE jobs SET amount = 1 WHERE tenant = 1 AND id > 1")
        assert [other.execute(lock(table)) for table in ("jobs", "notes")] == ["55P03", [(1,)]]


@pytest.mark.parametrize("cluster", "c", indirect=True)
def test_an_idle_holder_keeps_its_row_lock(cluster):
    with open_sessions(cluster, 2) as (holder, waiter):
        holder.execute(f"BEGIN; {UPDATE(1, 1)}")
        # A waiter for the key would abort the holder after 5 s.
        waiter.execute("SET lock_timeout = '8s'")
        assert waiter.execute(UPDATE(1, 1), timeout=30) == "55P03"
        assert holder.execute("COMMIT") == "COMMIT"
