"""Runs the commands of tests/blackbox."""

import contextlib
import json
import subprocess
import sys

from harness import REPOSITORY, run_command


class Checker:
    def __init__(self, directory):
        self.directory = directory

    def _format_command(self, command, *arguments):
        return [sys.executable, "-m", "blackbox", command, str(self.directory), *arguments]

    def run(self, *arguments, **options):
        return run_command(*self._format_command(*arguments), cwd=REPOSITORY / "tests", **options)

    @contextlib.contextmanager
    def record_history(self, *arguments):
        with subprocess.Popen(self._format_command("record", *arguments),
                              cwd=REPOSITORY / "tests") as recorder:
            try:
                yield
            finally:
                (self.directory / "stop").touch()
        assert recorder.returncode == 0

    def build_report(self, *arguments):
        result = self.run("check", *arguments, check=False)
        assert result.stdout, result.stderr
        return json.loads(result.stdout)
