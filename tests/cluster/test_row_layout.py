"""SET STORAGE EXTERNAL stores a table by row id, which suits wide rows."""

import subprocess

import psycopg
import pytest
from psycopg import errors

from harness import wait_until

ROW_COUNT = 2000
ROW_BYTES = 1100
SET_STORAGE = "ALTER TABLE documents ALTER content SET STORAGE {}".format
SUMMARY_QUERY = "SELECT count(*), sum(id), sum(length(content)) FROM documents"


def create_documents(cluster, storage):
    cluster.query("CREATE TABLE documents (id int PRIMARY KEY, content text)")
    cluster.query(SET_STORAGE(storage))
    cluster.query("SELECT create_distributed_table('documents', 'id', shard_count => 2)")
    cluster.query(f"INSERT INTO documents SELECT n, repeat('x', {ROW_BYTES}) "
                  f"FROM generate_series(1, {ROW_COUNT}) n")


def get_size_ratio(cluster):
    size_bytes = cluster.query_value("SELECT sum(size_bytes) FROM kintsugi.shards")
    return float(size_bytes or 0) / (ROW_COUNT * ROW_BYTES)


def test_a_table_of_wide_rows_is_converted_in_both_directions(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3)
    create_documents(cluster, "EXTENDED")
    cluster.query("CREATE INDEX ON documents (length(content))")
    summary = cluster.query(SUMMARY_QUERY)
    wait_until(lambda: get_size_ratio(cluster) > 4, timeout=30)
    for storage, is_expected in [("EXTERNAL", lambda ratio: ratio < 1.5),
                                 ("EXTENDED", lambda ratio: ratio > 4)]:
        cluster.query(SET_STORAGE(storage))
        assert cluster.query(SUMMARY_QUERY) == summary
        with pytest.raises(errors.UniqueViolation, match="documents_pkey"):
            cluster.query("INSERT INTO documents VALUES (7, '')")
        wait_until(lambda: is_expected(get_size_ratio(cluster)), timeout=30)
        cluster.assert_placements_match()


def test_the_primary_key_of_a_table_with_row_ids_is_enforced(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3)
    create_documents(cluster, "EXTERNAL")
    cluster.query("CREATE TABLE notes (id int REFERENCES documents ON DELETE CASCADE)")
    cluster.query("SELECT create_distributed_table('notes', 'id', colocate_with => 'documents')")
    cluster.query("INSERT INTO notes VALUES (1), (2)")
    with pytest.raises(errors.NotNullViolation):
        cluster.query("INSERT INTO documents VALUES (NULL, '')")
    assert cluster.query("INSERT INTO documents VALUES (1, 'new') ON CONFLICT (id) DO UPDATE "
                         "SET content = excluded.content RETURNING *") == [(1, "new")]
    cluster.query("DELETE FROM documents WHERE id = 2")
    assert cluster.query("SELECT d.id, content FROM documents d JOIN notes USING (id) "
                         "GROUP BY d.id") == [(1, "new")]
    url = cluster.url
    for mode in ("SHARE", "NO KEY UPDATE", "UPDATE"):
        with psycopg.connect(url) as holder, psycopg.connect(url, autocommit=True) as writer:
            holder.execute(f"SELECT FROM documents WHERE id = 1 FOR {mode}")
            writer.execute("SET lock_timeout = 100")
            with pytest.raises(errors.LockNotAvailable):
                writer.execute("UPDATE documents SET content = '' WHERE id = 1")
    dump = subprocess.run(["pg_dump", "--schema-only", url], check=True, capture_output=True)
    assert b"ALTER COLUMN content SET STORAGE EXTERNAL" in dump.stdout

    cluster.query("ALTER TABLE documents DROP content")
    assert cluster.query_value("SELECT count(*) FROM documents") == ROW_COUNT - 1
    with pytest.raises(errors.FeatureNotSupported, match="can only have storage PLAIN"):
        cluster.query("ALTER TABLE documents ALTER id SET STORAGE EXTERNAL")
    cluster.assert_placements_match()


def test_inverted_and_global_indexes_survive_a_conversion(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3)
    cluster.query("CREATE TABLE documents (id int PRIMARY KEY, code int, tags int[], content text)")
    cluster.query("SELECT create_distributed_table('documents', 'id', shard_count => 2)")
    cluster.query("CREATE INDEX ON documents USING gin (tags)")
    cluster.query("CREATE UNIQUE INDEX ON documents (code)")
    cluster.query("INSERT INTO documents SELECT n, -n, ARRAY[n], '' FROM generate_series(1, 99) n")
    for row_id, storage in [(1, "EXTERNAL"), (2, "EXTENDED")]:
        cluster.query(SET_STORAGE(storage))
        cluster.query("UPDATE documents SET tags = '{50}', code = id WHERE code = %s", [-row_id])
        assert cluster.query("SELECT id FROM documents WHERE tags @> '{50}' ORDER BY id") == [
            (number,) for number in [*range(1, row_id + 1), 50]]
        assert cluster.query("SELECT id FROM documents WHERE code = %s", [row_id]) == [(row_id,)]
        with pytest.raises(errors.UniqueViolation):
            cluster.query("INSERT INTO documents (id, code) VALUES (100, -70)")
        cluster.assert_placements_match()
