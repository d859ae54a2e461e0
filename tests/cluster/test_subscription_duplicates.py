"""With REPLICA IDENTITY FULL, the source may have two rows with one key of the target."""

import pytest

from harness import wait_until
from test_subscription_changes import link  # noqa: F401


def subscribe_to_prices(link):  # noqa: F811
    link.source.execute("CREATE TABLE prices (id int, version text);"
                        "ALTER TABLE prices REPLICA IDENTITY FULL;"
                        "INSERT INTO prices VALUES (1, 'old')")
    link.target.execute("CREATE TABLE prices (id int PRIMARY KEY, version text)")
    link.subscribe()
    link.assert_tables_match()


@pytest.mark.parametrize("version, deleted_position", [("new", 1), ("new", 2), ("old", 1)])
def test_a_duplicate_is_not_merged_with_a_delete(link, version, deleted_position):  # noqa: F811
    subscribe_to_prices(link)
    link.source.execute(f"INSERT INTO prices VALUES (1, '{version}');"
                        f"DELETE FROM prices WHERE ctid = '(0,{deleted_position})'")
    wait_until(lambda: link.get_status("last_error")
               or not link.target.execute("TABLE prices").fetchall())
    assert link.target.execute("TABLE prices").fetchall() == [(1, "old")]
    assert link.get_status("last_error").startswith("23505")


def test_new_keys_may_be_inserted_and_deleted(link):  # noqa: F811
    subscribe_to_prices(link)
    link.source.execute("INSERT INTO prices SELECT n, 'first' FROM generate_series(2, 100) n;"
                        "DELETE FROM prices WHERE id < 50;"
                        "INSERT INTO prices SELECT n, 'second' FROM generate_series(1, 20) n")
    link.assert_tables_match()
