"""One hot row and uneven keys, from a few clients up to `max_connections`, and then a failover."""

import base64
import contextlib
import hashlib
import hmac
import os
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from scenarios.transactions import WORKLOADS, check_tables, load_schema
from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_sql, wait_for_row

WORKLOAD = WORKLOADS / "overload"
ROLE_NAME = "overload_client"
PASSWORD = os.urandom(12).hex()
MAX_CLIENT_COUNT = 4095  # With the session that injects the fault, this is `max_connections`.
SMALL_CLIENT_COUNTS = [6, 189]
CONSUMER_COUNTS = [1, 8, 63, 1008]
# A pgbench polls all its sockets for each answer, which must stay cheap beside a hot row's commit.
MAX_PROCESS_COUNT = 63
LOGIN_TIMEOUT_SECONDS = 10
STEP_SECONDS = 2
RECOVERY_SECONDS = 5


def create_client_role(url: str) -> None:
    """The usual 4,096 SCRAM iterations would cost pgbench 25 s of CPU time for all its logins."""
    salt = os.urandom(16)
    salted_password = hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), salt, 1)
    stored_key = hashlib.sha256(hmac.digest(salted_password, b"Client Key", "sha256")).digest()
    server_key = hmac.digest(salted_password, b"Server Key", "sha256")
    verifier = "SCRAM-SHA-256$1:{}${}:{}".format(
        *(base64.b64encode(part).decode() for part in (salt, stored_key, server_key)))
    run_sql(url, f"CREATE ROLE {ROLE_NAME} LOGIN SUPERUSER PASSWORD '{verifier}'")


class Clients:
    """pgbench processes that run `script` until the end of a `with` block.

    They are killed then, because pgbench would wait for all transactions of a stalled server.
    """

    def __init__(self, run: Run, script: Path, client_count: int) -> None:
        process_count = min(client_count, MAX_PROCESS_COUNT)
        self._log_files = [Path(f"{run.report_prefix}-{script.stem}-{client_count}-{index}.log")
                           for index in range(process_count)]
        self._processes = []
        for index, log_file in enumerate(self._log_files):
            url = re.sub("//.*@", f"//{ROLE_NAME}:{PASSWORD}@",
                         run.system.urls[index % len(run.system.urls)])
            with log_file.open("w") as log:
                self._processes.append(subprocess.Popen(
                    ["taskset", "--cpu-list", run.client_cores, "pgbench", "--no-vacuum",
                     f"--file={script}", f"--client={client_count // process_count}",
                     "--protocol=prepared", "--time=600", "--max-tries=100", "--progress=1",
                     "--progress-timestamp", "--random-seed=rand", url], stdout=log, stderr=log))

    def __enter__(self) -> "Clients":
        return self

    def __exit__(self, *exception: object) -> None:
        for process in self._processes:
            process.kill()
            process.wait()

    def wait_for_reports(self, end_time: float) -> None:
        """Returns once each process has reported its progress up to `end_time`, or has ended."""
        while any(process.poll() is None and max(read_progress(log_file), default=0) < end_time
                  for process, log_file in zip(self._processes, self._log_files)):
            if time.time() > end_time + LOGIN_TIMEOUT_SECONDS:
                raise RuntimeError(f"no progress report in {self._log_files[0]} or its siblings")
            time.sleep(0.05)

    def measure_rate(self, start_time: float, seconds: float) -> float:
        """Waits for the end of that interval, and returns its transactions per second."""
        end_time = start_time + seconds
        self.wait_for_reports(end_time)
        count = 0.0
        for log_file in self._log_files:
            previous_time = start_time
            for report_time, rate in read_progress(log_file).items():
                count += rate * max(min(report_time, end_time) - max(previous_time, start_time), 0)
                previous_time = report_time
        return count / seconds

    def count_failed_clients(self) -> int:
        """pgbench retries 40001 and 40P01. Any other error ends its client."""
        return sum(log_file.read_text().count(" aborted in command ")
                   for log_file in self._log_files)


def read_progress(log_file: Path) -> dict[float, float]:
    """Returns the rate of each second of a pgbench, by the time of its end."""
    return {float(report_time): float(rate) for report_time, rate in
            re.findall(r"progress: ([0-9.]+) s, ([0-9.]+) tps", log_file.read_text())}


@contextlib.contextmanager
def pause_hot_leader(system: Kintsugi) -> Iterator[None]:
    """Pauses the worker that leads the shard of key 1, the busiest of both workloads."""
    name = run_sql(system.urls[0], "SELECT node_name FROM get_shard_id_for_distribution_column("
                   "'counters', 1) AS shard_id JOIN kintsugi.placements USING (shard_id) "
                   "WHERE is_leader")
    pid = next(int(node["pid"]) for node in system.read_nodes() if node["name"] == name)
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def measure_script(run: Run, label: str, script: Path) -> Figures:
    assert isinstance(run.system, Kintsugi)
    rates = {}
    for client_count in SMALL_CLIENT_COUNTS:
        with Clients(run, script, client_count) as clients:
            rates[f"{client_count} clients"] = clients.measure_rate(time.time() + 0.7, STEP_SECONDS)
    overload_name = f"{MAX_CLIENT_COUNT:,} clients"
    recovery_name = f"{overload_name}, {RECOVERY_SECONDS} s after a failover"
    with Clients(run, script, MAX_CLIENT_COUNT) as clients:
        clients.wait_for_reports(time.time())
        rates[overload_name] = clients.measure_rate(time.time(), STEP_SECONDS + 1)
        with pause_hot_leader(run.system):
            rates[recovery_name] = clients.measure_rate(time.time() + RECOVERY_SECONDS,
                                                        STEP_SECONDS)
        failed_count = clients.count_failed_clients()
    figures = {f"{label}, {name}, /s": rate for name, rate in rates.items()}
    for name in (overload_name, recovery_name):
        figures[f"{label}, {name}, % of peak"] = 100 * rates[name] / max(*rates.values(), 1)
    return figures | {f"{label}, clients that failed": failed_count}


def measure_overload(run: Run) -> Figures:
    if not isinstance(run.system, Kintsugi):
        return {}
    load_schema(run, WORKLOAD)
    create_client_role(run.system.urls[0])
    figures = measure_script(run, "uneven keys", WORKLOAD / "uneven_transfer.sql")
    wait_for_row(run.system.urls[0], "SELECT 1 FROM kintsugi.shards "
                 "HAVING min(active_placement_count) >= 2")
    figures |= measure_script(run, "hot row", WORKLOAD / "hot_row.sql")
    check_tables(run, WORKLOAD)
    run_sql(run.system.urls[0], f"DROP ROLE {ROLE_NAME}")
    return figures


def measure_claims(run: Run) -> Figures:
    if not isinstance(run.system, Kintsugi):
        return {}
    url = run.system.urls[0]
    run_sql(url, "CREATE TABLE jobs (id int PRIMARY KEY)")
    run_sql(url, "SELECT create_distributed_table('jobs', 'id', shard_count => 4)")
    run_sql(url, "INSERT INTO jobs SELECT generate_series(1, 100000)")
    create_client_role(url)
    figures = {}
    for client_count in CONSUMER_COUNTS:
        with Clients(run, WORKLOAD / "claim.sql", client_count) as clients:
            clients.wait_for_reports(time.time() + 1)
            figures[f"claims on 4 shards, {client_count:,} consumers, /s"] = clients.measure_rate(
                time.time(), STEP_SECONDS + 1)
    run_sql(url, "DROP TABLE jobs")
    run_sql(url, f"DROP ROLE {ROLE_NAME}")
    return figures


SCENARIOS: Scenarios = {"many-clients": measure_overload, "queue-claims": measure_claims}
