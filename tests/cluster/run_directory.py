"""A temporary directory that ends with its owner, together with every process that uses it.

Nodes detach from the test that starts them, so they would outlive a pytest that is killed. The
owner therefore starts this file as a watchdog, which cleans up when its standard input closes.
As a pytest plugin, it gives each pytest process such a directory.
"""

import atexit
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path


class RunDirectory:
    """Becomes TMPDIR of this process and its descendants. KINTSUGI_KEEP_DATA keeps the files."""

    def __init__(self):
        self.path = Path(tempfile.mkdtemp(prefix="kintsugi-"))
        self.path.chmod(0o1777)  # PostgreSQL runs as another user.
        self._watchdog = subprocess.Popen(
            [sys.executable, __file__, self.path], stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL, start_new_session=True)
        os.environ["TMPDIR"] = tempfile.tempdir = str(self.path)

    def close(self):
        self._watchdog.communicate()


def pytest_configure():
    atexit.register(RunDirectory().close)  # It runs after the exit handlers of pytest.


def list_user_pids(directory):
    """Returns the processes that were started with a TMPDIR in or below directory."""
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            for variable in (path / "environ").read_bytes().split(b"\0"):
                if (variable + b"/").startswith(b"TMPDIR=" + bytes(directory) + b"/"):
                    pids.append(int(path.name))
    return pids


def clean_up(directory):
    while pids := list_user_pids(directory):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(0.05)
    if not os.environ.get("KINTSUGI_KEEP_DATA"):
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    sys.stdin.read()
    clean_up(Path(sys.argv[1]))
