"""A statement that is refused memory at any point fails alone, with 53200."""

import mmap
import os
import struct
from unittest import mock

import pytest
from psycopg import errors

from harness import manage_clusters
from limit_checks import MIB, assert_no_failover, create_table, start_pair

# Each of a statement's first and last requests for memory is refused, and a sample of the others.
FIRST_REQUEST_COUNT = 300
LAST_REQUEST_COUNT = 60
SAMPLED_REQUEST_COUNT = 100
SCHEMA = """
    CREATE EXTENSION pgcrypto;
    CREATE TYPE color AS ENUM ('red', 'green');
    CREATE TABLE items (key int, id int, label text NOT NULL, tags text[], document jsonb,
                        PRIMARY KEY (key, id), UNIQUE (label));
    SELECT create_distributed_table('items', 'key', shard_count => 1);
    CREATE INDEX ON items USING gin (tags);
    CREATE INDEX ON items (lower(label));
    CREATE TABLE notes (key int, id int, FOREIGN KEY (key, id) REFERENCES items ON DELETE CASCADE);
    SELECT create_distributed_table('notes', 'key', colocate_with => 'items');
    INSERT INTO items SELECT 1, n, md5(n::text), ARRAY[n::text, 'a'], jsonb_build_object('n', n)
        FROM generate_series(1, 5) n;
    INSERT INTO notes SELECT key, id FROM items;
    CREATE FUNCTION repeat_label(label text) RETURNS text LANGUAGE plpgsql AS $$
        DECLARE result text := ''; BEGIN
        FOR i IN 1..2 LOOP result := result || upper(label); END LOOP; RETURN result; END $$
"""
# The runs of this sort exceed a worker's page pool.
LARGE_VALUE = "repeat(md5(id::text || n), 20000)"
STATEMENTS = {
    "spilled ordered aggregate":
        f"SELECT length(percentile_disc(0.5) WITHIN GROUP (ORDER BY {LARGE_VALUE})) "
        "FROM {items}, generate_series(1, 6) n",
    "distinct aggregates":
        "SELECT array_agg(DISTINCT label), count(DISTINCT id), mode() WITHIN GROUP (ORDER BY id) "
        "FROM {items}",
    "hash aggregation":
        "SELECT id % 2, sum(id::numeric), avg(id) FROM {items} GROUP BY 1 ORDER BY 1",
    "window": "SELECT string_agg(label, ',') OVER (ORDER BY id ROWS 1 PRECEDING) FROM {items}",
    "documents": "SELECT jsonb_agg(document || to_jsonb(tags) ORDER BY id) FROM {items}",
    "set function":
        "SELECT unnest(tags), regexp_matches(label, '(.)(.)') FROM {items} ORDER BY 1, 2",
    "text search":
        "SELECT to_tsvector('english', label || ' cats') @@ to_tsquery('cat') FROM {items}",
    "pgcrypto": "SELECT hmac(label, 'k', 'sha1'), crypt(label, '$1$abc') FROM {items} ORDER BY id",
    "large result row": "SELECT ARRAY[repeat(label, 5000)], 'red'::color FROM {items} ORDER BY id",
    "routine": "SELECT repeat_label(label) FROM {items} ORDER BY id",
}
WRITES = {
    "insert": "INSERT INTO items SELECT 1, n, repeat(n::text, 20000), ARRAY['b'] "
              "FROM generate_series(100, 101) n RETURNING id",
    "update": "UPDATE items SET label = repeat(label, 2000), tags = tags || label RETURNING id",
    "cascade": "DELETE FROM items WHERE key = 1 AND tags @> '{a}' RETURNING id",
    "schema change": "CREATE TABLE checked (a text DEFAULT upper('a') CHECK (a ~ ('b' || '+'))); "
                     "ALTER TABLE checked ADD b text DEFAULT md5(repeat('a', 5000000))",
}
SOURCES = {
    "shard": "(SELECT * FROM items WHERE key = 1) items",
    "coordinator": "(SELECT id, md5(id::text) label, ARRAY[id::text] tags, to_jsonb(id) document "
                   "FROM generate_series(1, 5) id) items",
}


class Countdown:
    """Makes the nodes refuse one request for memory."""

    def __init__(self, path):
        path.write_bytes(bytes(8))
        with path.open("r+b") as file:
            self._mapping = mmap.mmap(file.fileno(), 8)

    def arm(self, request_number):
        self._mapping[:] = struct.pack("q", request_number)

    def disarm(self):
        """Returns the countdown's value, which is positive unless a request was refused."""
        [remaining_count] = struct.unpack("q", self._mapping)
        self.arm(0)
        return remaining_count


@pytest.fixture(scope="module")
def armed_cluster(tmp_path_factory):
    path = tmp_path_factory.mktemp("refusals") / "countdown"
    countdown = Countdown(path)
    with manage_clusters() as start:
        with mock.patch.dict(os.environ, KINTSUGI_REFUSAL_COUNTDOWN_FILE=str(path)):
            cluster = start_pair(start, cache_size_bytes=8 * MIB)
        for statement in SCHEMA.split(";\n    "):
            cluster.query(statement)
        yield cluster, countdown


def make_runner(sql, parameters=None):
    def run(connection):
        cursor = connection.execute(sql, parameters, prepare=False)
        return cursor.fetchall() if cursor.description else []

    return run


def run_and_roll_back(connection, run, countdown, request_number):
    """Returns the rows, or None after 53200, and the number of requests for memory."""
    with connection.transaction(force_rollback=True):
        countdown.arm(request_number)
        try:
            rows = run(connection)
        except errors.OutOfMemory:
            rows = None
        return rows, request_number - countdown.disarm()


def refuse_each_request(cluster, countdown, run):
    with assert_no_failover(cluster), cluster.connect() as connection, cluster.connect() as other:
        other.execute("BEGIN")
        other.execute("INSERT INTO notes VALUES (2, NULL)")
        # This also initializes the tables that are built on first use.
        expected_rows, _ = run_and_roll_back(connection, run, countdown, 0)
        _, request_count = run_and_roll_back(connection, run, countdown, 0)
        assert request_count > 0
        numbers = range(1, request_count + 1)
        for number in sorted({*numbers[:FIRST_REQUEST_COUNT], *numbers[-LAST_REQUEST_COUNT:],
                              *numbers[::request_count // SAMPLED_REQUEST_COUNT + 1]}):
            rows, seen_count = run_and_roll_back(connection, run, countdown, number)
            assert rows == expected_rows or (rows is None and seen_count >= number), number
        assert other.execute("COMMIT").statusmessage == "COMMIT"
    assert cluster.list_placement_faults() == []


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("name", STATEMENTS)
def test_a_query_fails_alone(armed_cluster, name, source):
    sql = STATEMENTS[name].format(items=SOURCES[source])
    refuse_each_request(*armed_cluster, make_runner(sql))


@pytest.mark.parametrize("name", WRITES)
def test_a_write_fails_alone(armed_cluster, name):
    refuse_each_request(*armed_cluster, make_runner(WRITES[name]))


def test_a_large_parameter_fails_alone(armed_cluster):
    parameters = ["{red,green}", f'{{"key": "{"a" * 100_000}"}}']
    refuse_each_request(*armed_cluster, make_runner("SELECT %s::color[], %s::jsonb", parameters))


def test_a_large_copy_row_fails_alone(armed_cluster):
    def run(connection):
        with connection.cursor().copy("COPY items (key, id, label, document) FROM STDIN") as copy:
            copy.write(f'1\t100\tcopied\t["{"a" * 200_000}"]\n')
        with connection.cursor().copy("COPY (SELECT ARRAY[document] FROM items) TO STDOUT") as copy:
            return sorted(map(bytes, copy))

    refuse_each_request(*armed_cluster, run)


def test_spilled_runs_are_freed_after_the_memory_limit(start_cluster):
    """It needs a new worker, whose list of free spill slots has never grown."""
    cluster = start_pair(start_cluster, cache_size_bytes=8 * MIB,
                         max_statement_memory_bytes=128 * MIB)
    create_table(cluster, "items", shard_count=1)
    cluster.query("INSERT INTO items VALUES (1, '')")
    value = "repeat(md5(content || n), 300)"
    with assert_no_failover(cluster), pytest.raises(errors.OutOfMemory):
        cluster.query(f"SELECT length(percentile_disc(0.5) WITHIN GROUP (ORDER BY {value})), "
                      f"length(string_agg({value}, '')) "
                      "FROM items, generate_series(1, 30000) n WHERE id = 1")
