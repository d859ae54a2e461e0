"""Global indexes beside other sessions' transactions and schema changes."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from background_session import open_sessions


@pytest.mark.parametrize("removal", ["DELETE FROM jobs", "UPDATE jobs SET name = 'vacuum'"])
@pytest.mark.parametrize("target", ["", "(name)"])
@pytest.mark.parametrize("ending, expected_id", [("COMMIT", 2), ("ROLLBACK", 1)])
def test_do_nothing_waits_for_a_pending_removal(module_cluster, removal, target, ending,
                                                expected_id):
    with open_sessions(module_cluster, 2) as (remover, inserter):
        remover.execute("DROP TABLE IF EXISTS jobs;"
                        "CREATE TABLE jobs (id int PRIMARY KEY, name text UNIQUE);"
                        "SELECT create_distributed_table('jobs', 'id', shard_count => 4)")
        remover.execute("INSERT INTO jobs VALUES (1, 'reindex')")
        remover.execute(f"BEGIN; {removal}")
        insertion = inserter.start_statement(
            f"INSERT INTO jobs VALUES (2, 'reindex') ON CONFLICT {target} DO NOTHING")
        assert remover.execute(ending) == ending
        assert insertion.result(20) == f"INSERT 0 {expected_id - 1}"
        assert remover.execute("SELECT id FROM jobs WHERE name = 'reindex'") == [(expected_id,)]


@pytest.mark.parametrize("writes_first", [False, True])
def test_migration_commits_beside_unrelated_schema_changes(module_cluster, writes_first):
    stop_event = threading.Event()

    def change_other_table():
        with module_cluster.connect(1) as connection:
            while not stop_event.wait(0.005):
                connection.execute("CREATE TABLE other (id int)")
                connection.execute("DROP TABLE other")

    with ThreadPoolExecutor(1) as pool, module_cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS users;"
                           "CREATE TABLE users (id int PRIMARY KEY, code int);"
                           "SELECT create_distributed_table('users', 'id', shard_count => 4)")
        connection.execute("INSERT INTO users VALUES (0, 0)")
        changes = pool.submit(change_other_table)
        try:
            for code in range(1, 7):
                statements = ["CREATE UNIQUE INDEX codes ON users (code)",
                              f"INSERT INTO users VALUES ({code}, {code})"]
                with connection.transaction():
                    for statement in reversed(statements) if writes_first else statements:
                        connection.execute(statement)
                for stored_code in (0, code):
                    assert connection.execute(
                        f"SELECT id FROM users WHERE code = {stored_code}").fetchall() == [
                            (stored_code,)]
                connection.execute("DROP INDEX codes")
        finally:
            stop_event.set()
        changes.result()
