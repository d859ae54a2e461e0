"""ALTER SEQUENCE and setval in one transaction, beside sessions that draw values."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext

import psycopg
import pytest
from psycopg import errors

from background_session import open_sessions
from harness import wait_until
from process_status import is_stopped

INSERT = "INSERT INTO orders DEFAULT VALUES RETURNING id"
ALTER = "BEGIN; ALTER SEQUENCE order_ids MAXVALUE 1000"
SET_VALUE = "SELECT setval('order_ids', (SELECT max(id) FROM orders))"


@pytest.fixture
def sessions(module_cluster):
    with module_cluster.connect(0) as migration, module_cluster.connect(1) as application:
        migration.execute("DROP TABLE IF EXISTS orders; DROP SEQUENCE IF EXISTS order_ids")
        migration.execute("CREATE SEQUENCE order_ids CACHE 20;"
                          "CREATE TABLE orders (id bigint DEFAULT nextval('order_ids'))")
        application.execute(INSERT)
        yield migration, application


def test_setval_commits_without_a_concurrent_draw(sessions):
    migration, application = sessions
    migration.execute(f"{ALTER}; {SET_VALUE}; COMMIT")
    assert application.execute(INSERT).fetchone() == (2,)


def test_setval_does_not_repeat_a_value_of_a_reserved_block(sessions):
    migration, application = sessions
    migration.execute(f"{ALTER}; {SET_VALUE}")
    application.execute(INSERT)
    with pytest.raises(errors.SerializationFailure):
        migration.execute("COMMIT")


def test_change_waits_for_a_transaction_that_has_drawn(module_cluster, sessions):
    migration, application = sessions
    application.execute(f"BEGIN; {INSERT}")
    with ThreadPoolExecutor() as pool:
        change = pool.submit(migration.execute, f"{ALTER}; {SET_VALUE}")
        wait_until(lambda: change.done() or module_cluster.query("SELECT FROM kintsugi.locks"))
        application.execute("COMMIT")
        change.result()
    try:
        migration.execute("COMMIT")
    except errors.SerializationFailure:
        pass  # The wait has timed out.
    assert application.execute(INSERT).fetchone()[0] > 2


def test_setval_does_not_repeat_a_value_of_a_long_transaction(sessions):
    migration, application = sessions
    application.execute(f"BEGIN; {INSERT}")
    migration.execute(f"{ALTER}; {SET_VALUE}")
    application.execute("COMMIT")
    with pytest.raises(errors.SerializationFailure):
        migration.execute("COMMIT")


def test_setval_does_not_repeat_the_first_value_of_a_sequence(sessions):
    migration, application = sessions
    migration.execute("ALTER SEQUENCE order_ids RESTART CACHE 1")
    migration.execute(f"{ALTER}; SELECT setval('order_ids', 1, false)")
    migration.execute("SELECT nextval('order_ids')")
    assert application.execute(INSERT).fetchone() == (1,)
    with pytest.raises(errors.SerializationFailure):
        migration.execute("COMMIT")


@pytest.mark.parametrize("probe, write", [("schema.commit_built", ""),
                                          ("schema.commit_announced", "DELETE FROM notes;")])
def test_a_draw_during_the_commit_is_not_repeated(start_cluster, probe, write):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=20000)
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    cluster.query("CREATE SEQUENCE order_ids; CREATE TABLE notes (id int)")
    cluster.query("INSERT INTO notes VALUES (nextval('order_ids'))")
    cluster.terminate(paused)
    cluster.start_node(paused, fault=f"pause:{probe}")
    draw = "SELECT nextval('order_ids')"
    with open_sessions(cluster, 1, paused) as [migration], \
            open_sessions(cluster, 1, primary) as [application]:
        migration.execute(f"{ALTER}; {write} SELECT setval('order_ids', 1)", timeout=60)
        commit = migration.start_statement("COMMIT")
        wait_until(lambda: is_stopped(cluster.get_node(paused)["pid"]))
        first_draw = application.start_statement(draw)
        cluster.resume(paused)
        assert commit.result(60) in ("COMMIT", "40001")
        assert (first_draw.result(60), application.execute(draw)) == ([(2,)], [(3,)])


@pytest.mark.parametrize("later_change", ["", "ALTER SEQUENCE order_ids RESTART 500;"])
def test_a_second_setval_does_not_hide_repeated_values(sessions, later_change):
    migration, application = sessions
    migration.execute(f"{ALTER}; {SET_VALUE}")
    application.execute(INSERT)
    migration.execute("INSERT INTO orders SELECT nextval('order_ids') FROM generate_series(1, 99)")
    migration.execute(later_change + SET_VALUE)
    with pytest.raises(errors.SerializationFailure):
        migration.execute("COMMIT")


@pytest.mark.parametrize("change", [
    f"RESTART; {SET_VALUE}",
    f"AS bigint; {SET_VALUE}",
    "RESTART; SELECT nextval('order_ids')",
    "MAXVALUE 1000; ALTER SEQUENCE order_ids RESTART 2"])
def test_every_alteration_protects_a_later_assignment(sessions, change):
    migration, application = sessions
    migration.execute(f"BEGIN; ALTER SEQUENCE order_ids {change}")
    application.execute(INSERT)
    with pytest.raises(errors.SerializationFailure):
        migration.execute("COMMIT")


def test_setval_to_the_last_drawn_value_commits(sessions):
    migration, application = sessions
    migration.execute("ALTER SEQUENCE order_ids RESTART 2 CACHE 1")
    migration.execute(f"BEGIN; ALTER SEQUENCE order_ids START 5; {INSERT}; {SET_VALUE}; COMMIT")
    assert application.execute(INSERT).fetchone() == (3,)


@pytest.mark.parametrize("ending", ["ALTER SEQUENCE order_ids RESTART 2",
                                    "SELECT setval('order_ids', 1)"])
@pytest.mark.parametrize("has_other_draw", [False, True])
def test_only_draws_of_other_sessions_refuse_a_rewind(sessions, ending, has_other_draw):
    migration, application = sessions
    migration.execute(f"BEGIN; ALTER SEQUENCE order_ids NO CYCLE; {INSERT}")
    if has_other_draw:
        application.execute(INSERT)
    with pytest.raises(errors.SerializationFailure) if has_other_draw else nullcontext():
        migration.execute(f"{INSERT}; {ending}; COMMIT")


@pytest.mark.parametrize("change", [
    "OWNED BY NONE", "OWNED BY orders.id", "RENAME TO ids; ALTER SEQUENCE ids RENAME TO order_ids"])
def test_setval_after_a_change_without_a_new_counter_is_guarded_and_permanent(sessions, change):
    migration, application = sessions
    migration.execute(f"BEGIN; ALTER SEQUENCE order_ids {change}")
    application.execute(f"BEGIN; {INSERT}")
    with pytest.raises(errors.SerializationFailure):
        migration.execute(SET_VALUE)
    application.execute("ROLLBACK")
    migration.execute(f"ROLLBACK; BEGIN; ALTER SEQUENCE order_ids {change}; {SET_VALUE}; ROLLBACK")
    assert application.execute(INSERT).fetchone() == (2,)


def test_each_session_has_its_own_cached_values(module_cluster, postgres_url):
    def draw_values(connect):
        with ExitStack() as stack:
            # More sessions than a coordinator has SQL threads.
            sessions = [stack.enter_context(connect()) for _ in range(12)]
            sessions[0].execute("CREATE SEQUENCE cached_numbers CACHE 5")
            draw = "SELECT nextval('cached_numbers') FROM generate_series"
            return [session.execute(statement).fetchall()
                    for statement in (f"{draw}(1, 1)", f"{draw}(1, 12)", f"{draw}(1, 2)",
                                      f"{draw}(1, 5)", "SELECT last_value FROM cached_numbers")
                    for session in sessions]

    assert draw_values(module_cluster.connect) == draw_values(
        lambda: psycopg.connect(postgres_url, autocommit=True))


def test_a_change_beside_a_long_transaction_skips_no_value(sessions):
    migration, application = sessions
    migration.execute("ALTER SEQUENCE order_ids RESTART CACHE 1")
    application.execute(f"BEGIN; {INSERT}")
    migration.execute(f"{ALTER}; COMMIT")
    application.execute("COMMIT")
    assert application.execute(INSERT).fetchone() == (2,)
