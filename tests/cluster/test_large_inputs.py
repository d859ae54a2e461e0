"""Input of any size neither blocks a coordinator's event loop nor ends a node."""

import pytest
from psycopg import errors

MAX_PASSWORD_BYTES = 8192


def test_a_password_has_a_size_limit(module_cluster):
    password = "\u0301\u0323" * (MAX_PASSWORD_BYTES // 4)
    module_cluster.query(f"CREATE ROLE guest LOGIN PASSWORD '{password}'")
    with module_cluster.connect(user="guest", password=password) as connection:
        with pytest.raises(errors.ProgramLimitExceeded, match="password"):
            connection.execute(f"ALTER ROLE guest PASSWORD 'a{password}'")


def test_a_slow_column_default_can_be_cancelled(module_cluster):
    default = " || ".join(f"md5(repeat('{index}', 20000000))" for index in range(100))
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE cancelled_defaults (id int)")
        connection.execute("BEGIN")
        connection.execute("SET statement_timeout = '100ms'")
        with pytest.raises(errors.QueryCanceled):
            connection.execute(f"ALTER TABLE cancelled_defaults ADD note text DEFAULT {default}")


def test_slow_column_defaults_survive_a_replay(module_cluster):
    first, second = (f"md5(repeat('{letter}', 5000000))" for letter in "ab")
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE slow_defaults (id int)")
        connection.execute("INSERT INTO slow_defaults VALUES (1)")
        with connection.transaction():
            connection.execute(f"ALTER TABLE slow_defaults ADD a text DEFAULT {first}, "
                               f"ADD b text DEFAULT {second}")
            module_cluster.query("CREATE SEQUENCE concurrent_change")
    assert module_cluster.query_value(f"SELECT a = {first} AND b = {second} FROM slow_defaults")
