"""Generated statements, whose results a private in-memory SQLite database predicts.

Each session is the only writer of its key group. The groups share two shards, so their
transactions evict each other and scan each other's rows.
"""

import random
import sqlite3
import zlib
from collections import defaultdict

from .client import QueryError
from .history import ACKNOWLEDGED, UNKNOWN
from .schema import GENERATED_TABLES, ODD_ID_STATEMENTS, format_generated_table

KEYS_PER_GROUP = 4
STEPS_PER_GROUP = 300
MAX_ID = 12
CONSTRAINT_VIOLATION_CLASS = "23"
RANDOM_CONDITION = "random() < 0.5"
RETURNING = "RETURNING key, id, amount, padding"


def summarize_rows(rows):
    """Returns [row count, checksum], whatever the order of the rows."""
    lines = sorted("|".join(map(str, row)) for row in rows)
    return [len(lines), zlib.crc32("\n".join(lines).encode())]


def format_union(condition):
    return " UNION ALL ".join(f"SELECT *, '{table}' FROM {table} WHERE {condition}"
                              for table in GENERATED_TABLES)


def read_group_summaries(client):
    rows_by_group = defaultdict(list)
    for row in client.execute(format_union("true")):
        rows_by_group[int(row[0]) // KEYS_PER_GROUP].append(row)
    return {group: summarize_rows(rows) for group, rows in rows_by_group.items()}


def generate_condition(keys):
    """A subquery of the plain table or of another key makes a write take several steps."""
    other_table = random.choice(list(GENERATED_TABLES))
    condition = random.choice([
        "true", f"t.id = {random.randint(1, MAX_ID)}", f"t.amount < {random.randrange(100)}",
        "length(t.padding) > 100", "EXISTS (SELECT 1 FROM odd_ids o WHERE o.id = t.id)",
        "NOT EXISTS (SELECT 1 FROM odd_ids o WHERE o.id = t.id)",
        f"t.id > (SELECT count(*) FROM {other_table} o WHERE o.key = {random.choice(keys)})"])
    return f"t.key IN ({', '.join(random.sample(keys, random.randint(1, 2)))}) AND {condition}"


def generate_padding():
    """The long values need overflow pages."""
    repeat_count = random.choice([1, 1, random.randint(200, 2000)])
    return f"repeat('{random.randbytes(2).hex()};', {repeat_count})"


def generate_statement(keys, allows_random_condition):
    table = random.choice(list(GENERATED_TABLES))
    has_primary_key = "PRIMARY KEY" in GENERATED_TABLES[table]
    if random.random() < 0.4:
        rows = ", ".join(
            f"({random.choice(keys)}, {row_id}, {random.randrange(100)}, {generate_padding()})"
            for row_id in random.sample(range(1, MAX_ID + 1), random.choice([1, 1, 4])))
        on_conflict = "ON CONFLICT (key, id) DO UPDATE SET amount = t.amount + excluded.amount"
        return (f"INSERT INTO {table} AS t VALUES {rows} "
                f"{on_conflict if has_primary_key and random.random() < 0.7 else ''} {RETURNING}")
    condition = generate_condition(keys)
    assignment = random.choice([f"amount = amount + {random.randint(-20, 40)}",
                                f"padding = {generate_padding()}",
                                f"id = {random.randint(1, MAX_ID)}"])
    if allows_random_condition and has_primary_key and random.random() < 0.3:
        condition, assignment = f"{RANDOM_CONDITION} AND {condition}", "amount = amount + 1"
    action = (f"DELETE FROM {table} AS t" if random.random() < 0.35
              else f"UPDATE {table} AS t SET {assignment}")
    return f"{action} WHERE {condition} {RETURNING}"


class GeneratedWorkload:
    """The step function of one session.

    Data of a "generated" operation: "group"; "before" and "after", which summarize the model's
    rows; and "results", with [sql, actual, expected] of each answered statement.
    """

    def __init__(self):
        self._remaining_step_count = 0

    def _start_group(self, session):
        self._remaining_step_count = STEPS_PER_GROUP
        self._group = session.generate_id()
        self._keys = [str(self._group * KEYS_PER_GROUP + index) for index in range(KEYS_PER_GROUP)]
        self._model = sqlite3.connect(":memory:")
        self._model.create_function("repeat", 2, str.__mul__)
        self._model.executescript(";".join([
            "PRAGMA foreign_keys = ON", *map(format_generated_table, GENERATED_TABLES),
            *ODD_ID_STATEMENTS]))

    def _execute_on_model(self, sql):
        try:
            return summarize_rows(self._model.execute(sql))
        except sqlite3.IntegrityError:
            return CONSTRAINT_VIOLATION_CLASS

    def _execute(self, client, sql, data):
        """The model runs sql even if no answer arrives, since it may have been applied."""
        rows, actual = [], None
        try:
            rows = client.execute(sql)
            actual = summarize_rows(rows)
        except QueryError as error:
            if error.code.startswith(CONSTRAINT_VIOLATION_CLASS):
                actual = CONSTRAINT_VIOLATION_CLASS
            raise
        finally:
            chosen_rows = ", ".join(f"'{key}/{row_id}'" for key, row_id, *_ in rows)
            expected = self._execute_on_model(
                sql.replace(RANDOM_CONDITION, f"key || '/' || id IN ({chosen_rows})"))
            data["after"] = self._execute_on_model(format_union("true"))
            if actual is not None:
                data["results"].append([sql, actual, expected])

    def __call__(self, session):
        if self._remaining_step_count == 0:
            self._start_group(session)
        self._remaining_step_count -= 1
        is_transaction = random.random() < 0.5
        summary = self._execute_on_model(format_union("true"))
        data = {"group": self._group, "before": summary, "after": summary, "results": []}

        def execute_statements(client):
            for _ in range(random.randint(2, 5) if is_transaction else 1):
                sql = (format_union(f"key IN ({', '.join(self._keys)})") if random.random() < 0.1
                       else generate_statement(self._keys, is_transaction))
                self._execute(client, sql, data)

        outcome = session.perform("generated", data, execute_statements,
                                  is_transaction=is_transaction).outcome
        if outcome == ACKNOWLEDGED:
            self._model.commit()
        else:
            self._model.rollback()
        if outcome == UNKNOWN:
            self._remaining_step_count = 0
