"""Lost metadata brings back expiry rules, subscriptions, indexes, domain checks and columns."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import run_kintsugi, wait_until
from metadata_loss import create_table, lose_metadata
from open_bugs import expect_fixed, mark_open_bug
from test_lost_schema_changes import assert_not_served

CREATE_EVENTS = ("CREATE TABLE events (id int PRIMARY KEY, at timestamptz);"
                 "CREATE INDEX events_at ON events (at);"
                 "ALTER TABLE events SET (expire_column = at, expire_after = '1 hour')")


def fetch_status(cluster):
    return run_kintsugi("status", "--dir", cluster.directory, check=False).stdout


@pytest.mark.parametrize("lost_change", ["ALTER TABLE events RESET (expire_after)",
                                         "SELECT kintsugi.pause_expiry()"], ids=["reset", "paused"])
def test_a_generation_pauses_expiry(start_cluster, lost_change):
    cluster = start_cluster(workers=2)
    cluster.query(CREATE_EVENTS)
    lose_metadata(cluster, lost_change, "INSERT INTO events VALUES (1, '2001-01-01')")
    assert cluster.query_value("SELECT kintsugi.is_expiry_paused()")
    assert cluster.query("SELECT id FROM events") == [(1,)]
    assert "Expiry is PAUSED" in fetch_status(cluster)
    cluster.query("SELECT kintsugi.resume_expiry()")
    wait_until(lambda: cluster.query("TABLE events") == [], description="the expiry")


def test_a_generation_pauses_a_suspended_expiry_rule(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query(CREATE_EVENTS)
    cluster.query("DROP INDEX events_at")
    lose_metadata(cluster, "ALTER TABLE events RESET (expire_after)")
    assert cluster.query_value("SELECT kintsugi.is_expiry_paused()")


def test_lost_entries_disable_subscriptions(start_cluster, postgres_url):
    cluster = start_cluster(workers=2)
    schema = "CREATE TABLE items (id int PRIMARY KEY)"
    cluster.query(schema)
    with psycopg.connect(postgres_url, autocommit=True) as source:
        name = source.info.dbname
        source.execute(f"{schema}; INSERT INTO items VALUES (1);"
                       "CREATE PUBLICATION p FOR ALL TABLES")
        cluster.query(f"CREATE SUBSCRIPTION {name} CONNECTION '{postgres_url}' PUBLICATION p")
        wait_until(lambda: cluster.query("TABLE items") == [(1,)], description="the copy")
        lose_metadata(cluster, f"ALTER SUBSCRIPTION {name} DISABLE", "CREATE TABLE other (id int)",
                      "INSERT INTO other VALUES (1)")
        assert cluster.query("TABLE items") == [(1,)]
        assert not cluster.query_value("SELECT subenabled FROM pg_subscription")
        source.execute("DELETE FROM items")
        cluster.query(f"ALTER SUBSCRIPTION {name} ENABLE")
        wait_until(lambda: cluster.query("TABLE items") == [], description="the delete")
        cluster.query(f"DROP SUBSCRIPTION {name}")


@pytest.mark.parametrize("lost_change", ["DROP INDEX codes", "REINDEX TABLE items"],
                         ids=["dropped", "rebuilt"])
def test_lost_entries_invalidate_global_indexes(start_cluster, lost_change):
    cluster = start_cluster(workers=2, default_shard_count=8)
    create_table(cluster, "items", ", code int")
    cluster.query("INSERT INTO items SELECT n, n FROM generate_series(1, 20) n")
    cluster.query("CREATE UNIQUE INDEX codes ON items (code)")
    lose_metadata(cluster, lost_change, "INSERT INTO items VALUES (21, 1021)")
    assert cluster.query_value("SELECT count(*) FROM items") == 21
    assert cluster.query("SELECT id FROM items WHERE code = 1021") == [(21,)]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is invalid"):
        cluster.query("INSERT INTO items VALUES (22, 1021)")
    cluster.wait_for_redundancy()
    assert not cluster.query_value(
        "SELECT bool_and(is_consistent) FROM kintsugi.verify_placements()")
    cluster.query("REINDEX TABLE items")
    assert cluster.query("SELECT id FROM items WHERE code = 1021") == [(21,)]
    with pytest.raises(psycopg.errors.UniqueViolation):
        cluster.query("INSERT INTO items VALUES (22, 1021)")
    cluster.assert_placements_match()


def test_a_global_index_is_rebuilt_after_a_lost_truncate(start_cluster):
    cluster = start_cluster(workers=2, default_shard_count=2)
    create_table(cluster, "items", ", code int UNIQUE")
    cluster.query("INSERT INTO items SELECT n, n FROM generate_series(1, 20) n")
    lose_metadata(cluster, "TRUNCATE items",
                  "INSERT INTO items SELECT n, n FROM generate_series(21, 40) n")
    assert_not_served(cluster, "items")
    cluster.query("COMMENT ON TABLE items IS 'accept_data_loss'")
    assert cluster.query("SELECT id FROM items WHERE code = 25") == [(25,)]
    cluster.query("REINDEX TABLE items")
    assert cluster.query("SELECT id FROM items WHERE code = 25") == [(25,)]
    cluster.query("INSERT INTO items VALUES (1, 1)")
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


def test_a_restored_domain_check_is_not_valid_until_it_is_validated(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE DOMAIN size AS int NOT NULL CONSTRAINT is_positive CHECK (VALUE > 0);"
                  "CREATE DOMAIN unused AS int CHECK (VALUE > 0); CREATE TABLE items (size size)")
    lose_metadata(cluster, "ALTER DOMAIN size DROP CONSTRAINT is_positive",
                  "ALTER DOMAIN size DROP NOT NULL", "INSERT INTO items VALUES (0), (NULL)")
    assert cluster.query("TABLE items ORDER BY 1") == [(0,), (None,)]
    list_invalid = "SELECT conname FROM pg_constraint WHERE NOT convalidated"
    assert cluster.query(list_invalid) == [("is_positive",)]
    for validation, condition in (("VALIDATE CONSTRAINT is_positive", "size = 0"),
                                  ("SET NOT NULL", "size IS NULL")):
        with pytest.raises(psycopg.IntegrityError):
            cluster.query(f"ALTER DOMAIN size {validation}")
        cluster.query(f"UPDATE items SET size = 1 WHERE {condition}")
        cluster.query(f"ALTER DOMAIN size {validation}")
    assert cluster.query(list_invalid) == []
    with pytest.raises(psycopg.errors.CheckViolation):
        cluster.query("INSERT INTO items VALUES (0)")


GENERATED_COLUMNS = [("bigint", "amount * 2"), ("numeric(8, 2)", "amount / 3.0"),
                     ("real", "amount / 7.0"), ("float8", "amount * 'NaN'::float8"),
                     ("text", "upper(note) || amount::text"), ("char(9)", "note"),
                     ("boolean", "amount > 1 OR note IS NULL"), ("int[]", "ARRAY[amount, 1]"),
                     ("jsonb", "('[' || amount::text || ']')::jsonb"),
                     ("tsvector", "to_tsvector('english', note)"),
                     ("date", "(at AT TIME ZONE 'Asia/Tokyo')::date")]


@pytest.mark.parametrize("lost_change, lost_write", [
    ("DROP g0", "INSERT INTO items VALUES (5)"),
    ("DROP g0", "UPDATE items SET amount = 5 WHERE amount = 1"),
    ("ALTER g0 DROP EXPRESSION", "INSERT INTO items VALUES (5)")],
    ids=["inserted", "updated", "expression"])
def test_a_generated_column_with_stale_values_is_not_served(start_cluster, lost_change, lost_write):
    cluster = start_cluster(workers=2)
    definitions = ", ".join(f"g{index} {type_name} GENERATED ALWAYS AS ({expression}) STORED"
                            for index, (type_name, expression) in enumerate(GENERATED_COLUMNS))
    for name in ("intact", "items"):
        cluster.query(f"CREATE TABLE {name} (amount int, note text, at timestamptz, {definitions});"
                      f"INSERT INTO {name} VALUES (1, 'cats', now()), (NULL, NULL, NULL)")
    lose_metadata(cluster, f"ALTER TABLE items {lost_change}", lost_write)
    assert cluster.query("SELECT g0 FROM intact ORDER BY 1") == [(2,), (None,)]
    assert_not_served(cluster, "items")
    cluster.query(f"ALTER TABLE items {lost_change}")
    assert cluster.query("SELECT g6 FROM items WHERE amount = 5") == [(True,)]


@mark_open_bug("lost-column-changes", is_strict=True)
def test_a_widened_generated_column_is_served_after_an_unrelated_loss(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (price numeric, "
                  "tax numeric(8, 2) GENERATED ALWAYS AS (price * 0.19) STORED)")
    cluster.query("INSERT INTO items VALUES (9.99)")
    cluster.query("ALTER TABLE items ALTER tax TYPE numeric")
    lose_metadata(cluster, "CREATE TABLE other (id int)", "INSERT INTO other VALUES (1)")
    try:
        assert cluster.query("SELECT tax::text FROM items") == [("1.90",)]
    except psycopg.InternalError as error:
        expect_fixed("no such table" not in str(error), "the table is not served")
        raise


def lose_drop_of_required_column(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE items (id int, size int NOT NULL); INSERT INTO items VALUES (1, 1)")
    lose_metadata(cluster, "ALTER TABLE items DROP size", "INSERT INTO items VALUES (2)")
    assert_not_served(cluster, "items")
    return cluster


def test_a_table_is_served_once_a_lost_drop_of_a_column_is_repeated(start_cluster):
    cluster = lose_drop_of_required_column(start_cluster)
    cluster.query("ALTER TABLE items DROP size")
    assert cluster.query("TABLE items ORDER BY 1") == [(1,), (2,)]


@mark_open_bug("status-omits-unserved-tables", is_strict=True)
def test_the_status_names_a_table_that_is_not_served(start_cluster):
    cluster = lose_drop_of_required_column(start_cluster)
    expect_fixed("items" in fetch_status(cluster), "kintsugi status does not name the table")


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""], ids=["primary_key", "row_id"])
def test_a_shard_with_a_lost_column_can_be_split(start_cluster, key):
    cluster = start_cluster(workers=2, default_shard_count=1)
    cluster.query(f"CREATE TABLE items (amount int, id int {key})")
    cluster.query("SELECT create_distributed_table('items', 'id')")
    cluster.query("INSERT INTO items SELECT 0, generate_series(1, 100)")
    lose_metadata(cluster, "ALTER TABLE items ADD note text", "UPDATE items SET note = 'lost'")
    cluster.query("ALTER TABLE items ADD size int DEFAULT 7")
    cluster.wait_for_redundancy()
    # The cutover waits for this transaction, so the split routes its changes from the log.
    with cluster.connect() as writer, ThreadPoolExecutor() as executor:
        with writer.transaction():
            writer.execute("UPDATE items SET amount = 1, size = 8 WHERE id <= 10")
            writer.execute("DELETE FROM items WHERE id > 90")
            writer.execute("INSERT INTO items VALUES (100, 101, 1000)")
            split = executor.submit(
                cluster.query, "SELECT alter_distributed_table('items', shard_count => 4)")
            time.sleep(1)  # Without it, the test would pass through the copy alone.
        split.result()
    assert cluster.query("SELECT count(*), sum(amount), sum(size) FROM items") == [(91, 110, 1640)]
    assert cluster.query("TABLE items ORDER BY id LIMIT 1") == [(1, 1, 8)]
    cluster.assert_placements_match()
