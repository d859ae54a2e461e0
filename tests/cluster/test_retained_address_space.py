"""A node keeps running when RLIMIT_DATA leaves no address space outside its allocator."""

import contextlib
import re
import resource
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from harness import run_kintsugi, wait_until
from limit_checks import MIB, create_table
from open_bugs import expect_fixed, mark_open_bug
from test_multiplied_memory import limit_growth


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(coordinators=1, workers=1, racks=1, failure_timeout_ms=10_000)


def copy_rows_at_limit(cluster):
    """Spills rows while the coordinator cannot map a stack, which has 8 MiB."""
    limit_growth(cluster, "coordinator-1", 4 * MIB)
    with cluster.connect() as connection, connection.cursor().copy("COPY items FROM STDIN") as copy:
        for item_id in range(20_000):
            copy.write_row((item_id, "x" * 1000))


def allocate_and_free(cluster, value_count, value_bytes):
    """Leaves the addresses of these values to the coordinator's allocator."""
    values = ", ".join(f"repeat(content, {value_bytes + index})" for index in range(value_count))
    cluster.query(f"SELECT num_nulls({values}) FROM chr(120 + floor(random())::int) content")


def test_a_lane_runs_its_first_job(cluster):
    create_table(cluster, "items")
    allocate_and_free(cluster, 90, 2 * MIB)
    allocate_and_free(cluster, 1, 200 * MIB)
    copy_rows_at_limit(cluster)
    assert cluster.query_value("SELECT count(*) FROM items") == 20_000


def test_the_page_cache_grows_without_a_mapping_of_its_own(cluster):
    # The page cache maps 258 MiB at a time, first for the worker's first page.
    limit_growth(cluster, "worker-1", 250 * MIB)
    create_table(cluster, "items", shard_count=1)
    cluster.query("INSERT INTO items SELECT i, repeat('x', 2100) "
                  "FROM generate_series(1, 2000) i")
    assert cluster.query_value("SELECT sum(length(content)) FROM items") == 2000 * 2100


def test_small_allocations_reuse_the_addresses_of_large_ones(cluster):
    create_table(cluster, "items")
    allocate_and_free(cluster, 2, 200 * MIB)
    copy_rows_at_limit(cluster)
    assert cluster.query_value("SELECT count(*) FROM items") == 20_000


def test_a_subscription_command_fails_without_room_for_its_thread(cluster):
    allocate_and_free(cluster, 2, 200 * MIB)
    limit_growth(cluster, "coordinator-1", 4 * MIB)
    with pytest.raises(errors.InsufficientResources, match="could not start a thread"):
        cluster.query(f"CREATE SUBSCRIPTION copy CONNECTION 'host={cluster.directory}' "
                      "PUBLICATION items")
    assert cluster.query_value("SELECT 1") == 1


def read_data_bytes(cluster):
    status = Path(f"/proc/{cluster.get_node('coordinator-1')['pid']}/status").read_text()
    return int(re.search(r"VmData:\s*(\d+)", status)[1]) << 10


def restart_under_limit(cluster, limit):
    if read_data_bytes(cluster) > 1 << 40:
        pytest.skip("a sanitizer's shadow memory counts toward the limit")
    cluster.kill("coordinator-1")
    run_kintsugi("cluster", "start-node", "--dir", cluster.directory, "coordinator-1",
                 preexec_fn=lambda: resource.setrlimit(limit, (16384 * MIB,) * 2))
    cluster.query("SELECT 1")


@pytest.mark.parametrize("limit", [resource.RLIMIT_DATA, resource.RLIMIT_AS], ids=["data", "as"])
def test_a_node_that_starts_under_a_limit_returns_free_addresses(cluster, limit):
    restart_under_limit(cluster, limit)
    initial_bytes = read_data_bytes(cluster)
    allocate_and_free(cluster, 2, 200 * MIB)
    wait_until(lambda: read_data_bytes(cluster) < initial_bytes + 200 * MIB, 10,
               "unmapped addresses")


def test_a_burst_of_log_lines_does_not_hang_a_node_under_a_limit(cluster):
    """The log's thread then frees a large block before it has ever allocated."""
    restart_under_limit(cluster, resource.RLIMIT_DATA)
    with cluster.connect() as connection:
        address = (connection.info.host, connection.info.port)
    for _ in range(10):
        with contextlib.ExitStack() as stack:
            clients = [stack.enter_context(socket.create_connection(address, timeout=20))
                       for _ in range(400)]
            cluster.query("SELECT 1")
            cluster.pause("coordinator-1")
            for client in clients:
                client.sendall(b"GET / HTTP/1.1\r\n\r\n")
            cluster.resume("coordinator-1")
            for client in clients:
                with contextlib.suppress(ConnectionResetError):
                    client.recv(1)
        assert cluster.query_value("SELECT 1") == 1


@mark_open_bug("retained-address-space-aborts-nodes")
def test_concurrent_large_parameters_fit_or_are_refused(cluster):
    def send_parameters(_):
        with contextlib.suppress(psycopg.OperationalError), cluster.connect() as connection:
            for size_mib in range(40, 64, 4):
                with contextlib.suppress(errors.OutOfMemory):
                    connection.execute("SELECT FROM items WHERE id = 1 AND content = %s",
                                       ["x" * size_mib * MIB])

    create_table(cluster, "items")
    limit_growth(cluster, "coordinator-1", 600 * MIB)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(send_parameters, range(4)))
    log_path = cluster.directory / "logs" / "coordinator-1.log"
    has_aborted = "*** SIGABRT" in log_path.read_text()
    if has_aborted:
        log_path.unlink()  # Cluster.destroy fails on the log of a crash.
    expect_fixed(not has_aborted, "an allocation failed and aborted the coordinator")
