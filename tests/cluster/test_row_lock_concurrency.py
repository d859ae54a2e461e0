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


def test_skip_locked_does_not_wait_for_a_large_result(cluster):
    cluster.query(f"INSERT INTO jobs SELECT 1, generate_series({ROW_COUNT + 1}, 31000), 0")
    with open_sessions(cluster, 2) as (holder, other):
        holder.execute(f"BEGIN; {UPDATE(1, 1)}")
        assert len(other.execute("SELECT id FROM jobs FOR UPDATE SKIP LOCKED")) == 30999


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


@pytest.mark.parametrize("statement, changed_row_count", [
    ("INSERT INTO jobs SELECT generate_series(2, 12001), 1, 1", 12000),
    (f"UPDATE jobs SET amount = 1 WHERE random() >= 0 AND id <= {ROW_COUNT}", ROW_COUNT)])
def test_large_writes_and_idle_transactions_share_a_shard(cluster, statement, changed_row_count):
    note = "INSERT INTO notes VALUES (1, {}, 0)".format
    with open_sessions(cluster, 3) as (first, large, other):
        first.execute(f"BEGIN; {note(1)}")
        assert large.execute(f"BEGIN; {statement}").endswith(f" {changed_row_count}")
        assert other.execute(note(2)) == "INSERT 0 1"
        assert first.execute(f"{note(3)}; COMMIT") == "COMMIT"
        other.execute("SET lock_timeout = 100")
        assert other.execute("INSERT INTO jobs VALUES (2, 1, 0); DELETE FROM jobs") == "55P03"
        assert large.execute(f"{note(4)}; COMMIT") == "COMMIT"
    assert cluster.query("SELECT sum(amount), (SELECT count(*) FROM notes) FROM jobs") == [
        (changed_row_count, 4)]


@pytest.mark.parametrize("cluster", "c", indirect=True)
def test_an_update_of_several_shards_passes_an_idle_holder_of_another_row(cluster):
    with open_sessions(cluster, 2) as (holder, other):
        holder.execute(f"BEGIN; {UPDATE(1, 1)}")
        assert other.execute(
            "UPDATE jobs SET amount = 1 WHERE tenant IN (1, 2, 3, 4) AND id = 2") == "UPDATE 1"
        assert holder.execute("COMMIT") == "COMMIT"


TRIGGER = """CREATE OR REPLACE FUNCTION double_amount() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN FOR i IN 1..1 LOOP NEW.amount := 2 * NEW.amount; END LOOP; RETURN NEW; END $$;
CREATE TRIGGER doubling BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION double_amount()"""


@pytest.mark.parametrize("setup, statement", [
    (TRIGGER, UPDATE("{0}", 1)),
    ("", "UPDATE jobs SET amount = 2 WHERE id = {0} AND tenant IN (%s)"
     % ", ".join(map(str, range(9000))))], ids=["trigger", "many keys"])
def test_holders_of_rows_in_one_key_do_not_wait_for_each_other_later(cluster, setup, statement):
    with open_sessions(cluster, 2) as sessions:
        sessions[0].execute(setup)
        for index, session in enumerate(sessions):
            session.execute(f"SET lock_timeout = 500; BEGIN; {UPDATE(index + 1, 0)}")
        for index, session in enumerate(sessions):
            assert session.execute(statement.format(index + 3)) == "UPDATE 1"
        assert [session.execute("COMMIT") for session in sessions] == ["COMMIT"] * 2
    assert cluster.query("SELECT sum(amount) FROM jobs") == [(4,)]
