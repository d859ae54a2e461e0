"""Starts Kintsugi clusters and PostgreSQL servers for tests, and injects process faults."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

import psycopg

from process_status import has_exited, is_stopped

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("KINTSUGI_BINARY", REPOSITORY / "build" / "kintsugi")).resolve()
PARCEL_WORKLOAD = REPOSITORY / "workloads" / "parcel"
POSTGRES_BINARIES = Path("/usr/lib/postgresql/15/bin")
PORT_BLOCK_SIZE = 10
LOGIN_TIMEOUT_S = 10
# For tests that inject no fault: a pause of the machine then causes no failover.
LONG_TIMEOUTS = {"failure_timeout_ms": 3000, "session_lease_ms": 20000}
CRASH_PATTERN = re.compile(r"check failed|\*\*\* SIG|Sanitizer|runtime error:")


def wait_until(condition, timeout=60.0, description=None):
    """Polls condition, and returns its first true result."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description or condition.__name__}: not within {timeout} s")
        time.sleep(0.05)
    return result


def run_command(*arguments, check=True, timeout=500, **options):
    """Runs a program and returns its CompletedProcess. A failure's message has its output."""
    result = subprocess.run([str(argument) for argument in arguments], text=True,
                            capture_output=True, timeout=timeout, **options)
    if check and result.returncode != 0:
        raise AssertionError(f"{result.args} exited with {result.returncode}:\n"
                             f"{result.stdout}{result.stderr}")
    return result


def run_kintsugi(*arguments, **options):
    return run_command(BINARY, *arguments, **options)


def create_certificate(directory):
    """Returns the paths of a new self-signed certificate for 127.0.0.1 and of its key."""
    certificate, key = directory / "server.crt", directory / "server.key"
    run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes",
                "-subj", "/CN=127.0.0.1", "-keyout", key, "-out", certificate)
    return certificate, key


class PortBlock:
    """Reserves PORT_BLOCK_SIZE ports below the ephemeral range by binding the last of them."""

    def __init__(self):
        generator = random.SystemRandom()
        for _ in range(200):
            self.base_port = generator.randrange(20000, 32000, PORT_BLOCK_SIZE)
            try:
                self._reservation = socket.create_server(
                    ("127.0.0.1", self.base_port + PORT_BLOCK_SIZE - 1))
                for port in range(self.base_port, self.base_port + PORT_BLOCK_SIZE - 1):
                    socket.create_server(("127.0.0.1", port)).close()
                return
            except OSError:
                continue
        raise RuntimeError("no free block of ports between 20000 and 32000")

    def release(self):
        self._reservation.close()


class Cluster:
    """A cluster of `kintsugi cluster start`. Fault methods take node names or rack names."""

    def __init__(self, coordinators=3, workers=6, racks=3, ports=None, zones=0, **settings):
        self.directory = Path(tempfile.mkdtemp(prefix="kintsugi-test-"))
        self._ports = ports or PortBlock()
        self._topology = ["--coordinators", coordinators, "--workers", workers, "--racks", racks,
                          "--base-port", self._ports.base_port]
        self._topology += ["--zones", zones] if zones else []
        self._initial_settings = {"sql_thread_count": 2, **settings}

    def _run(self, command, *arguments, settings=None, fault=None):
        flags = [f"--set={key}={str(value).lower() if isinstance(value, bool) else value}"
                 for key, value in (settings or {}).items()]
        environment = {**os.environ, "KINTSUGI_FAULT": fault} if fault else None
        return run_kintsugi("cluster", command, "--dir", self.directory, *arguments, *flags,
                            env=environment)

    def start(self, **settings):
        """Creates the cluster, or starts its stopped nodes with their data."""
        self._run("start", *self._topology, settings={**self._initial_settings, **settings})
        self._initial_settings = {}

    def stop(self):
        self._run("stop")

    def destroy(self):
        """Kills all nodes, and fails if one had crashed. KINTSUGI_KEEP_DATA keeps the files."""
        if (self.directory / "cluster.json").exists():
            self.kill(*self.get_node_names())
        self._ports.release()
        crashes = []
        for log_file in sorted(self.directory.glob("logs/*.log")):
            log = log_file.read_text(errors="replace")
            print(f"--- {log_file}", *log.splitlines()[-25:], sep="\n")
            if match := CRASH_PATTERN.search(log):
                crashes.append(f"{log_file.stem}: {log[max(match.start() - 300, 0):][:5000]}")
        if not os.environ.get("KINTSUGI_KEEP_DATA"):
            shutil.rmtree(self.directory)
        assert not crashes, "\n".join(crashes)

    @property
    def nodes(self):
        """The entries of cluster.json."""
        return json.loads((self.directory / "cluster.json").read_text())["nodes"]

    @property
    def urls(self):
        return [node["url"] for node in self.nodes if node["role"] == "coordinator"]

    @property
    def url(self):
        return self.urls[0]

    def get_node(self, name):
        return {node["name"]: node for node in self.nodes}[name]

    def get_node_names(self, role=None):
        return [node["name"] for node in self.nodes if role in (None, node["role"])]

    def select_nodes(self, *names):
        nodes = [node for node in self.nodes
                 if any(node.get(key) in names for key in ("name", "rack", "zone"))]
        assert nodes, f"no node or rack is named {names}"
        return nodes

    def send_signal(self, signal_number, *names):
        """Signals the nodes that are running, and returns their pids."""
        pids = []
        for node in self.select_nodes(*names):
            try:
                if node["config_file"] in Path(f"/proc/{node['pid']}/cmdline").read_text():
                    os.kill(node["pid"], signal_number)
                    pids.append(node["pid"])
            except (FileNotFoundError, ProcessLookupError):
                continue
        return pids

    def kill(self, *names, signal_number=signal.SIGKILL):
        pids = self.send_signal(signal_number, *names)
        wait_until(lambda: all(map(has_exited, pids)), description=f"exit of {names}")

    def terminate(self, *names):
        """Shuts the nodes down gracefully."""
        self.kill(*names, signal_number=signal.SIGTERM)

    def pause(self, *names):
        pids = self.send_signal(signal.SIGSTOP, *names)
        wait_until(lambda: all(map(is_stopped, pids)), description=f"pause of {names}")

    def resume(self, *names):
        self.send_signal(signal.SIGCONT, *names)

    def start_node(self, *names, fault=None, **settings):
        """fault is "kill:PROBE" or "pause:PROBE": the node stops itself on reaching that probe."""
        for node in self.select_nodes(*names):
            self._run("start-node", node["name"], settings=settings, fault=fault)

    def restart(self, *names):
        self.kill(*names)
        self.start_node(*names)

    def add_worker(self, rack):
        """Starts a new worker, and returns its name."""
        return self._run("add-worker", "--rack", rack).stdout.strip()

    def add_coordinator(self):
        """Starts a new coordinator, and returns its name once it serves."""
        return self._run("add-coordinator").stdout.strip()

    def remove_coordinator(self, name):
        self._run("remove-coordinator", name)

    def connect(self, coordinator=0, autocommit=True, **options):
        """Connects to the coordinator with that index, or that name."""
        is_name = isinstance(coordinator, str)
        url = self.get_node(coordinator)["url"] if is_name else self.urls[coordinator]
        deadline = time.monotonic() + LOGIN_TIMEOUT_S
        while True:
            try:
                return psycopg.connect(url, autocommit=autocommit, connect_timeout=LOGIN_TIMEOUT_S,
                                       **options)
            except psycopg.OperationalError as error:
                # After a long outage, a login does not wait for the coordinator's lease.
                if "It has had no lease" not in str(error) or time.monotonic() > deadline:
                    raise
            time.sleep(0.05)

    def query(self, sql, parameters=None, coordinator=0):
        """Runs sql on a new connection, and returns its rows, or None if it has no result."""
        with self.connect(coordinator) as connection:
            cursor = connection.execute(sql, parameters)
            return cursor.fetchall() if cursor.description is not None else None

    def query_value(self, sql, parameters=None, coordinator=0):
        [(value,)] = self.query(sql, parameters, coordinator)
        return value

    def get_primary_name(self, coordinator=0):
        return self.query_value("SELECT node_name FROM kintsugi.nodes WHERE is_primary",
                                coordinator=coordinator)

    def wait_for_redundancy(self, *lost_names, timeout=120, coordinator=0):
        """Waits until every shard has all its placements, none on the lost nodes or racks."""
        lost = {node["name"] for node in self.select_nodes(*lost_names)} if lost_names else set()

        def is_redundancy_restored():
            placements = self.query("SELECT node_name FROM kintsugi.placements "
                                    "WHERE state = 'active'", coordinator=coordinator)
            return lost.isdisjoint(name for name, in placements) and self.query_value(
                "SELECT count(*) FROM kintsugi.shards "
                "WHERE active_placement_count < placement_count", coordinator=coordinator) == 0

        wait_until(is_redundancy_restored, timeout)

    def assert_placements_match(self, coordinator=0):
        rows = self.query("SELECT shard_id, is_consistent FROM kintsugi.verify_placements()",
                          coordinator=coordinator)
        assert rows
        assert [shard_id for shard_id, is_consistent in rows if not is_consistent] == []

    def list_placement_faults(self, ignored_names=()):
        """Returns the log lines of placements that found damage, or failed to replay their log."""
        return [line for node in self.nodes if node["name"] not in ignored_names
                for line in Path(node["log_file"]).read_text(errors="replace").splitlines()
                if "placement is faulty" in line or "placement is out of disk space" in line]

    def load_parcels(self, shard_count, parcel_count):
        run_command(PARCEL_WORKLOAD / "load_data", self.url, shard_count, parcel_count)

    def fetch_http(self, name, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(self.get_node(name)["metrics_url"] + path, timeout=10) as response:
            return response.read().decode()

    def fetch_health(self, name):
        """Returns the status code and the text of /health, or None if the node does not answer."""
        try:
            return 200, self.fetch_http(name, "/health")
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError:
            return None

    def get_metrics(self, name):
        lines = self.fetch_http(name, "/metrics").splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {metric: float(value) for metric, value in samples}


@contextlib.contextmanager
def manage_clusters():
    with contextlib.ExitStack() as stack:
        def start(**options):
            cluster = Cluster(**options)
            stack.callback(cluster.destroy)
            cluster.start()
            return cluster

        yield start


class Postgres:
    """A real PostgreSQL 15 with collation C.UTF-8, time zone UTC and SCRAM authentication."""

    def __init__(self):
        self._directory = Path(tempfile.mkdtemp(prefix="kintsugi-postgres-"))
        self._ports = PortBlock()
        self._database_count = 0
        # PostgreSQL refuses to run as root.
        self._user = "postgres" if os.geteuid() == 0 else None
        if self._user:
            shutil.chown(self._directory, self._user)
        (self._directory / "password").write_text("password")
        self._run("initdb", "--locale=C.UTF-8", "--encoding=UTF8", "--username=kintsugi",
                  "--auth=scram-sha-256", "--pwfile=password", "--no-sync")
        self._run("pg_ctl", "start", "--wait", "--log=log", "--options",
                  f"-p {self._ports.base_port} -k '' -h 127.0.0.1 -c fsync=off -c timezone=UTC "
                  "-c max_connections=300 -c wal_level=logical")

    def _run(self, program, *arguments):
        run_command(POSTGRES_BINARIES / program, "--pgdata=data", *arguments,
                    cwd=self._directory, user=self._user)

    def _format_url(self, database):
        return f"postgresql://kintsugi:password@127.0.0.1:{self._ports.base_port}/{database}"

    def _execute(self, sql):
        with psycopg.connect(self._format_url("postgres"), autocommit=True) as connection:
            connection.execute(sql)

    def create_database(self):
        """Returns the URL of a new, empty database."""
        self._database_count += 1
        name = f"test_{self._database_count}"
        self._execute(f"CREATE DATABASE {name}")
        return self._format_url(name)

    def drop_database(self, url):
        self._execute(f"DROP DATABASE {url.rpartition('/')[2]} WITH (FORCE)")

    def destroy(self):
        self._run("pg_ctl", "stop", "--wait", "--mode=immediate")
        self._ports.release()
        shutil.rmtree(self._directory)


def run_bench(*arguments, check=True, warmup_seconds=0, connection_count=48):
    """Runs `kintsugi bench`, and returns its JSON report with the key exit_code added."""
    with tempfile.NamedTemporaryFile("r") as report_file:
        result = run_kintsugi("bench", "--json", report_file.name, "--threads=2",
                              f"--warmup={warmup_seconds}", f"--connections={connection_count}",
                              *arguments, check=check)
        print(result.stdout, result.stderr)
        return {**json.load(report_file), "exit_code": result.returncode}
