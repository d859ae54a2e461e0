"""Makes single system calls of a node hang: see slow_calls.c."""

import os
import tomllib
from pathlib import Path
from unittest import mock

from harness import run_command


def get_listen_address(cluster, name):
    return tomllib.loads(Path(cluster.get_node(name)["config_file"]).read_text())["listen_address"]


def restart_with_slow_calls(cluster, name, initial_faults=(), **settings):
    """Returns the directory in which a file starts a fault of that node."""
    library, directory = cluster.directory / "slow_calls.so", cluster.directory / f"{name}.faults"
    if not library.exists():
        run_command("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c"))
    directory.mkdir()
    cluster.terminate(name)
    for fault in initial_faults:
        (directory / fault).touch()
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library), SLOW_CALLS_DIRECTORY=str(directory)):
        cluster.start_node(name, **settings)
    return directory
