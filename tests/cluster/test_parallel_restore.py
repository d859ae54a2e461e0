"""pg_restore --jobs of a dump with INSERT statements."""

from background_session import open_sessions
from harness import POSTGRES_BINARIES, run_command


def create_tables(cluster, table_count):
    names = [f"items_{index}" for index in range(table_count)]
    for name in names:
        cluster.query(f"CREATE TABLE {name} (id int PRIMARY KEY); "
                      f"SELECT create_distributed_table('{name}', 'id')")
    return names


def test_colocated_tables_load_in_parallel(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    names = create_tables(cluster, 6)
    for name in names:
        cluster.query(f"INSERT INTO {name} SELECT generate_series(1, 3000)")
    run_command(POSTGRES_BINARIES / "pg_dump", "--format=custom", "--rows-per-insert=1000",
                "--file", tmp_path / "dump", cluster.url)
    cluster.query(f"DROP TABLE {', '.join(names)}")
    run_command(POSTGRES_BINARIES / "pg_restore", "--exit-on-error", "--jobs=4",
                "--dbname", cluster.url, tmp_path / "dump")
    for name in names:
        assert cluster.query_value(f"SELECT count(*) FROM {name}") == 3000


def test_an_idle_load_lets_another_pass_and_still_commits(start_cluster):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    names = create_tables(cluster, 2)
    with open_sessions(cluster, 2) as sessions:
        for key, (session, name) in enumerate(zip(sessions, names)):
            assert session.execute(f"BEGIN; TRUNCATE {name}; INSERT INTO {name} VALUES ({key})",
                                   timeout=60) == "INSERT 0 1"
        assert [session.execute("COMMIT") for session in sessions] == ["COMMIT"] * 2
    assert cluster.query("SELECT * FROM items_0 UNION ALL SELECT * FROM items_1 "
                         "ORDER BY 1") == [(0,), (1,)]
