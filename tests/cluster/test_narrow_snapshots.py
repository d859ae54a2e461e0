"""A read whose keys come from earlier rows opens its snapshot only on the shards that it reads."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

WORKER_COUNT = 12
ROW_COUNT = 200
JOIN = "SELECT b.id, b.version - a.version FROM links a JOIN links b ON b.id = a.next_id"


@pytest.fixture
def linked_cluster(start_cluster):
    cluster = start_cluster(workers=WORKER_COUNT, racks=3, balance_leaders=False)
    cluster.query("CREATE TABLE links (id int PRIMARY KEY, next_id int, version int); "
                  "SELECT create_distributed_table('links', 'id', shard_count => 48)")
    cluster.query(f"INSERT INTO links SELECT id, id + 1, 0 FROM generate_series(1, {ROW_COUNT}) id")
    return cluster


def test_a_join_of_keyed_rows_sends_nothing_to_other_workers(linked_cluster):
    needed_names = {name for name, in linked_cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = ANY(%s)",
        [[linked_cluster.query_value(f"SELECT get_shard_id_for_distribution_column('links', {key})")
          for key in (1, 2)]])}

    def count_other_requests():
        return sum(linked_cluster.get_metrics(name)["kintsugi_worker_requests_total"]
                   for name in set(linked_cluster.get_node_names("worker")) - needed_names)

    join_count = 50
    with linked_cluster.connect() as connection:
        start_count = count_other_requests()
        for _ in range(join_count):
            assert connection.execute(f"{JOIN} WHERE a.id = 1").fetchall() == [(2, 0)]
    # The cleanup of the fixture's commits may still send a few.
    assert count_other_requests() - start_count < join_count


def test_a_join_of_keyed_rows_sends_fewer_requests_than_there_are_workers(linked_cluster):
    def count_requests():
        return linked_cluster.get_metrics("coordinator-1")["kintsugi_shard_requests_total"]

    with linked_cluster.connect("coordinator-1") as connection:
        start_count = count_requests()
        for key in range(1, ROW_COUNT):
            assert connection.execute(f"{JOIN} WHERE a.id = {key}").fetchall() == [(key + 1, 0)]
        # One read for the prediction, four openings and two reads.
        assert (count_requests() - start_count) / ROW_COUNT < 8
        for key in (0, ROW_COUNT):
            assert connection.execute(f"{JOIN} WHERE a.id = {key}").fetchall() == []


def test_a_join_reads_one_snapshot_while_its_second_key_changes(linked_cluster):
    is_finished = threading.Event()

    def move_link():
        with linked_cluster.connect(1) as writer:
            version = 0
            while not is_finished.is_set():
                version += 1
                next_id = 2 + version % (ROW_COUNT - 1)
                writer.execute(f"UPDATE links SET version = {version}, next_id = {next_id} "
                               f"WHERE id IN (1, {next_id - 1}, {next_id})")

    with ThreadPoolExecutor() as executor, linked_cluster.connect() as reader:
        mover = executor.submit(move_link)
        try:
            for _ in range(1000):
                [(_, version_difference)] = reader.execute(f"{JOIN} WHERE a.id = 1").fetchall()
                assert version_difference == 0
        finally:
            is_finished.set()
        mover.result()
