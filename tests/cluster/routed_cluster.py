"""A cluster whose nodes each have a host of a RoutedNetwork, and a wall clock of their own."""

import contextlib
import json
import os
import secrets
import struct
import subprocess
import threading
from pathlib import Path

import psycopg

from harness import BINARY, Cluster, run_command, wait_until
from routed_network import RoutedNetwork

NODE_PORT, SQL_PORT, METRICS_PORT = 7440, 5440, 9440


class RoutedCluster(Cluster):
    """Runs the nodes in the foreground, as a deployment does. Its set of nodes is fixed.

    Coordinators have racks too, but a rack's name selects only its workers, as in Cluster."""

    def __init__(self, network, racks=3, zones=0, **settings):
        super().__init__()
        self.network = network
        self._processes = {}
        self._manifest_lock = threading.Lock()
        self._clock_library = self.directory / "offset_clock.so"
        run_command("cc", "-O2", "-shared", "-fPIC", "-o", self._clock_library,
                    Path(__file__).with_name("offset_clock.c"))
        for subdirectory in ("config", "logs", "clocks"):
            (self.directory / subdirectory).mkdir()
        common_settings = {
            "cluster_secret": secrets.token_hex(), "admin_password": secrets.token_hex(),
            "coordinators": [f"{name}={network.get_address(name)}:{NODE_PORT}"
                             for name in network.names if name.startswith("coordinator")],
            "sql_thread_count": 2, "busy_poll_us": 0, "allow_plaintext": True, **settings}
        self._nodes, self._node_settings = {}, {}
        for name in network.names:
            self._define_node(name, racks, common_settings)
            if zones:
                zone = f"zone-{(int(name.split('-')[1]) - 1) % racks % zones + 1}"
                self._nodes[name]["zone"] = self._node_settings[name]["zone"] = zone

    def _define_node(self, name, rack_count, common_settings):
        role, number = name.split("-")
        rack = f"rack-{(int(number) - 1) % rack_count + 1}"
        client_address = self.network.get_client_address(name)
        settings = self._node_settings[name] = {
            "name": name, "rack": rack, "data_directory": str(self.directory / name),
            "listen_address": f"{self.network.get_address(name)}:{NODE_PORT}",
            "sql_listen_address": f"{client_address}:{SQL_PORT}",
            "metrics_listen_address": f"{client_address}:{METRICS_PORT}", **common_settings}
        url = (f"postgresql://kintsugi:{settings['admin_password']}@"
               f"{settings['sql_listen_address']}/kintsugi")
        self._nodes[name] = {
            "name": name, "role": role, "pid": 0, "data_directory": settings["data_directory"],
            "config_file": str(self.directory / "config" / f"{name}.toml"),
            "log_file": str(self.directory / "logs" / f"{name}.log"),
            "metrics_url": f"http://{settings['metrics_listen_address']}",
            **({"rack": rack} if role == "worker" else {"url": url})}
        (self.directory / "clocks" / name).write_bytes(struct.pack("q", 0))

    @property
    def nodes(self):
        return list(self._nodes.values())

    def is_running(self, name):
        return name in self._processes and self._processes[name].poll() is None

    def start_node(self, *names, fault=None, **settings):
        """Starts those of the nodes that are stopped, and does not wait until they serve."""
        for node in self.select_nodes(*names):
            if not self.is_running(node["name"]):
                self._node_settings[node["name"]].update(settings)
                self._start_process(node, fault)

    def _start_process(self, node, fault):
        name = node["name"]
        Path(node["config_file"]).write_text("".join(
            f"{key} = {json.dumps(value)}\n" for key, value in self._node_settings[name].items()))
        libraries = [*os.environ.get("LD_PRELOAD", "").split(), str(self._clock_library)]
        environment = {**os.environ, "LD_PRELOAD": " ".join(libraries),
                       "CLOCK_OFFSET_FILE": str(self.directory / "clocks" / name),
                       **({"KINTSUGI_FAULT": fault} if fault else {})}
        with open(node["log_file"], "a") as log, self.network.enter_host(name):
            self._processes[name] = subprocess.Popen(
                [BINARY, node["role"], "--config", node["config_file"]], env=environment,
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        with self._manifest_lock:
            node["pid"] = self._processes[name].pid
            (self.directory / "cluster.json").write_text(json.dumps({"nodes": self.nodes}))

    def _are_all_nodes_up(self):
        with contextlib.suppress(psycopg.OperationalError):
            return all(self.query_value("SELECT count(*) FROM kintsugi.nodes WHERE is_up",
                                        coordinator=name) == len(self._nodes)
                       for name in self.get_node_names("coordinator"))

    def start(self, **settings):
        is_new = not self._processes
        self.start_node(*self._nodes, **settings)
        if is_new:
            with self.network.enter_host("coordinator-1"):
                run_command(BINARY, "init", "--config", self._nodes["coordinator-1"]["config_file"])
        wait_until(self._are_all_nodes_up, 120)

    def stop(self):
        for role in ("coordinator", "worker"):
            self.terminate(*self.get_node_names(role))

    def destroy(self):
        for process in self._processes.values():
            process.kill()
            process.wait()
        super().destroy()

    def set_clock_offset(self, name, seconds):
        """Steps the node's wall clock to the true time plus seconds. This outlasts restarts."""
        with open(self.directory / "clocks" / name, "r+b") as offset_file:
            offset_file.write(struct.pack("q", round(seconds * 1e6)))


@contextlib.contextmanager
def run_routed_cluster(coordinators=3, workers=6, racks=3, **settings):
    """Yields a running RoutedCluster. Only this thread and what it starts can reach the nodes."""
    names = [f"{role}-{index + 1}" for role, count in
             (("coordinator", coordinators), ("worker", workers)) for index in range(count)]
    with RoutedNetwork(names) as network:
        cluster = RoutedCluster(network, racks, **settings)
        try:
            cluster.start()
            yield cluster
        finally:
            cluster.destroy()
