"""Citus's counterpart of the scenario `copy`."""

from system_run import Figures, Run, Scenarios
from systems import run_sql


def measure_citus_copy(run: Run) -> Figures:
    """Copies one shard of each co-located table to another worker, with writes blocked."""
    system, url = run.system, run.system.urls[0]
    if system.is_kintsugi or not run_sql(url, "SELECT 1 FROM pg_extension WHERE extname = 'citus'"):
        return {}
    shard_id = run_sql(url, "SELECT get_shard_id_for_distribution_column('parcels', 1)")
    source, target = run_sql(
        url, "SELECT min(nodeid) FILTER (WHERE shardid IS NOT NULL), "
        "min(nodeid) FILTER (WHERE shardid IS NULL) FROM pg_dist_node n "
        f"LEFT JOIN pg_dist_placement p ON p.groupid = n.groupid AND shardid = {shard_id} "
        "WHERE shouldhaveshards").split("|")
    size_query = ("SELECT citus_total_relation_size('parcels') + "
                  "citus_total_relation_size('parcel_events')")
    start_size_bytes = int(run_sql(url, size_query))
    start_cpu_seconds = system.read_cpu_seconds()
    seconds = run.time_psql(f"SELECT citus_copy_shard_placement({shard_id}, {source}, {target}, "
                            "transfer_mode => 'block_writes')")
    cpu_seconds = system.read_cpu_seconds() - start_cpu_seconds
    size_bytes = int(run_sql(url, size_query)) - start_size_bytes
    return {"Citus copy, MB": size_bytes / 1e6,
            "Citus copy, MB/s": size_bytes / 1e6 / seconds,
            "Citus copy, CPU s/GB": cpu_seconds / (size_bytes / 1e9)}


SCENARIOS: Scenarios = {"citus-copy": measure_citus_copy}
