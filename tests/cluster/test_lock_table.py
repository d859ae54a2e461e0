"""LOCK TABLE conflicts with statements and with itself as in PostgreSQL."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from background_session import open_sessions
from harness import wait_until
from sql_outcomes import distribute_table, get_outcome

MODES = ["ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE",
         "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"]
LOCK = "LOCK {} IN {} MODE".format
USES = ["SELECT * FROM {} WHERE id = 1", "SELECT * FROM {} WHERE id = 1 FOR SHARE",
        "INSERT INTO {} VALUES (2, 0)", *(LOCK("{}", mode) for mode in MODES)]


def create_table(session, table, kind="p"):
    session.execute(f"DROP TABLE IF EXISTS {table}; CREATE TABLE {table} (id int, amount int)")
    distribute_table(session, table, kind, "id")
    session.execute(f"INSERT INTO {table} VALUES (1, 0)")


def list_conflicts(connect, kind):
    """Returns the outcome of each use while another session has each mode."""
    def try_use(table, use):
        with connect(1) as session:
            return get_outcome(session, f"BEGIN; SET lock_timeout = 500; {use.format(table)}")[0]

    # A waiting LOCK blocks later ones, so each use has its own table.
    tables = [f"used_{index}" for index in range(len(USES))]
    outcomes = {}
    with connect(0) as holder, ThreadPoolExecutor(len(USES)) as pool:
        for table in tables:
            create_table(holder, table, kind)
        for mode in MODES:
            with holder.transaction():
                holder.execute(LOCK(", ".join(tables), mode))
                outcomes[mode] = list(pool.map(try_use, tables, USES))
    return outcomes


def test_each_mode_conflicts_as_in_postgres(module_cluster, postgres_url):
    with ThreadPoolExecutor() as pool:
        expected = pool.submit(list_conflicts,
                               lambda _: psycopg.connect(postgres_url, autocommit=True), "p")
        assert list_conflicts(module_cluster.connect, "c") == expected.result()


@pytest.mark.parametrize("kind", "pr")
@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_a_lock_serializes_reads_and_writes(module_cluster, kind, level):
    def increment_amount(index):
        with module_cluster.connect(index % 3) as session:
            for _ in range(5):
                session.execute(f"BEGIN ISOLATION LEVEL {level}; LOCK counters")
                [(amount,)] = session.execute("SELECT amount FROM counters")
                session.execute(f"UPDATE counters SET amount = {amount + 1}; COMMIT")

    with module_cluster.connect() as session, ThreadPoolExecutor(4) as pool:
        create_table(session, "counters", kind)
        list(pool.map(increment_amount, range(4)))
    assert module_cluster.query("SELECT amount FROM counters") == [(20,)]


@pytest.fixture
def sessions(module_cluster):
    with module_cluster.connect() as session:
        for table in ["lefts", "rights"]:
            create_table(session, table)
    with open_sessions(module_cluster, 2) as sessions:
        yield sessions


def test_a_lock_waits_for_a_writer_and_ends_with_its_savepoint(sessions):
    writer, locker = sessions
    writer.execute("BEGIN; UPDATE lefts SET amount = 1")
    lock = locker.start_statement("BEGIN; SAVEPOINT s; LOCK lefts IN SHARE MODE; TABLE lefts")
    assert writer.execute("UPDATE lefts SET amount = 2; COMMIT") == "COMMIT"
    assert lock.result(20) == [(1, 2)]
    write = writer.start_statement("DELETE FROM lefts")
    assert not write.done()
    locker.execute("ROLLBACK TO s")
    assert write.result(20) == "DELETE 1"


def test_the_holder_can_raise_its_mode_and_change_the_schema(sessions):
    locker, reader = sessions
    locker.execute("BEGIN; DELETE FROM lefts; LOCK lefts IN SHARE MODE; LOCK lefts")
    read = reader.start_statement("TABLE lefts")
    assert locker.execute(
        "ALTER TABLE lefts ADD note int; INSERT INTO lefts VALUES (2, 2, 2); COMMIT") == "COMMIT"
    assert read.result(20) == [(2, 2, 2)]


@pytest.mark.parametrize("use", ["LOCK {}", "TABLE {}"])
def test_a_cycle_of_locks_has_one_victim(sessions, use):
    for session, table in zip(sessions, ["lefts", "rights"]):
        session.execute(f"BEGIN; LOCK {table}")
    waits = [session.start_statement(use.format(table))
             for session, table in zip(sessions, ["rights", "lefts"])]
    assert [wait.result(20) for wait in waits].count("40P01") == 1


def test_a_lock_needs_a_block_and_a_privilege_and_ends_with_its_session(module_cluster, sessions):
    first, second = sessions
    assert first.execute("LOCK lefts") == "25P01"
    first.execute("CREATE ROLE lock_reader; GRANT SELECT ON lefts TO lock_reader")
    assert first.execute("BEGIN; SET ROLE lock_reader; LOCK lefts IN SHARE MODE") == "42501"
    with module_cluster.connect() as holder:
        holder.execute("BEGIN; LOCK lefts")
        assert second.execute("BEGIN; LOCK lefts IN ROW SHARE MODE NOWAIT") == "55P03"
        assert second.execute("ROLLBACK; BEGIN; SET LOCAL statement_timeout = 50; LOCK lefts") \
            == "57014"
        holder.close()
    wait_until(lambda: module_cluster.query("SELECT * FROM kintsugi.locks") == [])
