"""What operators and their standard tools do to a node: limits, volumes, passwords, vacuumdb."""

import contextlib
import re
import unicodedata
from pathlib import Path

import psycopg
import pytest

from harness import BINARY, POSTGRES_BINARIES, run_command, wait_until
from metadata_loss import try_query


def restart_with_limit(cluster, name, limit, *arguments):
    cluster.terminate(name)
    run_command("prlimit", limit, BINARY, "cluster", "start-node", "--dir", cluster.directory, name,
                *arguments)
    wait_until(lambda: cluster.get_metrics(name)["kintsugi_ready"])


def test_idle_clients_leave_descriptors_for_the_metadata_log(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1)
    restart_with_limit(cluster, "coordinator-1", "--nofile=256")
    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(cluster.connect())
        connection.execute("CREATE TABLE notes (body text); SELECT create_reference_table('notes')")
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            for _ in range(256):
                stack.enter_context(cluster.connect())
        for _ in range(20):  # Causes a compaction.
            connection.execute("INSERT INTO notes VALUES (repeat('x', 250000))")
        assert connection.execute("SHOW max_connections").fetchall() == [("64",)]


@pytest.mark.parametrize("setting, limit_mib, expected_mib",
                         [(0, 1024, 256), (2 << 30, 1024, 256), (2 << 30, 2048, 1024)])
def test_the_page_cache_fits_the_memory_limit(start_cluster, setting, limit_mib, expected_mib):
    cluster = start_cluster(coordinators=1, workers=1)
    restart_with_limit(cluster, "worker-1", f"--data={limit_mib << 20}",
                       f"--set=cache_size_bytes={setting}")
    log_file = Path(cluster.get_node("worker-1")["log_file"])
    wait_until(lambda: re.findall(r"cache_size_bytes=(\d+)", log_file.read_text())[-1]
               == str(expected_mib << 20), 10)


def test_a_coordinator_deletes_only_its_own_temporary_files(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1)
    directory = Path(cluster.get_node("coordinator-1")["data_directory"]) / "spill"
    (directory / "lost+found").mkdir()
    for name in ("lost+found/#12", "rows-0-1"):
        (directory / name).touch()
    cluster.restart("coordinator-1")
    wait_until(lambda: try_query(cluster, "SELECT 1"))
    assert (directory / "lost+found/#12").exists() and not (directory / "rows-0-1").exists()


def test_passwords_have_the_character_directions_of_unicode_3_2(module_cluster):
    def is_left_to_right(database, character):
        return database.bidirectional(character) == "L"

    old = unicodedata.ucd_3_2_0
    characters = [character for character in map(chr, [*range(0x2802), *range(0x28FF, 0x20000)])
                  if old.category(character) != "Cn"
                  and is_left_to_right(old, character) != is_left_to_right(unicodedata, character)]
    assert "\u2801" in characters
    module_cluster.query("CREATE ROLE clerk LOGIN")
    for character in characters:
        password = f"\u05d0{character}\u00a0\u05d1"
        module_cluster.query(f"ALTER ROLE clerk PASSWORD '{password}'")
        module_cluster.connect(user="clerk", password=password).close()


@pytest.mark.parametrize("option", ["--analyze", "--analyze-only", "--full", "--jobs=2",
                                    "--analyze-in-stages"])
def test_vacuumdb_accepts_all_tables(module_cluster, option):
    module_cluster.query("CREATE TABLE IF NOT EXISTS parcels (id int PRIMARY KEY)")
    run_command(POSTGRES_BINARIES / "vacuumdb", option, "--dbname", module_cluster.url)


def test_analyze_checks_the_columns_of_a_system_catalog(module_cluster):
    module_cluster.query("ANALYZE pg_class (relname)")
    with pytest.raises(psycopg.errors.UndefinedColumn):
        module_cluster.query("ANALYZE pg_class (colour)")


def test_a_table_may_be_declared_without_oids(module_cluster):
    for index, clause in enumerate(["WITH (oids=false)", "WITH (OIDS = 0)", "WITHOUT OIDS"]):
        module_cluster.query(f"CREATE TABLE plain_{index} (id int) {clause}")
    for clause in ("oids", "oids=true"):
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="OIDS"):
            module_cluster.query(f"CREATE TABLE with_oids (id int) WITH ({clause})")
