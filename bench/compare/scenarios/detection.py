"""The loss of a silent primary, a slow worker, and the cost of heartbeats."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from scenarios.faults import summarize_incident
from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_sql

from load_balancer import run_haproxy  # The import of `systems` adds its directory to the path.

HAPROXY_PORT_OFFSET = 9
HAPROXY_START_SECONDS = 1
THROTTLE_SECONDS = 5


def find_primary(system: Kintsugi) -> str:
    return run_sql(system.urls[0], "SELECT node_name FROM kintsugi.nodes WHERE is_primary")


def measure_rack_with_primary(run: Run) -> Figures:
    """Pauses a rack and the primary coordinator while all clients use the other two."""
    if not isinstance(run.system, Kintsugi):
        return {}
    primary = find_primary(run.system)
    urls = [f"--url={node['url']}" for node in run.system.read_nodes()
            if "url" in node and node["name"] != primary]
    report = run.run_open_loop("pause-rack-and-primary", *urls, "--pause", "rack-1", primary)
    return summarize_incident("pause rack-1 and primary", report)


def throttle_process(pid: int, stopped_ms: int, running_ms: int) -> None:
    deadline = time.monotonic() + THROTTLE_SECONDS
    while time.monotonic() < deadline:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(stopped_ms / 1000)
        os.kill(pid, signal.SIGCONT)
        time.sleep(running_ms / 1000)


def measure_slow_worker(run: Run, name: str, stopped_ms: int, running_ms: int) -> Figures:
    """Stops and resumes the worker `name` in turn, as a CPU quota or a busy host does."""
    if not isinstance(run.system, Kintsugi):
        return {}
    [pid] = [node["pid"] for node in run.system.read_nodes() if node["name"] == name]
    fault_file = run.system.directory / f"slow-{name}"
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(
            run.run_open_loop, fault_file.name, f"--duration={THROTTLE_SECONDS + 5}",
            "--fault-at=3", f"--fault-command=touch {fault_file}")
        while not fault_file.exists() and not result.done():
            time.sleep(0.01)
        throttle_process(pid, stopped_ms, running_ms)
    report = result.result()
    slow_counts = {key: window["all"]["slow_count"] for key, window in report["windows"].items()}
    title = f"worker stopped for {stopped_ms} of {stopped_ms + running_ms} ms"
    return {f"{title}, disruption, s of traffic":
            (slow_counts["whole_run"] - slow_counts["before_fault"]) / report["offered_rate"],
            f"{title}, copied, MB": report["repairs"]["bytes_copied"] / 1e6}


def measure_load_balancer(run: Run) -> Figures:
    """Pauses the primary while all clients connect through HAProxy."""
    if not isinstance(run.system, Kintsugi):
        return {}
    port = (urlsplit(run.system.urls[0]).port or 0) + HAPROXY_PORT_OFFSET
    with run_haproxy(run.system.read_nodes(), port) as url:
        time.sleep(HAPROXY_START_SECONDS)
        report = run.run_open_loop("haproxy", f"--url={url}", "--pause", find_primary(run.system))
    requests = report["windows"]["whole_run"]["all"]
    return {"HAProxy, slowest request, ms": requests["max_ms"],
            "HAProxy, updates with an unknown outcome": requests["failed_count"],
            "HAProxy, disruption, s of traffic": report["disruption_seconds"]}


def read_probe_cpu_seconds(pids: list[int]) -> float:
    return sum(int((thread / "schedstat").read_text().split()[0]) / 1e9
               for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()
               if (thread / "comm").read_text() == "probe-loop\n")


def measure_heartbeat_cost(run: Run) -> Figures:
    if not isinstance(run.system, Kintsugi):
        return {}
    pids = [node["pid"] for node in run.system.read_nodes() if node["role"] == "worker"]
    start_seconds = read_probe_cpu_seconds(pids)
    time.sleep(run.seconds)
    core_count = (read_probe_cpu_seconds(pids) - start_seconds) / run.seconds
    return {"heartbeats, % of a core per worker": 100 * core_count / len(pids)}


SCENARIOS: Scenarios = {
    "pause-rack-and-primary": measure_rack_with_primary,
    "slow-worker": lambda run: (measure_slow_worker(run, "worker-2", 80, 20)
                                | measure_slow_worker(run, "worker-3", 20, 5)),
    "load-balancer": measure_load_balancer,
    "heartbeat-cost": measure_heartbeat_cost,
}
