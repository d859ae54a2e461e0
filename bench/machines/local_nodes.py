"""The coordinators, workers and memory ballast of this machine. They outlive the script."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "cluster"))
import process_status as process_status  # noqa: E402

EXIT_POLL_SECONDS = 0.05


@dataclass
class LocalNode:
    directory: Path

    @property
    def name(self) -> str:
        return self.directory.name

    @property
    def role(self) -> str:
        return self.name.split("-")[0]

    @property
    def config_file(self) -> Path:
        return self.directory / "config.toml"

    def get_pid(self) -> int | None:
        """Returns None if the node is not running."""
        with contextlib.suppress(OSError):
            pid = int((self.directory / "pid").read_text())
            if Path(f"/proc/{pid}/cwd").readlink() == self.directory:
                return pid
        return None

    def start_process(self, command: list[str], settings: dict[str, object]) -> None:
        """Runs `command` in the node's directory, unless the node is running."""
        if self.get_pid() is not None:
            return
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.config_file.write_text(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
        with (self.directory / "log").open("a") as log:
            process = subprocess.Popen(command, cwd=self.directory, stdin=subprocess.DEVNULL,
                                       stdout=log, stderr=log, start_new_session=True)
        (self.directory / "pid").write_text(str(process.pid))


def find_nodes(directory: Path, names: list[str] | None = None) -> list[LocalNode]:
    """Returns the nodes whose name or rack is in `names`, or all nodes."""
    nodes = [LocalNode(path.parent) for path in directory.glob("*/config.toml")]
    return [node for node in nodes if names is None or node.name in names
            or tomllib.loads(node.config_file.read_text()).get("rack") in names]


def signal_nodes(nodes: list[LocalNode], signal_number: int) -> list[int]:
    """Returns the pids of the nodes that were running."""
    pids = [pid for node in nodes if (pid := node.get_pid()) is not None]
    for pid in pids:
        os.kill(pid, signal_number)
    return pids


def stop_nodes(nodes: list[LocalNode], signal_number: int) -> None:
    for pid in signal_nodes(nodes, signal_number):
        while not process_status.has_exited(pid):
            time.sleep(EXIT_POLL_SECONDS)


def erase_nodes(nodes: list[LocalNode]) -> None:
    stop_nodes(nodes, signal.SIGKILL)
    for node in nodes:
        shutil.rmtree(node.directory)
