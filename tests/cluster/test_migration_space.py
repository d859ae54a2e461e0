"""A schema change that does not fit on the disk gets 53100, and no shard stops."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from psycopg import OperationalError, errors

from harness import is_stopped, wait_until
from limit_checks import MIB, start_pair
from open_bugs import expect_fixed, mark_open_bug
from schema_scripts import get_sqlstate
from test_disk_limits import WORKERS, restart_on_volume  # noqa: F401

VOLUME_BYTES = 96 * MIB
LOAD = "INSERT INTO notes SELECT n, repeat(md5(n::text), 28) FROM generate_series(1, 3000) n"
LARGE_INDEX = "CREATE INDEX ON notes (repeat(body, 60))"
CONVERSION = "ALTER TABLE notes ALTER body TYPE text USING repeat(body, 60)"
# The statements that commit first, and those of the transaction that fails.
CHANGES = {
    "conversion": ([LOAD], [CONVERSION]),
    "copied_conversion": ([LOAD], [CONVERSION, "SELECT count(*) FROM notes"]),
    "initial_value": ([LOAD, "ALTER TABLE notes ADD note text DEFAULT repeat('x', 60000)"],
                      ["ALTER TABLE notes ADD PRIMARY KEY (id)"]),
    "expression_index": ([], [LOAD, LARGE_INDEX]),
    "staged_unique_index": ([LOAD], ["CREATE UNIQUE INDEX ON notes (repeat(body, 15))",
                                     "INSERT INTO notes VALUES (0, 'new')"]),
    "distribution": ([LOAD], [LARGE_INDEX, "SELECT create_distributed_table('notes', 'id')"]),
    "moved_initial_value": ([LOAD, "ALTER TABLE notes ADD note text DEFAULT repeat('x', 60000)"],
                            ["SELECT create_distributed_table('notes', 'id')"]),
    "hidden_indexes": ([], [LOAD] + ["CREATE INDEX ON notes (body)"] * 40),
    "staged_indexes": ([LOAD], ["CREATE UNIQUE INDEX ON notes (body)"] * 40
                       + ["INSERT INTO notes VALUES (0, 'new')"]),
    # One round trip, so that often no heartbeat has reported the size of the load.
    "unreported_load": ([LOAD], ["CREATE UNIQUE INDEX ON notes (body, id, body);" * 12
                                 + "INSERT INTO notes VALUES (0, 'new')"]),
}


@pytest.fixture
def start_on_small_volumes(start_cluster, restart_on_volume):  # noqa: F811
    def start():
        cluster = start_pair(start_cluster, min_free_disk_bytes=16 * MIB, cache_size_bytes=8 * MIB,
                             default_shard_count=2, max_statement_temporary_bytes=1024 * MIB)
        restart_on_volume(cluster, WORKERS, volume_bytes=VOLUME_BYTES)
        wait_until(lambda: cluster.query_value(
            "SELECT count(*) FROM kintsugi.nodes WHERE role = 'worker' AND free_disk_bytes <= %s",
            [VOLUME_BYTES]) == 2)
        return cluster

    return start


def try_create_index(connection):
    try:
        connection.execute("CREATE INDEX ON notes (id)")
        return True
    except errors.DiskFull:
        return False


@pytest.mark.parametrize("name", CHANGES)
def test_a_change_that_does_not_fit_is_refused(start_on_small_volumes, name):
    cluster = start_on_small_volumes()
    committed_statements, statements = CHANGES[name]
    with cluster.connect(options="-c statement_timeout=30s") as connection:
        connection.execute("CREATE TABLE invoices (id int); INSERT INTO invoices VALUES (1)")
        for statement in ["CREATE TABLE notes (id int, body text)", *committed_statements]:
            connection.execute(statement)
        with pytest.raises(errors.DiskFull, match="min_free_disk_bytes"), connection.transaction():
            for statement in statements:
                connection.execute(statement)
        assert connection.execute("TABLE invoices").fetchall() == [(1,)]
        assert connection.execute("SELECT FROM notes WHERE id = 0").rowcount == 0
        if name == "moved_initial_value":
            # The rows that were moved before the failure are dropped in the background.
            wait_until(lambda: try_create_index(connection), description="the return of the space")
        else:
            assert try_create_index(connection)
    assert cluster.list_placement_faults() == []


@pytest.mark.parametrize("change", [
    "ALTER TABLE notes ALTER body TYPE text USING repeat(body, 40000)",
    "INSERT INTO notes VALUES (0, 'x'); CREATE INDEX ON notes (repeat(body, 40000))"])
def test_an_idle_shard_takes_the_space_that_was_checked_at_once(start_cluster, change):
    cluster = start_pair(start_cluster)
    cluster.query("CREATE TABLE notes (id int, body text)")
    cluster.query("INSERT INTO notes SELECT n, 'x' FROM generate_series(1, 100) n")
    cluster.query(change)
    wait_until(lambda: cluster.query("SELECT FROM kintsugi.shards WHERE size_bytes > 3000000"),
               description="a migration without a request")


@pytest.mark.parametrize("concurrency", [1, 4])
def test_conversions_do_not_share_the_free_space(start_on_small_volumes, concurrency):
    cluster = start_on_small_volumes()
    names = [f"notes_{number}" for number in range(4)]
    for name in names:
        cluster.query(f"CREATE TABLE {name} (id int, body text); SELECT create_distributed_table("
                      f"'{name}', 'id', shard_count => 8, colocate_with => 'none')")
        cluster.query(f"INSERT INTO {name} SELECT n, 'x' FROM generate_series(1, 400) n")

    def convert_table(name):
        with cluster.connect() as connection:
            return get_sqlstate(
                connection, f"ALTER TABLE {name} ALTER body TYPE text USING repeat(body, 80000)")

    with ThreadPoolExecutor(concurrency) as pool:
        outcomes = list(pool.map(convert_table, names))
    assert set(outcomes) == {None, "53100"}
    for name, outcome in zip(names, outcomes):
        assert cluster.query_value(f"SELECT sum(length(body)) FROM {name}") == (
            400 if outcome else 400 * 80000)
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []


def fill_disks_before_migration(start_cluster, restart_on_volume, fills_follower):  # noqa: F811
    """Commits a conversion of notes, whose reserved space another program then takes.

    Returns the cluster, the former follower and that program's files."""
    cluster = start_cluster(workers=2, racks=2, balance_leaders=False, failure_timeout_ms=20000,
                            min_free_disk_bytes=16 * MIB, cache_size_bytes=8 * MIB)
    cluster.query("CREATE TABLE invoices (id int); INSERT INTO invoices VALUES (1); "
                  "CREATE TABLE notes (id int, body text); "
                  "INSERT INTO notes SELECT n, 'x' FROM generate_series(1, 400) n")
    volume_bytes = 256 * MIB
    restart_on_volume(cluster, WORKERS, volume_bytes,
                      KINTSUGI_FAULT="pause:leader.drop_without_request")
    (follower,), (leader,) = cluster.query(
        "SELECT node_name FROM kintsugi.placements ORDER BY is_leader")
    cluster.query("ALTER TABLE notes ALTER body TYPE text USING repeat(body, 150000)")
    wait_until(lambda: is_stopped(cluster.get_node(leader)["pid"]), description="the migration")
    filler_paths = []
    for name in WORKERS if fills_follower else [leader]:
        directory = Path(cluster.get_node(name)["data_directory"])
        used_bytes = sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())
        filler_paths.append(directory / "filler")
        with filler_paths[-1].open("wb") as file:
            file.truncate(volume_bytes - used_bytes - 6 * MIB)
    # Until the primary knows that the follower is full too, it could make that one the leader.
    wait_until(lambda: not fills_follower or cluster.query_value(
        "SELECT free_disk_bytes < %s FROM kintsugi.nodes WHERE node_name = %s",
        [16 * MIB, follower]))
    cluster.resume(leader)
    wait_until(lambda: "cannot migrate a shard" in Path(
        cluster.get_node(leader)["log_file"]).read_text(), 30)
    return cluster, follower, filler_paths


def try_sum_lengths(cluster):
    cluster.resume(*WORKERS)  # The next leader pauses before its migration too.
    with cluster.connect(options="-c statement_timeout=1s") as connection:
        with contextlib.suppress(OperationalError):
            return connection.execute("SELECT sum(length(body)) FROM notes").fetchone()[0]


def test_a_follower_replaces_a_leader_without_space_for_a_migration(
        start_cluster, restart_on_volume):  # noqa: F811
    cluster, follower, [filler_path] = fill_disks_before_migration(
        start_cluster, restart_on_volume, fills_follower=False)
    assert wait_until(lambda: try_sum_lengths(cluster), 60) == 400 * 150000
    assert cluster.query("SELECT node_name FROM kintsugi.placements WHERE is_leader") == [
        (follower,)]
    filler_path.unlink()
    cluster.wait_for_redundancy(timeout=60)
    cluster.assert_placements_match()


def test_transactions_use_other_tables_while_no_placement_has_space_for_a_migration(
        start_cluster, restart_on_volume):  # noqa: F811
    cluster, _, filler_paths = fill_disks_before_migration(start_cluster, restart_on_volume,
                                                           fills_follower=True)
    with cluster.connect() as connection:
        connection.execute("BEGIN; UPDATE invoices SET id = id + 1; COMMIT")
        # This one spans the migration.
        connection.execute("BEGIN; UPDATE invoices SET id = id + 1")
        for path in filler_paths:
            path.unlink()
        assert wait_until(lambda: try_sum_lengths(cluster), 60) == 400 * 150000
        connection.execute("COMMIT")
    assert cluster.query("TABLE invoices") == [(3,)]
    cluster.wait_for_redundancy(timeout=60)
    cluster.assert_placements_match()


def fail_first_write(cluster, definition):
    cluster.query("CREATE TABLE notes (id int, body text); "
                  "SELECT create_distributed_table('notes', 'id', shard_count => 256)")
    cluster.query(definition)
    with pytest.raises(errors.DiskFull):
        cluster.query("INSERT INTO notes SELECT generate_series(1, 3000)")


def test_unwritten_shards_with_large_checks_are_readable_on_a_small_disk(start_on_small_volumes):
    cluster = start_on_small_volumes()
    fail_first_write(cluster, "ALTER TABLE notes ADD CHECK (body <> repeat('x', 200000))")
    assert cluster.query_value("SELECT count(*) FROM notes") == 0
    cluster.query("DELETE FROM notes")


def test_unwritten_shards_with_large_indexes_are_readable_on_a_small_disk(start_on_small_volumes):
    cluster = start_on_small_volumes()
    fail_first_write(cluster, "CREATE INDEX ON notes (id) WHERE body <> repeat('x', 400000)")
    assert cluster.query_value("SELECT count(*) FROM notes") == 0


@mark_open_bug("unwritten-shards-need-space", is_strict=True)
def test_a_mass_delete_passes_unwritten_shards_on_a_small_disk(start_on_small_volumes):
    cluster = start_on_small_volumes()
    cluster.query("CREATE TABLE notes (id int, body text); "
                  "SELECT create_distributed_table('notes', 'id', shard_count => 256)")
    cluster.query("INSERT INTO notes SELECT 1 FROM generate_series(1, 100000)")
    cluster.query("ALTER TABLE notes ADD CHECK (body <> repeat('x', 200000)) NOT VALID")
    try:
        cluster.query("DELETE FROM notes")
    except errors.DiskFull as error:
        expect_fixed(False, str(error))


@pytest.mark.parametrize("write", ["", "INSERT INTO drafts VALUES (1)"], ids=["plain", "staged"])
def test_empty_indexes_that_do_not_fit_on_written_shards_are_refused(start_on_small_volumes, write):
    cluster = start_on_small_volumes()
    cluster.query("CREATE TABLE notes (id int); "
                  "SELECT create_distributed_table('notes', 'id', shard_count => 200)")
    cluster.query("INSERT INTO notes SELECT generate_series(1, 5000)")
    wait_until(lambda: not cluster.query("SELECT FROM kintsugi.shards WHERE size_bytes = 0 "
                                         "AND shard_id <> 1"), 30)
    creation = ("CREATE TABLE drafts (id int); {} "
                "SELECT create_distributed_table('drafts', 'id', colocate_with => 'notes'); {}")
    with pytest.raises(errors.DiskFull, match="the schema change needs"):
        cluster.query(creation.format("CREATE INDEX ON drafts (id);" * 150, write))
    cluster.query(creation.format("CREATE INDEX ON drafts (id);" * 16, write))
    assert cluster.query_value("SELECT count(*) FROM notes") == 5000
    assert cluster.list_placement_faults() == []


def test_unapplied_root_pages_of_all_groups_count_together(start_on_small_volumes):
    cluster = start_on_small_volumes()
    for group in range(3):
        cluster.query(f"CREATE TABLE notes{group} (id int); SELECT create_distributed_table("
                      f"'notes{group}', 'id', shard_count => 64, colocate_with => 'none')")
        cluster.query(f"INSERT INTO notes{group} SELECT generate_series(1, 2000)")
    wait_until(lambda: not cluster.query("SELECT FROM kintsugi.shards WHERE size_bytes = 0 "
                                         "AND shard_id <> 1"), 30)
    with pytest.raises(errors.DiskFull, match="the schema change needs"):
        for index in range(36):
            cluster.query(f"CREATE TABLE drafts{index} (id int);"
                          + f"CREATE INDEX ON drafts{index} (id);" * 12
                          + f"SELECT create_distributed_table('drafts{index}', 'id', "
                          f"colocate_with => 'notes{index % 3}')")


def test_a_schema_that_does_not_fit_on_unwritten_shards_fails_their_first_write(
        start_on_small_volumes):
    cluster = start_on_small_volumes()
    cluster.query("CREATE TABLE invoices (id int); INSERT INTO invoices VALUES (1)")
    cluster.query("CREATE TABLE notes (id int, body text); "
                  "SELECT create_distributed_table('notes', 'id', shard_count => 300)")
    cluster.query("CREATE INDEX ON notes (body);" * 100)
    with pytest.raises(errors.DiskFull, match="min_free_disk_bytes"):
        cluster.query("INSERT INTO notes SELECT n, 'x' FROM generate_series(1, 3000) n")
    assert cluster.query("TABLE notes") == []
    assert cluster.query("UPDATE invoices SET id = 2 RETURNING id") == [(2,)]
    cluster.query("DROP TABLE notes")
    assert cluster.list_placement_faults() == []
