"""All nodes use the time zone rules that the primary has copied from its machine."""

import contextlib
import os
import resource
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from psycopg import errors

from background_session import open_sessions
from harness import LONG_TIMEOUTS, wait_until
from open_bugs import expect_fixed, mark_open_bug
from sql_outcomes import get_outcome

BERLIN_HOUR = "SELECT extract(hour FROM '2026-01-01 12:00Z' AT TIME ZONE 'Europe/Berlin')"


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


def wait_for_berlin_hour(cluster, hour):
    """Waits until that is the local hour at noon UTC in winter."""
    wait_until(lambda: cluster.query_value(BERLIN_HOUR) == hour)


def test_nodes_with_different_files_give_one_answer(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(workers=2, racks=2)
    cluster.query("CREATE TABLE scans (id int, at timestamptz, zone text)")
    cluster.query("SELECT create_distributed_table('scans', 'id', shard_count => 4)")
    cluster.query("INSERT INTO scans SELECT generate_series(1, 20), '2026-01-01 12:00Z', 'Japan'")
    (tmp_path / "Europe").mkdir()
    shutil.copy("/usr/share/zoneinfo/Asia/Tokyo", tmp_path / "Europe" / "Berlin")
    (tmp_path / "tzdata.zi").write_text("# version 2001a\n")
    monkeypatch.setenv("TZDIR", str(tmp_path))
    # In the end, the primary has the older files too.
    for names in (["worker-2", "coordinator-2"], ["coordinator-1", "coordinator-3"]):
        cluster.kill(*names)
        cluster.start()
        wait_until(lambda: cluster.query_value(
            "SELECT count(DISTINCT node_name) FROM kintsugi.placements "
            "WHERE is_leader AND shard_id > 1") == 2)
        for index in range(3):
            with cluster.connect(index, options="-c TimeZone=Europe/Berlin") as connection:
                for local_time, hour in [("at AT TIME ZONE 'Europe/Berlin'", 13), ("at", 13),
                                         ("at AT TIME ZONE zone", 21)]:
                    assert connection.execute(f"SELECT DISTINCT extract(hour FROM {local_time}) "
                                              "FROM scans").fetchall() == [(hour,)]


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_zone_file_that_is_changed_back_is_adopted(install_zone, start_cluster, is_stopped):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, **LONG_TIMEOUTS)
    log_file = Path(cluster.get_node("coordinator-1")["log_file"])
    wait_until(lambda: "adopting" in log_file.read_text())
    install_zone("Asia/Tokyo")
    wait_for_berlin_hour(cluster, 21)
    if is_stopped:
        cluster.terminate("coordinator-1")
    install_zone("Europe/Berlin")
    cluster.start()
    wait_for_berlin_hour(cluster, 13)


def test_another_primary_adopts_former_files_only_if_they_are_written_again(
        install_zone, start_cluster, tmp_path_factory, monkeypatch):
    cluster = start_cluster(workers=1, racks=1)
    names = cluster.get_node_names("coordinator")

    def list_suppliers():
        return [name for name in names
                for line in Path(cluster.get_node(name)["log_file"]).read_text().splitlines()
                if "adopting" in line]

    def try_get_hour(index):
        with contextlib.suppress(errors.OperationalError):
            return cluster.query_value(BERLIN_HOUR, coordinator=index)

    first_names = wait_until(list_suppliers)
    install_zone("Asia/Tokyo")
    wait_for_berlin_hour(cluster, 21)
    supplier_name = (Counter(list_suppliers()) - Counter(first_names)).popitem()[0]
    other_directory = tmp_path_factory.mktemp("other_zones")
    (other_directory / "Europe").mkdir()
    other_file = Path(shutil.copy("/usr/share/zoneinfo/Europe/Berlin", other_directory / "Europe"))
    monkeypatch.setenv("TZDIR", str(other_directory))
    other_indexes = [index for index, name in enumerate(names) if name != supplier_name]
    for index in other_indexes:
        cluster.restart(names[index])
        wait_until(lambda: try_get_hour(index))
    cluster.kill(supplier_name)
    wait_until(lambda: any(cluster.get_metrics(names[index])["kintsugi_is_primary"]
                           for index in other_indexes))
    time.sleep(4)  # A new primary checks its files at once, and activates them after 2 s.
    assert wait_until(lambda: try_get_hour(other_indexes[0])) == 21
    wait_until(lambda: other_file.touch() or try_get_hour(other_indexes[0]) == 13)


def test_a_statement_keeps_its_rules_through_an_update(install_zone, start_cluster):
    cluster = start_cluster(coordinators=1, workers=1)
    constant = "SELECT extract(hour FROM '2026-01-01 12:00 Europe/Berlin'::timestamptz)"
    assert cluster.query_value(constant) == 11
    with cluster.connect() as connection:
        rows = connection.cursor().stream(
            "SELECT extract(hour FROM to_timestamp(i % 2) AT TIME ZONE 'Europe/Berlin'), "
            "repeat('x', 10000) FROM generate_series(1, 5000) i")
        assert next(rows)[0] == 1
        install_zone("Asia/Tokyo")
        wait_for_berlin_hour(cluster, 21)
        assert {hour for hour, _ in rows} == {1}
    assert cluster.query_value(constant) == 3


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
        assert wait_until(lambda: (hours := get_local_hours()) != [(13,)] and hours) == [(21,)]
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


def test_writes_wait_for_the_rebuild_of_a_unique_index(install_zone, start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, request_timeout_ms=120_000,
                            **LONG_TIMEOUTS)
    cluster.query("CREATE TABLE reports (at timestamptz)")
    cluster.query("INSERT INTO reports VALUES ('2026-01-01 22:30Z')")
    cluster.query("CREATE UNIQUE INDEX ON reports (((at AT TIME ZONE 'Europe/Berlin')::date))")

    def copy_row():
        with cluster.connect() as connection, \
                connection.cursor().copy("COPY reports FROM STDIN") as copy:
            copy.write_row(["2026-02-01 12:00Z"])

    with open_sessions(cluster, 4) as (holder, *writers), ThreadPoolExecutor(1) as pool:
        holder.execute("BEGIN; LOCK reports IN ROW EXCLUSIVE MODE")
        holder.start_statement("SELECT pg_sleep(600)")
        install_zone("Europe/Helsinki")
        wait_for_berlin_hour(cluster, 14)
        copy = pool.submit(copy_row)
        results = [writer.start_statement(sql) for writer, sql in zip(writers, [
            "INSERT INTO reports VALUES ('2026-01-01 12:00Z')",
            "BEGIN; INSERT INTO reports VALUES ('2026-01-02 12:00Z')",
            "SET statement_timeout = 200; INSERT INTO reports VALUES (now())"])]
        assert results.pop().result(20) == "57014"
        holder.connection.cancel()
        holder.execute("ROLLBACK")
        assert [result.result(120) for result in results] == ["INSERT 0 1", "23505"]
        copy.result(120)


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
        wait_for_berlin_hour(cluster, 14)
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


@mark_open_bug("stale-unique-index-refuses-writes", is_strict=True)
def test_duplicates_under_new_rules_stop_no_other_insert(install_zone, start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, **LONG_TIMEOUTS)
    cluster.query("CREATE TABLE reports (at timestamptz)")
    cluster.query("INSERT INTO reports VALUES ('2026-01-01 22:30Z'), ('2026-01-02 12:00Z')")
    cluster.query("CREATE UNIQUE INDEX ON reports (((at AT TIME ZONE 'Europe/Berlin')::date))")
    install_zone("Europe/Helsinki")
    wait_for_berlin_hour(cluster, 14)
    with cluster.connect() as connection:
        _, message = get_outcome(connection, "INSERT INTO reports VALUES ('2026-03-01 12:00Z')")
    expect_fixed(not message, message)


def test_checks_and_reads_follow_new_rules_that_old_rows_violate(install_zone, start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    day = "(at AT TIME ZONE 'Europe/Berlin')::date"
    rows = "VALUES ('2026-01-01 22:30Z'), ('2026-01-02 12:00Z')"
    cluster.query(f"""
        CREATE TABLE reports (at timestamptz); CREATE UNIQUE INDEX ON reports (({day}));
        CREATE TABLE visits (at timestamptz CHECK ({day} < '2026-01-02'))""")
    cluster.query(f"INSERT INTO reports {rows}; INSERT INTO visits SELECT min(at) FROM reports")
    install_zone("Europe/Helsinki")
    wait_for_berlin_hour(cluster, 14)
    assert cluster.query_value(f"SELECT count(*) FROM reports WHERE {day} = '2026-01-02'") == 2
    with pytest.raises(errors.CheckViolation):
        cluster.query("INSERT INTO visits TABLE visits")


def test_shortage_of_descriptors_fails_no_lookup(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    pid = cluster.get_node("coordinator-1")["pid"]
    with cluster.connect() as connection:
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        try:
            connection.execute("SET TIME ZONE 'Asia/Tokyo'")
            connection.execute("SET TIME ZONE 'UTC+3'")
        finally:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


def test_truncated_zone_file_is_not_adopted(install_zone, start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1, racks=1, **LONG_TIMEOUTS)
    log_file = Path(cluster.get_node("coordinator-1")["log_file"])
    wait_until(lambda: "adopting" in log_file.read_text())
    os.truncate(tmp_path / "Europe" / "Berlin", 1000)
    shutil.copy("/usr/share/zoneinfo/Europe/Riga", tmp_path / "Europe")
    with cluster.connect() as connection:
        wait_until(lambda: get_outcome(
            connection, "SELECT now() AT TIME ZONE 'Europe/Riga'")[0] != b"22023")
    wait_for_berlin_hour(cluster, 13)


def test_zone_that_was_adopted_truncated_is_replaced(install_zone, start_cluster, tmp_path):
    os.truncate(tmp_path / "Europe" / "Berlin", 1000)
    (tmp_path / "tzdata.zi").write_text("# version 2002a\n")
    cluster = start_cluster(coordinators=1, workers=1, racks=1, **LONG_TIMEOUTS)
    log_file = Path(cluster.get_node("coordinator-1")["log_file"])
    wait_until(lambda: "adopting" in log_file.read_text())
    (tmp_path / "tzdata.zi").write_text("# version 2001a\n")
    install_zone("Europe/Berlin")
    with cluster.connect() as connection:
        wait_until(lambda: get_outcome(
            connection, "SELECT now() AT TIME ZONE 'Europe/Berlin'")[0] != b"22023")
    wait_for_berlin_hour(cluster, 13)
