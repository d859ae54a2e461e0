"""Gives single processes a wrong wall clock."""

import os
from pathlib import Path
from unittest import mock

from harness import run_command


def restart_with_fast_clock(cluster, name, library_directory):
    """Restarts the node or rack an hour ahead."""
    library = library_directory / f"fast_clock_{name}.so"
    run_command("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("fast_clock.c"))
    cluster.terminate(name)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library)):
        cluster.start_node(name)
