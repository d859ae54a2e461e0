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
    "GRANT INSERT, UPDATE, DELETE ON parents TO writer",
    "GRANT SELECT ON children TO writer",
]
FAILING_STATEMENTS = ["UPDATE parents SET amount = -1", "UPDATE parents SET id = NULL",
                      "DELETE FROM parents", "INSERT INTO parents VALUES (2, 'secret', 1)"]


def get_details(connection, statements=FAILING_STATEMENTS):
    details = []
    for statement in statements:
        with pytest.raises(psycopg.IntegrityError) as failure:
            connection.execute(statement)
        details.append(failure.value.diag.message_detail or "")
    return details


def test_constraint_violations_show_values_only_with_the_select_privilege(cluster):
    for statement in SCHEMA:
        cluster.query(statement)
    with cluster.connect(user="writer", password="password") as writer:
        assert ["secret" in detail for detail in get_details(writer)] == [False] * 4
        cluster.query("GRANT SELECT ON parents TO writer")
        assert ["secret" in detail for detail in get_details(writer)] == [True] * 4


@pytest.mark.parametrize("distribution", [
    "SELECT", "SELECT create_distributed_table('seats', 'hall', shard_count => 4)",
    "SELECT create_reference_table('seats')"])
def test_duplicate_key_detail_equals_that_of_postgres(cluster, postgres_url, distribution):
    def get_key_details(connection, setup):
        connection.execute('CREATE TABLE seats (hall integer, "Row" text, price numeric(6, 2), '
                           'day date, PRIMARY KEY ("Row", hall), UNIQUE (hall, day, price))')
        connection.execute(setup)
        connection.execute("INSERT INTO seats VALUES (1, 'a', 5, '2027-01-02'), "
                           "(1, 'b', 6, '2027-01-02')")
        return get_details(connection, [
            "INSERT INTO seats VALUES (2, 'a'), (1, 'b'), (1, 'c')",
            "UPDATE seats SET price = price + 1 WHERE price = 5",
            "INSERT INTO seats VALUES (1, 'b') "
            'ON CONFLICT ("Row", hall) DO UPDATE SET price = 5'])

    with cluster.connect() as actual, psycopg.connect(postgres_url, autocommit=True) as expected:
        assert get_key_details(actual, distribution) == get_key_details(expected, "SELECT")
