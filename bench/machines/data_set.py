"""Steps that create the parcel data."""

import subprocess

from machine import Machine, Report

LOADED_EVENTS_PER_PARCEL = 10
FILL_ROWS_PER_SHARD_AND_STATEMENT = 1000
DIGESTS_PER_NOTE = 3
MAX_ATTEMPT_COUNT = 10


def load_parcels(machine: Machine, **options: str) -> None:
    """Runs `kintsugi bench --load` with the options, such as `shards` and `parcels`."""
    if machine.is_client:
        subprocess.run([*machine.build_bench_command({"duration": "0", **options}), "--load"],
                       stdout=subprocess.DEVNULL, check=True)


def fill_shards(machine: Machine, events: str) -> Report | None:
    """Adds `events` events to each parcel, generated on the workers. Each has a note of 740 bytes,
    about half random digits and half repeated words, like the loader's short notes."""
    if not machine.is_client:
        return None
    parcel_count = int(machine.query_rows("SELECT count(*) FROM parcels")[0][0])
    shard_count = int(machine.query_rows("SELECT count(*) FROM kintsugi.shards")[0][0])
    digests = " || ".join(f"sha512(convert_to(concat(parcel_id, '-{index}-', event_id), 'UTF8'))"
                          for index in range(DIGESTS_PER_NOTE))
    note = f"replace(encode({digests}, 'hex'), 'f', ' label read ok; ')"
    batch_size = FILL_ROWS_PER_SHARD_AND_STATEMENT * shard_count // int(events)
    for first_id in range(1, parcel_count + 1, batch_size):
        sql = f"""
            INSERT INTO parcel_events
            SELECT parcel_id, event_id, depot_id, 'scanned', now(), {note}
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
