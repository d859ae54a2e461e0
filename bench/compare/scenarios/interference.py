"""The slowest requests of the parcel mix beside other work on other keys."""

import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from system_run import WORKLOAD, Figures, Run, Scenarios
from systems import Kintsugi, run_command, run_sql

DEFAULT_RATE = 5000
START_DELAY_SECONDS = 4  # The load generator's logins and warm-up.
REPORT_TIMEOUT_SECONDS = 3
COSTLY_REPORT = (r"SELECT count(*) FROM parcel_events "
                 r"WHERE kind ~ ('\w{10}-' || parcel_id || event_id)")
ENDLESS_REPORT = ("SELECT count(*) FROM parcels, generate_series(1, 1000000000 + parcel_id) AS n "
                  "WHERE n = customer_id")
ARCHIVE = """
CREATE TABLE {name} (parcel_id bigint, number integer, customer_id bigint, note text,
    PRIMARY KEY (parcel_id, number));
SELECT create_distributed_table('{name}', 'parcel_id', colocate_with => 'parcels');
INSERT INTO {name} SELECT -n, 0, n / 2, repeat(md5(n::text), 4)
FROM generate_series(1, {row_count}) AS n;
"""


def run_script(run: Run, script: str, timeout_seconds: int = 0) -> None:
    """Runs `script` in one session. With `timeout_seconds`, statements may be cancelled."""
    result = subprocess.run(
        ["psql", "-XAtq", "--set=ON_ERROR_STOP=1", run.system.urls[0]], text=True,
        input=f"SET statement_timeout = '{timeout_seconds}s';\n{script}", capture_output=True)
    if result.returncode != 0 and "statement timeout" not in result.stderr:
        raise RuntimeError(f"{script[:200]} failed: {result.stderr[-1000:]}")


def run_reports(run: Run, sql: str, session_count: int) -> None:
    with ThreadPoolExecutor(session_count) as executor:
        list(executor.map(lambda _: run_script(run, sql, REPORT_TIMEOUT_SECONDS),
                          range(session_count)))


def read_epochs(run: Run) -> set[str]:
    return set(run_sql(run.system.urls[0], "SELECT shard_id, max(epoch) FROM kintsugi.placements "
                       "GROUP BY shard_id").splitlines())


def measure_beside(run: Run, title: str, work: Callable[[], object], *options: object) -> Figures:
    def run_work() -> tuple[float, float]:
        time.sleep(START_DELAY_SECONDS)
        start_time = time.monotonic()
        work()
        seconds = time.monotonic() - start_time
        time.sleep(1)
        cpu_seconds = run.system.read_cpu_seconds() if not options else 0
        time.sleep(1)
        return seconds, run.system.read_cpu_seconds() - cpu_seconds if not options else 0

    epochs = read_epochs(run)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_work)
        report = run.run_bench(title.replace(" ", "-"), f"--rate={run.rate or DEFAULT_RATE}",
                               "--no-verify-placements", *options)
    seconds, busy_core_count = future.result()
    requests = report["windows"]["whole_run"]
    figures = {"slowest read, ms": requests["reads"]["max_ms"],
               "slowest write, ms": requests["writes"]["max_ms"],
               "failed requests": requests["all"]["failed_count"], "duration, s": seconds}
    if not options:
        figures |= {"shards with a new epoch": len(read_epochs(run) - epochs),
                    "busy cores a second later": busy_core_count}
    return {f"{title}, {label}": value for label, value in figures.items()}


def measure_scripts(run: Run, scripts: dict[str, str], timeout_seconds: int = 0) -> Figures:
    figures: Figures = {}
    for title, script in scripts.items():
        figures |= measure_beside(run, title, partial(run_script, run, script, timeout_seconds))
    return figures


def load_tables(run: Run, script: str) -> None:
    run_script(run, script)
    run.system.wait_for_checkpoints()


def restart_nodes(system: Kintsugi, name: str) -> None:
    """Kills and starts the node or rack `name`."""
    nodes = [node for node in system.read_nodes() if node["name"] == name
             or (node["role"] == "worker" and node["rack"] == name)]
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    for node in nodes:
        run_command(system.binary, "cluster", "start-node", "--dir", system.directory,
                    node["name"], cores=system.cores)
    system.pids = [int(node["pid"]) for node in system.read_nodes()]


def measure_costly_functions(run: Run) -> Figures:
    load_tables(run, """
        CREATE TABLE documents (id bigint PRIMARY KEY, body jsonb);
        SELECT create_distributed_table('documents', 'id', colocate_with => 'parcels');
        INSERT INTO documents SELECT -id, (SELECT jsonb_agg(n) FROM generate_series(1, 7000) AS n)
        FROM generate_series(1, 6000) AS id;""")
    return measure_scripts(run, {
        "JSON containment": "SELECT count(*) FROM documents WHERE body @> '[0]'",
        "regular expressions on a coordinator":
            r"SELECT count(*) FROM generate_series(1, 100000) AS n WHERE 'a' ~ ('\w{10}-' || n)",
        "regular expressions on workers": COSTLY_REPORT}, timeout_seconds=1)


def measure_wide_statement(run: Run) -> Figures:
    branches = " ".join(f"WHEN customer_id = {n} THEN {n + 1}" for n in range(50_000))
    return measure_scripts(run, {
        "CASE of 50,000 branches": f"SELECT CASE {branches} END FROM parcels WHERE parcel_id = 1"})


def measure_reports(run: Run) -> Figures:
    return measure_beside(run, "eight reports", partial(run_reports, run, ENDLESS_REPORT, 8))


def measure_reports_through_fault(run: Run) -> Figures:
    return measure_beside(run, "four reports and a killed rack",
                          partial(run_reports, run, ENDLESS_REPORT, 4),
                          "--kill=rack-1", "--fault-at=3")


def measure_many_tables(run: Run) -> Figures:
    if not isinstance(run.system, Kintsugi):
        return {}
    load_tables(run, "".join(
        f"CREATE TABLE extra_{n} (id bigint PRIMARY KEY, amount integer NOT NULL);\n"
        f"SELECT create_distributed_table('extra_{n}', 'id', colocate_with => 'parcels');\n"
        for n in range(1000)) + "UPDATE parcels SET scan_count = scan_count WHERE parcel_id < 999")
    return measure_beside(run, "1,000 tables and a restarted rack",
                          partial(restart_nodes, run.system, "rack-1"))


def measure_large_reference_table(run: Run) -> Figures:
    system = run.system
    if not isinstance(system, Kintsugi):
        return {}
    load_tables(run, """
        CREATE TABLE customers (customer_id bigint PRIMARY KEY, name text, rebate integer);
        SELECT create_reference_table('customers');
        INSERT INTO customers SELECT n, 'customer ' || n, 0 FROM generate_series(1, 500000) AS n;
        INSERT INTO customers SELECT customer_id + 500000, name, 0 FROM customers;""")
    figures = measure_scripts(run, {
        "first join of a million reference rows":
            "SELECT name FROM parcels JOIN customers USING (customer_id) WHERE parcel_id = 1",
        "update of 400,000 reference rows":
            "UPDATE customers SET rebate = 1 WHERE customer_id % 5 < 2"})
    primary = run_sql(system.urls[0], "SELECT node_name FROM kintsugi.nodes WHERE is_primary")
    urls = [f"--url={node['url']}" for node in system.read_nodes()
            if "url" in node and node["name"] != primary]
    return figures | measure_beside(run, "restart of the primary with those rows",
                                    partial(restart_nodes, system, primary), *urls)


def measure_slowest_lookup(run: Run) -> float:
    """Returns the highest latency, in milliseconds, of sessions that only read parcels.

    It omits the first second, in which they log in.
    """
    with tempfile.TemporaryDirectory() as directory:
        run.run_pgbench(WORKLOAD / "get_status.sql", "--client=4", "--rate=500", "--log",
                        f"--log-prefix={directory}/log", f"--time={run.seconds}")
        return max(int(line.split()[2]) for path in Path(directory).iterdir()
                   for line in path.read_text().splitlines()[500:]) / 1000


def measure_large_writes(run: Run) -> Figures:
    load_tables(run, ARCHIVE.format(name="archive", row_count=2_400_000))
    insert = "INSERT INTO archive VALUES (-1, {});\n"
    figures = measure_scripts(run, {
        "update without a key, open for 3 s":
            "BEGIN; UPDATE archive SET note = '' WHERE customer_id = 7919;\n\\! sleep 3\nCOMMIT",
        "520 writes of one key, open for 3 s":
            f"BEGIN; {''.join(map(insert.format, range(1, 521)))}\\! sleep 3\nCOMMIT"})
    # Waiting writes fill the load generator's connections, and so delay its reads too.
    with ThreadPoolExecutor(1) as executor:
        latency_ms = executor.submit(measure_slowest_lookup, run)
        figures |= measure_scripts(run, {
            "delete of 1.2 million rows": "DELETE FROM archive WHERE customer_id % 2 = 0"})
    return figures | {"that delete, slowest read of a read-only session, ms": latency_ms.result()}


def measure_dropped_table(run: Run) -> Figures:
    """The rows of the later table must move for the files to shrink."""
    for name in ("earlier_archive", "later_archive"):
        load_tables(run, ARCHIVE.format(name=name, row_count=4_000_000))
    load_tables(run, "CREATE INDEX archived_notes ON later_archive (note)")
    return measure_scripts(run, {"drop of 4 million rows": "DROP TABLE earlier_archive",
                                 "drop of an index of 4 million rows": "DROP INDEX archived_notes",
                                 "truncation of 4 million rows": "TRUNCATE later_archive"})


SCENARIOS: Scenarios = {
    "beside-nothing": lambda run: measure_scripts(run, {"no other work": ""}),
    "beside-costly-functions": measure_costly_functions,
    "beside-wide-statement": measure_wide_statement,
    "beside-reports": measure_reports,
    "beside-reports-kill-rack": measure_reports_through_fault,
    "beside-many-tables": measure_many_tables,
    "beside-large-reference-table": measure_large_reference_table,
    "beside-large-writes": measure_large_writes,
    "beside-dropped-table": measure_dropped_table,
}
