"""Nodes follow the time zone files that their machine has now."""

import os
import resource
import shutil
from pathlib import Path

import pytest
from psycopg import errors

from harness import wait_until
from sql_outcomes import get_outcome


@pytest.fixture
def install_zone(tmp_path, monkeypatch):
    """install_zone(source) replaces the rules of Europe/Berlin, as a package upgrade does."""
    def install(source):
        shutil.copy(f"/usr/share/zoneinfo/{source}", tmp_path / "new")
        os.replace(tmp_path / "new", tmp_path / "Europe" / "Berlin")

    (tmp_path / "Europe").mkdir()
    install("Europe/Berlin")
    monkeypatch.setenv("TZDIR", str(tmp_path))
    return install


def test_running_nodes_follow_an_update_of_a_zone(install_zone, start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    with cluster.connect(options="-c TimeZone=Europe/Berlin") as connection:
        def get_local_hours():
            return connection.execute(
                "SELECT extract(hour FROM at AT TIME ZONE 'Europe/Berlin')::int FROM scans UNION "
                "SELECT extract(hour FROM max(at))::int FROM scans").fetchall()

        connection.execute("CREATE TABLE scans (id int, at timestamptz)")
        connection.execute("SELECT create_distributed_table('scans', 'id', shard_count => 4)")
        connection.execute("INSERT INTO scans SELECT generate_series(1, 20), '2026-01-01 12:00Z'")
        assert get_local_hours() == [(13,)]
        install_zone("Asia/Tokyo")
        connection.execute("SELECT pg_sleep(0.01)")
        assert get_local_hours() == [(21,)]
        result = connection.pgconn.exec_(b"SELECT max(at) FROM scans")
        assert result.get_value(0, 0) == b"2026-01-01 21:00:00+09"


def test_unique_index_is_rebuilt_with_the_new_rules(install_zone, start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    log_file = Path(cluster.get_node("coordinator-1")["log_file"])
    with cluster.connect() as connection:
        def is_duplicate(table, time_text):
            try:
                with connection.transaction(force_rollback=True):
                    connection.execute(f"INSERT INTO {table} VALUES ('{time_text}')")
                return False
            except (errors.SerializationFailure, errors.ObjectNotInPrerequisiteState):
                return None
            except errors.UniqueViolation:
                return True

        for table, times in (("conflicting", "('2026-01-01 22:30Z'), ('2026-01-02 12:00Z')"),
                             ("reports", "('2026-01-01 22:30Z')")):
            connection.execute(f"""
                CREATE TABLE {table} (at timestamptz); INSERT INTO {table} VALUES {times};
                CREATE VIEW {table}_view AS SELECT at FROM {table}""")
            connection.execute(
                f"CREATE UNIQUE INDEX ON {table} (((at AT TIME ZONE 'Europe/Berlin')::date))")
        definitions = ("SELECT indexdef FROM pg_indexes UNION SELECT definition FROM pg_views "
                       "ORDER BY 1")
        old_definitions = connection.execute(definitions).fetchall()
        assert is_duplicate("reports", "2026-01-01 12:00Z")
        install_zone("Europe/Helsinki")
        wait_until(lambda: is_duplicate("reports", "2026-01-01 12:00Z") is False)
        assert is_duplicate("reports", "2026-01-02 12:00Z")
        wait_until(lambda: "keep their former rules" in log_file.read_text())
        assert connection.execute(definitions).fetchall() == old_definitions
    cluster.assert_placements_match()


def test_unique_index_with_duplicates_under_new_rules_admits_no_more(install_zone, start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    log_file = Path(cluster.get_node("coordinator-1")["log_file"])
    create_index = ("CREATE UNIQUE INDEX daily ON reports "
                    "(((at AT TIME ZONE 'Europe/Berlin')::date))")
    insert = "INSERT INTO reports VALUES (%s)"
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE reports (at timestamptz, note text); {create_index}")
        for time_text in ("2026-01-01 22:30Z", "2026-01-02 12:00Z", "2026-02-01 22:30Z"):
            connection.execute(insert, [time_text], prepare=True)
        install_zone("Europe/Helsinki")
        connection.execute("SELECT pg_sleep(0.01)")
        with pytest.raises(errors.ObjectNotInPrerequisiteState):
            connection.execute(insert, ["2026-02-02 12:00Z"], prepare=True)
        wait_until(lambda: "keep their former rules" in log_file.read_text())
        with pytest.raises(errors.ObjectNotInPrerequisiteState):
            connection.execute("UPDATE reports SET at = '2026-02-02 9:00Z' WHERE at < '2026-01-02'")
        with pytest.raises(errors.ObjectNotInPrerequisiteState), \
                connection.cursor().copy("COPY reports (at) FROM STDIN") as copy:
            copy.write_row(["2026-02-02 12:00Z"])
        connection.execute("UPDATE reports SET note = 'checked'")
        connection.execute("DELETE FROM reports WHERE at = '2026-01-02 12:00Z'")
        wait_until(lambda: get_outcome(connection, insert % "'2026-02-02 12:00Z'")[0] == b"23505")
        connection.execute(insert, ["2026-02-01 12:00Z"], prepare=True)


def test_checks_and_reads_follow_new_rules_that_old_rows_violate(install_zone, start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    day = "(at AT TIME ZONE 'Europe/Berlin')::date"
    rows = "VALUES ('2026-01-01 22:30Z'), ('2026-01-02 12:00Z')"
    cluster.query(f"""
        CREATE TABLE reports (at timestamptz); CREATE UNIQUE INDEX ON reports (({day}));
        CREATE TABLE visits (at timestamptz CHECK ({day} < '2026-01-02'))""")
    cluster.query(f"INSERT INTO reports {rows}; INSERT INTO visits SELECT min(at) FROM reports")
    install_zone("Europe/Helsinki")
    cluster.query("SELECT pg_sleep(0.01)")
    assert cluster.query_value(f"SELECT count(*) FROM reports WHERE {day} = '2026-01-02'") == 2
    with pytest.raises(errors.CheckViolation):
        cluster.query("INSERT INTO visits TABLE visits")


def test_shortage_of_descriptors_fails_only_the_lookups_during_it(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    pid = cluster.get_node("coordinator-1")["pid"]
    with cluster.connect() as connection:
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        try:
            with pytest.raises(errors.IoError):
                connection.execute("SET TIME ZONE 'Asia/Tokyo'")
            connection.execute("SET TIME ZONE 'UTC+3'")
        finally:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
