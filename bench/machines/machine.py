"""One machine's view of a run."""

import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from barrier import Barrier

# Offsets from --port. Coordinators and workers add their index.
NETWORK_PROBE_PORT_OFFSET = 1
SQL_PORT_OFFSET = 10
COORDINATOR_PORT_OFFSET = 20
WORKER_PORT_OFFSET = 30
METRICS_PORT_OFFSET = 150  # From the node's own port.
POLL_SECONDS = 0.5

Report = dict[str, Any]


@dataclass
class Machine:
    host: str
    client_hosts: list[str]
    coordinator_hosts: list[str]
    worker_hosts: list[str]
    port: int
    secret: str
    binary: Path
    directory: Path
    output_directory: Path

    def __post_init__(self) -> None:
        self.client_host = self.client_hosts[0]  # The others only generate load.
        hosts = {*self.client_hosts, *self.coordinator_hosts, *self.worker_hosts}
        if self.host not in hosts:
            raise SystemExit(f"--host {self.host} is not in --client, --coordinators or --workers")
        self.barrier = Barrier(self.host, self.client_host, self.port, len(hosts))
        self.is_client = self.host == self.client_host
        self.sql_endpoints = [(host, self.port + SQL_PORT_OFFSET + index)
                              for index, host in enumerate(self.coordinator_hosts)]
        self.urls = [f"postgresql://kintsugi:{self.secret}@{host}:{port}/kintsugi"
                     for host, port in self.sql_endpoints]

    def build_bench_command(self, options: dict[str, str]) -> list[str]:
        return [str(self.binary), "bench", *(f"--url={url}" for url in self.urls),
                *(f"--{key.replace('_', '-')}={value}" for key, value in options.items())]

    def query_rows(self, sql: str) -> list[list[str]]:
        """Runs `sql` on the first coordinator that accepts a connection."""
        for url in self.urls:
            result = subprocess.run(["psql", "--no-psqlrc", "--no-align", "--tuples-only",
                                     f"--command={sql}", f"{url}?connect_timeout=2"],
                                    capture_output=True, text=True)
            if not result.stderr.startswith("psql: error: connection to server"):
                break
        if result.returncode != 0:
            raise RuntimeError(f"{sql[:80]}: {result.stderr}")
        return [line.split("|") for line in result.stdout.splitlines()]

    def wait_until(self, condition_sql: str, timeout_seconds: float = 600) -> None:
        deadline = time.monotonic() + timeout_seconds
        outcome: object = None
        while time.monotonic() < deadline:
            try:
                outcome = self.query_rows(condition_sql)
            except RuntimeError as error:
                outcome = error
            if outcome == [["t"]]:
                return
            time.sleep(POLL_SECONDS)
        raise TimeoutError(f"{condition_sql} gives {outcome} after {timeout_seconds} s")

    def wait_for_redundancy(self) -> None:
        self.wait_until("SELECT count(*) = 0 FROM kintsugi.shards WHERE active_placement_count < 2")
