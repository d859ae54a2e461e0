"""The snapshot of a dump or a DEFERRABLE report outlasts restarts and moves of its placements."""

import subprocess

import pytest
from psycopg import errors

from dump_tools import normalize_dump, run_pg_dump
from harness import wait_until
from test_shard_files import ROW_COUNT, SUM_QUERY, create_shard, get_shard_path, list_active_nodes

BEGIN_READ_ONLY = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"


class ExportedCluster:
    """Two workers with the table `items`, whose rows `change_rows()` increments."""

    def __init__(self, start_cluster):
        self.cluster = start_cluster(coordinators=3, workers=2, racks=2, failure_timeout_ms=10000,
                                     shutdown_timeout_ms=60000, balance_leaders=False)
        self.shard_id, *self.names = create_shard(self.cluster)
        self.cluster.query("CREATE TABLE notes (id int PRIMARY KEY); "
                           "SELECT create_reference_table('notes')")
        self.change_count = 0

    def change_rows(self):
        """Returns once every placement's file has the change, and so lacks the old rows."""
        self.change_count += 1
        marker = f"change-{self.change_count:03}"
        self.cluster.query("UPDATE items SET amount = amount + 1, content = repeat(%s, 80)",
                           [marker])
        self.cluster.query("INSERT INTO notes VALUES (%s)", [self.change_count])
        for name in list_active_nodes(self.cluster, self.shard_id):
            path = get_shard_path(self.cluster, name, self.shard_id)
            wait_until(lambda: path.exists() and marker.encode() in path.read_bytes(), timeout=60,
                       description="a checkpoint")

    def restart_workers(self):
        for name in self.names:
            self.cluster.terminate(name)
            self.cluster.query("UPDATE items SET amount = amount WHERE id = 1")
            self.cluster.start_node(name)
            self.cluster.wait_for_redundancy()

    def replace_workers(self):
        new_names = [self.cluster.add_worker(rack) for rack in ["rack-1", "rack-2"]]
        wait_until(lambda: self.cluster.query_value(
            "SELECT count(*) FROM kintsugi.nodes WHERE is_up") == 7)
        # The follower is moved. A leader's drain would wait for the snapshot, so it is rebuilt.
        leader, follower = list_active_nodes(self.cluster, self.shard_id)
        self.cluster.query("SELECT kintsugi.drain_worker(%s, wait => false)", [follower])
        wait_until(lambda: follower not in list_active_nodes(self.cluster, self.shard_id),
                   timeout=60, description="a move")
        for name in [follower, leader]:
            self.cluster.terminate(name)
            self.cluster.wait_for_redundancy(name)
            self.names.remove(name)
        self.names += new_names


@pytest.mark.parametrize("maintain", [ExportedCluster.restart_workers,
                                      ExportedCluster.replace_workers])
def test_only_a_deferrable_snapshot_outlasts_its_placements(start_cluster, maintain):
    exported = ExportedCluster(start_cluster)
    with exported.cluster.connect() as report, exported.cluster.connect() as other_reader:
        report.execute(BEGIN_READ_ONLY + " DEFERRABLE")
        other_reader.execute(BEGIN_READ_ONLY)
        for connection in [report, other_reader]:
            assert connection.execute(SUM_QUERY).fetchone() == (ROW_COUNT,)
        exported.change_rows()
        maintain(exported)
        exported.change_rows()
        assert report.execute(SUM_QUERY).fetchone() == (ROW_COUNT,)
        assert report.execute("SELECT count(*) FROM notes").fetchone() == (0,)
        with pytest.raises(errors.SerializationFailure, match="snapshot is not available"):
            other_reader.execute(SUM_QUERY)
    assert exported.cluster.query_value(SUM_QUERY) == 3 * ROW_COUNT
    exported.cluster.assert_placements_match()
    assert exported.cluster.list_placement_faults() == []
    for name in exported.names:
        wait_until(lambda: exported.cluster.get_metrics(name)["kintsugi_worker_snapshots"] == 0,
                   timeout=30, description="the release of the snapshots")


def test_pg_dump_outlasts_a_rolling_restart_and_moves(start_cluster):
    exported = ExportedCluster(start_cluster)
    cluster = exported.cluster
    # This table is dumped first. It fills the pipe, and the buffers behind it.
    create_shard(cluster, "earlier_items", row_count=8 * ROW_COUNT)
    expected_dump = normalize_dump(run_pg_dump(cluster.url))
    with subprocess.Popen(["pg_dump", cluster.url], stdout=subprocess.PIPE, text=True) as dump:
        lines = []
        while not lines or not lines[-1].startswith("COPY "):
            lines.append(dump.stdout.readline())
            assert lines[-1]
        exported.change_rows()
        cluster.query("UPDATE earlier_items SET amount = 2 WHERE id % 100 = 0")
        exported.restart_workers()
        exported.replace_workers()
        exported.change_rows()
        exported.restart_workers()
        lines += dump.stdout.readlines()
    assert dump.returncode == 0
    assert normalize_dump("".join(lines)) == expected_dump
    assert cluster.query_value(SUM_QUERY) == 3 * ROW_COUNT
