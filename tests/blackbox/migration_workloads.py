"""What migration tools use: mixed transactions, deferred foreign keys and advisory locks."""

import random
import time

from .history import ACKNOWLEDGED
from .schema import (MIGRATED_ROW_COUNT, SELECT_MIGRATIONS, format_migration_steps,
                     format_rebuilt_table)


def add_violated_check(steps, version):
    """Inserts a step that adds a constraint which the row of `version` violates."""
    table = random.choice(["migrated_rows", "reference_migrations", "plain_migrations"])
    add_check = f"ALTER TABLE {table} ADD CHECK (version <> {version})"
    index = random.randint(0, len(steps))
    if table == "migrated_rows" and any(
            step[-1].startswith("INSERT INTO migrated_rows") for step in steps[:index]):
        # A table with pending checks cannot be altered, and they need the reference row to pass.
        steps.append(["SET CONSTRAINTS ALL IMMEDIATE", add_check])
    else:
        steps.insert(index, [add_check])


def run_migration(session):
    """Changes the schema and rows of every kind of table in one transaction, in a random order.

    Data: {"version"}. An "invalid_migration" also adds a constraint that its own rows violate.
    """
    version = session.generate_id()
    steps = format_migration_steps(version) + [
        ["DROP TABLE rebuilt_rows", *format_rebuilt_table(version)],
        ["SAVEPOINT undone", f"INSERT INTO reference_migrations VALUES ({version + 1})",
         f"INSERT INTO migrated_rows VALUES ({MIGRATED_ROW_COUNT}, {version + 1})",
         "ROLLBACK TO undone"]]
    is_valid = random.random() < 0.8
    random.shuffle(steps)
    if not is_valid:
        add_violated_check(steps, version)

    def migrate(client):
        for statements in steps:
            for sql in statements:
                client.execute(sql)

    session.perform("migration" if is_valid else "invalid_migration", {"version": version}, migrate,
                    random.randrange(len(session.clients)), is_transaction=True)
    run_migration_read(session)


def run_migration_read(session):
    """Data: {"rows": the result of SELECT_MIGRATIONS}."""
    data = {}
    session.perform("read_migrations", data,
                    lambda client: data.update(rows=client.execute(SELECT_MIGRATIONS)),
                    random.randrange(len(session.clients)))


def run_deferred_insert(session):
    """Inserts order lines on several shards, before or after their orders.

    Data: {"id", "row_count", "is_valid": whether every line has its order in the end}.
    """
    write_id, keys = session.generate_id(), random.sample(range(100), random.randint(1, 4))
    data = {"id": write_id, "row_count": len(keys), "is_valid": random.random() < 0.7}

    def format_insert(table, inserted_keys):
        rows = ", ".join(f"({key}, {write_id})" for key in inserted_keys)
        return f"INSERT INTO {table} VALUES {rows}"

    statements = [format_insert("orders", keys),
                  f"DELETE FROM orders WHERE key = {keys[0]} AND write_id = {write_id}"]
    if data["is_valid"]:
        statements.append(format_insert("orders", keys[:1]))
    is_transaction = random.random() < 0.7
    if not is_transaction:
        if session.perform_statement("insert_orders", {},
                                     ";".join(statements)).outcome != ACKNOWLEDGED:
            return
        statements = []
    statements.insert(random.randint(0, len(statements)), format_insert("order_lines", keys))
    session.perform("deferred_insert", data,
                    lambda client: [client.execute(sql) for sql in statements],
                    is_transaction=is_transaction)


def run_advisory_lock(session):
    """Holds an advisory lock across several statements.

    Data: {"key", "is_shared", "interval": from the grant's arrival until the last successful
    statement was sent}.
    """
    data = {"key": random.randrange(2), "is_shared": random.random() < 0.3}
    is_transaction_level = random.random() < 0.5
    suffix = "_shared" if data["is_shared"] else ""
    function = (f"pg_{random.choice(['', '', 'try_'])}advisory_"
                f"{'xact_' if is_transaction_level else ''}lock{suffix}")

    def hold_lock(client):
        if client.execute(f"SELECT {function}({data['key']})") == [["f"]]:
            return
        grant_time = time.monotonic()
        for _ in range(10):
            time.sleep(0.02)
            send_time = time.monotonic()
            client.execute("SELECT 1")
            data["interval"] = [grant_time, send_time]
        if not is_transaction_level:
            client.execute(f"SELECT pg_advisory_unlock{suffix}({data['key']})")

    operation = session.perform("advisory_lock", data, hold_lock,
                                is_transaction=is_transaction_level)
    if operation.outcome != ACKNOWLEDGED:
        session.clients[session.coordinator].close()
