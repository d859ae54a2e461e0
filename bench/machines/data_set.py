"""Steps that create the parcel data."""

import subprocess

from machine import Machine, Report

LOADED_EVENTS_PER_PARCEL = 10
FILL_ROWS_PER_SHARD_AND_STATEMENT = 1000
SCANS_PER_NOTE = 10
MAX_ATTEMPT_COUNT = 10


def load_parcels(machine: Machine, **options: str) -> None:
    """Runs `kintsugi bench --load` with the options, such as `shards` and `parcels`."""
    if machine.is_client:
        subprocess.run([*machine.build_bench_command({"duration": "0", **options}), "--load"],
                       stdout=subprocess.DEVNULL, check=True)


def fill_shards(machine: Machine, events: str) -> Report | None:
    """Adds `events` events to each parcel, generated on the workers. Each has a note of 780 bytes
    that consists of ten notes like the loader's, with as many random digits."""
    if not machine.is_client:
        return None
    parcel_count = int(machine.query_rows("SELECT count(*) FROM parcels")[0][0])
    shard_count = int(machine.query_rows("SELECT count(*) FROM kintsugi.shards")[0][0])
    note_parts = ", ".join(
        f"'belt {index} scanner route container ', "
        f"md5(((parcel_id * 10000 + event_id) * {SCANS_PER_NOTE} + {index})::text), "
        "' label read ok; '" for index in range(SCANS_PER_NOTE))
    batch_size = FILL_ROWS_PER_SHARD_AND_STATEMENT * shard_count // int(events)
    for first_id in range(1, parcel_count + 1, batch_size):
        sql = f"""
            INSERT INTO parcel_events
            SELECT parcel_id, event_id, depot_id, 'scanned', now(), concat({note_parts})
            FROM parcels, generate_series({LOADED_EVENTS_PER_PARCEL + 1},
                                          {LOADED_EVENTS_PER_PARCEL + int(events)}) event_id
            WHERE parcel_id >= {first_id} AND parcel_id < {first_id + batch_size}
            ON CONFLICT DO NOTHING"""
        for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
            try:
                machine.query_rows(sql)
                break
            except RuntimeError:  # A failover aborts a write to several shards.
                if attempt == MAX_ATTEMPT_COUNT:
                    raise
    machine.wait_for_redundancy()
    rows = machine.query_rows(
        "SELECT avg(size_bytes) FROM kintsugi.shards GROUP BY colocation_id ORDER BY 1 DESC")
    return {"mean_shard_mb": round(float(rows[0][0]) / 1e6)}
