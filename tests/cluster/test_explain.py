"""EXPLAIN names the tables that each step scans, and the indexes that it uses."""

import pytest

SCHEMA = """
    CREATE TABLE parcels (id bigint PRIMARY KEY, status text, note text, tracking text UNIQUE,
                          tags text[]);
    CREATE TABLE events (parcel_id bigint, number int, depot_id int,
                         PRIMARY KEY (parcel_id, number));
    CREATE TABLE settings (name text, value text);
    CREATE INDEX by_status ON parcels (status);
    CREATE INDEX by_lower_note ON parcels (lower(note)) WHERE status = 'lost';
    CREATE INDEX by_tags ON parcels USING gin (tags);
    SELECT create_distributed_table('parcels', 'id', shard_count => 4);
    SELECT create_distributed_table('events', 'parcel_id', colocate_with => 'parcels')"""


@pytest.fixture(scope="module")
def connection(module_cluster):
    with module_cluster.connect() as result:
        result.execute(SCHEMA)
        yield result


def list_accesses(connection, statement, parameters=None):
    lines = connection.execute(f"EXPLAIN {statement}", parameters).fetchall()
    return sorted(line.strip() for line, in lines if line.startswith(("  Search ", "  Scan ")))


@pytest.mark.parametrize("statement, expected", [
    ("SELECT * FROM parcels WHERE id = 1", ["Search parcels using parcels_pkey"]),
    ("SELECT * FROM parcels WHERE status = 'lost'", ["Search parcels using by_status"]),
    ("SELECT * FROM parcels WHERE note = 'it''s t1 AS r1'", ["Scan parcels"]),
    ("SELECT * FROM parcels WHERE id = 5.0", ["Scan parcels"]),
    ("SELECT * FROM parcels ORDER BY status NULLS FIRST LIMIT 1", ["Scan parcels using by_status"]),
    ("SELECT * FROM parcels WHERE tags @> '{fragile}'",
     ["Search parcels using by_tags", "Search parcels using parcels_pkey"]),
    ("SELECT * FROM parcels JOIN events ON parcel_id = id WHERE depot_id + number = 3",
     ["Scan events", "Search parcels using parcels_pkey"]),
    ("UPDATE parcels SET note = '' WHERE status = 'lost'", ["Search parcels using by_status"]),
    ("ANALYZE DELETE FROM events WHERE parcel_id = 1", ["Search events using events_pkey"]),
    ("SELECT * FROM settings a JOIN settings b ON a.name = b.value", ["Scan settings"]),
    ("INSERT INTO events VALUES (1, 1, 1)", []),
    ("SELECT * FROM pg_class", [])])
def test_explain_lists_the_table_accesses(connection, statement, expected):
    assert list_accesses(connection, statement) == expected


def test_explain_follows_a_private_schema_change(connection):
    query = "SELECT * FROM settings WHERE name = %s"
    assert list_accesses(connection, query, ["a"]) == ["Scan settings"]
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE INDEX by_name ON settings (name)")
        assert list_accesses(connection, query, ["a"]) == ["Search settings using by_name"]
    assert list_accesses(connection, query, ["a"]) == ["Scan settings"]


def test_outer_list_does_not_keep_an_index_from_ordering_a_limited_subquery(connection):
    connection.execute("CREATE TABLE jobs (id int PRIMARY KEY, priority int, is_done bool); "
                       "CREATE INDEX by_priority ON jobs (priority, id)")
    assert list_accesses(
        connection, "UPDATE jobs SET is_done = true WHERE id IN (SELECT id FROM jobs "
        "WHERE NOT is_done ORDER BY priority, id LIMIT 1 FOR UPDATE SKIP LOCKED)") == [
            "Scan jobs using by_priority", "Search jobs using jobs_pkey"]
