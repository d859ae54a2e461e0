"""A sole placement replaces the damaged pages that hold no row, and is then repaired."""

import contextlib
import os
from pathlib import Path

import psycopg
import pytest

from harness import run_command, run_kintsugi, wait_until
from test_backup import query_with_timeout, start_backup
from test_shard_files import (PAGE_SIZE, ROW_COUNT, SUM_QUERY, create_shard, flip_bit,
                              get_shard_path, list_active_nodes, start_pair, trim_log,
                              wait_for_file)

INDEX_LEAF_PAGE_TYPE = 10
INDEX_QUERY = "SELECT id FROM items WHERE 'label-' || id::text = 'label-{}'".format


def find_index_entry(path):
    """Returns the offset of a key of the index on 'label-', or None before its checkpoint."""
    content = path.read_bytes()
    for offset in range(0, len(content), PAGE_SIZE):
        page = content[offset:offset + PAGE_SIZE]
        if page[0] == INDEX_LEAF_PAGE_TYPE and b"label-" in page:
            return offset + page.index(b"label-")
    return None


def wait_for_checkpoint(cluster, name, shard_id):
    """Returns the shard's path once the checkpoint of its rows has ended."""
    path = wait_for_file(cluster, name, shard_id)
    wait_until(lambda: int.from_bytes(path.read_bytes()[28:32], "big") * PAGE_SIZE > 4 << 20
               and not path.with_suffix(".redo").exists(), description="the end of a checkpoint")
    return path


def create_indexed_shard(cluster):
    shard_id, leader, follower = create_shard(cluster, row_count=1)
    cluster.query("CREATE INDEX ON items (('label-' || id::text))")
    cluster.query("INSERT INTO items SELECT n, 1, repeat(md5(n::text), 25) "
                  f"FROM generate_series(2, {ROW_COUNT}) n")
    return shard_id, leader, follower, wait_for_checkpoint(cluster, leader, shard_id)


def damage_index(path):
    offset = find_index_entry(path)
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"m")


def wait_for_new_placement(cluster, shard_id, *old_names):
    wait_until(lambda: set(list_active_nodes(cluster, shard_id)) - set(old_names), timeout=60,
               description="a new placement")


def test_a_sole_placement_with_a_damaged_index_is_repaired(start_cluster):
    cluster = start_pair(start_cluster, workers=3, racks=3)
    shard_id, leader, follower, path = create_indexed_shard(cluster)
    damage_index(path)
    cluster.kill(follower)
    wait_for_new_placement(cluster, shard_id, leader, follower)
    cluster.kill(leader)
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT
    assert cluster.query(INDEX_QUERY(1234)) == [(1234,)]


def test_a_sole_placement_replays_its_log_into_a_damaged_index(start_cluster):
    cluster = start_pair(start_cluster)
    shard_id, leader, follower, path = create_indexed_shard(cluster)
    cluster.kill(follower)
    # This changes each leaf of the index, but too few pages for a checkpoint.
    cluster.query("DELETE FROM items WHERE id % 30 = 7")
    cluster.kill(leader)
    damage_index(path)
    cluster.start_node(leader)
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT - 200
    assert cluster.query(INDEX_QUERY(37)) == []
    assert cluster.query(INDEX_QUERY(38)) == [(38,)]


@pytest.mark.parametrize("page_number", [10, 500])  # TRUNCATE reads only a table's first pages.
def test_a_sole_placement_is_repaired_once_its_damaged_table_is_truncated(start_cluster,
                                                                          page_number):
    cluster = start_pair(start_cluster, workers=3, racks=3, cache_size_bytes=1 << 20)
    shard_id, leader, follower = create_shard(cluster)
    cluster.query("CREATE TABLE notes (id int PRIMARY KEY); "
                  "SELECT create_distributed_table('notes', 'id', colocate_with => 'items')")
    cluster.query("INSERT INTO notes VALUES (1)")
    flip_bit(wait_for_checkpoint(cluster, leader, shard_id), page_number=page_number)
    cluster.kill(follower)
    wait_until(lambda: list_active_nodes(cluster, shard_id) == [leader])
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.query(SUM_QUERY)
    cluster.query("TRUNCATE items")
    wait_for_new_placement(cluster, shard_id, leader, follower)
    cluster.kill(leader)
    assert cluster.query("SELECT id FROM notes") == [(1,)]


def damage_table_of_sole_placement(start_cluster, page_number=500, backup_directory=None,
                                   **settings):
    """Returns once a repair has refused to give up the page, which the killed follower has."""
    cluster = start_pair(start_cluster, cache_size_bytes=1 << 20, repair_grace_ms=200,
                         **{"workers": 3, "racks": 3, **settings})
    shard_id, leader, follower = create_shard(cluster)
    path = wait_for_checkpoint(cluster, leader, shard_id)
    wait_for_checkpoint(cluster, follower, shard_id)
    if backup_directory:
        start_backup(cluster, backup_directory)
    flip_bit(path, page_number=page_number)
    cluster.kill(follower)
    wait_until(lambda: cluster.query(
        "SELECT 1 FROM kintsugi.repairs WHERE shard_id = %s AND "
        "end_reason LIKE '%%a former placement can still restore%%'", [shard_id]), timeout=30)
    return cluster, shard_id, leader, follower


def test_a_returning_placement_restores_the_rows_of_a_damaged_page(start_cluster):
    cluster, shard_id, leader, follower = damage_table_of_sole_placement(start_cluster)
    cluster.query("UPDATE items SET amount = 2 WHERE id = 1")
    cluster.start_node(follower)
    wait_until(lambda: follower in list_active_nodes(cluster, shard_id), timeout=60)
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT + 1
    wait_until(lambda: cluster.query(
        "SELECT active_placement_count, is_damaged FROM kintsugi.shards WHERE shard_id = %s",
        [shard_id]) == [(2, False)], timeout=60)


def test_a_damaged_table_is_copied_once_its_former_worker_is_removed(start_cluster):
    cluster, shard_id, _, follower = damage_table_of_sole_placement(start_cluster)
    cluster.query("SELECT kintsugi.remove_worker(%s)", [follower])
    wait_until(lambda: cluster.query("SELECT shard_id FROM kintsugi.shards WHERE is_damaged")
               == [(shard_id,)], timeout=60)
    assert cluster.query_value("SELECT sum(amount) FROM items WHERE id <= 100") == 100


def write_and_trim_entry(cluster, leader):
    """Writes to `items`, and returns once the leader's log no longer has that entry."""
    marker = os.urandom(16).hex()
    log_directory = Path(cluster.get_node(leader)["data_directory"]) / "log"

    def is_marker_logged():
        try:
            return any(marker.encode() in path.read_bytes() for path in log_directory.iterdir())
        except FileNotFoundError:  # The entry may have been relocated to a new segment.
            return True

    def write_and_check():
        # The entries of an idle shard would be relocated.
        cluster.query("UPDATE items SET content = '' WHERE id = 3")
        cluster.query("UPDATE other SET content = %s", [os.urandom(100_000).hex()])
        return not is_marker_logged()

    cluster.query("UPDATE items SET content = %s WHERE id = 2", [marker])
    assert is_marker_logged()
    wait_until(write_and_check, timeout=60, description="a trimmed entry")


def damage_table_with_two_former_placements(start_cluster, keeps_log_for_last):
    """Returns the cluster, the shard, and its two killed followers. The first one needs a copy."""
    cluster = start_pair(start_cluster, workers=3, racks=3, default_placement_count=3,
                         cache_size_bytes=1 << 20, log_retention_bytes=1 << 20)
    cluster.wait_for_redundancy()
    shard_id, leader, first, last = create_shard(cluster)
    for name in (leader, first, last):
        wait_for_checkpoint(cluster, name, shard_id)
    create_shard(cluster, "other", 1)
    cluster.query("SELECT kintsugi.pause_repairs()")
    for name in (first, last):
        cluster.kill(name)
        cluster.query("UPDATE items SET amount = amount + 1 WHERE id = 1")
        if name == first or not keeps_log_for_last:
            write_and_trim_entry(cluster, leader)
    cluster.kill(leader)
    flip_bit(get_shard_path(cluster, leader, shard_id))
    # The restart begins an epoch, whose entries are all in the log.
    cluster.start_node(leader)
    cluster.query("UPDATE items SET amount = amount + 1 WHERE id = 1")
    cluster.query("SELECT kintsugi.resume_repairs()")
    return cluster, shard_id, first, last


def test_former_placements_that_need_a_copy_do_not_block_each_other(start_cluster):
    cluster, shard_id, first, last = damage_table_with_two_former_placements(
        start_cluster, keeps_log_for_last=False)
    cluster.start_node(first, last)
    wait_until(lambda: len(list_active_nodes(cluster, shard_id)) > 1, timeout=60,
               description="a second placement")
    assert cluster.query_value("SELECT sum(amount) FROM items WHERE id <= 100") == 103


def test_a_former_placement_that_needs_a_copy_waits_for_one_that_does_not(start_cluster):
    cluster, shard_id, first, last = damage_table_with_two_former_placements(
        start_cluster, keeps_log_for_last=True)
    cluster.start_node(first)
    wait_until(lambda: cluster.query_value(
        "SELECT count(*) FROM kintsugi.repairs WHERE shard_id = %s AND "
        "end_reason LIKE '%%a former placement can still restore%%'", [shard_id]) >= 3, timeout=60)
    cluster.start_node(last)
    wait_until(lambda: last in list_active_nodes(cluster, shard_id), timeout=60)
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT + 3


@pytest.mark.scale
def test_a_former_placement_replays_a_long_log_to_restore_a_lost_page(start_cluster, tmp_path):
    client_count, entry_count = 64, 520_000  # An intact leader would send a copy instead.
    cluster = start_pair(start_cluster, cache_size_bytes=1 << 20, log_retention_bytes=1 << 30)
    shard_id, leader, follower = create_shard(cluster)
    for name in (leader, follower):
        wait_for_checkpoint(cluster, name, shard_id)
    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.kill(follower)
    cluster.query("UPDATE items SET amount = amount WHERE id = 1")
    script = tmp_path / "update.sql"
    script.write_text("UPDATE items SET amount = amount + 1 WHERE id = :client_id + 1")
    run_command("pgbench", "-n", "-M", "prepared", "-c", client_count,
                "-t", entry_count // client_count, "-f", script, cluster.url, timeout=400)
    cluster.kill(leader)
    flip_bit(get_shard_path(cluster, leader, shard_id))
    cluster.start_node(leader)
    cluster.query("UPDATE items SET amount = amount WHERE id = 1")
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.query(SUM_QUERY)
    cluster.start_node(follower)
    cluster.query("SELECT kintsugi.resume_repairs()")
    wait_until(lambda: follower in list_active_nodes(cluster, shard_id), timeout=120)

    def try_reading():
        with contextlib.suppress(psycopg.errors.DataCorrupted):
            return cluster.query_value(SUM_QUERY)

    assert wait_until(try_reading) == ROW_COUNT + entry_count


def test_a_shard_with_a_lost_page_is_reported_and_can_be_restored(start_cluster, tmp_path):
    cluster, shard_id, _, follower = damage_table_of_sole_placement(start_cluster,
                                                                    backup_directory=tmp_path)

    def get_reports():
        return (cluster.get_metrics("coordinator-1").get("kintsugi_cluster_damaged_shards"),
                "DAMAGED" in run_kintsugi("status", "--dir", cluster.directory).stdout)

    cluster.query("SELECT kintsugi.remove_worker(%s)", [follower])
    wait_until(lambda: cluster.query("SELECT shard_id FROM kintsugi.shards WHERE is_damaged"))
    damaged_reports = get_reports()
    query_with_timeout(cluster, "SELECT kintsugi.restore_shard(%s, confirm => true)", [shard_id])
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT
    wait_until(lambda: len(list_active_nodes(cluster, shard_id)) == 2)
    assert cluster.query_value("SELECT is_consistent FROM kintsugi.verify_placements() "
                               "WHERE shard_id = %s", [shard_id])
    assert [damaged_reports, get_reports()] == [(1, True), (0, False)]


def test_a_damaged_leader_does_not_undo_its_restore(start_cluster, tmp_path):
    cluster, shard_id, leader, follower = damage_table_of_sole_placement(
        start_cluster, backup_directory=tmp_path, workers=5, racks=5)
    cluster.query("SELECT kintsugi.remove_worker(%s)", [follower])
    wait_until(lambda: cluster.query("SELECT 1 FROM kintsugi.shards WHERE is_damaged"))
    # The copy has lost pages, but has met no fault.
    cluster.query("SELECT kintsugi.pause_repairs()")
    cluster.kill(leader)
    cluster.query("UPDATE items SET amount = 2 WHERE id = 1")
    wait_until(lambda: cluster.query("SELECT 1 FROM kintsugi.witnesses WHERE shard_id = %s",
                                     [shard_id]))
    cluster.query("UPDATE items SET amount = 2 WHERE id = 2")
    query_with_timeout(cluster, "SELECT kintsugi.restore_shard(%s, confirm => true)", [shard_id])
    assert cluster.query_value(SUM_QUERY) == ROW_COUNT + 2


def test_a_table_with_a_lost_page_is_not_rewritten_and_can_be_truncated(start_cluster):
    cluster, shard_id, leader, follower = damage_table_of_sole_placement(start_cluster,
                                                                         page_number=10)
    path = get_shard_path(cluster, leader, shard_id)
    state_query = ("SELECT active_placement_count, is_damaged FROM kintsugi.shards "
                   f"WHERE shard_id = {shard_id}")
    cluster.query("SELECT kintsugi.remove_worker(%s)", [follower])
    wait_until(lambda: path.with_suffix(".original").exists()
               and cluster.query(state_query) == [(2, True)], timeout=60)
    with pytest.raises(psycopg.errors.DataCorrupted, match="page 10 of .* is lost"):
        cluster.query("ALTER TABLE items ALTER content SET STORAGE EXTERNAL")
    assert cluster.query("SELECT amount FROM items WHERE id = 6000") == [(1,)]
    cluster.query("TRUNCATE items")
    cluster.query("INSERT INTO items VALUES (1, 7, '')")
    assert cluster.query_value(SUM_QUERY) == 7
    wait_until(lambda: cluster.query(state_query) == [(2, False)], timeout=60)
    cluster.assert_placements_match()


def test_a_sole_placement_with_a_damaged_table_gets_a_peer(start_cluster):
    cluster, shard_id, leader, follower = damage_table_of_sole_placement(
        start_cluster, log_retention_bytes=1 << 20)
    path, former_path = (get_shard_path(cluster, name, shard_id) for name in (leader, follower))
    intact_page = former_path.read_bytes()[499 * PAGE_SIZE:500 * PAGE_SIZE]
    create_shard(cluster, "other", 1)
    trim_log(cluster, leader)
    wait_until(lambda: path.with_suffix(".original").exists()
               and len(list_active_nodes(cluster, shard_id)) == 2, timeout=60)
    epoch_query = "SELECT max(epoch) FROM kintsugi.placements WHERE shard_id = %s"
    epoch = cluster.query_value(epoch_query, [shard_id])
    with pytest.raises(psycopg.errors.DataCorrupted, match="page 500 of .* is lost"):
        cluster.query(SUM_QUERY)
    for sql in ["UPDATE items SET amount = 3", "CREATE INDEX ON items (amount)",
                "SELECT * FROM kintsugi.verify_placements()"]:
        with pytest.raises(psycopg.errors.DataCorrupted, match="page 500 of .* is lost"):
            cluster.query(sql)
    cluster.query("UPDATE items SET amount = 2 WHERE id = 1")
    assert cluster.query_value(epoch_query, [shard_id]) == epoch
    assert cluster.query("SELECT shard_id FROM kintsugi.shards WHERE is_damaged") == [(shard_id,)]

    cluster.start_node(follower)
    cluster.kill(leader)
    wait_until(lambda: follower in list_active_nodes(cluster, shard_id), timeout=60)
    assert cluster.query_value("SELECT sum(amount) FROM items WHERE id <= 100") == 101
    assert any(intact_page in file.read_bytes()
               for file in (former_path, former_path.with_suffix(".original")) if file.exists())


def find_lost_row(connection):
    for row_id in range(1, ROW_COUNT + 1):
        try:
            connection.execute("SELECT content FROM items WHERE id = %s", [row_id])
        except psycopg.errors.DataCorrupted:
            return row_id
    pytest.fail("every row is readable")


def test_a_write_of_a_lost_row_fails_without_a_failover(start_cluster):
    cluster, shard_id, leader, follower = damage_table_of_sole_placement(start_cluster,
                                                                         page_number=10)
    path = get_shard_path(cluster, leader, shard_id)
    cluster.query("SELECT kintsugi.remove_worker(%s)", [follower])
    wait_until(lambda: path.with_suffix(".original").exists()
               and len(list_active_nodes(cluster, shard_id)) == 2, timeout=60)
    epoch_query = "SELECT max(epoch) FROM kintsugi.placements WHERE shard_id = %s"
    with cluster.connect() as connection, cluster.connect() as other:
        row_id = find_lost_row(connection)
        epoch = cluster.query_value(epoch_query, [shard_id])
        other.execute(f"BEGIN; UPDATE items SET amount = 2 WHERE id = {ROW_COUNT}")
        for sql in [f"UPDATE items SET amount = 3 WHERE id = {row_id}",
                    f"BEGIN; DELETE FROM items WHERE id = {row_id}"]:
            connection.execute(f"UPDATE items SET amount = amount + 1 WHERE id = {ROW_COUNT - 1}")
            with pytest.raises(psycopg.errors.DataCorrupted, match="page 10 of .* is lost"):
                connection.execute(sql)
        other.execute("COMMIT")
    assert cluster.query(
        f"SELECT amount FROM items WHERE id >= {ROW_COUNT - 1} ORDER BY id") == [(3,), (2,)]
    assert cluster.query_value(epoch_query, [shard_id]) == epoch


def test_a_lost_page_of_a_gin_index_is_rebuilt(start_cluster):
    cluster = start_pair(start_cluster, coordinators=1, request_timeout_ms=10000)
    cluster.query("CREATE TABLE items (id int PRIMARY KEY, tags text[], content text)")
    cluster.query("SELECT create_distributed_table('items', 'id', shard_count => 1)")
    cluster.query("CREATE INDEX ON items USING gin (tags)")
    cluster.query("INSERT INTO items SELECT n, ARRAY['tag-' || n], repeat('CONTENT-', 100) "
                  f"FROM generate_series(1, {ROW_COUNT}) n")
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('items', 1)")
    names = list_active_nodes(cluster, shard_id)
    paths = [wait_for_checkpoint(cluster, name, shard_id) for name in names]
    cluster.kill(*names)
    for path in paths:
        content = path.read_bytes()
        pages = [content[offset:offset + PAGE_SIZE] for offset in range(0, len(content), PAGE_SIZE)]
        # Bytes 3 and 4 are the cell count. The GIN index has the only full index leaves.
        _, index = max((page[3:5], index) for index, page in enumerate(pages)
                       if page[0] == INDEX_LEAF_PAGE_TYPE)
        flip_bit(path, page_number=index + 1)
    cluster.start_node(*names)
    tags = ",".join(f"tag-{number}" for number in range(1, ROW_COUNT, 25))
    search = f"SELECT count(*) FROM items WHERE tags && '{{{tags}}}'"

    def run_search():
        # The first reads of the page fail, and start its recovery.
        with contextlib.suppress(psycopg.errors.DataCorrupted):
            return cluster.query(search)

    assert wait_until(run_search, description="a rebuilt index") == [(ROW_COUNT // 25,)]
    wait_until(lambda: cluster.query(
        "SELECT active_placement_count, is_damaged FROM kintsugi.shards WHERE shard_id = %s",
        [shard_id]) == [(2, False)], timeout=60)
    cluster.assert_placements_match()
