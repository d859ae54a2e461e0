"""A test run leaves no process and no file, however it ends."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness import wait_until
from process_status import has_exited

OWNER_PROGRAM = """
import sys
from harness import Cluster
from run_directory import RunDirectory
directory = RunDirectory()
cluster = Cluster(coordinators=1, workers=1, racks=1)
cluster.start()
print(*[node["pid"] for node in cluster.nodes], flush=True)
sys.stdin.read()
directory.close()
"""


@pytest.mark.parametrize("is_killed", [False, True])
def test_cluster_and_its_files_end_with_their_owner(tmp_path, is_killed):
    environment = {**os.environ, "TMPDIR": str(tmp_path), "KINTSUGI_KEEP_DATA": ""}
    with subprocess.Popen([sys.executable, "-c", OWNER_PROGRAM], cwd=Path(__file__).parent,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment) as owner:
        pids = [int(word) for word in owner.stdout.readline().split()]
        assert len(pids) == 2 and not any(map(has_exited, pids))
        assert list(tmp_path.glob("*/*/cluster.json"))
        if is_killed:
            owner.kill()
    wait_until(lambda: all(map(has_exited, pids)), description="exit of the nodes")
    wait_until(lambda: not list(tmp_path.iterdir()), description="removal of the files")
