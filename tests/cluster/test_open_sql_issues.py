"""Open differences from PostgreSQL, in subscriptions."""

import psycopg
import pytest

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug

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
