"""Workloads whose rows have a single writer, so that each result has few legal values."""

import random
import time

from .client import QueryError
from .history import ACKNOWLEDGED, UNKNOWN
from .schema import COUNTERS_PER_SESSION, select_intact_keys
from .workloads import MAX_SESSION_COUNT

# Enough for shard locks instead of key locks, and for two batches on each shard.
BULK_ROW_COUNT = 12_000
BULK_NOTE_BYTES = 200
# A session may migrate to another SQL thread after this many transactions.
MIGRATION_TRANSACTION_COUNT = 8
EVENT_KEY_COUNT = 1_000_000
LARGE_ROW_BYTES = 600_000
SCAN_ROW_COUNT = 2000
INSERT_EVENT = "INSERT INTO events (key, write_id, site_key) VALUES ($1, $2, $3)"
UPSERTS_BY_TABLE = {
    "lists": "INSERT INTO lists VALUES ($1, '') ON CONFLICT (key) DO UPDATE SET items = ''",
    "counters": "INSERT INTO counters VALUES ($1, 0) ON CONFLICT (key) DO UPDATE SET value = 0",
}


def format_insert(rows):
    return f"INSERT INTO events (key, write_id, site_key) VALUES {', '.join(map(str, rows))}"


def insert_prepared(client, rows):
    client.execute_prepared(INSERT_EVENT, *rows)


def insert_with_copy(client, rows):
    client.copy_rows("COPY events (key, write_id, site_key) FROM STDIN", rows)


def insert_large_row(client, rows):
    """The log entry of this statement is split into fragments."""
    client.execute("INSERT INTO events (key, write_id, site_key, note) VALUES ($1, $2, $3, $4)",
                   *rows[0], random.randbytes(LARGE_ROW_BYTES // 2).hex())


def insert_with_timeout(client, rows):
    """The timeout is about as long as the statement, so that it races with the commit."""
    try:
        client.execute(f"SET statement_timeout = {random.randint(1, 10)}")
        client.execute(format_insert(rows))
    finally:
        try:
            client.execute("RESET statement_timeout")
        except QueryError:
            client.close()


def insert_with_savepoint(client, rows):
    """Inserts all rows but the first twice, which violates the key unless the rollback works."""
    client.execute(format_insert(rows[:1]))
    client.execute("SAVEPOINT first_row")
    client.execute(format_insert(rows[1:]))
    client.execute("ROLLBACK TO first_row")
    client.execute(format_insert(rows[1:]))


# (function, the most rows). Several prepared inserts are a pipeline, which is one transaction.
INSERT_METHODS = [(insert_prepared, 1)] * 12 + [
    (insert_prepared, 4), (insert_with_copy, 30), (insert_with_savepoint, 4),
    (insert_with_timeout, 1), (insert_with_timeout, 4)]


def generate_event_rows(write_id, row_count):
    """The keys are negative, because co-located tables share key locks."""
    return [(key, write_id, 0) for key in random.sample(range(-EVENT_KEY_COUNT, 0), row_count)]


def run_event_insert(session, methods=INSERT_METHODS):
    """Inserts rows that share an id, counts them, and sometimes tries to violate a constraint.

    Data of "insert_events" and "violate_constraint": {"id", "row_count", "method"}.
    Data of "count_events": {"id", "expected", "values"}.
    """
    method, max_row_count = random.choice(methods)
    write_id = session.generate_id()
    rows = generate_event_rows(write_id, random.randint(min(2, max_row_count), max_row_count))
    insert = session.perform(
        "insert_events", {"id": write_id, "row_count": len(rows), "method": method.__name__},
        lambda client: method(client, rows), is_transaction=method is insert_with_savepoint)
    if insert.outcome == UNKNOWN:
        return
    data = {"id": write_id, "expected": len(rows) if insert.outcome == ACKNOWLEDGED else 0}
    select = "SELECT count(*) FROM events JOIN sites ON sites.key = site_key WHERE write_id = $1"
    if len(rows) == 1:
        session.perform_statement("count_events", data, f"{select} AND events.key = $2", write_id,
                                  rows[0][0])
    else:
        session.perform_statement("count_events", data, select, write_id)
    if insert.outcome == ACKNOWLEDGED and random.random() < 0.1:
        violate_constraint(session, rows[0])


def violate_constraint(session, stored_row):
    """Inserts up to two valid rows, and one that violates the primary key, check or foreign key."""
    write_id = session.generate_id()
    rows = generate_event_rows(write_id, random.randint(1, 3))
    key = rows[-1][0]
    rows[-1] = random.choice([stored_row, (-key, write_id, 0), (key, write_id, 1)])
    method = random.choice([insert_prepared, insert_with_copy])
    session.perform("violate_constraint",
                    {"id": write_id, "row_count": len(rows), "method": method.__name__},
                    lambda client: method(client, rows))


def run_bulk_load(session):
    """Copies many rows, whose last may violate a constraint, aggregates them and deletes them.

    Data of "bulk_load" and "invalid_bulk_load": {"id"}.
    Data of "read_bulk_load": {"id", "outcome": that of the load, "values"}.
    """
    write_id, is_valid = session.generate_id(), random.random() < 0.7
    rows = [(key, write_id, 0, "x" * BULK_NOTE_BYTES) for key in range(BULK_ROW_COUNT)]
    if not is_valid:
        rows.append(random.choice([rows[0], (-1, write_id, 1, ""), (-1, write_id, r"\N", "")]))
    load = session.perform("bulk_load" if is_valid else "invalid_bulk_load", {"id": write_id},
                           lambda client: client.copy_rows("COPY bulk_rows FROM STDIN", rows))
    for delay in (0, 2):
        time.sleep(delay)
        session.perform_statement(
            "read_bulk_load", {"id": write_id, "outcome": load.outcome},
            "SELECT concat_ws(' ', count(*), count(DISTINCT key / 2), sum(key)) FROM bulk_rows "
            "WHERE write_id = $1", write_id)
    session.perform_statement(
        "delete_bulk_load", {}, "DELETE FROM bulk_rows WHERE write_id <= $1 AND write_id % $2 = $3",
        write_id, MAX_SESSION_COUNT, session.index)


def run_counter(session, first_key):
    """Increments a counter that no other session locks, and reads it. Data: {"key", "values"}."""
    key = first_key + random.randrange(COUNTERS_PER_SESSION)
    session.perform_statement(
        "increment", {"key": key},
        "UPDATE counters SET value = value + 1, updated_at = now() WHERE key = $1", key)
    session.perform_statement("read_counter", {"key": key},
                              "SELECT value FROM counters WHERE key = $1", key)


def use_new_column(session, table, column, value):
    """Alternates statements that name the column with ones that do not, until one fails."""
    key = -EVENT_KEY_COUNT - random.randint(1, 100)
    upsert = UPSERTS_BY_TABLE[table]
    for kind, sql in [
            ("write_column", upsert),
            ("read_column", f"SELECT count(*) FROM {table} WHERE key = $1 AND {column} IS NULL"),
            ("write_column", f"UPDATE {table} SET {column} = {value} WHERE key = $1"),
            ("write_column", upsert),
            ("read_column", f"SELECT count({column}) FROM {table} WHERE key <= $1")]:
        if session.perform_statement(kind, {"expected": 1}, sql, key).outcome != ACKNOWLEDGED:
            return


def run_column_change(session):
    """Adds a column to a busy table, uses it and drops it."""
    table, value = random.choice(list(UPSERTS_BY_TABLE)), session.generate_id()
    column = f"column_{value}"
    add = session.perform_statement("add_column", {}, f"ALTER TABLE {table} ADD {column} bigint")
    if add.outcome != ACKNOWLEDGED:
        return
    time.sleep(random.choice([0, 0, 1]))
    use_new_column(session, table, column, value)
    drop = session.perform_statement("drop_column", {}, f"ALTER TABLE {table} DROP {column}")
    if drop.outcome == ACKNOWLEDGED:
        session.perform_statement("read_dropped_column", {"expected": "an error"},
                                  f"SELECT {column} FROM {table} WHERE key = 0")


def run_sequence(session):
    session.perform_statement("next_value", {}, "SELECT nextval('tickets')")


def run_session_state(session):
    """Sets state on a new connection, and reads it later. Data: {"expected", "values"}."""
    data = {}

    def read_state(client):
        client.close()
        name = session.generate_id()
        client.execute(f"SET application_name = '{name}'")
        [[ticket]] = client.execute("SELECT nextval('tickets')")
        data["expected"] = f"{name} {ticket}"
        for _ in range(MIGRATION_TRANSACTION_COUNT):
            [data["values"]] = client.execute_prepared(
                "SELECT current_setting('application_name') || ' ' || currval('tickets')", ())

    session.perform("read_session_state", data, read_state)


def run_scan(session):
    """Reads a result of several megabytes. Data: {"first_key", "row_count", "intact_count"}."""
    data = {"first_key": random.randrange(SCAN_ROW_COUNT)}

    def scan(client):
        rows = client.execute("SELECT key, payload FROM static_rows WHERE key >= $1 AND key < $2",
                              data["first_key"], data["first_key"] + SCAN_ROW_COUNT)
        data.update(row_count=len(rows), intact_count=len(set(select_intact_keys(rows))))

    session.perform("scan", data, scan, random.randrange(len(session.clients)))
