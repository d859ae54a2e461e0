"""Samples the system views, triggers repairs, and reads the state that the checks compare."""

import contextlib
import random
import threading
import time
from collections import Counter

from .client import Client, QueryError
from .generated_workload import read_group_summaries
from .history import ACKNOWLEDGED, Operation
from .schema import LIST_TABLES, PROBE_KEYS, PROBE_TABLES, SELECT_MIGRATIONS, select_intact_keys
from .workloads import LONG_TIMEOUT, Session

POLL_TIMEOUT = 1
PROBE_INTERVAL = 0.01


def run_lock_poll(session):
    """Data: {"node_name": the polled coordinator, "owners": the nodes that own locks there}."""
    data = {"node_name": f"coordinator-{session.coordinator + 1}"}

    def poll(client):
        rows = client.execute("SELECT owner_node_name FROM kintsugi.locks WHERE is_granted")
        data["owners"] = sorted({owner for owner, in rows})

    session.perform("lock_poll", data, poll)


def run_voter_poll(session):
    session.perform_statement("voter_poll", {},
                              "SELECT node_name FROM kintsugi.nodes WHERE is_voter")


def run_outage_poll(session):
    """Data: [shard_id, node_name, is_available] of the active placements without a usable peer."""
    placements = []
    session.perform("outage_poll", placements, lambda client: placements.extend(client.execute(
        "SELECT shard_id, node_name, s.is_available FROM kintsugi.shards s "
        "JOIN kintsugi.placements USING (shard_id) WHERE state = 'active' "
        "AND (active_placement_count = 1 OR NOT s.is_available)")))


def run_placement_poll(session):
    """Data: the names of the workers with an active placement, by shard id."""
    node_names = {}

    def poll(client):
        for shard_id, node_name in client.execute(
                "SELECT shard_id, node_name FROM kintsugi.placements WHERE state = 'active'"):
            node_names.setdefault(shard_id, []).append(node_name)

    session.perform("placement_poll", node_names, poll, random.randrange(len(session.clients)))


def run_repair_poll(session, known_repairs):
    """Data: the newly ended repairs, as [repair_id, shard_id, phase, cutover_wait_ms]."""
    repairs = []

    def poll(client):
        for row in client.execute("SELECT repair_id, shard_id, phase, cutover_wait_ms FROM "
                                  "kintsugi.repairs WHERE phase IN ('done', 'abandoned')"):
            if tuple(row) not in known_repairs:
                known_repairs.add(tuple(row))
                repairs.append(row)

    session.perform("repair_poll", repairs, poll, random.randrange(len(session.clients)))


def is_healthy(url):
    with Client(url, 5) as client, contextlib.suppress(QueryError):
        return (not client.execute("SELECT node_name FROM kintsugi.nodes WHERE NOT is_up")
                and not client.execute("SELECT shard_id FROM kintsugi.shards "
                                       "WHERE active_placement_count < placement_count")
                and bool(client.execute("SELECT count(*) FROM accounts")))
    return False


def wait_for_health(urls, timeout):
    """Returns whether, within timeout, all coordinators serve and report full redundancy."""
    deadline = time.monotonic() + timeout
    while not all(map(is_healthy, urls)):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def list_probe_statements(url):
    """Returns, by shard id, an update of a row on that shard that no other session locks."""
    with Client(url, LONG_TIMEOUT) as client:
        return {shard_id: f"UPDATE {table} SET value = value + 1 WHERE key = {key}"
                for table in PROBE_TABLES.values() for key, shard_id in client.execute(
                    f"SELECT key, get_shard_id_for_distribution_column('{table}', key) "
                    f"FROM generate_series({PROBE_KEYS[0]}, {PROBE_KEYS[-1]}) key")}


@contextlib.contextmanager
def probe_shard(session, sql):
    """Repeats sql, unless it is None, as operations of the kind "repair_probe"."""
    is_finished = threading.Event()

    def repeat_statement():
        while sql is not None and not is_finished.wait(PROBE_INTERVAL):
            session.perform_statement("repair_probe", {}, sql)

    thread = threading.Thread(target=repeat_statement)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def move_placement(client, shard_id):
    node_names = [name for name, in client.execute(
        "SELECT node_name FROM kintsugi.placements WHERE state = 'active' AND shard_id = $1",
        shard_id)]
    racks = dict(client.execute("SELECT node_name, rack FROM kintsugi.nodes WHERE role = 'worker'"))
    node_name = random.choice(node_names)
    used_racks = {racks[name] for name in node_names}
    targets = [name for name, rack in racks.items() if rack not in used_racks] or [node_name]
    client.execute("SELECT kintsugi.deactivate_placement($1, $2)", shard_id, node_name)
    client.execute("SELECT kintsugi.repair_placement($1, $2)", shard_id, random.choice(targets))


def record_repair_window(urls, duration, writer):
    """Rebuilds placements for duration seconds, in which the caller must inject no other fault.

    Data: the number of rebuilt placements. Each is a "repair" whose data is its shard_id.
    """
    probes = list_probe_statements(urls[0])
    start, repair_count, errors = time.monotonic(), 0, []
    session = Session(0, urls, LONG_TIMEOUT, writer, start)
    while time.monotonic() < start + duration:
        with Client(random.choice(urls), LONG_TIMEOUT) as client:
            try:
                repair_start = time.monotonic()
                shards = client.execute("SELECT shard_id FROM kintsugi.shards")
                shard_id = random.choice(shards)[0] if repair_count else random.choice(list(probes))
                with probe_shard(session, probes.get(shard_id)):
                    move_placement(client, shard_id)
                writer.write(Operation("repair", 0, repair_start, time.monotonic(), ACKNOWLEDGED,
                                       "", shard_id))
                repair_count += 1
            except QueryError as error:
                errors.append(str(error))
                time.sleep(0.2)
    writer.write(Operation("repair_window", 0, start, time.monotonic(), ACKNOWLEDGED, "",
                           repair_count))
    return repair_count, errors


def read_state(url):
    """Returns the content of the tables. Static rows are compared here, to save memory."""
    with Client(url, 120) as client:
        state = {table: {int(key): items for key, items in
                         client.execute(f"SELECT key, items FROM {table}")}
                 for table in LIST_TABLES}
        for table in ("parents", "children"):
            state[table] = {int(key) for key, _ in
                            client.execute(f"TABLE {table} UNION ALL TABLE deferred_{table}")}
        state["line_counts"] = Counter(
            int(write_id) for write_id, in client.execute("SELECT write_id FROM order_lines"))
        state["orphan_lines"] = client.execute(
            "TABLE order_lines EXCEPT TABLE orders ORDER BY 1, 2")
        state["migration_versions"] = sorted(
            int(version) for version, in client.execute("TABLE reference_migrations"))
        state["migration_rows"] = client.execute(SELECT_MIGRATIONS)
        state["balances"] = client.execute("SELECT balance FROM accounts ORDER BY key FOR UPDATE")
        state["intact_static_keys"] = sorted(
            select_intact_keys(client.execute("SELECT key, payload FROM static_rows")))
        state["event_counts"] = Counter(
            int(write_id) for write_id, in client.execute("SELECT write_id FROM events"))
        state["key_groups"] = read_group_summaries(client)
        state["counters"] = {int(key): int(value) for key, value in
                             client.execute("SELECT key, value FROM counters")}
        state["counter_shard_ids"] = {key: client.execute(
            f"SELECT get_shard_id_for_distribution_column('counters', {key})")[0][0]
            for key in state["counters"]}
        state["placements"] = dict(client.execute(
            "SELECT shard_id, is_consistent FROM kintsugi.verify_placements()"))
        state["shard_ids"] = {shard_id for shard_id, in
                              client.execute("SELECT shard_id FROM kintsugi.shards")}
        state["advisory_locks"] = client.execute(
            "SELECT objid, mode, pid FROM pg_locks WHERE locktype = 'advisory' ORDER BY pid")
        return state
