"""The repair of the largest shard under load. With --shards 1, that shard takes all requests."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from scenarios.faults import summarize_incident
from system_run import Figures, Run, Scenarios
from systems import Kintsugi, run_sql

SAMPLE_INTERVAL_SECONDS = 0.2


def read_worker_sizes(node: Any) -> Figures:
    page_count = int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1])
    segments = (Path(node["data_directory"]) / "log").iterdir()
    return {"largest worker memory": page_count * os.sysconf("SC_PAGESIZE") / 1e6,
            "largest log": sum(segment.stat().st_size for segment in segments) / 1e6}


def measure_hot_shard_repair(run: Run) -> Figures:
    """Kills the shard's follower, and samples the other workers before and after that."""
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    follower_name = run_sql(
        system.urls[0], "SELECT node_name FROM kintsugi.shards JOIN kintsugi.placements "
        "USING (shard_id) WHERE NOT is_leader ORDER BY size_bytes DESC LIMIT 1")
    workers = {node["name"]: node for node in system.read_nodes() if "url" not in node}
    follower_executable = Path(f"/proc/{workers.pop(follower_name)['pid']}/exe")
    peaks: Figures = {}
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(run.run_open_loop, "hot-shard-repair", "--kill", follower_name)
        while not load.done():
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            period = "before" if follower_executable.exists() else "after"
            for node in workers.values():
                with suppress(FileNotFoundError):  # A log segment was deleted meanwhile.
                    for name, megabytes in read_worker_sizes(node).items():
                        label = f"hot shard, {name} {period} the fault, MB"
                        peaks[label] = max(peaks.get(label, 0), megabytes)
    return summarize_incident("hot shard", load.result()) | peaks


SCENARIOS: Scenarios = {"hot-shard-repair": measure_hot_shard_repair}
