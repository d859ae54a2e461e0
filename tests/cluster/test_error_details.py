"""An error's detail quotes stored values only to a role that may read them."""

import psycopg
import pytest

SCHEMA = [
    "CREATE TABLE parents (id integer PRIMARY KEY, code text UNIQUE, amount integer "
    "CHECK (amount > 0))",
    "CREATE TABLE children (code text REFERENCES parents (code))",
    "INSERT INTO parents VALUES (1, 'secret', 1)",
    "INSERT INTO children VALUES ('secret')",
    "CREATE ROLE writer LOGIN PASSWORD 'password'",
    "GRANT UPDATE, DELETE ON parents TO writer",
    "GRANT SELECT ON children TO writer",
]
FAILING_STATEMENTS = ["UPDATE parents SET amount = -1", "UPDATE parents SET id = NULL",
                      "DELETE FROM parents"]


def get_details(connection):
    details = []
    for statement in FAILING_STATEMENTS:
        with pytest.raises(psycopg.IntegrityError) as failure:
            connection.execute(statement)
        details.append(failure.value.diag.message_detail or "")
    return details


def test_constraint_violations_show_values_only_with_the_select_privilege(cluster):
    for statement in SCHEMA:
        cluster.query(statement)
    with cluster.connect(user="writer", password="password") as writer:
        assert ["secret" in detail for detail in get_details(writer)] == [False] * 3
        cluster.query("GRANT SELECT ON parents TO writer")
        assert ["secret" in detail for detail in get_details(writer)] == [True] * 3
