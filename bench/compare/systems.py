"""The database systems that a comparison starts, measures and destroys."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "cluster"))
from process_status import read_cpu_seconds  # noqa: E402

REPOSITORY = Path(__file__).resolve().parents[2]
POSTGRES_BINARIES = Path("/usr/lib/postgresql/15/bin")
DROP_PARCEL_TABLES = "DROP TABLE IF EXISTS parcel_events, parcels, depots"
POSTGRES_USER = "postgres" if os.geteuid() == 0 else None
RESTART_TIMEOUT_SECONDS = 120
IDLE_DISK_SECONDS = 3
POOL_CONNECTION_COUNT = 192
PGBOUNCER = "/usr/sbin/pgbouncer"
# Debian 12's PgBouncer supports prepared statements only in session mode.
PGBOUNCER_CONFIG = """
[databases]
postgres = host=127.0.0.1 port={server_port}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
logfile = {directory}/pgbouncer-{port}.log
auth_type = scram-sha-256
auth_file = {directory}/users
pool_mode = session
default_pool_size = 190
max_client_conn = 20000
"""
# One PostgreSQL server has no shards, so the workload's distribution calls do nothing there.
DISTRIBUTION_FUNCTIONS = """
CREATE FUNCTION create_reference_table(text) RETURNS void LANGUAGE sql AS '';
CREATE FUNCTION create_distributed_table(text, text, colocate_with text = '', shard_count int = 0)
RETURNS void LANGUAGE sql AS '';
"""


def run_command(*arguments: object, cores: str | None = None, user: str | None = None) -> str:
    """Returns the standard output of a program, which runs on `cores` if they are given."""
    command = (["taskset", "--cpu-list", cores] if cores else []) + [str(a) for a in arguments]
    result = subprocess.run(command, text=True, capture_output=True, user=user, cwd="/")
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}:\n"
                           f"{result.stdout[-3000:]}{result.stderr[-3000:]}")
    return result.stdout


def run_sql(url: str, sql: str) -> str:
    return run_command("psql", "-XAtq", "--set=ON_ERROR_STOP=1", "--command", sql, url).strip()


def wait_for_row(url: str, sql: str) -> None:
    """Polls until the server accepts connections and `sql` returns a row."""
    deadline = time.monotonic() + RESTART_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(RuntimeError):
            if run_sql(url, sql):
                return
        time.sleep(0.1)
    raise RuntimeError(f"{sql!r} returned no row within {RESTART_TIMEOUT_SECONDS} s")


def read_process_tree_cpu_seconds(pid: int) -> float:
    """Returns the CPU time of a process and of its descendants, running or reaped."""
    seconds: float = read_cpu_seconds(f"/proc/{pid}", includes_reaped_children=True)
    for child_pid in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            seconds += read_process_tree_cpu_seconds(int(child_pid))
    return seconds


class System:
    """A server that someone else runs, at `urls`.

    `options` are --no-foreign-keys for the loader, and options of `kintsugi bench`, such as
    --server-pid=PID.
    """

    def __init__(self, urls: list[str], options: Sequence[str] = ()) -> None:
        self.urls = urls
        self.load_arguments = [option for option in options if option == "--no-foreign-keys"]
        self.bench_arguments = [f"--url={url}" for url in urls]
        self.bench_arguments += [option for option in options if option not in self.load_arguments]
        self.pids = [int(option.removeprefix("--server-pid=")) for option in options
                     if option.startswith("--server-pid=")]
        self.is_kintsugi = "kintsugi" in run_sql(urls[0], "SELECT version()").lower()
        run_sql(urls[0], DROP_PARCEL_TABLES)

    def read_cpu_seconds(self) -> float:
        """Returns the CPU time of the server's local processes so far."""
        return sum(map(read_process_tree_cpu_seconds, self.pids))

    def wait_for_checkpoints(self) -> None:
        """Returns once earlier changes are in the data files."""
        if not self.is_kintsugi:
            run_sql(self.urls[0], "CHECKPOINT")

    def restart(self, settings: list[str]) -> None:
        """Restarts the server with its data, and with more KEY=VALUE settings."""
        print(f"Not restarting an external server, which must already have {settings}")

    def list_log_files(self) -> list[Path]:
        return []

    def destroy(self) -> None:
        run_sql(self.urls[0], DROP_PARCEL_TABLES)


class Postgres(System):
    """One local PostgreSQL 15 server without a replica, with fsync on.

    `options` may include server settings, as KEY=VALUE.
    """

    def __init__(self, options: list[str], port: int, cores: str) -> None:
        self._directory = Path(tempfile.mkdtemp(prefix="kintsugi-compare-"))
        if POSTGRES_USER:
            shutil.chown(self._directory, POSTGRES_USER)
        password = self._password = os.urandom(12).hex()
        (self._directory / "password").write_text(password)
        self._data = f"--pgdata={self._directory}/data"
        run_command(POSTGRES_BINARIES / "initdb", self._data, "--locale=C.UTF-8", "--no-sync",
                    "--username=postgres", "--auth=scram-sha-256",
                    f"--pwfile={self._directory}/password", user=POSTGRES_USER)
        self.cores = cores
        self._server_options = (f"-p {port} -k '' -h 127.0.0.1 -c max_connections=600 "
                                "-c shared_buffers=8GB -c max_wal_size=8GB -c timezone=UTC "
                                "-c random_page_cost=1.1")
        settings = [option for option in options if not option.startswith("--")]
        options = [option for option in options if option not in settings]
        self._run_server("start", settings)
        url = f"postgresql://postgres:{password}@127.0.0.1:{port}/postgres"
        run_sql(url, DISTRIBUTION_FUNCTIONS)
        super().__init__([url], [f"--server-pid={self._read_pid()}", *options])

    def _run_server(self, action: str, settings: list[str]) -> None:
        self._server_options += "".join(f" -c {setting}" for setting in settings)
        run_command(POSTGRES_BINARIES / "pg_ctl", action, self._data,
                    f"--log={self._directory}/log", "--options", self._server_options,
                    cores=self.cores, user=POSTGRES_USER)

    def restart(self, settings: list[str]) -> None:
        self._run_server("restart", settings)
        self.bench_arguments.remove(f"--server-pid={self.pids[0]}")
        self.pids[0] = self._read_pid()
        self.bench_arguments.append(f"--server-pid={self.pids[0]}")

    def _read_pid(self, pid_file: str = "data/postmaster.pid") -> int:
        return int((self._directory / pid_file).read_text().split()[0])

    def list_log_files(self) -> list[Path]:
        return [self._directory / "log"]

    def destroy(self) -> None:
        run_command(POSTGRES_BINARIES / "pg_ctl", "stop", self._data, "--mode=immediate",
                    user=POSTGRES_USER)
        shutil.rmtree(self._directory)


class ReplicatedPostgres(Postgres):
    """PostgreSQL with a synchronous standby, behind PgBouncer.

    PgBouncer has one thread, so there is a process for every four cores, and at least three.
    """

    def __init__(self, options: list[str], port: int, cores: str) -> None:
        if not Path(PGBOUNCER).exists():
            raise RuntimeError(f"{PGBOUNCER} is missing: install the package pgbouncer")
        if not any(option.startswith("--connections=") for option in options):
            options = [*options, f"--connections={POOL_CONNECTION_COUNT}"]
        super().__init__(options, port, cores)
        self._standby_data = f"--pgdata={self._directory}/standby"
        self._start_standby(port + 1)
        core_count = int(run_command("nproc", cores=cores))
        pooler_ports = range(port + 2, port + 2 + max(core_count // 4, 3))
        (self._directory / "users").write_text(f'"postgres" "{self._password}"\n')
        self._poolers = [self._start_pooler(port, pooler_port) for pooler_port in pooler_ports]
        added_pids = [self._read_pid("standby/postmaster.pid"),
                      *(pooler.pid for pooler in self._poolers)]
        self.pids += added_pids
        self.bench_arguments.remove(f"--url={self.urls[0]}")
        self.urls = [self.urls[0].replace(f":{port}/", f":{pooler_port}/")
                     for pooler_port in pooler_ports]
        self.bench_arguments += [f"--url={url}" for url in self.urls]
        self.bench_arguments += [f"--server-pid={pid}" for pid in added_pids]
        for url in self.urls:
            wait_for_row(url, "SELECT 1")

    def _start_standby(self, port: int) -> None:
        run_command(POSTGRES_BINARIES / "pg_basebackup", f"--dbname={self.urls[0]}", "--no-sync",
                    self._standby_data, "--write-recovery-conf", "--checkpoint=fast",
                    "--create-slot", "--slot=standby", user=POSTGRES_USER)
        run_command(POSTGRES_BINARIES / "pg_ctl", "start", self._standby_data,
                    f"--log={self._directory}/standby.log", "--options",
                    f"{self._server_options} -p {port}", cores=self.cores, user=POSTGRES_USER)
        run_sql(self.urls[0], "ALTER SYSTEM SET synchronous_standby_names = '*'")
        run_sql(self.urls[0], "SELECT pg_reload_conf()")
        wait_for_row(self.urls[0], "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'")

    def _start_pooler(self, server_port: int, port: int) -> subprocess.Popen[bytes]:
        config_path = self._directory / f"pgbouncer-{port}.ini"
        config_path.write_text(PGBOUNCER_CONFIG.format(
            directory=self._directory, server_port=server_port, port=port))
        return subprocess.Popen(["taskset", "--cpu-list", self.cores, PGBOUNCER, "--quiet",
                                 config_path], user=POSTGRES_USER, cwd="/")

    def list_log_files(self) -> list[Path]:
        return list(self._directory.glob("*log"))

    def destroy(self) -> None:
        for pooler in self._poolers:
            pooler.kill()
            pooler.wait()
        run_command(POSTGRES_BINARIES / "pg_ctl", "stop", self._standby_data, "--mode=immediate",
                    user=POSTGRES_USER)
        super().destroy()


class Kintsugi(System):
    """A local cluster.

    `settings` may include --connections=N, and `cluster start` options such as --workers=12.
    """

    def __init__(self, binary: Path, settings: list[str], port: int, cores: str) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="kintsugi-compare-"))
        self.binary = binary
        self.cores = cores
        bench_options = [option for option in settings if option.startswith("--connections=")]
        settings = [setting for setting in settings if setting not in bench_options]
        self._start_nodes([f"--base-port={port}", *settings])
        nodes = self.read_nodes()
        super().__init__([node["url"] for node in nodes if "url" in node])
        self.pids = [int(node["pid"]) for node in nodes]
        self.bench_arguments = [f"--dir={self.directory}", *bench_options]

    def _start_nodes(self, settings: list[str]) -> None:
        run_command(self.binary, "cluster", "start", "--dir", self.directory,
                    *[s if s.startswith("--") else f"--set={s}" for s in settings],
                    cores=self.cores)

    def read_nodes(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())["nodes"]

    def _read_last_write_time(self) -> float:
        last_time = 0.0
        for path in self.directory.glob("*/shards/*"):
            with contextlib.suppress(FileNotFoundError):  # It was renamed or removed.
                last_time = max(last_time, path.stat().st_mtime)
        return last_time

    def wait_for_checkpoints(self) -> None:
        """Workers checkpoint every shard when the load ends."""
        start_time = time.time()
        while time.time() - max(start_time, self._read_last_write_time()) < IDLE_DISK_SECONDS:
            time.sleep(0.2)

    def restart(self, settings: list[str]) -> None:
        run_command(self.binary, "cluster", "stop", "--dir", self.directory)
        self._start_nodes(settings)
        self.pids = [int(node["pid"]) for node in self.read_nodes()]
        deadline = time.monotonic() + RESTART_TIMEOUT_SECONDS
        while run_sql(self.urls[0], "SELECT 1 FROM kintsugi.placements WHERE state <> 'active'"):
            if time.monotonic() > deadline:
                raise RuntimeError("some placements stayed inactive after the restart")
            time.sleep(0.2)

    def list_log_files(self) -> list[Path]:
        return list(self.directory.glob("logs/*"))

    def destroy(self) -> None:
        for pid in [node["pid"] for node in self.read_nodes()]:
            try:
                descriptor = os.pidfd_open(pid)
                if str(self.directory) in Path(f"/proc/{pid}/cmdline").read_text():
                    signal.pidfd_send_signal(descriptor, signal.SIGKILL)
                    select.select([descriptor], [], [])
                os.close(descriptor)
            except (FileNotFoundError, ProcessLookupError):
                continue
        shutil.rmtree(self.directory)


def start_system(specification: str, port: int, cores: str) -> System:
    """`specification` is "[replicated-]postgres", "URL[,URL...]" or "BINARY", and ",OPTION..."."""
    parts = specification.split(",")
    if parts[0] == "postgres":
        return Postgres(parts[1:], port, cores)
    if parts[0] == "replicated-postgres":
        return ReplicatedPostgres(parts[1:], port, cores)
    if "://" in specification:
        return System([part for part in parts if not part.startswith("--")],
                      [part for part in parts if part.startswith("--")])
    return Kintsugi(Path(parts[0]).resolve(), parts[1:], port, cores)
