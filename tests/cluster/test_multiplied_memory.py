"""Memory that sessions, shards or schema changes multiply stays within the node's limit."""

import contextlib
import itertools
import os
import re
import resource
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from psycopg import errors

from harness import LONG_TIMEOUTS, wait_until
from limit_checks import MIB, create_table
from open_bugs import expect_fixed, mark_open_bug
from process_status import read_peak_memory_bytes

NODE_LIMIT_BYTES = 64 * MIB
NO_TEMPORARY_SPACE = {"max_statement_temporary_bytes": MIB}
LARGE_CONSTANT = "repeat('x', 900000)"
BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
READ_DEPOTS = "SELECT max(content::int) FROM depots"


@pytest.fixture
def cluster(start_cluster, request):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, cache_size_bytes=8 * MIB,
                            max_node_memory_bytes=NODE_LIMIT_BYTES, failure_timeout_ms=10_000,
                            **getattr(request, "param", {}))
    yield cluster
    assert cluster.list_placement_faults() == []


@pytest.fixture
def connect(cluster):
    """Opens sessions that last until the end of the test."""
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(contextlib.closing(cluster.connect()))


@contextlib.contextmanager
def assert_growth_below(cluster, node_name, max_bytes):
    pid = cluster.get_node(node_name)["pid"]
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    initial_bytes = read_peak_memory_bytes(pid)
    yield
    assert read_peak_memory_bytes(pid) - initial_bytes < max_bytes


def limit_growth(cluster, node_name, max_bytes):
    pid = cluster.get_node(node_name)["pid"]
    status = Path(f"/proc/{pid}/status").read_text()
    data_bytes = int(re.search(r"VmData:\s*(\d+)", status)[1]) << 10
    if data_bytes > 1 << 40:
        pytest.skip("a sanitizer's shadow memory counts toward RLIMIT_DATA")
    resource.prlimit(pid, resource.RLIMIT_DATA, (data_bytes + max_bytes,) * 2)


def assert_refused(error_type, text="max_node_memory_bytes"):
    return pytest.raises(error_type, match=text)


def try_execute(connection, sql):
    try:
        connection.execute(sql)
        return True
    except errors.OutOfMemory:
        return False


def wait_for_response(client):
    with socket.socket(fileno=os.dup(client.socket)) as client_socket:
        client_socket.settimeout(30)
        client_socket.recv(1, socket.MSG_PEEK)


def create_reference_table(cluster, name):
    cluster.query(f"CREATE TABLE {name} (content text)")
    cluster.query(f"SELECT create_reference_table('{name}')")


def create_large_view(cluster, index):
    cluster.query(f"CREATE VIEW texts{index} AS SELECT '{'x' * 250_000}'::text")


@pytest.mark.parametrize("cluster", [{"sql_thread_count": 1}], indirect=True)
def test_cached_plans_and_programs_are_evicted(cluster, connect):
    connection = connect()
    connection.execute("CREATE TABLE items (id int PRIMARY KEY)")
    with assert_growth_below(cluster, "coordinator-1", 60 * MIB):
        for count in range(1000, 1400):
            connection.execute(f"SELECT FROM items WHERE id IN ({','.join(['1'] * count)})")
    body = f"DECLARE n int; BEGIN RETURN 1; {'n := n + 1; ' * 2000} END"
    with assert_growth_below(cluster, "coordinator-1", 80 * MIB):
        for index in range(40):
            connection.execute(
                f"CREATE FUNCTION get_one{index}() RETURNS int LANGUAGE plpgsql AS '{body}'")
            assert connection.execute(f"SELECT get_one{index}()").fetchone() == (1,)
    connection.execute("TABLE items")
    connection.execute("SELECT FROM items WHERE id = 1")
    metric_name = "kintsugi_sql_compilations_total"
    compilation_count = cluster.get_metrics("coordinator-1")[metric_name]
    connection.execute("SELECT FROM items WHERE id = 2")
    assert cluster.get_metrics("coordinator-1")[metric_name] == compilation_count


def test_a_function_result_that_cannot_grow_fails_alone(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, failure_timeout_ms=10_000)
    cluster.query("CREATE FUNCTION list_texts() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN "
                  "FOR i IN 1..100000 LOOP RETURN NEXT repeat('x', 32000); END LOOP; END $$")
    limit_growth(cluster, "coordinator-1", 700 * MIB)
    with assert_refused(errors.OutOfMemory, "out of memory"):
        cluster.query("SELECT count(*) FROM list_texts()")
    assert cluster.query_value("SELECT 1") == 1


def test_postings_of_a_large_array_are_written_in_slices(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, cache_size_bytes=8 * MIB,
                            **LONG_TIMEOUTS)
    cluster.query("CREATE TABLE segments (id int PRIMARY KEY, a int[], b int[], c int[], d int[])")
    select_arrays = ("SELECT ids, ids, ids, ids "
                     "FROM (SELECT array_agg(n) FROM generate_series({}, {}) n) s (ids)")
    cluster.query(f"INSERT INTO segments SELECT 1, * FROM ({select_arrays.format(1, 550_000)}) s")
    cluster.restart("worker-1")
    cluster.query("SELECT FROM segments")
    with assert_growth_below(cluster, "worker-1", 150 * MIB):
        cluster.query("CREATE INDEX ON segments USING gin (a, b, c, d)")
    cluster.query(f"UPDATE segments SET (a, b, c, d) = ({select_arrays.format(500_001, 600_000)})")
    for number in range(25_000, 650_000, 50_000):
        for name in "abcd":
            query = f"SELECT count(*) FROM segments WHERE {name} @> '{{{number}}}'"
            assert cluster.query_value(query) == (500_000 < number < 600_000)


def test_unfinished_messages_are_charged(cluster, connect):
    padding = b" " * (6 * MIB)
    with assert_growth_below(cluster, "coordinator-1", 150 * MIB), contextlib.ExitStack() as stack:
        for _ in range(60):
            connection = stack.enter_context(contextlib.closing(cluster.connect()))
            with socket.socket(fileno=os.dup(connection.pgconn.socket)) as client:
                client.settimeout(30)
                client.sendall(b"Q" + struct.pack("!I", len(padding) + 100) + padding)
        connection = connect()
        sql = f"SELECT 1 --{'x' * MIB}"
        with assert_refused(errors.OutOfMemory):
            connection.execute(sql)
        connection.execute("CREATE TABLE notes (body text)")
        with assert_refused(errors.OutOfMemory), connection.cursor().copy("COPY notes FROM STDIN"):
            connection.pgconn.put_copy_data(b"x\n" * MIB)
        assert connection.execute("TABLE notes").fetchall() == []
    wait_until(lambda: try_execute(connection, sql), 30)


@pytest.mark.parametrize("session_count, size_bytes", [(40, 9_999_999), (60, 6_000_000)])
def test_unread_results_leave_the_memory_to_others(cluster, connect, session_count, size_bytes):
    create_table(cluster, "items")
    cluster.query("INSERT INTO items VALUES (1, 'x')")
    sql = f"SELECT repeat(content, {size_bytes}) FROM items WHERE id = 1"
    connection = connect()
    clients = [connect().pgconn for _ in range(session_count)]
    with assert_growth_below(cluster, "coordinator-1", 200 * MIB):
        for client in clients:
            client.send_query(f"{sql}; SELECT 'next'".encode())
            wait_for_response(client)
            wait_until(lambda: not connection.execute(
                "SELECT FROM pg_stat_activity WHERE pid = %s AND state = 'active'",
                [client.backend_pid]).fetchall(), 30, "the end of the unread statement")
        assert connection.execute(sql).fetchall() == [("x" * size_bytes,)]
        for client in reversed(clients):
            assert client.get_result().get_value(0, 0) == b"x" * size_bytes
            assert client.get_result().get_value(0, 0) == b"next"


@mark_open_bug("unread-rows-take-statement-memory")
def test_unread_results_of_several_large_rows_leave_the_memory_to_others(cluster, connect):
    create_table(cluster, "items")
    cluster.query("INSERT INTO items VALUES (1, 'x')")
    sql = "SELECT repeat(content, 9000000 + n) FROM items, generate_series(1, 4) n WHERE id = 1"
    for _ in range(12):
        client = connect().pgconn
        client.send_query(sql.encode())
        wait_for_response(client)
    expect_fixed(try_execute(connect(), sql), "the unread rows have taken the memory")


def test_spooled_rows_keep_their_order(cluster):
    create_table(cluster, "items")
    cluster.query("INSERT INTO items VALUES (1, 'x')")
    sizes = [9_000_000, 10, 6_000_000, 600_000, 6_000_000, 9_000_000, 1, 2]
    rows = cluster.query(
        "SELECT repeat(content || n, size / 2) FROM items, unnest(%s::int[]) "
        "WITH ORDINALITY sizes(size, n) WHERE id = 1", [sizes])
    assert rows == [(f"x{n}" * (size // 2),) for n, size in enumerate(sizes, 1)]


@pytest.mark.parametrize("cluster", [NO_TEMPORARY_SPACE], indirect=True)
@pytest.mark.parametrize("session_count, size_bytes", [(40, 9_999_999), (60, 6_000_000)])
def test_unread_results_of_queries_are_bounded(cluster, connect, session_count, size_bytes):
    create_table(cluster, "items")
    cluster.query("INSERT INTO items VALUES (1, 'x')")
    sql = f"SELECT repeat(content, {size_bytes}) FROM items WHERE id = 1"
    clients = [connect().pgconn for _ in range(session_count)]
    with assert_growth_below(cluster, "coordinator-1", 200 * MIB):
        for client in clients:
            client.send_query(sql.encode())
            wait_for_response(client)
        messages = [client.get_result().error_message for client in reversed(clients)]
    assert any(b"max_node_memory_bytes" in message for message in messages)
    connection = connect()
    wait_until(lambda: try_execute(connection, sql), 30)


@pytest.mark.parametrize("cluster", [NO_TEMPORARY_SPACE], indirect=True)
def test_unread_results_are_charged(cluster, connect):
    create_table(cluster, "items")
    cluster.query("INSERT INTO items VALUES (1, 'x')")
    value = "repeat(content, 11000000)"
    query = f"SELECT {value} FROM items WHERE id = 1"
    # A committed write holds no memory on its worker, whose limit would refuse the query too.
    client = connect().pgconn
    client.send_query(f"UPDATE items SET content = 'y' WHERE id = 1 RETURNING {value}".encode())
    wait_for_response(client)
    connection = connect()
    with assert_refused(errors.OutOfMemory):
        connection.execute(query)
    assert client.get_result().ntuples == 1
    wait_until(lambda: try_execute(connection, query), 30)


def test_the_catalogs_of_open_transactions_are_charged(cluster, connect):
    cluster.query(f"CREATE TABLE defaults (body text DEFAULT {LARGE_CONSTANT})")
    connections = [connect() for _ in range(40)]
    with assert_refused(errors.OutOfMemory):
        for index, connection in enumerate(connections):
            connection.execute(f"BEGIN; CREATE TABLE notes{index} (id int)")
    for connection in connections:
        connection.execute("COMMIT")
    cluster.query("DROP TABLE notes0")


def test_a_full_catalog_can_shrink(cluster):
    with assert_refused(errors.ProgramLimitExceeded, "definitions of all objects"):
        for index in range(40):
            create_large_view(cluster, index)
    cluster.query("DROP VIEW texts0")


@pytest.mark.parametrize("statement", [
    f"ALTER TABLE items ADD CHECK (content <> {LARGE_CONSTANT}) NOT VALID",
    f"ALTER TABLE items ADD CHECK (content <> {LARGE_CONSTANT}); UPDATE items SET content = ''",
    f"ALTER TABLE items ALTER content TYPE text USING nullif(content, {LARGE_CONSTANT})",
    f"CREATE INDEX ON items (id) WHERE content <> {LARGE_CONSTANT}",
    f"ALTER TABLE items ADD body text DEFAULT {LARGE_CONSTANT}",
])
def test_a_definition_counts_once_for_each_shard(cluster, statement):
    create_table(cluster, "items", shard_count=32)
    cluster.query("INSERT INTO items SELECT generate_series(1, 100), 'a'")
    with assert_refused(errors.ProgramLimitExceeded, "schemas of one worker's shards"):
        cluster.query(statement)
    cluster.query("DROP TABLE items; CREATE TABLE items (id int, content text)")
    cluster.query(statement)


def test_ordinary_columns_count_once_for_each_shard(cluster):
    columns = ", ".join(f"value{index} text NOT NULL" for index in range(200))
    with assert_refused(errors.ProgramLimitExceeded, "schemas of one worker's shards"):
        for index in range(10):
            cluster.query(f"CREATE TABLE wide{index} (id int, {columns}); "
                          f"SELECT create_distributed_table('wide{index}', 'id')")


def test_the_requests_of_a_validation_are_charged(cluster):
    create_table(cluster, "items", shard_count=128)
    cluster.query("INSERT INTO items SELECT generate_series(1, 500), NULL")
    create_reference_table(cluster, "depots")
    with assert_growth_below(cluster, "coordinator-1", 150 * MIB):
        cluster.query(f"ALTER TABLE depots ADD name text UNIQUE; "
                      f"INSERT INTO depots VALUES ({LARGE_CONSTANT}, 'a'); "
                      "ALTER TABLE items ADD FOREIGN KEY (content) REFERENCES depots (name)")


def test_cached_statements_count_with_their_triggers(cluster, connect):
    connection = connect()
    connection.execute(f"CREATE TABLE notes (body text CHECK (body <> {LARGE_CONSTANT}))")
    connection.execute("INSERT INTO notes VALUES ('a')")
    with assert_growth_below(cluster, "worker-1", 120 * MIB):
        for index in range(256):
            calls = "".join("lower(" if index >> bit & 1 else "upper(" for bit in range(8))
            connection.execute(f"UPDATE notes SET body = {calls}body{')' * 8}")


def test_a_worker_forgets_dropped_triggers(cluster, connect):
    connection = connect()
    connection.execute("CREATE TABLE notes (body text)")
    with assert_growth_below(cluster, "worker-1", 120 * MIB):
        for _ in range(100):
            connection.execute(f"ALTER TABLE notes ADD CHECK (body <> {LARGE_CONSTANT})")
            connection.execute("ALTER TABLE notes DROP CONSTRAINT notes_body_check")


def test_dropped_indexes_leave_the_schema_history(cluster):
    cluster.query("CREATE TABLE notes (body text); INSERT INTO notes VALUES ('a')")
    for _ in range(12):
        cluster.query(f"CREATE INDEX large ON notes (body) WHERE body <> {LARGE_CONSTANT}")
        cluster.query("DROP INDEX large")


def test_a_drop_makes_room_in_a_full_schema_history(cluster):
    conversion = f"ALTER TABLE notes ALTER body TYPE text USING nullif(body, {LARGE_CONSTANT})"
    cluster.query("CREATE TABLE notes (body text); INSERT INTO notes VALUES ('a')")
    with assert_refused(errors.ProgramLimitExceeded, "history of schema changes"):
        for _ in range(12):
            cluster.query(conversion)
    cluster.query("CREATE ROLE readers; DROP TABLE notes")
    cluster.query("CREATE TABLE notes (body text); INSERT INTO notes VALUES ('a')")
    cluster.query(conversion)


def test_shards_at_every_version_migrate_through_a_compacted_history(cluster):
    create_table(cluster, "items", shard_count=64)
    cluster.query("CREATE TABLE moved (id int PRIMARY KEY); INSERT INTO moved VALUES (1), (2)")
    create_table(cluster, "parts", colocated_table="items")
    statements = ["SELECT create_distributed_table('moved', 'id', colocate_with => 'items')",
                  "ALTER TABLE parts ADD FOREIGN KEY (id) REFERENCES items"]
    for index in range(6):
        statements += ["INSERT INTO parts VALUES (0, 'a')", "CREATE INDEX texts ON parts (content)",
                       f"ALTER TABLE parts ADD number{index} int DEFAULT 1",
                       "ALTER TABLE parts ALTER content TYPE text USING upper(content)",
                       "DROP INDEX texts", "TRUNCATE parts"]
    for row_id, statement in enumerate(statements):
        cluster.query(statement)
        cluster.query("INSERT INTO items VALUES (%s)", [row_id])
    cluster.restart("worker-1")
    cluster.query("INSERT INTO parts SELECT id FROM items")
    assert cluster.query_value("SELECT sum(number0 * number5) FROM parts") == len(statements)
    assert cluster.query("SELECT id FROM moved ORDER BY 1") == [(1,), (2,)]


def test_reference_rows_are_limited_by_the_memory_of_the_node(cluster, connect):
    insert = "INSERT INTO {} SELECT repeat('x', 100000) FROM generate_series(1, 40)"
    names = [f"depots{index}" for index in range(6)]
    for name in names:
        create_reference_table(cluster, name)
    for _ in range(3):
        cluster.query(insert.format(names[0]))
    connections = [connect() for _ in names]
    with assert_refused(errors.OutOfMemory):
        for name, connection in zip(names, connections):
            connection.execute("BEGIN; " + insert.format(name))
    for connection in connections[2:]:
        connection.execute("ROLLBACK")
    connections[0].execute("COMMIT")
    for sql in ["COMMIT", insert.format(names[1])]:
        with assert_refused(errors.ProgramLimitExceeded):
            connections[1].execute(sql)
    cluster.query(f"DELETE FROM {names[0]}")
    cluster.query(insert.format(names[1]))


def test_a_node_near_its_resource_limit_refuses_to_grow(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, failure_timeout_ms=10_000,
                            max_node_memory_bytes=4096 * MIB)
    cluster.query("CREATE ROLE guest LOGIN PASSWORD 'secret'")
    with contextlib.closing(cluster.connect(user="guest", password="secret")) as guest:
        guest.execute("BEGIN; SELECT 1")
        cluster.query("CREATE SEQUENCE numbers")
        limit_growth(cluster, "coordinator-1", 500 * MIB)
        with contextlib.ExitStack() as stack:
            with assert_refused(errors.OutOfMemory, "RLIMIT_DATA"):
                for connection in [stack.enter_context(cluster.connect()) for _ in range(12)]:
                    for index in range(900):
                        connection.execute(f"SET test.value{index} = '{'x' * 60_000}'")
            guest.execute("ROLLBACK")
            guest.execute("SELECT 1")
        wait_until(lambda: try_execute(guest, "SELECT length(repeat('x', 5000000))"), 30)


def test_wide_rows_of_many_shards_arrive_a_few_at_a_time(cluster):
    create_table(cluster, "items", shard_count=256)
    cluster.query("INSERT INTO items SELECT generate_series(1, 1000), 'x'")
    with assert_growth_below(cluster, "coordinator-1", 80 * MIB):
        with cluster.connect() as connection:
            rows = connection.cursor().stream("SELECT repeat(content, 500000) FROM items")
            assert sum(len(content) for content, in rows) == 1000 * 500_000


@pytest.mark.parametrize("write, read", [
    ("CREATE SEQUENCE numbers{}", "SELECT 1"),
    ("UPDATE depots SET content = lpad('{}', 100000)", f"{BEGIN_SNAPSHOT}; {READ_DEPOTS}"),
], ids=["catalogs", "reference_rows"])
def test_old_metadata_does_not_exhaust_another_coordinator(start_cluster, write, read):
    cluster = start_cluster(coordinators=3, workers=1, racks=1, failure_timeout_ms=10_000,
                            max_node_memory_bytes=NODE_LIMIT_BYTES)
    create_reference_table(cluster, "depots")
    cluster.query("INSERT INTO depots SELECT '0' FROM generate_series(1, 70)")
    cluster.query("CREATE ROLE guest LOGIN PASSWORD 'secret'; GRANT SELECT ON depots TO guest")
    for index in range(7 if write.startswith("CREATE") else 0):
        cluster.query(f"CREATE TABLE defaults{index} (body text DEFAULT {LARGE_CONSTANT})")
    with contextlib.ExitStack() as stack, assert_growth_below(cluster, "worker-1", 250 * MIB):
        readers = [stack.enter_context(contextlib.closing(
            cluster.connect(1, user="guest", password="secret"))) for _ in range(120)]
        limit_growth(cluster, "coordinator-2", 500 * MIB)
        with assert_growth_below(cluster, "coordinator-2", 400 * MIB):
            for index, reader in enumerate(readers):
                cluster.query(write.format(index))
                reader.execute(read)


def retain_reference_versions(cluster, connections, retain):
    """Calls retain(index, connection) after writing version `index` of 4 MB of reference rows."""
    create_reference_table(cluster, "depots")
    cluster.query("INSERT INTO depots SELECT '0' FROM generate_series(1, 40)")
    for index, connection in enumerate(connections):
        cluster.query(f"UPDATE depots SET content = lpad('{index}', 100000)")
        retain(index, connection)


def test_old_snapshots_expire_on_their_coordinator(cluster, connect):
    readers = [connect() for _ in range(24)]
    retain_reference_versions(cluster, readers, lambda _, reader: reader.execute(
        f"{BEGIN_SNAPSHOT}; SELECT 1; SAVEPOINT opened"))
    expired_indexes = []
    for index, reader in enumerate(readers):
        try:
            assert reader.execute(READ_DEPOTS).fetchone() == (index,)
        except errors.SnapshotTooOld:
            expired_indexes.append(index)
    assert expired_indexes and expired_indexes[-1] < 22
    reader = readers[expired_indexes[0]]
    with assert_refused(errors.SnapshotTooOld):
        reader.execute(f"ROLLBACK TO opened; {READ_DEPOTS}")
    reader.execute(f"ROLLBACK; {BEGIN_SNAPSHOT}")
    assert reader.execute(READ_DEPOTS).fetchone() == (23,)


def test_one_old_snapshot_does_not_expire_on_its_coordinator(cluster, connect):
    reader = connect()
    reader.execute(BEGIN_SNAPSHOT)
    retain_reference_versions(cluster, [reader] * 24, lambda *_: reader.execute("SELECT 1"))
    assert reader.execute(READ_DEPOTS).fetchone() == (0,)


def test_statements_that_retain_old_reference_rows_are_cancelled(cluster, connect):
    def start_unread_query(_, client):
        client.send_query(b"SELECT content FROM depots, generate_series(1, 20)")
        wait_for_response(client)

    clients = [connect().pgconn for _ in range(26)]
    retain_reference_versions(cluster, clients, start_unread_query)
    assert any(b"snapshot too old" in client.get_result().error_message for client in clients)


def test_idle_writers_that_retain_old_reference_rows_are_terminated(cluster, connect):
    writers = [connect() for _ in range(36)]
    for index in range(len(writers)):
        create_reference_table(cluster, f"notes{index}")
    retain_reference_versions(cluster, writers, lambda index, writer: writer.execute(
        f"BEGIN; INSERT INTO notes{index} VALUES ('a')"))
    for index, writer in enumerate(writers):
        with contextlib.suppress(errors.SnapshotTooOld, errors.OperationalError):
            writer.execute("COMMIT")
        assert cluster.query(f"TABLE notes{index}") == ([] if writer.broken else [("a",)])
    assert any(writer.broken for writer in writers) and not writers[-1].broken


def test_a_worker_counts_the_chunks_that_scattered_updates_replace(cluster, connect):
    cluster.query("CREATE TABLE depots (id int, content text);"
                  "SELECT create_reference_table('depots')")
    cluster.query("INSERT INTO depots SELECT generate_series(1, 20000), repeat('x', 200)")
    cluster.query("CREATE TABLE notes (id int); INSERT INTO notes VALUES (1)")
    connect().execute(f"{BEGIN_SNAPSHOT}; TABLE notes")
    writer = connect()
    with assert_growth_below(cluster, "worker-1", 250 * MIB):
        for index in range(100):
            writer.execute(f"UPDATE depots SET content = '{index}' WHERE id % 100 = 0")


def test_a_large_insert_into_one_shard_fits_a_small_node_limit(cluster):
    cluster.query("CREATE TABLE items (id bigint PRIMARY KEY, amount bigint, content text);"
                  "SELECT create_distributed_table('items', 'id', shard_count => 1)")
    cluster.query("INSERT INTO items VALUES (0)")
    cluster.query("INSERT INTO items SELECT i, 0, repeat(md5(i::text), 28) "
                  "FROM generate_series(1, 14000) i")
    assert cluster.query_value("SELECT count(*) FROM items") == 14001


def test_an_unsplit_write_is_charged_once(cluster):
    cluster.query("CREATE TABLE items (id bigint PRIMARY KEY, content text);"
                  "SELECT create_distributed_table('items', 'id', shard_count => 1)")
    cluster.query("INSERT INTO items SELECT i, repeat(md5(i::text), 28) "
                  "FROM generate_series(1, 11000) i ON CONFLICT (id) DO UPDATE SET content = "
                  "(SELECT max(content) FROM items other WHERE other.id = excluded.id)")
    assert cluster.query_value("SELECT count(*) FROM items") == 11000


def test_a_large_request_needs_room_in_the_process(cluster):
    create_table(cluster, "items", shard_count=4)
    cluster.query("CREATE TABLE numbers (id int);"
                  "INSERT INTO numbers SELECT generate_series(1, 1500)")
    cluster.query("INSERT INTO items VALUES (1, 'x')")
    limit_growth(cluster, "coordinator-1", 500 * MIB)
    with assert_refused(errors.OutOfMemory, "RLIMIT_DATA"):
        cluster.query("DELETE FROM items WHERE content IN "
                      "(SELECT lpad(id::text, 100000) FROM numbers)")
    assert cluster.query_value("SELECT count(*) FROM items") == 1


def fill_shard_schemas(cluster, definition, shard_count=32):
    cluster.query("CREATE TABLE depots (id int PRIMARY KEY);"
                  "SELECT create_reference_table('depots')")
    create_table(cluster, "items", shard_count=shard_count)
    columns = ", ".join(f"value{index} int {definition.format(f'value{index}')}"
                        for index in range(30))
    with assert_refused(errors.ProgramLimitExceeded, "schemas of one worker's shards"):
        for index in range(100):
            cluster.query(
                f"CREATE TABLE wide{index} (id int PRIMARY KEY, {columns}); "
                f"SELECT create_distributed_table('wide{index}', 'id', colocate_with => 'items')")


@pytest.mark.parametrize("definition", [
    f"CHECK ({{0}} IN {tuple(range(30))})", "REFERENCES depots DEFERRABLE", ", UNIQUE (id, {0})"
], ids=["checks", "foreign_keys", "indexes"])
def test_admitted_checks_stay_near_the_limit_on_shard_schemas(cluster, definition):
    with assert_growth_below(cluster, "worker-1", 4 * NODE_LIMIT_BYTES):
        fill_shard_schemas(cluster, definition)
        cluster.query("INSERT INTO wide0 SELECT generate_series(1, 500)")


def start_unfinished_reads(cluster, connect, read_count):
    for _ in range(read_count):
        client = connect().pgconn
        client.send_query(b"SELECT content FROM items, generate_series(1, 99999) WHERE id = 1")
        wait_for_response(client)


def test_the_schemas_of_unfinished_reads_are_charged(cluster, connect):
    fill_shard_schemas(cluster, f"CHECK ({{0}} IN {tuple(range(30))})", shard_count=4)
    cluster.query("INSERT INTO items VALUES (1, repeat('x', 1000))")
    with assert_growth_below(cluster, "worker-1", 4 * NODE_LIMIT_BYTES):
        start_unfinished_reads(cluster, connect, 30)


def test_idle_threads_release_their_stacks(cluster):
    create_table(cluster, "items")
    cluster.query("INSERT INTO items VALUES (1, 'x')")
    task_directory = f"/proc/{cluster.get_node('worker-1')['pid']}/task"
    initial_count = len(os.listdir(task_directory))
    query = "SELECT count(*) FROM items, generate_series(1, 2999999) WHERE id = 1"
    with ThreadPoolExecutor(40) as executor:
        assert list(executor.map(cluster.query_value, [query] * 40)) == [2999999] * 40
    wait_until(lambda: len(os.listdir(task_directory)) < initial_count + 10, 60,
               "the end of the idle threads")


def test_the_schemas_of_reads_are_refused_only_near_the_resource_limit(cluster, connect):
    query = "SELECT count(*) FROM items, generate_series(1, 999999) WHERE id = 1"
    fill_shard_schemas(cluster, f"CHECK ({{0}} IN {tuple(range(30))})", shard_count=4)
    cluster.query("INSERT INTO items VALUES (1, repeat('x', 1000))")
    limit_growth(cluster, "worker-1", 900 * MIB)
    with assert_growth_below(cluster, "worker-1", 900 * MIB):
        start_unfinished_reads(cluster, connect, 8)
        assert cluster.query_value(query) == 999999
        start_unfinished_reads(cluster, connect, 60)
    assert cluster.query_value("SELECT id FROM items WHERE id = 1") == 1


def test_reads_that_replay_writes_keep_only_the_schema_of_their_tables(cluster, connect):
    fill_shard_schemas(cluster, f"CHECK ({{0}} IN {tuple(range(30))})", shard_count=4)
    cluster.query("INSERT INTO items VALUES (1, repeat('x', 1000))")
    clients = []
    for index in range(20):
        connection = connect()
        connection.execute(BEGIN_SNAPSHOT)
        connection.execute("SELECT count(*) FROM items")
        clients.append(connection.pgconn)
        cluster.query("INSERT INTO wide0 VALUES (%s)", [index])
        cluster.query("UPDATE items SET content = repeat(%s, 1000) WHERE id = 1", [str(index % 10)])
    for client in clients:
        client.send_query(b"SELECT content FROM items, generate_series(1, 29999) WHERE id = 1")
        wait_for_response(client)
    for index, client in enumerate(clients):
        result = client.get_result()
        assert result.ntuples == 29999, result.error_message
        assert result.get_value(0, 0) == (str((index - 1) % 10) if index else "x").encode() * 1000


def test_the_indexes_of_reference_rows_are_evicted(cluster, connect):
    columns = [f"value{index}" for index in range(12)]
    cluster.query(f"CREATE TABLE depots (id int, {' int, '.join(columns)} int);"
                  "SELECT create_reference_table('depots')")
    cluster.query(f"INSERT INTO depots SELECT n{', n' * 12} FROM generate_series(1, 50000) n")
    queries = ["SELECT id FROM depots WHERE " + " AND ".join(f"{name} = 7" for name in names)
               for names in itertools.combinations(columns, 4)]
    connection = connect()
    with assert_growth_below(cluster, "coordinator-1", 300 * MIB):
        for query in queries:
            assert connection.execute(query).fetchall() == [(7,)]
        connection.execute(f"INSERT INTO depots VALUES (0{', 7' * 12})")
        for query in [queries[-1], queries[0]]:
            assert connection.execute(query).fetchall() == [(7,), (0,)]
        with assert_refused(errors.OutOfMemory):
            connection.execute(" UNION ALL ".join(queries[:120]))


def test_old_reference_versions_do_not_multiply_their_indexes(cluster, connect):
    columns = [f"value{index}" for index in range(16)]
    cluster.query(f"CREATE TABLE depots (id int, {' int, '.join(columns)} int);"
                  "SELECT create_reference_table('depots')")
    insert = f"INSERT INTO depots SELECT n{', n' * 16} FROM generate_series(%s::int, %s::int) n"
    cluster.query(insert, [1, 100])
    connection = connect()
    for first, second in itertools.combinations(columns, 2):
        connection.execute(f"SELECT id FROM depots WHERE {first} = 7 AND {second} = 7")
    cluster.query(insert, [101, 7000])
    with assert_growth_below(cluster, "coordinator-1", 200 * MIB):
        for row_id in range(7001, 7041):
            connection.execute(insert, [row_id, row_id])
            reader = connect()
            reader.execute(BEGIN_SNAPSHOT)
            assert reader.execute("SELECT id FROM depots WHERE value14 = %s AND value15 = %s",
                                  [row_id, row_id]).fetchall() == [(row_id,)]


def test_concurrent_builds_of_reference_indexes_are_charged(cluster, connect):
    columns = [f"value{index}" for index in range(12)]
    create_table(cluster, "items")
    cluster.query(f"CREATE TABLE depots ({' int, '.join(columns)} int);"
                  "SELECT create_reference_table('depots')")
    cluster.query(f"INSERT INTO depots SELECT n{', n' * 11} FROM generate_series(1, 80000) n")
    cluster.query("INSERT INTO items VALUES (1, 'x')")
    lookups = ["(SELECT count(*) FROM depots WHERE {} = id AND {} = id AND {} = id AND {} = id)"
               .format(*names) for names in itertools.combinations(columns, 4)]
    connections = [connect() for _ in range(60)]

    def run_lookups(index):
        query = f"SELECT {' + '.join(lookups[8 * index:][:8])} FROM items WHERE id = 1"
        with contextlib.suppress(errors.OutOfMemory):
            return connections[index].execute(query).fetchone()[0]

    with assert_growth_below(cluster, "worker-1", 400 * MIB):
        with ThreadPoolExecutor(len(connections)) as executor:
            assert set(executor.map(run_lookups, range(len(connections)))) <= {8, None}
    assert wait_until(lambda: run_lookups(0)) == 8


def test_the_reference_rows_of_savepoints_are_charged(cluster, connect):
    cluster.query("CREATE TABLE depots (id int, content text);"
                  "SELECT create_reference_table('depots')")
    cluster.query("INSERT INTO depots SELECT generate_series(1, 20000), repeat('x', 200)")
    update = "UPDATE depots SET content = md5(content) WHERE id % 100 = 0"
    connection = connect()
    connection.execute(f"BEGIN; {update}; SAVEPOINT first")
    for _ in range(20):
        connection.execute(f"{update}; SAVEPOINT step; {update}; ROLLBACK TO first")
    with assert_refused(errors.OutOfMemory):
        for _ in range(20):
            connection.execute(f"SAVEPOINT step; {update}")
    connection.execute(f"ROLLBACK TO first; {update}; COMMIT")
