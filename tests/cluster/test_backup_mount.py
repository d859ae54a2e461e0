"""A coordinator that lacks the backup's mount must not replace the archive."""

import psycopg
import pytest

from harness import LONG_TIMEOUTS
from test_backup import create_notes, start_backup, wait_for_backup

# Each node resolves this path in its own working directory.
DIRECTORY = "/proc/self/cwd/backups"


def test_start_backup_is_refused_without_the_mount(start_cluster, tmp_path, monkeypatch):
    mounted = tmp_path / "mounted"
    mounted.mkdir()
    monkeypatch.chdir(mounted)
    cluster = start_cluster(workers=2, racks=2, **LONG_TIMEOUTS)
    create_notes(cluster)
    start_backup(cluster, DIRECTORY)

    def restart_in(working_directory):
        monkeypatch.chdir(working_directory)
        cluster.terminate("coordinator-3")
        cluster.start_node("coordinator-3")

    restart_in(tmp_path)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState,
                       match="coordinator-3 does not find"):
        cluster.query("SELECT kintsugi.start_backup(%s)", [DIRECTORY], "coordinator-3")
    assert not (tmp_path / "backups").exists()
    restart_in(mounted)
    wait_for_backup(cluster)
