"""Client workloads. Each run_ function performs one step through a Session, and records it."""

import contextlib
import random
import threading
import time

from .checks import NO_ROW_CHANGED, UNIQUE_VIOLATION
from .client import CONNECTION_LOST, NOT_CONNECTED, Client, QueryError
from .history import (ACKNOWLEDGED, KEYS_PER_GENERATION, REFUSED, UNKNOWN, Operation,
                      get_first_key, summarize_list)
from .schema import ACCOUNT_COUNT, FIRST_HELD_KEY, GUARDED_TABLES

MAX_SESSION_COUNT = 1000
RECONNECT_DELAY = 0.05
LONG_TIMEOUT = 40
LOCK_HOLDER_TIMEOUT = 1
# From when a takeover that still waits asks whether its shard is down: just before the 10 s limit.
SHARD_PROBE_DELAY = 9
SHARD_PROBE_INTERVAL = 0.25


def get_id_at(timestamp):
    """Returns the lowest id that Session.generate_id returns at timestamp."""
    return int(timestamp * 1e6) * MAX_SESSION_COUNT


def execute_statement(client, sql, *parameters):
    """Runs half of the statements that have parameters as named prepared statements."""
    if parameters and random.random() < 0.5:
        return client.execute_prepared(sql, parameters)
    return client.execute(sql, *parameters)


class Session:
    """The state of one client thread. index is unique in the record."""

    def __init__(self, index, urls, timeout, writer, start_time):
        self.index = index
        self.coordinator = index % len(urls)
        self.urls = urls
        self.clients = [Client(url, timeout) for url in urls]
        self.writer = writer
        self.start_time = start_time

    def generate_id(self):
        return get_id_at(time.monotonic()) + self.index

    def perform(self, kind, data, action, coordinator=None, is_transaction=False):
        """Calls action(client), which may add its results to data, and returns the Operation."""
        coordinator = self.coordinator if coordinator is None else coordinator
        client = self.clients[coordinator]
        outcome, message, may_have_committed = ACKNOWLEDGED, "", not is_transaction
        start = time.monotonic()
        try:
            if is_transaction:
                client.execute("BEGIN")
            action(client)
            if is_transaction:
                may_have_committed = random.random() < 0.9
                client.execute("COMMIT" if may_have_committed else "ROLLBACK")
                if client.command_tag == "ROLLBACK":
                    outcome, message = REFUSED, "rollback"
        except QueryError as error:
            is_unknown = may_have_committed and error.code in (CONNECTION_LOST, "08007")
            outcome, message = UNKNOWN if is_unknown else REFUSED, str(error)
        operation = Operation(kind, coordinator, start, time.monotonic(), outcome, message, data)
        self.writer.write(operation)
        if client.is_in_transaction:
            with contextlib.suppress(QueryError):
                client.execute("ROLLBACK")
        if message.startswith(NOT_CONNECTED):
            time.sleep(RECONNECT_DELAY)
        return operation

    def perform_statement(self, kind, data, sql, *parameters):
        """Runs sql on a random coordinator, and records its first column as data["values"]."""
        def execute(client):
            data["values"] = [row[0] for row in execute_statement(client, sql, *parameters)]

        return self.perform(kind, data, execute, random.randrange(len(self.clients)))


def choose_keys(table, key_count, timestamp):
    """Returns distinct keys of one generation. The lowest keys are by far the busiest."""
    key_range = KEYS_PER_GENERATION if table == "lists" else 2
    keys = set()
    while len(keys) < key_count:
        keys.add(get_first_key(timestamp) + int(random.random() ** 2 * key_range))
    return sorted(keys)


def run_append(session, table="lists", key_count=1, is_transaction=False):
    """Appends a unique id to lists.

    Data: [table, id, keys, observations]. An observation is [key, element count, checksum] of
    the list that the id was appended to.
    """
    write_id, observations = session.generate_id(), []
    keys = choose_keys(table, key_count, time.monotonic())
    element = f"{write_id},"

    def append_to_keys(client, statement_keys):
        values = ", ".join(f"(${index + 2}, $1)" for index in range(len(statement_keys)))
        rows = execute_statement(
            client, f"INSERT INTO {table} VALUES {values} ON CONFLICT (key) DO UPDATE "
            f"SET items = {table}.items || excluded.items RETURNING key, items",
            element, *statement_keys)
        observations.extend([int(key), *summarize_list(items.removesuffix(element))]
                            for key, items in rows)

    def append(client):
        if not is_transaction:
            append_to_keys(client, keys)
            return
        # Unsorted keys cause deadlocks.
        for key in random.sample(keys, len(keys)) if random.random() < 0.2 else keys:
            append_to_keys(client, [key])

    session.perform("append", [table, write_id, keys, observations], append,
                    is_transaction=is_transaction)


def run_plain_update(session):
    """Appends as run_append does, but by primary key, so that reads of other keys do not wait."""
    write_id, observations = session.generate_id(), []
    key, = choose_keys("plain_lists", 1, time.monotonic())
    element = f"{write_id},"
    update = "UPDATE plain_lists SET items = items || $2 WHERE key = $1 RETURNING items"
    insert = "INSERT INTO plain_lists VALUES ($1, $2) RETURNING items"

    def append(client):
        try:
            rows = (execute_statement(client, update, key, element)
                    or execute_statement(client, insert, key, element))
        except QueryError as error:
            if error.code != UNIQUE_VIOLATION:
                raise
            rows = execute_statement(client, update, key, element)
        observations.extend([key, *summarize_list(items.removesuffix(element))] for items, in rows)

    session.perform("append", ["plain_lists", write_id, [key], observations], append)


def run_conditional_append(session):
    """Appends as run_append does, if the list exists and its length has a certain parity.

    Every other append inverts the condition, so a second execution of a write that was answered
    with UPDATE 0 or an error is likely to take effect.
    """
    write_id, observations = session.generate_id(), []
    key = get_first_key(time.monotonic())
    element = f"{write_id},"
    update = (f"UPDATE lists SET items = items || $2 WHERE key = $1 AND 1 {random.choice('**/')} "
              "((length(translate(items, '0123456789', '')) + $3) % 2) = 1 RETURNING items")

    def append(client):
        rows = execute_statement(client, update, key, element, random.randrange(2))
        if not rows:
            raise QueryError(NO_ROW_CHANGED, client.command_tag)
        observations.extend([key, *summarize_list(items.removesuffix(element))] for items, in rows)

    session.perform("append", ["lists", write_id, [key], observations], append)


def run_guarded_append(session, table, hold_seconds):
    """Reads a list and writes it back with one more id, under only the lock of a row in `guards`.

    hold_seconds makes sessions wait for that lock even at a low rate. Data: as for run_append.
    """
    write_id, observations = session.generate_id(), []
    key = get_first_key(time.monotonic())

    def append(client):
        client.execute("SELECT FROM guards WHERE key = $1 FOR UPDATE", GUARDED_TABLES.index(table))
        rows = client.execute(f"SELECT items FROM {table} WHERE key = $1", key)
        items = rows[0][0] if rows else ""
        observations.append([key, *summarize_list(items)])
        time.sleep(hold_seconds)
        client.execute(f"INSERT INTO {table} VALUES ($1, $2) ON CONFLICT (key) DO UPDATE "
                       "SET items = excluded.items", key, f"{items}{write_id},")

    session.perform("guarded_append", [table, write_id, [key], observations], append,
                    is_transaction=True)


def run_multi_key_append(session):
    run_append(session, "lists", random.randint(2, 4), is_transaction=random.random() < 0.6)


def run_read(session, table="lists"):
    """Reads current, recent or old lists. Data: [table, observations]."""
    now = time.monotonic()
    timestamp = random.choice([now] * 7 + [now - 1, now - 4,
                                           random.uniform(session.start_time, now)])
    keys = choose_keys(table, 2 if random.random() < 0.1 else 1, timestamp)
    observations = []

    def read(client):
        condition = "key = $1" if len(keys) == 1 else "key IN ($1, $2)"
        rows = execute_statement(client, f"SELECT key, items FROM {table} WHERE {condition}", *keys)
        found_keys = {int(key) for key, _ in rows}
        rows += [(key, "") for key in keys if key not in found_keys]
        observations.extend([int(key), *summarize_list(items)] for key, items in rows)

    session.perform("read", [table, observations], read)


def run_transfer(session):
    """Moves money between two accounts, or reads all balances under locks (kind "audit")."""
    if random.random() < 0.3:
        session.perform_statement("audit", {}, "SELECT balance FROM accounts FOR UPDATE")
        return
    keys = sorted(random.sample(range(ACCOUNT_COUNT), 2))
    amount = random.randint(-50, 50)

    def transfer(client):
        for key, change in zip(keys, (amount, -amount)):
            client.execute("UPDATE accounts SET balance = balance + $1 WHERE key = $2", change, key)

    session.perform("transfer", [keys, amount], transfer, is_transaction=True)


def run_foreign_key_race(session, is_deferred=False):
    """Inserts a reference row, then deletes it while a shard row that references it is inserted.

    The parent and the child have the same key, which is data["key"]. With is_deferred, the child
    is inserted before the parent, and its COMMIT races with the delete.
    """
    key = session.generate_id()
    parents = "deferred_parents" if is_deferred else "parents"
    delete_coordinator, insert_coordinator = random.sample(range(len(session.clients)), 2)

    def insert_parent(coordinator):
        session.perform("insert_parent", {"key": key}, lambda client: execute_statement(
            client, f"INSERT INTO {parents} VALUES ($1, 'parent')", key), coordinator)

    def delete_parent():
        time.sleep(random.uniform(0, 0.02))
        data = {"key": key}

        def delete(client):
            data["values"] = client.execute(
                f"DELETE FROM {parents} WHERE key = $1 RETURNING key", key)

        session.perform("delete_parent", data, delete, delete_coordinator)

    thread = threading.Thread(target=delete_parent)

    def start_race(parent_coordinator):
        insert_parent(parent_coordinator)
        thread.start()
        time.sleep(random.uniform(0, 0.05))

    def insert_deferred_child(client):
        client.execute("INSERT INTO deferred_children VALUES ($1, $1)", key)
        start_race(delete_coordinator)

    if is_deferred:
        session.perform("insert_child", {"key": key}, insert_deferred_child, insert_coordinator,
                        is_transaction=True)
        if thread.ident is None:
            start_race(delete_coordinator)
    else:
        start_race(random.randrange(len(session.clients)))
        session.perform("insert_child", {"key": key},
                        lambda client: client.execute("INSERT INTO children VALUES ($1, $1)", key),
                        insert_coordinator, is_transaction=random.random() < 0.5)
    thread.join()


def run_schema_change(session):
    """Inserts a row and truncates its table, with reads after both, then changes indexes."""
    key = session.generate_id()
    select = "SELECT key FROM truncated_rows WHERE key = $1"
    insert = session.perform_statement("insert_row", {}, "INSERT INTO truncated_rows VALUES ($1)",
                                       key)
    if insert.outcome == ACKNOWLEDGED:
        session.perform_statement("read_before_truncate", {"key": key}, select, key)
        truncate = session.perform_statement("truncate", {"key": key}, "TRUNCATE truncated_rows")
        if truncate.outcome != UNKNOWN:
            data = {"key": key, "is_truncated": truncate.outcome == ACKNOWLEDGED}
            session.perform_statement("read_after_truncate", data, select, key)
    for name, definition in [("children_parent", "children (parent_key)"),
                             ("accounts_balance", "accounts (balance)")]:
        session.perform_statement("change_index", {}, random.choice([
            f"CREATE INDEX IF NOT EXISTS {name} ON {definition}", f"DROP INDEX IF EXISTS {name}"]))


def run_default_change(session):
    """Changes a column's default, and inserts a row that takes it. Data: {"version"}."""
    version = session.generate_id()
    session.perform_statement("set_default", {"version": version},
                              f"ALTER TABLE versions ALTER COLUMN version SET DEFAULT {version}")
    session.perform_statement("read_default", {},
                              "INSERT INTO versions VALUES ($1) RETURNING version", version)


def is_shard_down(url, table, key):
    """Returns whether url confirms that no active placement of key is on a worker that is up."""
    with Client(url, LOCK_HOLDER_TIMEOUT) as client, contextlib.suppress(QueryError):
        rows = client.execute(
            "SELECT is_up FROM kintsugi.placements JOIN kintsugi.nodes USING (node_name) "
            "WHERE state = 'active' AND shard_id = $1",
            client.execute(f"SELECT get_shard_id_for_distribution_column('{table}', {key})")[0][0])
        return {is_up for is_up, in rows} == {"f"}
    return False


def run_lock_holder(session, table_prefix):
    """Holds a lock through one coordinator. If that stops answering, takes it through another.

    A "lock_takeover" lasts from the holder's last answer until the lock is taken.
    Data: {"table": its name, "shard_down_time": when no worker could grant the lock, at the latest,
    or None}.
    """
    table = f"{table_prefix}_{session.coordinator}"
    key = FIRST_HELD_KEY + session.coordinator
    update = f"UPDATE {table} SET counter = counter + 1 WHERE key = {key}"
    holder = session.clients[session.coordinator]
    last_answer_time = None
    try:
        holder.execute("BEGIN")
        holder.execute(update)
        for _ in range(20):
            last_answer_time = time.monotonic()
            time.sleep(0.1)
            holder.execute("SELECT 1")
        holder.execute("ROLLBACK")
        return
    except QueryError as error:
        holder.close()
        if error.code != CONNECTION_LOST or last_answer_time is None:
            time.sleep(RECONNECT_DELAY)
            return
    outcome, url = UNKNOWN, session.urls[session.coordinator - 1]
    data = {"table": table, "shard_down_time": None}
    is_finished = threading.Event()

    def probe_shard():
        delay = last_answer_time + SHARD_PROBE_DELAY - time.monotonic()
        while not is_finished.wait(delay):
            if is_shard_down(url, table, key):
                data["shard_down_time"] = time.monotonic()
            delay = SHARD_PROBE_INTERVAL

    if table_prefix == "key_lock":
        threading.Thread(target=probe_shard, daemon=True).start()
    with Client(url, LONG_TIMEOUT) as contender:
        while outcome == UNKNOWN and time.monotonic() < last_answer_time + LONG_TIMEOUT:
            try:
                contender.execute(update)
                outcome = ACKNOWLEDGED
            except QueryError:
                time.sleep(RECONNECT_DELAY)
    is_finished.set()
    session.writer.write(Operation("lock_takeover", session.coordinator, last_answer_time,
                                   time.monotonic(), outcome, "", data))
