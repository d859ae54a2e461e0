"""A statement that needs too much memory or stack fails alone."""

import contextlib
import resource
import signal

import pytest
from psycopg import errors

from harness import wait_until
from limit_checks import MIB, assert_no_failover, create_table, start_pair
from process_status import read_peak_memory_bytes

LARGE_VALUES = ", ".join(f"repeat(repeat(content, 1000), {30000 + index})" for index in range(16))
LARGE_JSON = "('[' || repeat(id || ',', 30000000) || '1]')::jsonb"
LARGE_STATEMENTS = {
    "columns": f"SELECT {LARGE_VALUES} FROM items WHERE id = 1",
    "json_read": f"SELECT jsonb_array_length({LARGE_JSON}) FROM items WHERE id = 1",
    "json_write": f"UPDATE items SET content = jsonb_typeof({LARGE_JSON}) WHERE id = 1",
    "json_on_coordinator": f"SELECT jsonb_typeof({LARGE_JSON}) FROM generate_series(1, 1) id",
    "json_literal": "SELECT jsonb_typeof('[" + "1," * 15_000_000 + "1]'::jsonb)",
    "in_list": "SELECT id FROM items WHERE id IN (" + "1," * (2 * MIB) + "1)",
    "statement_list": "TABLE items;" * 1_000_000,
    "regular_expression": r"SELECT content ~ repeat('\w', 1000000) FROM items WHERE id = 1",
}


def start_with_one_row(start_cluster, **settings):
    cluster = start_pair(start_cluster, **settings)
    create_table(cluster, "items")
    cluster.query("INSERT INTO items VALUES (1, 'created')")
    return cluster


def limit_growth(pid, size_bytes):
    """Makes a node that ignores its limits crash, instead of exhausting the machine."""
    with open(f"/proc/{pid}/statm") as file:
        limit_bytes = int(file.read().split()[5]) * resource.getpagesize() + size_bytes
    resource.prlimit(pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))


@pytest.mark.parametrize("name", LARGE_STATEMENTS)
def test_the_default_limit_stops_a_large_statement(start_cluster, name):
    cluster = start_with_one_row(start_cluster)
    for node in cluster.nodes:
        limit_growth(node["pid"], 3072 * MIB)
    with assert_no_failover(cluster), cluster.connect() as connection:
        with pytest.raises(errors.OutOfMemory, match="max_(statement|node)_memory_bytes"):
            connection.execute(LARGE_STATEMENTS[name])
        assert connection.execute("SELECT content FROM items").fetchall() == [("created",)]
    assert max(read_peak_memory_bytes(node["pid"]) for node in cluster.nodes) < 2048 * MIB


def test_every_kind_of_allocation_counts(start_cluster):
    cluster = start_with_one_row(start_cluster, max_statement_memory_bytes=64 * MIB)
    cluster.query("INSERT INTO items VALUES (2, repeat('x', 4000000))")
    statements = [
        ("SELECT content" + ", content" * 1000 + " FROM items WHERE id = 2", None),
        ("SELECT cardinality(string_to_array(content, NULL)) FROM items", None),
        ("SELECT count(*) FROM items, regexp_split_to_table(content, '')", None),
        ("SELECT cardinality(array_agg(repeat('x', 1000) || n ORDER BY n)) "
         "FROM generate_series(1, 100000) n", None),
        ("DELETE FROM items WHERE id = 2 RETURNING content" + ", content" * 50, None),
        ("SELECT " + "(" * 9 + "'" + "x" * MIB + "' > content)" + " BETWEEN false AND true)" * 8
         + " FROM items", None),
        ("SELECT %s::jsonb IS NULL", ["[" + "1," * MIB + "1]"]),
        ("INSERT INTO items VALUES " + ", ".join(f"({n}, %(text)s)" for n in range(3, 1000)),
         {"text": "x" * MIB})]
    with assert_no_failover(cluster), cluster.connect() as connection:
        for statement, parameters in statements:
            with connection.transaction():
                connection.execute("UPDATE items SET content = content || 'y' WHERE id = 2")
                with pytest.raises(errors.OutOfMemory, match="max_statement_memory_bytes"):
                    with connection.transaction():
                        connection.execute(statement, parameters)
    assert cluster.query_value("SELECT max(length(content)) FROM items") == (
        4000000 + len(statements))


def test_statements_share_the_limit_of_their_node(start_cluster):
    cluster = start_with_one_row(start_cluster, max_node_memory_bytes=128 * MIB)
    # The worker holds the array for as long as the client leaves the result unread.
    query = (b"SELECT repeat(letter, 100000) FROM items, "
             b"unnest(string_to_array(repeat(content, 40000), NULL)) letter WHERE id = 1")

    def count_admitted_statements():
        with contextlib.ExitStack() as stack:
            for count in range(30):
                client = stack.enter_context(contextlib.closing(cluster.connect())).pgconn
                client.send_query(query)
                client.set_single_row_mode()
                message = client.get_result().error_message
                assert cluster.query("SELECT content FROM items") == [("created",)]
                if message:
                    assert b"max_node_memory_bytes" in message
                    return count
        raise AssertionError("all statements were admitted")

    with assert_no_failover(cluster):
        admitted_count = count_admitted_statements()
        assert admitted_count > 1
        wait_until(lambda: count_admitted_statements() == admitted_count, 20, "released memory")


def test_a_row_above_the_size_limit_is_refused(start_cluster):
    cluster = start_with_one_row(start_cluster, max_statement_memory_bytes=4096 * MIB,
                                 max_node_memory_bytes=4096 * MIB)
    values = ", ".join(f"repeat(repeat(content, 1000), {26000 + index})" for index in range(3))
    with assert_no_failover(cluster), pytest.raises(errors.ProgramLimitExceeded, match="row"):
        cluster.query(f"SELECT {values} FROM items WHERE id = 1")


def test_streams_and_mass_writes_may_exceed_the_limit_in_total(start_cluster):
    cluster = start_pair(start_cluster, max_statement_memory_bytes=32 * MIB)
    create_table(cluster, "items", shard_count=1)
    with assert_no_failover(cluster):
        cluster.query("INSERT INTO items SELECT n, repeat('x', 900) "
                      "FROM generate_series(1, 100000) n")
        cluster.query("UPDATE items SET content = 'y' || content")
        rows = cluster.query("SELECT repeat(content, 3) FROM items ORDER BY md5(id::text)")
    assert rows == [(("y" + "x" * 900) * 3,)] * 100000


def test_a_lower_limit_does_not_fail_the_replay_of_a_write(start_cluster):
    cluster = start_with_one_row(start_cluster)
    cluster.query("UPDATE items SET content = %s WHERE id = 1", ["x" * (40 * MIB)])
    cluster.kill("worker-1", "worker-2")
    cluster.start_node("worker-1", "worker-2", max_statement_memory_bytes=32 * MIB,
                       min_free_disk_bytes=1 << 50)
    assert cluster.query_value("SELECT count(*) FROM items") == 1
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()
    with pytest.raises(errors.OutOfMemory):
        cluster.query("SELECT content FROM items")


@pytest.mark.parametrize("label", ["case", "end", "and", "between", "join"])
def test_a_keyword_as_column_label_does_not_hide_depth(module_cluster, label):
    expression = "1"
    for _ in range(200):
        expression = f"(SELECT {expression}, 1 {label})" + "+1" * 1000
    with pytest.raises(errors.StatementTooComplex):
        module_cluster.query(f"SELECT {expression}")


def test_a_fatal_signal_is_logged(start_cluster):
    cluster = start_pair(start_cluster)
    cluster.kill("worker-1", signal_number=signal.SIGSEGV)
    log_file = cluster.directory / "logs" / "worker-1.log"
    assert "*** SIGSEGV" in log_file.read_text()
    log_file.unlink()


def test_a_read_that_is_refused_memory_keeps_earlier_writes(start_cluster):
    cluster = start_pair(start_cluster)
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE documents (id int, content text)")
        connection.execute("CREATE TABLE scans (id int PRIMARY KEY)")
        connection.execute(f"INSERT INTO documents VALUES (1, repeat('x', {9 * MIB}))")
        for index in range(5):
            connection.execute("INSERT INTO scans VALUES (%s)", [index])
            assert connection.execute(
                "SELECT id FROM documents WHERE content > 'a'").fetchall() == [(1,)]
        assert connection.execute("SELECT count(*) FROM scans").fetchall() == [(5,)]
    assert_no_failover(cluster)
    cluster.assert_placements_match()
