"""Loads the parcel data, which precedes the scenarios of every run."""

import time

from system_run import WORKLOAD, Figures, Run
from systems import Kintsugi, run_command, run_sql
from worker_usage import read_largest_usage

ROWS_PER_PARCEL = 11


def load_parcels(run: Run) -> None:
    run_command(WORKLOAD / "load_data", run.system.urls[0], run.shard_count, run.parcel_count,
                *run.system.load_arguments, cores=run.client_cores)


def measure_load(run: Run) -> Figures:
    start_time = time.monotonic()
    load_parcels(run)
    rate = run.parcel_count * ROWS_PER_PARCEL / (time.monotonic() - start_time)
    run_sql(run.system.urls[0], "ANALYZE")
    if run.system.is_kintsugi:
        # This also waits for the followers to apply the load.
        run_sql(run.system.urls[0], "SELECT count(*) FROM kintsugi.verify_placements()")
    run.system.wait_for_checkpoints()
    figures = {"bulk load, rows/s": rate}
    if isinstance(run.system, Kintsugi):
        peak_memory_mb = read_largest_usage(run.system)["peak memory"]
        figures["bulk load, peak memory of a worker, MB"] = peak_memory_mb
    return figures
