"""A node whose files are deleted or replaced while it runs no longer counts as a copy."""

import shutil
from pathlib import Path

import psycopg
import pytest

from harness import LONG_TIMEOUTS, wait_until
from process_status import has_exited
from test_shard_files import SUM_QUERY, create_shard
from test_worker_disks import get_data_directory


def replace_directory(directory):
    shutil.copytree(directory.rename(directory.with_suffix(".unmounted")), directory)


def delete_content(directory):
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def replace_logs(directory):
    for path in [*directory.glob("log/*.log"), *directory.glob("metadata.log")]:
        shutil.copy(path, directory / "copy").rename(path)


@pytest.mark.parametrize("alter", [shutil.rmtree, replace_logs])
@pytest.mark.parametrize("name, statement", [("worker-1", "INSERT INTO notes VALUES (2)"),
                                             ("coordinator-1", "CREATE SEQUENCE note_ids")])
def test_a_write_to_an_unlinked_log_is_not_acknowledged(start_cluster, alter, name, statement):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, **LONG_TIMEOUTS)
    cluster.query("CREATE TABLE notes (id int); INSERT INTO notes VALUES (1)")
    log_path = Path(cluster.get_node(name)["log_file"])
    with cluster.connect() as connection:
        cluster.pause(name)
        alter(get_data_directory(cluster, name))
        connection.pgconn.send_query(statement.encode())
        cluster.resume(name)
        wait_until(lambda: "while in use" in log_path.read_text(), 20, "the node's error")
        cluster.kill("coordinator-1")
        assert connection.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
        connection.close()


@pytest.mark.parametrize("alter", [shutil.rmtree, delete_content, replace_directory])
def test_idle_nodes_stop_and_get_their_data_back(start_cluster, alter):
    cluster = start_cluster(workers=3)
    _, leader, _ = create_shard(cluster, row_count=100)
    expected_sum = cluster.query_value(SUM_QUERY)
    for name in [leader, "coordinator-3"]:
        cluster.pause(name)
        alter(get_data_directory(cluster, name))
        cluster.resume(name)
        wait_until(lambda: has_exited(cluster.get_node(name)["pid"]), 20, f"exit of {name}")
        cluster.start_node(name)
    cluster.wait_for_redundancy()
    assert cluster.query_value(SUM_QUERY, coordinator="coordinator-3") == expected_sum
