"""An index's expressions have the same value on every machine, and after an update of tzdata."""

import shutil

import psycopg
import pytest

from harness import wait_until

LOCAL_TIME = "(at AT TIME ZONE 'Europe/Berlin')"


def test_an_index_on_a_local_time_survives_an_update_of_the_zone(
        start_cluster, tmp_path, monkeypatch):
    zone_file = tmp_path / "Europe" / "Berlin"
    zone_file.parent.mkdir()
    shutil.copy("/usr/share/zoneinfo/Europe/Berlin", zone_file)
    monkeypatch.setenv("TZDIR", str(tmp_path))
    cluster = start_cluster(coordinators=1, workers=2, log_retention_bytes=16 << 10)
    cluster.query("CREATE TABLE scans (id int PRIMARY KEY, at timestamptz, divisor int)")
    cluster.query(f"CREATE INDEX ON scans ({LOCAL_TIME})")
    cluster.query("INSERT INTO scans SELECT i, '2026-01-01Z'::timestamptz + i * interval '1 hour',"
                  " i FROM generate_series(0, 23) i")
    query = f"SELECT id FROM scans WHERE {LOCAL_TIME} = '2026-01-01 12:00'"
    # A scan of the table would divide by zero.
    assert cluster.query(query.replace("WHERE", "WHERE 100 / divisor > 0 AND")) == [(11,)]

    # A replay of the log would compute the index again, under the new rules.
    def fill_logs_until_checkpoint():
        cluster.query("INSERT INTO padding VALUES (%s)", ["marker" * 30000])
        return sum(b"marker" in path.read_bytes()
                   for path in cluster.directory.glob("worker-*/shards/*.db")) == 2

    cluster.query("CREATE TABLE padding (content text)")
    wait_until(fill_logs_until_checkpoint)
    cluster.kill(*cluster.get_node_names())
    shutil.copy("/usr/share/zoneinfo/Asia/Tokyo", zone_file)
    cluster.start()
    assert wait_until(lambda: (rows := cluster.query(query)) != [(11,)] and [rows]) == [[(3,)]]
    assert len(cluster.query("UPDATE scans SET at = at + interval '1 hour' RETURNING id")) == 24
    assert cluster.query(query) == [(2,)]
    assert len(cluster.query("DELETE FROM scans WHERE id < 9 RETURNING id")) == 9
    cluster.wait_for_redundancy()
    cluster.assert_placements_match()


@pytest.mark.parametrize("definition", [
    "(sin(x))", "((x ^ 1.5))", "(x) WHERE ln(x) > 1", "((at AT TIME ZONE zone_name))"])
def test_an_index_whose_values_could_differ_between_machines_is_refused(module_cluster, definition):
    module_cluster.query("CREATE TABLE IF NOT EXISTS f (x float8, at timestamptz, zone_name text)")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="in an index"):
        module_cluster.query(f"CREATE INDEX ON f {definition}")
    module_cluster.query("CREATE INDEX ON f (sqrt(x), ln(x::numeric), (at AT TIME ZONE 'UTC'))")
