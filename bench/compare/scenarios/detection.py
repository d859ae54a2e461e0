"""The loss of a silent primary, and the cost of heartbeats."""

import time
from pathlib import Path
from urllib.parse import urlsplit

from scenarios.faults import summarize_incident
from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_sql

from load_balancer import run_haproxy  # The import of `systems` adds its directory to the path.

HAPROXY_PORT_OFFSET = 9
HAPROXY_START_SECONDS = 1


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
    "load-balancer": measure_load_balancer,
    "heartbeat-cost": measure_heartbeat_cost,
}
