"""Reads without row locks that must see one snapshot, and the ordered writes that they observe."""

import random

from .history import ACKNOWLEDGED
from .schema import ACCOUNT_COUNT, STEP_TABLES

SELECT_STEPS = ("SELECT value FROM (TABLE steps UNION ALL TABLE plain_steps "
                "UNION ALL TABLE reference_steps) s ORDER BY key")
# `key + 0` makes the planner read the table in two steps.
HAS_NO_MATCH = "(key + 0, balance) NOT IN (SELECT key + 0, balance FROM accounts)"


def run_ordered_writes(session):
    """Reads the steps, and increments the next ones on the same connection, in key order and
    cyclically. Data: {"total": the sum of all values once this write is applied}.
    """
    data = {}

    def read(client):
        data["values"] = [value for value, in client.execute(SELECT_STEPS)]

    if session.perform("read_steps", data, read).outcome != ACKNOWLEDGED:
        return
    first_total = sum(map(int, data["values"]))
    for total in range(first_total, first_total + len(STEP_TABLES)):
        value, key = divmod(total, len(STEP_TABLES))
        # An earlier attempt with an unknown outcome may be applied at any later time.
        sql = f"UPDATE {STEP_TABLES[key]} SET value = $2 WHERE key = $1 AND value < $2"
        write = session.perform("write_step", {"total": total + 1},
                                lambda client: client.execute(sql, key, value + 1))
        if write.outcome != ACKNOWLEDGED:
            return


def run_repeatable_read(session):
    """Reads each account in its own statement, and then all of them."""
    data = {}

    def read(client):
        client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        data["values"] = [balance for key in range(ACCOUNT_COUNT) for balance, in
                          client.execute("SELECT balance FROM accounts WHERE key = $1", key)]
        data["repeated_values"] = [
            balance for balance, in client.execute("SELECT balance FROM accounts ORDER BY key")]
        client.execute("COMMIT")

    session.perform("repeatable_read", data, read)


def run_snapshot_read(session):
    if random.random() < 0.2:
        run_repeatable_read(session)
        return
    kind, sql = random.choice([
        ("read_balances", "SELECT balance FROM accounts"),
        # This reads only the index that run_schema_change builds, while that exists.
        ("read_balances", "SELECT balance FROM accounts WHERE balance > -1000000000"),
        ("read_steps", SELECT_STEPS),
        ("self_join", f"SELECT key FROM accounts WHERE {HAS_NO_MATCH}"),
        ("self_join", f"UPDATE accounts SET balance = balance WHERE {HAS_NO_MATCH} "
                      f"AND key = {random.randrange(ACCOUNT_COUNT)} RETURNING key")])
    session.perform_statement(kind, {}, sql)
