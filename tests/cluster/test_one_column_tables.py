"""SQLite 3.40 mishandles the shortest cells of B-trees whose records have one column."""

import random

from harness import Cluster
from upgrade_fixture import FIXTURE_DIRECTORY, FixturePorts, extract_archive


def assert_root_page_can_fill(cluster, table):
    """Requires that table holds the ids from -800 to 3500, without those from 2 to 1000."""
    keys = random.Random(1).sample(range(5000, 20_000_000), 300_000)[:160_000]
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '20s'")
        for start in range(0, len(keys), 5000):
            connection.execute(f"INSERT INTO {table} (id) SELECT unnest(%s::int[])",
                               [keys[start:start + 5000]])
    assert cluster.query_value(f"SELECT count(*) FROM {table}") == 3302 + len(keys)
    assert cluster.list_placement_faults() == []


def test_a_delete_leaves_a_one_column_table_writable(module_cluster):
    module_cluster.query("CREATE TABLE ids (id int PRIMARY KEY)")
    module_cluster.query("INSERT INTO ids SELECT generate_series(-800, 3500)")
    module_cluster.query("DELETE FROM ids WHERE id BETWEEN 2 AND 1000")
    assert_root_page_can_fill(module_cluster, "ids")


def test_pages_that_an_earlier_version_damaged_are_writable():
    cluster = Cluster(workers=3, ports=FixturePorts())
    try:
        extract_archive(FIXTURE_DIRECTORY / "0.4.0.tar.xz", cluster)
        cluster.start()
        assert_root_page_can_fill(cluster, "ids")
        assert_root_page_can_fill(cluster, "indexed_ids")
    finally:
        cluster.destroy()


def test_except_on_one_integer_column(module_cluster):
    assert module_cluster.query_value(
        "SELECT count(*) FROM (SELECT generate_series(-1000, 200000) EXCEPT "
        "SELECT generate_series(2, 200000)) difference") == 1002


def test_empty_and_blank_keys_of_a_char_distribution_column(module_cluster):
    module_cluster.query("CREATE TABLE depots (code char(3) PRIMARY KEY, capacity int)")
    module_cluster.query("SELECT create_distributed_table('depots', 'code', shard_count => 2)")
    module_cluster.query("INSERT INTO depots VALUES ('LHR', 1), ('AMS', 2), ('FRA', 3)")
    for keys in ("""= ANY ('{" ",""," "}')""", "IN ('a', 'b', 'c', ' ', '', ' ')"):
        assert module_cluster.query(f"SELECT * FROM depots WHERE code {keys}") == []
    assert module_cluster.list_placement_faults() == []
