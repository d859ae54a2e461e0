"""A node process outside `kintsugi cluster`, for duplicates, replacements and wrong settings."""

import json
import subprocess
import tempfile
import tomllib
import urllib.request
from pathlib import Path

import psycopg

from harness import BINARY, CRASH_PATTERN, PortBlock, wait_until


def read_settings(cluster, name):
    return tomllib.loads(Path(cluster.get_node(name)["config_file"]).read_text())


class SpareNode:
    """A context manager that runs a process with the settings of the cluster's node `name`.

    With is_new_machine, it has new ports and an empty data directory."""

    def __init__(self, cluster, name, is_new_machine=False, **changed_settings):
        self._role = cluster.get_node(name)["role"]
        self._directory = Path(tempfile.mkdtemp(dir=cluster.directory))
        self._ports = PortBlock()
        self.settings = read_settings(cluster, name)
        if is_new_machine:
            address, sql_address, metrics_address = (
                f"127.0.0.1:{self._ports.base_port + offset}" for offset in range(3))
            self.settings.update(data_directory=str(self._directory / "data"),
                                 listen_address=address, metrics_listen_address=metrics_address)
            if self._role == "coordinator":
                self.settings.update(sql_listen_address=sql_address, coordinators=[
                    f"{name}={address}" if entry.startswith(f"{name}=") else entry
                    for entry in self.settings["coordinators"]])
        self.settings.update(changed_settings)
        self.process = None

    def __enter__(self):
        config_file = self._directory / "node.toml"
        config_file.write_text("".join(f"{key} = {json.dumps(value)}\n"
                                       for key, value in self.settings.items()))
        with (self._directory / "node.log").open("a") as log:
            self.process = subprocess.Popen([BINARY, self._role, "--config", config_file],
                                            stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        self._ports.release()
        print(self.read_log()[-5000:])
        assert not CRASH_PATTERN.search(self.read_log())

    def read_log(self):
        return (self._directory / "node.log").read_text(errors="replace")

    def wait_for_log(self, text):
        wait_until(lambda: text in self.read_log(), 30, f"the log line {text!r}")

    def is_ready(self):
        url = f"http://{self.settings['metrics_listen_address']}/metrics"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, timeout=10) as response:
            return "kintsugi_ready 1" in response.read().decode().splitlines()

    def connect(self):
        return psycopg.connect(
            f"postgresql://kintsugi:{self.settings['admin_password']}@"
            f"{self.settings['sql_listen_address']}/kintsugi", autocommit=True, connect_timeout=10)
