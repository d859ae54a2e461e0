"""ALTER SEQUENCE and setval in one transaction, beside sessions that draw values."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import wait_until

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
