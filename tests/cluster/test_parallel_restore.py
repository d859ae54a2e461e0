"""pg_restore --jobs of a dump with INSERT statements."""

from harness import POSTGRES_BINARIES, run_command
from open_bugs import expect_fixed, mark_open_bug


@mark_open_bug("parallel-restore-deadlocks")
def test_colocated_tables_load_in_parallel(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    names = [f"items_{index}" for index in range(6)]
    for name in names:
        cluster.query(f"CREATE TABLE {name} (id int PRIMARY KEY); "
                      f"SELECT create_distributed_table('{name}', 'id')")
        cluster.query(f"INSERT INTO {name} SELECT generate_series(1, 3000)")
    run_command(POSTGRES_BINARIES / "pg_dump", "--format=custom", "--rows-per-insert=1000",
                "--file", tmp_path / "dump", cluster.url)
    cluster.query(f"DROP TABLE {', '.join(names)}")
    result = run_command(POSTGRES_BINARIES / "pg_restore", "--exit-on-error", "--jobs=4",
                         "--dbname", cluster.url, tmp_path / "dump", check=False)
    expect_fixed("deadlock detected" not in result.stderr, "the restore deadlocked")
    assert result.returncode == 0, result.stderr[:500]
