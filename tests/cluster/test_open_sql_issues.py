"""Open differences from PostgreSQL, in statements and in subscriptions."""

import psycopg
import pytest

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from sql_outcomes import get_outcome

# The set-up, and the statement whose outcome differs.
STATEMENT_CASES = {
    "merge_reinserts_referenced_key": (
        """CREATE TABLE owners (id int PRIMARY KEY); CREATE TABLE pets (id int REFERENCES owners);
        INSERT INTO owners VALUES (1); INSERT INTO pets VALUES (1)""",
        """MERGE INTO owners USING (VALUES (1), (2)) source (id) ON owners.id = source.id
        WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (1)"""),
}

# The schema, Kintsugi's distribution, the source's first rows, and its change.
SUBSCRIPTION_CASES = {
    "shifted_keys": (
        """CREATE TABLE shifted_keys (id int PRIMARY KEY);
        CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES shifted_keys)""",
        "SELECT 1",
        "INSERT INTO shifted_keys VALUES (1), (2); INSERT INTO children VALUES (1, 1)",
        "UPDATE shifted_keys SET id = id - 1"),
    "nullable_distribution_column": (
        "CREATE TABLE nullable_distribution_column (id int PRIMARY KEY, tenant int, value int)",
        "SELECT create_distributed_table('nullable_distribution_column', 'tenant')",
        """ALTER TABLE nullable_distribution_column REPLICA IDENTITY FULL;
        INSERT INTO nullable_distribution_column VALUES (1, NULL, 0), (2, 2, 0)""",
        "UPDATE nullable_distribution_column SET value = 1"),
}


@pytest.mark.parametrize("name", STATEMENT_CASES)
@mark_open_bug("rare-statement-differences")
def test_a_rare_statement_has_the_outcome_of_postgres(module_cluster, postgres_url, name):
    setup, statement = STATEMENT_CASES[name]
    with psycopg.connect(postgres_url, autocommit=True) as reference:
        reference.execute(setup)
        expected, message = get_outcome(reference, statement)
    assert message == b""
    with module_cluster.connect() as connection:
        connection.execute(setup)
        actual, _ = get_outcome(connection, statement)
    expect_fixed(actual == expected, f"the outcome is {actual}, expected {expected}")


@pytest.mark.parametrize("table", SUBSCRIPTION_CASES)
@mark_open_bug("subscription-stops-at-valid-changes")
def test_a_subscription_applies_a_valid_change(start_cluster, postgres_url, table):
    schema, distribution, first_rows, change = SUBSCRIPTION_CASES[table]
    cluster = start_cluster(coordinators=1, workers=2, racks=2, default_shard_count=2)
    query = f"SELECT * FROM {table} ORDER BY id"

    def get_status(column):
        return cluster.query_value(f"SELECT {column} FROM pg_stat_subscription")

    cluster.query(schema)
    cluster.query(distribution)
    with psycopg.connect(postgres_url, autocommit=True) as source:
        source.execute(f"{schema}; {first_rows}; CREATE PUBLICATION p FOR ALL TABLES")
        cluster.query(f"CREATE SUBSCRIPTION {table} CONNECTION '{postgres_url}' PUBLICATION p")
        try:
            wait_until(lambda: get_status("phase") == "streaming", description="the first copy")
            source.execute(change)
            expected_rows = source.execute(query).fetchall()
            wait_until(lambda: get_status("last_error") or cluster.query(query) == expected_rows,
                       description="the change or an error")
            expect_fixed(cluster.query(query) == expected_rows,
                         f"the subscription has stopped: {get_status('last_error')}")
        finally:
            cluster.query(f"DROP SUBSCRIPTION {table}")
