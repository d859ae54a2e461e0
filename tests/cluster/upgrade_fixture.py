"""Archives of a cluster that a released version wrote and was killed on.

Usage: /usr/bin/python3 tests/cluster/upgrade_fixture.py, with $KINTSUGI_BINARY set to that version.
It writes upgrade_fixtures/VERSION.tar.xz, which holds the cluster directory and expected.json.
An argument replaces VERSION, for the release e8f966f, which calls itself 0.5.0.
From 0.4.0 on, the cluster has a running backup, and the archive holds its directory too.
With --rules and 0.3.0, it writes a cluster whose rows violate the current character classes.
"""

import fcntl
import json
import os
import shutil
import sys
import tarfile
from pathlib import Path

from harness import Cluster, run_kintsugi, wait_until
from process_status import is_stopped

FIXTURE_DIRECTORY = Path(__file__).with_name("upgrade_fixtures")
RULES_ARCHIVE = FIXTURE_DIRECTORY / "0.3.0-rules.tar.xz"
VOWEL_SIGN = "\u093f"  # Alphabetic in PostgreSQL, but not in version 0.3.
# The metadata stores this path. FixturePorts gives it to one test at a time.
BACKUP_DIRECTORY = Path("/tmp/kintsugi-fixture-backup")
TABLES = ("depots", "documents", "parcels", "events", "scans", "notes", "counters")

CHECKPOINTED_STATEMENTS = [
    "CREATE TABLE depots (depot_id int PRIMARY KEY, name text NOT NULL UNIQUE)",
    "SELECT create_reference_table('depots')",
    "CREATE TABLE documents (id int PRIMARY KEY, body text)",
    "SELECT create_reference_table('documents')",
    "CREATE TABLE parcels (id bigint PRIMARY KEY, depot_id int, weight numeric CHECK (weight > 0), "
    "label text, attributes jsonb, tags text[], angle float8, local_time timestamp)",
    "SELECT create_distributed_table('parcels', 'id', shard_count => 3)",
    "ALTER TABLE parcels ADD FOREIGN KEY (depot_id) REFERENCES depots",
    "CREATE TABLE events (id bigint, event_id bigint GENERATED ALWAYS AS IDENTITY, "
    "token uuid DEFAULT gen_random_uuid(), created_at timestamptz DEFAULT now(), "
    "PRIMARY KEY (id, event_id))",
    "SELECT create_distributed_table('events', 'id', colocate_with => 'parcels')",
    "ALTER TABLE events ADD FOREIGN KEY (id) REFERENCES parcels ON DELETE CASCADE",
    "CREATE INDEX ON events ((created_at AT TIME ZONE 'Europe/Berlin'))",
    "CREATE TABLE scans (id bigint, code int, image text)",
    "SELECT create_distributed_table('scans', 'id', colocate_with => 'parcels')",
    "CREATE TABLE notes (code int, body text)",
    "CREATE TABLE counters (id bigint PRIMARY KEY, value bigint CHECK (value >= 0), padding text)",
    "SELECT create_distributed_table('counters', 'id', colocate_with => 'none', shard_count => 1)",
    "CREATE ROLE clerk LOGIN PASSWORD 'clerk-password'",
    "GRANT SELECT ON parcels TO clerk",
    "INSERT INTO depots SELECT n, 'depot ' || n FROM generate_series(1, 5) n",
    # These make the coordinators replace their Raft logs with an image.
    *["INSERT INTO documents VALUES (1, repeat('d', 900000))", "DELETE FROM documents"] * 4,
    "INSERT INTO documents VALUES (2, 'after the image')",
    "INSERT INTO parcels SELECT n, n % 5 + 1, n * 1.25, repeat('é', n * n), "
    "jsonb_build_object('n', n), ARRAY['a', n::text] FROM generate_series(1, 60) n",
    "INSERT INTO events (id) SELECT n / 2 FROM generate_series(2, 121) n",
    "INSERT INTO scans SELECT n % 30, n % 10, repeat('s', n % 3 * 3000) "
    "FROM generate_series(1, 90) n",
    "INSERT INTO notes SELECT n % 5, repeat('n', 2000) FROM generate_series(1, 10) n",
    "INSERT INTO counters SELECT n, 0 FROM generate_series(1, 10) n",
    "CREATE TABLE unwritten (id bigint PRIMARY KEY, value int CHECK (value > 0))",
    "SELECT create_distributed_table('unwritten', 'id', colocate_with => 'counters')",
    "SELECT * FROM unwritten",
]
LOGGED_STATEMENTS = [
    "INSERT INTO parcels (id, depot_id, weight) VALUES (61, 1, 2.5)",
    "INSERT INTO events (id) SELECT id FROM parcels WHERE id % 4 = 1",
    "UPDATE parcels SET angle = sin(id) + random(), local_time = now() AT TIME ZONE 'Asia/Tokyo'",
    "UPDATE parcels p SET label = d.name FROM depots d WHERE d.depot_id = p.depot_id AND id < 9",
    "DELETE FROM parcels WHERE id IN (50, 51, 52)",
    "ALTER TABLE scans ADD COLUMN quality int DEFAULT 7",
    "INSERT INTO scans (id, code) SELECT n % 30, n % 10 FROM generate_series(1, 60) n",
    # It takes several steps, and names its rows by rowid.
    "DELETE FROM scans s WHERE EXISTS (SELECT FROM notes n WHERE n.code = s.code AND n.code = 1)",
    # Its log entry is split into fragments.
    f"INSERT INTO scans VALUES (3, 9, '{'f' * 300_000}')",
    "CREATE UNIQUE INDEX ON events (id, token)",
    "INSERT INTO parcels (id, weight) VALUES (1, 1), (62, 1) ON CONFLICT (id) DO UPDATE "
    "SET weight = parcels.weight + 1",
    "UPDATE notes SET body = 'changed' WHERE code = 2",
    "INSERT INTO notes VALUES (2, 'changed')",
    "UPDATE counters SET value = value + id",
]
# Later versions refuse these.
STATEMENTS_OF_0_3 = ["CREATE INDEX ON scans (sin(code))"]
# The ADDED_ tables and statements are in the fixtures from 0.4.0 on.
ADDED_TABLES = ("ids", "indexed_ids", "invoices", "charges", "tokens")
ADDED_CHECKPOINTED_STATEMENTS = [
    # SQLite 3.40 miscounts the free bytes of a page in these B-trees of one-column records.
    "CREATE TABLE ids (id int PRIMARY KEY)",
    "INSERT INTO ids SELECT generate_series(-800, 3500)",
    "DELETE FROM ids WHERE id BETWEEN 2 AND 1000",
    "CREATE TABLE indexed_ids (id int PRIMARY KEY, note text)",
    "CREATE INDEX ON indexed_ids (id)",
    "INSERT INTO indexed_ids SELECT generate_series(-800, 3500)",
    "CREATE TABLE invoices (invoice_id int PRIMARY KEY)",
    "CREATE TABLE charges (charge_id int PRIMARY KEY, invoice_id int REFERENCES invoices, "
    "amount int, balance int, status text DEFAULT 'open')",
    "CREATE TABLE tokens (id bigint PRIMARY KEY, token uuid DEFAULT gen_random_uuid())",
    "SELECT create_distributed_table('tokens', 'id', colocate_with => 'parcels')",
    "INSERT INTO tokens (id) VALUES (1)",
    "CREATE VIEW heavy_parcels AS SELECT id FROM parcels WHERE weight > 50",
]
ADDED_LOGGED_STATEMENTS = [
    "INSERT INTO tokens (id) VALUES (2), (3), (4)",
    "DELETE FROM indexed_ids WHERE id BETWEEN 2 AND 1000",
    # 0.4.0 logs this in a form that it cannot replay itself.
    "WITH added AS (INSERT INTO charges (charge_id, invoice_id, amount, balance) "
    "SELECT charge_id, invoice_id, amount, amount FROM (VALUES (1, 101, 50), (2, 101, 70)) "
    "input (charge_id, invoice_id, amount) RETURNING invoice_id) "
    "INSERT INTO invoices SELECT DISTINCT invoice_id FROM added",
]
# The MIGRATED_ tables and statements are in the fixtures from 0.5.0 on.
MIGRATED_TABLES = ("routes", "stops")
MIGRATED_CHECKPOINTED_STATEMENTS = [
    "CREATE SEQUENCE route_ids CACHE 20",
    "CREATE TABLE routes (id bigint PRIMARY KEY DEFAULT nextval('route_ids'), distance int, "
    "note text, obsolete int)",
    "SELECT create_distributed_table('routes', 'id', colocate_with => 'parcels')",
    # A row of 1,100 bytes needs an overflow page.
    "INSERT INTO routes (distance, note) SELECT n, repeat('r', 1100) FROM generate_series(1, 30) n",
    "ALTER TABLE routes DROP COLUMN obsolete",
]
MIGRATED_LOGGED_STATEMENTS = [
    # One transaction changes the schema and the rows.
    "CREATE TABLE stops (id bigint, city text);"
    "SELECT create_distributed_table('stops', 'id', colocate_with => 'parcels');"
    "ALTER TABLE stops ADD FOREIGN KEY (id) REFERENCES routes DEFERRABLE INITIALLY DEFERRED;"
    "ALTER TABLE routes ALTER distance TYPE numeric USING distance * 1.5;"
    "ALTER TABLE routes RENAME note TO description;"
    "INSERT INTO stops SELECT id, 'city ' || id FROM routes",
]
# The DELTA_ tables and statements are in the fixtures from e8f966f on.
DELTA_TABLES = ("tenant_items", "ledgers")
DELTA_LOGGED_STATEMENTS = [
    # Each of these catalog deltas omits the other tables.
    "CREATE TABLE tenant_items (id bigint, item int, count int, PRIMARY KEY (id, item))",
    "SELECT create_distributed_table('tenant_items', 'id', colocate_with => 'parcels')",
    "INSERT INTO tenant_items SELECT 1, n, 0 FROM generate_series(1, 24) n",
    "CREATE TABLE dropped (id int PRIMARY KEY)",
    "CREATE VIEW dropped_view AS TABLE dropped",
    "DROP TABLE dropped CASCADE",
    "CREATE TABLE ledgers (id bigint PRIMARY KEY, amount int)",
    "SELECT create_distributed_table('ledgers', 'id', colocate_with => 'none', shard_count => 3)",
    "INSERT INTO ledgers SELECT n, n FROM generate_series(1, 20) n",
]
# With row locks, both prepared transactions hold rows of one distribution key.
DELTA_PREPARED_STATEMENTS = [
    "UPDATE tenant_items SET count = count + item WHERE id = 1 AND item IN {keys}",
]
# Its schema job is left between the commit on the shards and the publication.
UNPUBLISHED_MIGRATION = ("ALTER TABLE ledgers ADD COLUMN doubled int;"
                         "UPDATE ledgers SET doubled = amount * 2")
# Each writes all shards of `parcels`, and they share no key.
COMMITTED_KEYS = tuple(range(1, 13))
ABORTED_KEYS = tuple(range(13, 25))
PREPARED_STATEMENTS = [
    "UPDATE parcels SET weight = weight + 100 WHERE id IN {keys}",
    "UPDATE scans s SET quality = 8 WHERE id IN {keys} "
    "AND EXISTS (SELECT FROM notes n WHERE n.code = s.code)",
    "INSERT INTO scans SELECT id, 77, 'prepared' FROM parcels WHERE id IN {keys}",
    "DELETE FROM parcels WHERE id IN {keys} AND id % 3 = 0",
]


class FixturePorts:
    """The ports in a fixture's files, below those of PortBlock. Waits while another test has them.
    """

    base_port = 19_980

    def __init__(self):
        # Runs in other network namespaces share BACKUP_DIRECTORY, so a port cannot be the lock.
        self._lock_descriptor = os.open(BACKUP_DIRECTORY.parent, os.O_RDONLY)
        fcntl.flock(self._lock_descriptor, fcntl.LOCK_EX)
        shutil.rmtree(BACKUP_DIRECTORY, ignore_errors=True)

    def release(self):
        shutil.rmtree(BACKUP_DIRECTORY, ignore_errors=True)
        os.close(self._lock_descriptor)


def read_tables(connection, tables):
    return {table: sorted(row for row, in connection.execute(
        f"SELECT row_to_json(t)::text FROM {table} t")) for table in tables}


def read_shard_files(cluster):
    return {path: path.read_bytes() for path in cluster.directory.glob("worker-*/shards/*.db")}


def write_checkpointed_data(cluster, statements):
    cluster.start(log_retention_bytes=16 << 10)
    for sql in statements:
        cluster.query(sql)
    placement_count = cluster.query_value("SELECT count(*) FROM kintsugi.placements")

    def fill_logs_until_checkpoint():
        cluster.query("UPDATE parcels SET depot_id = depot_id WHERE label < %s", ["ü" * 100_000])
        return len(list(cluster.directory.glob("worker-*/shards/*.db"))) == placement_count

    wait_until(fill_logs_until_checkpoint)
    cluster.stop()
    cluster.start(log_retention_bytes=1 << 30)
    wait_until(lambda: not cluster.query(
        "SELECT FROM kintsugi.shards WHERE active_placement_count < 2"))


def pause_during_migration(cluster):
    """Leaves UNPUBLISHED_MIGRATION committed on its shards. Returns its connection and rows."""
    connection = cluster.connect("coordinator-1")
    connection.execute("BEGIN")
    connection.execute(UNPUBLISHED_MIGRATION)
    rows = read_tables(connection, ["ledgers"])
    connection.pgconn.send_query(b"COMMIT")
    wait_until(lambda: is_stopped(cluster.get_node("coordinator-1")["pid"]))
    return connection, rows


def kill_during_commits(cluster, tables, has_deltas):
    """Leaves a decided and an undecided transaction prepared. Returns the committed rows."""
    names = ["coordinator-2", "coordinator-3"]
    for name, step in zip(names, ["decided", "prepared"]):
        cluster.terminate(name)
        cluster.start_node(name, fault=f"pause:coordinator.two_phase_commit_{step}")
    if has_deltas:
        cluster.terminate("coordinator-1")
        cluster.start_node("coordinator-1", fault="pause:schema.commit_decided")
    connections = [cluster.connect(name) for name in names]
    for connection, keys in zip(connections, [COMMITTED_KEYS, ABORTED_KEYS]):
        connection.execute("BEGIN")
        for sql in PREPARED_STATEMENTS + DELTA_PREPARED_STATEMENTS * has_deltas:
            assert connection.execute(sql.format(keys=keys)).rowcount > 0
    expected_tables = read_tables(connections[0], tables)
    # No shard has applied this migration.
    cluster.query("CREATE INDEX ON counters (value)")
    if has_deltas:
        migration_connection, migrated_tables = pause_during_migration(cluster)
        expected_tables |= migrated_tables
    for connection in connections:
        connection.pgconn.send_query(b"COMMIT")
    # After 3 s the participants would resolve the transactions.
    wait_until(lambda: all(is_stopped(cluster.get_node(name)["pid"]) for name in names),
               timeout=1, description="the pause of both commits")
    cluster.pause(*cluster.get_node_names())
    cluster.kill(*cluster.get_node_names())
    for connection in connections:
        connection.close()
    if has_deltas:
        migration_connection.close()
    return expected_tables


def record_restore_point(cluster, tables):
    """Writes restore_point.json, with a time that the backup covers and the rows at that time."""
    with cluster.connect() as connection:
        point = {"tables": read_tables(connection, tables),
                 "time": connection.execute("SELECT now()::text").fetchone()[0]}
        connection.execute("SELECT kintsugi.wait_for_backup()")
    (cluster.directory / "restore_point.json").write_text(json.dumps(point))


def write_archive(cluster, expected_tables, archive_path):
    nodes = [node | {"pid": 0} for node in cluster.nodes]
    (cluster.directory / "cluster.json").write_text(json.dumps({"nodes": nodes}))
    (cluster.directory / "expected.json").write_text(json.dumps(expected_tables))
    with tarfile.open(archive_path, "w:xz", preset=9) as archive:
        for name in ["cluster.json", "expected.json", "config", *cluster.get_node_names()]:
            archive.add(cluster.directory / name, name)
        if BACKUP_DIRECTORY.exists():
            archive.add(BACKUP_DIRECTORY, "backup")
            archive.add(cluster.directory / "restore_point.json", "restore_point.json")


def extract_archive(archive_path, cluster):
    """Returns the expected result of read_tables."""
    with tarfile.open(archive_path) as archive:
        archive.extractall(cluster.directory)
    if (cluster.directory / "backup").exists():
        shutil.copytree(cluster.directory / "backup", BACKUP_DIRECTORY)
    return json.loads((cluster.directory / "expected.json").read_text())


def create_fixture(version):
    cluster = Cluster(workers=3, ports=FixturePorts(), admin_password="fixture-password",
                      cluster_secret="fixture-cluster-secret", cache_size_bytes=64 << 20)
    has_backup = version != "0.3.0"
    has_migrations = version not in ("0.3.0", "0.4.0")
    has_deltas = has_migrations and version != "0.5.0"
    tables = (TABLES + ADDED_TABLES * has_backup + MIGRATED_TABLES * has_migrations
              + DELTA_TABLES * has_deltas)
    try:
        write_checkpointed_data(cluster, CHECKPOINTED_STATEMENTS + (
            ADDED_CHECKPOINTED_STATEMENTS if has_backup else STATEMENTS_OF_0_3
        ) + MIGRATED_CHECKPOINTED_STATEMENTS * has_migrations)
        if has_backup:
            # A repair would replace the log entry that the follower cannot replay.
            cluster.query("SELECT kintsugi.pause_repairs()")
            cluster.query("SELECT kintsugi.start_backup(%s)", [str(BACKUP_DIRECTORY)])
            cluster.query("SELECT kintsugi.wait_for_backup()")
        shard_files = read_shard_files(cluster)
        for sql in (LOGGED_STATEMENTS + ADDED_LOGGED_STATEMENTS * has_backup
                    + MIGRATED_LOGGED_STATEMENTS * has_migrations
                    + DELTA_LOGGED_STATEMENTS * has_deltas):
            cluster.query(sql)
        if has_backup:
            record_restore_point(cluster, tables)
        expected_tables = kill_during_commits(cluster, tables, has_deltas)
        assert read_shard_files(cluster) == shard_files, "a checkpoint includes LOGGED_STATEMENTS"
        write_archive(cluster, expected_tables, FIXTURE_DIRECTORY / f"{version}.tar.xz")
    finally:
        cluster.destroy()


def create_rules_fixture():
    cluster = Cluster(coordinators=1, workers=2, racks=2, ports=FixturePorts(),
                      admin_password="fixture-password", cluster_secret="fixture-cluster-secret",
                      cache_size_bytes=64 << 20)
    try:
        cluster.start()
        cluster.query("CREATE TABLE codes (code text CHECK (code !~ '[[:alpha:]]'));"
                      "CREATE TABLE names (id int, name text);"
                      "CREATE UNIQUE INDEX ON names ((name ~ '[[:alpha:]]'))")
        cluster.query(f"INSERT INTO codes VALUES ('{VOWEL_SIGN}');"
                      f"INSERT INTO names VALUES (1, 'a'), (2, '{VOWEL_SIGN}')")
        cluster.stop()
        write_archive(cluster, {}, RULES_ARCHIVE)
    finally:
        cluster.destroy()


if __name__ == "__main__":
    if "--rules" in sys.argv:
        create_rules_fixture()
    else:
        create_fixture((sys.argv[1:] or run_kintsugi("--version").stdout.split())[-1])
