"""A small insert into many shards prepares each shard with its write."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from psycopg import errors

ROW_COUNT = 200
SHARD_COUNT = 128


def format_insert(first_key):
    return "INSERT INTO items VALUES " + ", ".join(
        f"({key})" for key in range(first_key, first_key + ROW_COUNT))


@pytest.fixture
def item_cluster(start_cluster):
    cluster = start_cluster(balance_leaders=False)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY); "
                  f"SELECT create_distributed_table('items', 'id', shard_count => {SHARD_COUNT})")
    cluster.query(format_insert(0))
    return cluster


def test_an_insert_takes_two_requests_for_each_shard(item_cluster):
    def count_requests():
        return item_cluster.get_metrics("coordinator-1")["kintsugi_shard_requests_total"]

    start_count = count_requests()
    item_cluster.query(format_insert(1000), coordinator="coordinator-1")
    assert count_requests() - start_count <= 2 * SHARD_COUNT
    with pytest.raises(errors.UniqueViolation):
        item_cluster.query(format_insert(ROW_COUNT - 1))
    assert item_cluster.query_value("SELECT count(*) FROM items") == 2 * ROW_COUNT


def test_an_insert_waits_for_the_outcome_of_an_uncommitted_duplicate(item_cluster):
    def is_insert_blocked():
        return item_cluster.query(
            "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'")

    with ThreadPoolExecutor() as executor, item_cluster.connect() as holder:
        for first_key, command in ((1000, "ROLLBACK"), (2000, "COMMIT")):
            holder.execute(f"BEGIN; INSERT INTO items VALUES ({first_key + 77})")
            insert = executor.submit(item_cluster.query, format_insert(first_key) + " RETURNING id")
            wait_until(is_insert_blocked)
            holder.execute(command)
            if command == "COMMIT":
                assert isinstance(insert.exception(), errors.UniqueViolation)
            else:
                assert sorted(insert.result()) == [(first_key + i,) for i in range(ROW_COUNT)]
    # The fixture's rows, the first insert's, and the holder's committed row.
    assert item_cluster.query_value("SELECT count(*) FROM items") == 2 * ROW_COUNT + 1
    item_cluster.assert_placements_match()
