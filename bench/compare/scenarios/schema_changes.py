"""Schema changes under load: index builds, and ALTER TABLE behind a slow client."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from scenarios.maintenance import measure_under_load, wait_until_true
from system_run import Figures, Scenarios
from systems import Kintsugi, run_sql

HOLD_SECONDS = 10
# Also covers the work that a statement leaves behind when it returns.
SETTLE_SECONDS = 2
INDEX = "CONCURRENTLY ON parcel_events (occurred_at, event_id, parcel_id)"
EPOCH_SUM = "SELECT sum(epoch) FROM kintsugi.placements WHERE is_leader"


def build_index(system: Kintsugi, kind: str) -> Figures:
    url = system.urls[0]
    old_epoch_sum = int(run_sql(url, EPOCH_SUM))
    start_time = time.monotonic()
    run_sql(url, f"CREATE {kind} {INDEX}")
    return_time = time.monotonic()
    run_sql(url, "SELECT count(*) FROM parcel_events WHERE occurred_at = '2000-01-01'")
    usable_time = time.monotonic()
    time.sleep(SETTLE_SECONDS)
    return {"statement, s": return_time - start_time,
            "time until usable, s": usable_time - start_time,
            "epoch changes": int(run_sql(url, EPOCH_SUM)) - old_epoch_sum}


def cancel_index_build(system: Kintsugi) -> Figures:
    """Cancels a build that has written three quarters of its entries."""
    url = system.urls[0]
    row_count = int(run_sql(url, "SELECT count(*) FROM parcel_events"))
    with subprocess.Popen(["psql", "-Xq", f"--command=CREATE INDEX {INDEX}", url],
                          stderr=subprocess.DEVNULL) as client:
        wait_until_true(system, f"SELECT rows_done > {row_count} * 0.75 FROM kintsugi.index_builds")
        cancel_time = time.monotonic()
        client.send_signal(signal.SIGINT)
    delay_ms = 1000 * (time.monotonic() - cancel_time)
    if client.returncode == 0:
        raise RuntimeError("CREATE INDEX ended before it was cancelled")
    time.sleep(SETTLE_SECONDS)
    return {"time until the statement fails, ms": delay_ms}


def alter_behind_client(system: Kintsugi, client_sql: str) -> Figures:
    """Adds a column while a client has sent `client_sql`, and then neither reads nor sends."""
    command = ["psql", "-XAtq", system.urls[-1]]
    with ThreadPoolExecutor(1) as executor, subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
        print(client_sql + ";", file=client.stdin, flush=True)
        time.sleep(1)
        change = executor.submit(run_sql, system.urls[0], "ALTER TABLE parcels ADD extra int")
        time.sleep(HOLD_SECONDS)
        has_waited = not change.done()
        client.kill()
        release_time = time.monotonic()
        change.result()
        delay_ms = 1000 * (time.monotonic() - release_time)
    if not has_waited:
        raise RuntimeError(f"ALTER TABLE did not wait for the client that ran {client_sql}")
    run_sql(system.urls[0], "ALTER TABLE parcels DROP extra")
    time.sleep(SETTLE_SECONDS)
    return {"ALTER TABLE after the client has left, ms": delay_ms}


OPERATIONS = {
    "create-index": partial(build_index, kind="INDEX"),
    "create-unique-index": partial(build_index, kind="UNIQUE INDEX"),
    "cancel-index": cancel_index_build,
    "alter-behind-transaction": partial(
        alter_behind_client, client_sql="BEGIN; DELETE FROM parcels WHERE parcel_id = -1"),
    "alter-behind-unread-result": partial(alter_behind_client, client_sql="COPY parcels TO STDOUT"),
}
SCENARIOS: Scenarios = {name: partial(measure_under_load, name=name, operate=operate)
                        for name, operate in OPERATIONS.items()}
