"""The speed and CPU cost of one repair without traffic."""

from system_run import Figures, Run, Scenarios
from systems import run_sql


def measure_copy(run: Run) -> Figures:
    """Rebuilds the largest shard's follower on another worker of an idle cluster."""
    system = run.system
    if not system.is_kintsugi:
        return {}
    url = system.urls[0]
    shard_id, follower = run_sql(
        url, "SELECT shard_id, node_name FROM kintsugi.shards JOIN kintsugi.placements "
        "USING (shard_id) WHERE NOT is_leader ORDER BY size_bytes DESC LIMIT 1").split("|")
    target = run_sql(
        url, "SELECT min(node_name) FROM kintsugi.nodes WHERE role = 'worker' AND rack NOT IN "
        "(SELECT rack FROM kintsugi.nodes JOIN kintsugi.placements USING (node_name) "
        f"WHERE shard_id = {shard_id})")
    start_cpu_seconds = system.read_cpu_seconds()
    seconds = run.time_psql(f"SELECT kintsugi.deactivate_placement({shard_id}, '{follower}'); "
                            f"SELECT kintsugi.repair_placement({shard_id}, '{target}')")
    cpu_seconds = system.read_cpu_seconds() - start_cpu_seconds
    size_bytes = int(run_sql(url, "SELECT max(bytes_copied) FROM kintsugi.repairs"))
    return {"idle copy, MB": size_bytes / 1e6,
            "idle copy, MB/s": size_bytes / 1e6 / seconds,
            "idle copy, CPU s/GB": cpu_seconds / (size_bytes / 1e9)}


SCENARIOS: Scenarios = {"copy": measure_copy}
