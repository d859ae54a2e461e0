"""Keyed joins, batches and reports, with every answer checked.

The client is slower than the servers for short statements, so compare their CPU time.
"""

import itertools
import random
import statistics
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
from bulk_load import load_parcels
from system_run import Figures, Run, Scenarios
from systems import DROP_PARCEL_TABLES, run_sql

Connection = psycopg.Connection[tuple[Any, ...]]
CLIENT_COUNT = 6
REPORT_TIMEOUT_SECONDS = 120
EVENT_COLUMNS = "parcel_events (parcel_id, event_id, depot_id, kind)"
# Negative, so that they are older than the events which the parcel mix reads and writes.
EVENT_IDS = itertools.count(-1, -1)
REPORTS = {
    "by day": "SELECT occurred_at::date, count(*) FROM parcel_events GROUP BY 1",
    "by an indexed column": "SELECT depot_id, sum(length(kind)) FROM parcel_events GROUP BY 1",
    "co-located join":
        "SELECT status, count(*) FROM parcels JOIN parcel_events USING (parcel_id) GROUP BY 1",
    "LIKE": "SELECT 0, count(*) FROM parcel_events WHERE note LIKE '%12%'",
    "median": "SELECT 0, percentile_cont(0.5) WITHIN GROUP (ORDER BY customer_id) FROM parcels",
}


def check_answer(sql: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"{sql}: expected {str(expected)[:500]}, got {str(actual)[:500]}")


def open_connection(run: Run, index: int = 0) -> Connection:
    return psycopg.connect(run.system.urls[index % len(run.system.urls)], autocommit=True)


def measure_statement(run: Run, label: str, execute: Callable[[Connection], None],
                      client_count: int = CLIENT_COUNT) -> Figures:
    """Each client repeats `execute` for a fifth of the run's seconds."""
    def repeat_statement(connection: Connection) -> int:
        count = 0
        while count == 0 or time.monotonic() - start_time < max(run.seconds / 5, 2):
            execute(connection)
            count += 1
        return count

    connections = [open_connection(run, index) for index in range(client_count)]
    start_time, start_cpu_seconds = time.monotonic(), run.system.read_cpu_seconds()
    with ThreadPoolExecutor(client_count) as executor:
        total_count = sum(executor.map(repeat_statement, connections))
    elapsed_seconds = time.monotonic() - start_time
    cpu_seconds = run.system.read_cpu_seconds() - start_cpu_seconds
    for connection in connections:
        connection.close()
    return {f"{label}, ms": 1000 * elapsed_seconds * client_count / total_count,
            f"{label}, server CPU, us": 1e6 * cpu_seconds / total_count}


def measure_keyed_reads(run: Run) -> Figures:
    with open_connection(run) as reader:
        customer_ids = {row[0]: row[1] for row in
                        reader.execute("SELECT parcel_id, customer_id FROM parcels")}
    parcel_ids = list(customer_ids)

    def join_two_rows(connection: Connection) -> None:
        keys = random.sample(parcel_ids, 2)
        sql = ("SELECT a.customer_id, b.customer_id FROM parcels a JOIN parcels b "
               "ON b.parcel_id = a.customer_id + %s::bigint WHERE a.parcel_id = %s::bigint")
        rows = connection.execute(sql, [keys[1] - customer_ids[keys[0]], keys[0]]).fetchall()
        check_answer(sql, rows, [tuple(customer_ids[key] for key in keys)])

    def read_many_keys(connection: Connection) -> None:
        keys = random.sample(parcel_ids, 100)
        sql = "SELECT parcel_id, customer_id FROM parcels WHERE parcel_id = ANY(%s::bigint[])"
        check_answer(sql, sorted(connection.execute(sql, [keys]).fetchall()),
                     [(key, customer_ids[key]) for key in sorted(keys)])

    return (measure_statement(run, "join of two keyed rows", join_two_rows)
            | measure_statement(run, "ANY of 100 keys", read_many_keys))


def measure_batches(run: Run) -> Figures:
    written_keys: list[tuple[int, int]] = []

    def make_keys(row_count: int) -> list[tuple[int, int]]:
        keys = [(random.randint(1, run.parcel_count), next(EVENT_IDS)) for _ in range(row_count)]
        written_keys.extend(keys)
        return keys

    def make_insert(row_count: int) -> Callable[[Connection], None]:
        sql = f"INSERT INTO {EVENT_COLUMNS} VALUES " + ", ".join(
            ["(%s::bigint, %s::bigint, 1, 'scanned')"] * row_count)

        def insert_rows(connection: Connection) -> None:
            # As strings, so that the parameters' types do not depend on their magnitudes.
            connection.execute(sql, [str(value) for key in make_keys(row_count) for value in key])
        return insert_rows

    def make_copy(row_count: int) -> Callable[[Connection], None]:
        def copy_rows(connection: Connection) -> None:
            with connection.cursor().copy(f"COPY {EVENT_COLUMNS} FROM STDIN") as copy:
                copy.write("".join(f"{parcel_id}\t{event_id}\t1\tscanned\n"
                                   for parcel_id, event_id in make_keys(row_count)))
        return copy_rows

    figures = (measure_statement(run, "INSERT of 1 row", make_insert(1))
               | measure_statement(run, "INSERT of 100 rows", make_insert(100))
               | measure_statement(run, "COPY of 100 rows", make_copy(100))
               | measure_statement(run, "COPY of 9,000 rows", make_copy(9000), client_count=1))
    sql = "DELETE FROM parcel_events WHERE event_id < 0 RETURNING parcel_id, event_id"
    with open_connection(run) as connection:
        check_answer(sql, sorted(connection.execute(sql).fetchall()), sorted(written_keys))
    return figures


def compute_reports(connection: Connection) -> dict[str, dict[Any, Any]]:
    """Returns the answer to each of REPORTS, from the tables' rows."""
    parcels = connection.execute("SELECT parcel_id, status, customer_id FROM parcels").fetchall()
    statuses = {parcel[0]: parcel[1] for parcel in parcels}
    counters: dict[str, Counter[Any]] = {name: Counter() for name in REPORTS}
    with connection.cursor().copy("COPY (SELECT parcel_id, depot_id, kind, occurred_at, note "
                                  "FROM parcel_events) TO STDOUT") as copy:
        copy.set_types(["int8", "int4", "text", "timestamptz", "text"])
        for parcel_id, depot_id, kind, occurred_at, note in copy.rows():
            counters["by day"][occurred_at.date()] += 1
            counters["by an indexed column"][depot_id] += len(kind)
            counters["co-located join"][statuses[parcel_id]] += 1
            counters["LIKE"][0] += "12" in (note or "")
    return {**counters, "median": {0: statistics.median(parcel[2] for parcel in parcels)}}


def measure_reports(run: Run) -> Figures:
    with open_connection(run) as reader:
        expected = compute_reports(reader)
    figures: Figures = {}
    for name, sql in REPORTS.items():
        def run_report(connection: Connection, name: str = name, sql: str = sql) -> None:
            with connection.transaction():
                connection.execute(f"SET LOCAL statement_timeout = '{REPORT_TIMEOUT_SECONDS}s'")
                rows = connection.execute(sql).fetchall()
            check_answer(sql, sorted(rows), sorted(expected[name].items()))

        try:
            figures |= measure_statement(run, f"report, {name}", run_report, client_count=1)
        except (psycopg.errors.QueryCanceled, psycopg.errors.ProgramLimitExceeded):
            figures[f"report, {name}, ms"] = float("inf")
    return figures


def measure_mix_after_load(run: Run) -> Figures:
    """Loads the data again, and runs the mix for the next five seconds."""
    run_sql(run.system.urls[0], DROP_PARCEL_TABLES)
    load_parcels(run)
    report = run.run_bench("after-load", "--no-verify-placements", "--warmup=0", "--duration=5")
    return {"5 s after a bulk load, operations/s": report["throughput"]}


SCENARIOS: Scenarios = {"keyed-reads": measure_keyed_reads, "batches": measure_batches,
                        "reports": measure_reports, "after-load": measure_mix_after_load}
