"""A subscription's UPDATE or DELETE changes the source's row and no other, or stops."""

import pytest

from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from test_subscription_changes import distribute, link  # noqa: F401

USERS = """CREATE TABLE users (tenant int, email text, region int NOT NULL DEFAULT 1,
                               login text GENERATED ALWAYS AS (lower(email)) STORED {})"""
USER_KEY = ", PRIMARY KEY (tenant, login)"
USER_ROWS = "INSERT INTO users VALUES (1, 'Ann', 1), (1, 'Bob', 2)"
USER_CHANGES = {
    "delete": "DELETE FROM users WHERE email = 'Ann'",
    "update": "UPDATE users SET region = 2 WHERE email = 'Ann'",
    "insert_and_delete": """INSERT INTO users VALUES (2, 'Cy'), (2, 'Di');
        DELETE FROM users WHERE email = 'Cy'""",
    "insert_and_update": """INSERT INTO users VALUES (1, 'Cy');
        UPDATE users SET region = 3 WHERE email = 'Ann'""",
}


def start_streaming(link, first_rows):  # noqa: F811
    link.source.execute(first_rows)
    link.subscribe()
    link.assert_tables_match()
    wait_until(lambda: link.get_status("phase") == "streaming")


def wait_for_changes_or_error(link):  # noqa: F811
    end_lsn = link.query_source("SELECT pg_current_wal_lsn()")
    wait_until(lambda: link.get_status("last_error") or link.query_source(
        "SELECT %s::pg_lsn >= %s", link.get_status("latest_end_lsn"), end_lsn))


def get_error_of_changes(link, table, changes):  # noqa: F811
    """Returns the subscription's error, after checking that `table` has kept its rows."""
    expected_rows = sorted(link.target.execute(f"TABLE {table}"))
    link.source.execute(changes)
    wait_for_changes_or_error(link)
    assert sorted(link.target.execute(f"TABLE {table}")) == expected_rows
    return wait_until(lambda: link.get_status("last_error"))


@pytest.mark.parametrize("change", USER_CHANGES)
@pytest.mark.parametrize("key, column", [(USER_KEY, "tenant"), ("", "region")],
                         ids=["same_key", "no_key"])
def test_an_identity_with_a_generated_column_is_refused(link, key, column, change):  # noqa: F811
    link.source.execute(USERS.format(USER_KEY))
    link.target.execute(USERS.format(key) + ";" + distribute("users", column))
    start_streaming(link, USER_ROWS)
    assert 'generated column "login"' in get_error_of_changes(link, "users", USER_CHANGES[change])


def test_a_key_prefix_does_not_select_the_row_that_remains(link):  # noqa: F811
    link.create_tables(USERS.format(USER_KEY))
    start_streaming(link, USER_ROWS)
    link.target.execute(USER_CHANGES["delete"])
    assert 'generated column "login"' in get_error_of_changes(link, "users", USER_CHANGES["delete"])


@pytest.mark.parametrize("change", USER_CHANGES)
def test_a_key_from_after_the_start_of_the_stream_must_match_one_row(link, change):  # noqa: F811
    link.create_tables(USERS.format(""))
    link.target.execute(distribute("users", "region"))
    start_streaming(link, USER_ROWS)
    link.source.execute("ALTER TABLE users ADD PRIMARY KEY (tenant, login)")
    error = get_error_of_changes(link, "users", USER_CHANGES[change])
    # The attempt after the first reads the source's keys again.
    assert "rows instead of one" in error or 'generated column "login"' in error


def test_a_unique_key_prefix_identifies_rows(link):  # noqa: F811
    link.source.execute(USERS.format(USER_KEY))
    link.target.execute(USERS.format(", PRIMARY KEY (tenant)"))
    start_streaming(link, "INSERT INTO users VALUES (1, 'Ann'), (2, 'Bob')")
    link.source.execute("UPDATE users SET region = 2; DELETE FROM users WHERE tenant = 2")
    link.assert_tables_match()
    assert get_error_of_changes(link, "users", """INSERT INTO users VALUES (1, 'Cy');
        DELETE FROM users WHERE email = 'Cy'""").startswith("23505")


def test_a_delete_may_match_no_row_but_not_two(link):  # noqa: F811
    link.source.execute("CREATE TABLE items (id int PRIMARY KEY, note text)")
    link.target.execute("CREATE TABLE items (id int, note text)")
    start_streaming(link, "INSERT INTO items VALUES (1, 'a'), (2, 'b'), (3, 'c')")
    link.target.execute("DELETE FROM items WHERE id = 1; INSERT INTO items VALUES (2, 'local')")
    error = get_error_of_changes(link, "items", "DELETE FROM items WHERE id < 3")
    assert error.endswith('a DELETE matches 2 rows instead of one. Key ("id")=(2).')
    link.target.execute("DELETE FROM items WHERE note = 'local'")
    link.assert_tables_match(expects_errors=True)


# The source's type, the target's, and two values that are equal in the target.
ROUNDED_KEYS = {
    "timestamp": ("timestamp", "timestamp(3)", "2027-01-01 10:00:00.123456",
                  "2027-01-01 10:00:00.1231"),
    "numeric": ("numeric(10, 4)", "numeric(8, 2)", "1.2345", "1.2301"),
    "date": ("timestamp", "date", "2027-01-01 10:00", "2027-01-01 11:00"),
}


@pytest.mark.parametrize("name", ROUNDED_KEYS)
@pytest.mark.parametrize("has_key", [True, False], ids=["key", "no_key"])
@pytest.mark.parametrize("column", ["id", "value"])
def test_a_key_is_rounded_like_the_stored_value(link, name, has_key, column):  # noqa: F811
    source_type, target_type, first_value, second_value = ROUNDED_KEYS[name]
    schema = "CREATE TABLE samples (id int, value {}, n int, note text {})"
    key = ", PRIMARY KEY (id, value)" if has_key else ""
    link.source.execute(schema.format(source_type, key)
                        + "; ALTER TABLE samples ALTER note SET STORAGE EXTERNAL"
                        + ("" if has_key else ", REPLICA IDENTITY FULL"))
    link.target.execute(schema.format(target_type, key) + ";" + distribute("samples", column))
    link.source.execute(f"INSERT INTO samples SELECT id, '{first_value}', 0, "
                        "repeat('x', id / 5 * 3000) FROM generate_series(1, 8) id")
    link.subscribe()
    wait_until(lambda: link.get_status("phase") == "streaming")
    link.source.execute(f"""DELETE FROM samples WHERE id < 3; UPDATE samples SET n = 1;
        UPDATE samples SET id = 9 WHERE id = 3;
        UPDATE samples SET value = '{second_value}' WHERE id = 8;
        INSERT INTO samples VALUES (10, '{first_value}'); DELETE FROM samples WHERE id = 10;
        INSERT INTO samples VALUES (10, '{second_value}')""")
    link.wait_for_changes()
    query = f"SELECT id, value::{target_type}, n, note FROM samples ORDER BY id"
    assert link.target.execute(query).fetchall() == link.source.execute(query).fetchall()


@pytest.mark.parametrize("change", ["DELETE FROM orders WHERE id = 1",
                                    "UPDATE orders SET id = 3 WHERE id = 1",
                                    "UPDATE orders SET tenant = 2 WHERE id = 1"])
def test_a_partition_must_send_the_old_key(link, change):  # noqa: F811
    link.source.execute("""
        CREATE TABLE orders (id int PRIMARY KEY, tenant int, n int) PARTITION BY RANGE (id);
        CREATE TABLE all_orders PARTITION OF orders DEFAULT;
        ALTER TABLE orders REPLICA IDENTITY FULL""")
    link.target.execute("CREATE TABLE orders (id int, tenant int, n int, PRIMARY KEY (tenant, id));"
                        + distribute("orders", "tenant"))
    start_streaming(link, "INSERT INTO orders VALUES (1, 1, 0), (2, 1, 0)")
    link.source.execute("UPDATE orders SET n = 1")
    link.assert_tables_match()
    assert "replica identity of its root" in get_error_of_changes(link, "orders", change)


def test_a_key_that_gains_a_generated_column_deletes_no_other_row(link):  # noqa: F811
    link.create_tables(USERS.format(", PRIMARY KEY (tenant)"))
    start_streaming(link, "INSERT INTO users VALUES (1, 'Ann')")
    link.source.execute("ALTER TABLE users DROP CONSTRAINT users_pkey, "
                        "ADD PRIMARY KEY (tenant, login)")
    assert get_error_of_changes(link, "users", """INSERT INTO users VALUES (1, 'Cy');
        DELETE FROM users WHERE email = 'Cy'""")


def test_a_domain_key_may_be_rounded(link):  # noqa: F811
    link.source.execute("CREATE DOMAIN moment AS timestamp;"
                        "CREATE TABLE days (day moment PRIMARY KEY)")
    link.target.execute("CREATE TABLE days (day date PRIMARY KEY)")
    link.subscribe()
    wait_until(lambda: link.get_status("phase") == "streaming")
    link.source.execute("INSERT INTO days VALUES ('2027-01-01 10:00'); DELETE FROM days;"
                        "INSERT INTO days VALUES ('2027-01-01 11:00')")
    link.wait_for_changes()
    assert link.target.execute("SELECT day::text FROM days").fetchall() == [("2027-01-01",)]


def create_partitioned_orders(link, identity):  # noqa: F811
    link.source.execute(f"""
        CREATE TABLE orders (id int PRIMARY KEY, n int NOT NULL) PARTITION BY RANGE (id);
        CREATE TABLE all_orders PARTITION OF orders DEFAULT; {identity}""")
    link.target.execute("CREATE TABLE orders (id int PRIMARY KEY, n int NOT NULL)")
    start_streaming(link, "INSERT INTO orders VALUES (1, 1), (2, 2)")


def test_a_partition_with_the_same_key_restores_a_missing_row(link):  # noqa: F811
    create_partitioned_orders(link, "ALTER TABLE orders REPLICA IDENTITY FULL")
    link.target.execute("DELETE FROM orders WHERE id = 1")
    link.source.execute("UPDATE orders SET n = 3")
    link.assert_tables_match()


@mark_open_bug("subscription-deletes-other-rows", is_strict=True)
def test_a_partition_with_another_identity_leaves_no_old_row(link):  # noqa: F811
    create_partitioned_orders(link, "CREATE UNIQUE INDEX by_n ON all_orders (n);"
                                    "ALTER TABLE all_orders REPLICA IDENTITY USING INDEX by_n")
    link.source.execute("UPDATE orders SET id = 3 WHERE id = 1")
    wait_for_changes_or_error(link)
    expect_fixed(len(link.target.execute("TABLE orders").fetchall()) == 2, "the old row stays")


@mark_open_bug("subscription-deletes-other-rows", is_strict=True)
def test_a_key_that_lost_trailing_spaces_is_deleted(link):  # noqa: F811
    link.source.execute("CREATE TABLE codes (code text PRIMARY KEY)")
    link.target.execute("CREATE TABLE codes (code varchar(3) PRIMARY KEY)")
    link.subscribe()
    wait_until(lambda: link.get_status("phase") == "streaming")
    link.source.execute("INSERT INTO codes VALUES ('ab    ')")
    wait_until(lambda: link.target.execute("TABLE codes").fetchall())
    link.source.execute("DELETE FROM codes")
    wait_for_changes_or_error(link)
    expect_fixed(not link.target.execute("TABLE codes").fetchall(), "the row stays")
