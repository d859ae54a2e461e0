"""Interleaved transactions wait for each other exactly when they do in PostgreSQL.

A short lock_timeout turns each wait into 55P03, so a schedule needs no threads.
"""

import random
import re
from contextlib import ExitStack, contextmanager

import psycopg
import pytest

from sql_outcomes import distribute_table, get_outcome

SESSION_COUNT = 3
TABLES = ["parents", "children", "notes"]
SCHEMA = """
DROP TABLE IF EXISTS parents, children, notes;
CREATE TABLE parents (tenant int, id int, code numeric, amount int, PRIMARY KEY (tenant, id),
                      UNIQUE (code, tenant));
CREATE TABLE children (tenant int, id int, parent_id bigint, amount int, PRIMARY KEY (tenant, id));
CREATE TABLE notes (tenant int, id int, code numeric, amount int)"""
CONTENT = """
ALTER TABLE children ADD FOREIGN KEY (tenant, parent_id) REFERENCES parents ON DELETE CASCADE;
ALTER TABLE notes ADD FOREIGN KEY (tenant, code) REFERENCES parents (tenant, code);
INSERT INTO parents SELECT 1, i, i, 0 FROM generate_series(1, 6) i;
INSERT INTO children SELECT 1, i, i, 0 FROM generate_series(1, 4) i;
INSERT INTO notes SELECT 1, i, i, 0 FROM generate_series(1, 2) i"""
LOCK_MODES = ["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"]
# A rollback releases its locks in the background, but before the session's next write.
ROLLBACK = "ROLLBACK; BEGIN; DELETE FROM notes WHERE tenant = 1 AND id < 0; COMMIT"
# Each # becomes a small number.
STATEMENTS = [
    "INSERT INTO parents VALUES (1, #, NULL, 0)",
    "INSERT INTO parents VALUES (1, #, NULL, 0) ON CONFLICT DO NOTHING",
    "INSERT INTO parents VALUES (1, #) ON CONFLICT (tenant, id) DO UPDATE SET amount = #",
    "INSERT INTO parents VALUES (1, #) ON CONFLICT (tenant, id) DO UPDATE SET amount = 0 "
    "WHERE parents.amount > #",
    "UPDATE parents SET code = id + 0.0 WHERE tenant = 1 AND id = # AND code IS NULL",
    "INSERT INTO children VALUES (1, #, NULL, 0)",
    "UPDATE children SET parent_id = # WHERE tenant = 1 AND id = #",
    "INSERT INTO notes VALUES (1, #, #, 0)",
    "UPDATE parents SET amount = amount + 1 WHERE tenant = 1 AND id IN (#, #) RETURNING amount",
    "UPDATE parents SET amount = amount + 1 WHERE id = #",
    "UPDATE parents SET amount = amount + 1 WHERE tenant IN (1, 2, 3) AND id = #",
    "DELETE FROM notes WHERE tenant = 1 AND id = #",
    "DELETE FROM {table} WHERE tenant = 1 AND id = #",
    "SELECT amount FROM {table} WHERE tenant = 1 AND id = # FOR {mode}",
    "SELECT amount FROM {table} WHERE id = # FOR {mode} NOWAIT",
    "SELECT id FROM parents WHERE tenant = 1 AND id >= # ORDER BY id LIMIT 1 FOR {mode}",
    "SELECT id FROM parents WHERE tenant = 1 ORDER BY amount, id LIMIT 2 FOR {mode} SKIP LOCKED",
    "SELECT c.id FROM children c JOIN parents p ON (p.tenant, p.id) = (c.tenant, parent_id) "
    "WHERE c.tenant = 1 AND c.id = # FOR {mode} OF p",
    "UPDATE parents SET amount = # WHERE tenant = 1 AND id = (SELECT id FROM parents "
    "WHERE tenant = 1 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
    *["COMMIT; BEGIN"] * 4, f"{ROLLBACK}; BEGIN"]


class Schedule:
    def __init__(self, sides):
        self.sides = sides
        self.steps = []

    def compare_step(self, session_index, statement):
        """Returns the common outcome. A failed transaction starts again."""
        self.steps.append(f"{session_index}: {statement}")
        sessions = [side[session_index] for side in self.sides]
        actual, expected = (get_outcome(session, statement)[0] for session in sessions)
        assert actual == expected, "\n".join(self.steps[-25:])
        if isinstance(actual, bytes):
            self.compare_step(session_index, f"{ROLLBACK}; BEGIN")
        return actual


@contextmanager
def open_sessions(cluster, postgres_url, kind):
    with ExitStack() as stack:
        sides = [[stack.enter_context(cluster.connect(index))
                  for index in range(SESSION_COUNT)],
                 [stack.enter_context(psycopg.connect(postgres_url, autocommit=True))
                  for _ in range(SESSION_COUNT)]]
        for sessions in sides:
            sessions[0].execute(SCHEMA)
        for table in TABLES:
            distribute_table(sides[0][0], table, kind, "tenant")
        for sessions in sides:
            for statement in CONTENT.split(";"):
                sessions[0].execute(statement)
            for session in sessions:
                session.execute("SET lock_timeout = 2")
        yield sides


@pytest.fixture(params="pc")
def schedule(module_cluster, postgres_url, request):
    with open_sessions(module_cluster, postgres_url, request.param) as sides:
        for session in sides[0] + sides[1]:
            session.execute("BEGIN")
        yield Schedule(sides)


@pytest.mark.parametrize("seed", range(2))
def test_random_schedule_has_the_outcomes_of_postgres(schedule, seed):
    generator = random.Random(seed)
    outcomes = []
    for _ in range(500):
        # A DELETE fails at once if a locked note references its row, where PostgreSQL waits first.
        statement = generator.choice(STATEMENTS).format(table=generator.choice(TABLES[:2]),
                                                        mode=generator.choice(LOCK_MODES))
        statement = re.sub("#", lambda _: str(generator.randint(1, 8)), statement)
        outcomes.append(schedule.compare_step(generator.randrange(SESSION_COUNT), statement))
    assert b"55P03" in outcomes
    for index in range(SESSION_COUNT):
        schedule.compare_step(index, "COMMIT")
    for table in TABLES:
        schedule.compare_step(0, f"SELECT * FROM {table}")


SUBQUERY = "SELECT id FROM parents WHERE {condition} ORDER BY id {limit} FOR UPDATE"
LOCKING_QUERIES = [
    "{subquery}",
    "SELECT id FROM ({subquery}) s ORDER BY id DESC LIMIT 1",
    "SELECT id FROM ({subquery}) s ORDER BY -id OFFSET 2",
    "SELECT id FROM ({subquery}) s WHERE id = 2",
    "SELECT id FROM ({subquery}) s WHERE EXISTS (SELECT FROM notes WHERE id = s.id + 1) OR id < 0",
    "SELECT id FROM ({subquery}) s WHERE id NOT IN (SELECT id FROM notes WHERE tenant = 1)",
    "SELECT s.id FROM ({subquery}) s JOIN notes n ON n.id = s.id % 5 WHERE n.tenant = 1",
    "SELECT n.id FROM notes n LEFT JOIN ({subquery}) s ON n.id = s.id % 5 WHERE n.tenant = 1",
    "SELECT max(id) FROM ({subquery}) s",
    "SELECT DISTINCT id % 2 FROM ({subquery}) s ORDER BY 1 LIMIT 1",
    "WITH s AS ({subquery}) SELECT id FROM s WHERE id = 2",
    "WITH s AS ({subquery}) SELECT id FROM s ORDER BY id DESC LIMIT 1",
    "UPDATE children SET amount = 1 WHERE tenant = 1 AND id = (SELECT id FROM ({subquery}) s "
    "ORDER BY id % 3, id LIMIT 1)"]


def test_query_locks_the_rows_that_postgres_locks(schedule):
    variants = [("true", ""), ("tenant = 1", ""), ("tenant = 1", "LIMIT 3"),
                ("tenant = 1", "LIMIT 2 OFFSET 1"), ("tenant = 1", "OFFSET 4")]
    for query in LOCKING_QUERIES:
        for condition, limit in variants:
            subquery = SUBQUERY.format(condition=condition, limit=limit)
            schedule.compare_step(0, query.format(subquery=subquery))
            schedule.compare_step(
                1, "SELECT id FROM parents WHERE tenant = 1 ORDER BY id FOR SHARE SKIP LOCKED")
            for index in range(2):
                schedule.compare_step(index, f"{ROLLBACK}; BEGIN")


def render_insert(values, suffix=""):
    return f"INSERT INTO parents VALUES (1, {values}) {suffix}"


EXPRESSION_INDEX = "CREATE UNIQUE INDEX ON parents (tenant, abs(id))"
PARTIAL_INDEX = "CREATE UNIQUE INDEX ON parents (tenant, amount) WHERE id > 5"
DELETE_PARENT = "DELETE FROM parents WHERE tenant = 1 AND id = 6"
# A statement that commits first, one that stays open, and a third, with whether that must wait.
PAIRS = [
    ("", render_insert("7, 7.0"), render_insert("8, 7.00"), True),
    ("", DELETE_PARENT, render_insert("7, 6.0"), True),
    ("", DELETE_PARENT, render_insert("5"), False),
    ("", DELETE_PARENT, render_insert("6", "ON CONFLICT DO NOTHING"), True),
    ("", "DELETE FROM notes WHERE id = 1", "DELETE FROM parents WHERE id = 1", True),
    ("", "SELECT FROM notes WHERE id = 1 FOR SHARE", "UPDATE notes SET amount = 1", True),
    ("", "SELECT FROM notes WHERE id = 1 FOR UPDATE", "DELETE FROM notes WHERE id = 2", False),
    (EXPRESSION_INDEX, render_insert("7"), render_insert("-7"), True),
    ("", render_insert("7"), render_insert("-9"), False),
    ("", DELETE_PARENT, render_insert("-6"), True),
    ("", DELETE_PARENT, render_insert("-6", "ON CONFLICT DO NOTHING"), True),
    (PARTIAL_INDEX, render_insert("7, 7, 1"), render_insert("8, 8, 1"), True),
    ("", render_insert("7, 7, 1"), render_insert("0, 8, 1"), False),
    ("", DELETE_PARENT, render_insert("7, 7, 0"), True),
    # The stored rows lack the column.
    ("ALTER TABLE parents ADD zone int DEFAULT 5", "", "", False),
    ("ALTER TABLE parents ADD UNIQUE (tenant, id, zone)", "", "", False),
    ("ALTER TABLE notes ADD FOREIGN KEY (tenant, id, amount) REFERENCES parents (tenant, id, zone) "
     "NOT VALID", "INSERT INTO notes VALUES (1, 6, NULL, 5)", DELETE_PARENT, True)]


@pytest.mark.parametrize("is_in_block", [False, True])
def test_pair_of_statements_conflicts_as_in_postgres(schedule, is_in_block):
    for index in range(SESSION_COUNT):
        schedule.compare_step(index, "COMMIT")
    for change, first, second, must_wait in PAIRS:
        schedule.compare_step(0, f"SET lock_timeout = 0; {change}")
        schedule.compare_step(0, f"BEGIN; {first}")
        if is_in_block:
            schedule.compare_step(1, "BEGIN")
        assert (schedule.compare_step(1, second) == b"55P03") == must_wait, (first, second)
        for index in range(2):
            schedule.compare_step(index, ROLLBACK)


# Each fails in an index, on the row with id 5.
FAILING_UPDATES = [
    "UPDATE parents SET code = 6 WHERE tenant = 1 AND id = 5",
    "UPDATE parents SET id = 6 WHERE tenant = 1 AND id = 5",
    "UPDATE parents SET code = 6 WHERE id = 5",
    "UPDATE parents p SET code = 6 FROM notes n WHERE n.tenant = p.tenant AND p.id = n.id * 5",
    "UPDATE parents SET amount = -1 WHERE tenant = 1 AND id = 5",
    "UPDATE notes SET id = 1 WHERE tenant = 1 AND id = 5",
    "UPDATE notes SET id = (SELECT min(id) FROM notes WHERE tenant = 1) "
    "WHERE tenant = 1 AND id = 5",
    "UPDATE notes SET amount = 0 WHERE tenant = 1 AND id = 5"]


@pytest.mark.parametrize("is_in_block", [False, True])
def test_update_waits_for_its_row_before_it_fails_in_an_index(schedule, is_in_block):
    for index in range(SESSION_COUNT):
        schedule.compare_step(index, "COMMIT")
    for statement in ("SET lock_timeout = 0", "INSERT INTO notes VALUES (1, 5, 1, 1), (1, 6, 3, 1)",
                      "CREATE INDEX ON parents ((1 / (amount + 1)))",
                      "CREATE UNIQUE INDEX ON notes (tenant, id)",
                      "CREATE UNIQUE INDEX ON notes (tenant, code) WHERE amount = 0"):
        schedule.compare_step(0, statement)
    for locked_id, mode in [(5, "UPDATE"), (5, "NO KEY UPDATE"), (5, "SHARE"), (6, "UPDATE")]:
        schedule.compare_step(0, "BEGIN")
        for table in ("parents", "notes"):
            schedule.compare_step(
                0, f"SELECT FROM {table} WHERE tenant = 1 AND id = {locked_id} FOR {mode}")
        for update in FAILING_UPDATES:
            schedule.compare_step(1, "ROLLBACK; BEGIN" if is_in_block else "ROLLBACK")
            outcome = schedule.compare_step(1, update)
            assert outcome in ([b"55P03"] if locked_id == 5 else [b"23505", b"22012"]), update
        schedule.compare_step(0, ROLLBACK)


@pytest.mark.parametrize("lock", [
    "SELECT FROM parents WHERE tenant = 1 AND id = 5 FOR KEY SHARE",
    "INSERT INTO children VALUES (1, 9, 5, 0)",
    "INSERT INTO notes VALUES (1, 9, 5, 0)",
    "SELECT FROM parents WHERE tenant = 1 AND id = 6 FOR KEY SHARE"])
def test_update_of_a_key_waits_for_key_share_before_it_fails(schedule, lock):
    schedule.compare_step(0, lock)
    schedule.compare_step(1, "UPDATE parents SET id = id, code = code, amount = 1 "
                             "WHERE tenant = 1 AND id = 5")
    for update in FAILING_UPDATES[:3] + [
            "UPDATE parents p SET code = 6 FROM notes n WHERE n.tenant = p.tenant "
            "AND p.id = n.id + 4 AND n.id = 1"]:
        for start in ("ROLLBACK; BEGIN", ROLLBACK):
            schedule.compare_step(1, start)
            assert schedule.compare_step(1, update) == (b"23505" if "6" in lock else b"55P03")


@pytest.mark.parametrize("mode", LOCK_MODES)
def test_referential_action_waits_for_its_row_before_it_fails_in_an_index(schedule, mode):
    for index in range(SESSION_COUNT):
        schedule.compare_step(index, "COMMIT")
    for statement in (
            "SET lock_timeout = 0", "ALTER TABLE notes DROP CONSTRAINT notes_tenant_code_fkey",
            "INSERT INTO notes VALUES (1, 9, 9, 0)", "CREATE UNIQUE INDEX ON notes (tenant, code)",
            "ALTER TABLE notes ADD FOREIGN KEY (tenant, code) REFERENCES parents (tenant, code) "
            "ON UPDATE CASCADE NOT VALID"):
        schedule.compare_step(0, statement)
    for locked_id, expected in [(1, b"55P03"), (2, b"23505")]:
        schedule.compare_step(
            0, f"BEGIN; SELECT FROM notes WHERE tenant = 1 AND id = {locked_id} FOR {mode}")
        for start in (f"{ROLLBACK}; BEGIN", ROLLBACK):
            schedule.compare_step(1, start)
            assert schedule.compare_step(
                1, "UPDATE parents SET code = 9 WHERE tenant = 1 AND id = 1") == expected
        schedule.compare_step(0, ROLLBACK)
    schedule.compare_step(0, "SELECT * FROM notes ORDER BY id")


def test_an_evicted_transaction_sees_its_own_writes(schedule):
    """Each read of the other session evicts it, so the leader tries to omit its earlier writes."""
    generator = random.Random(5)
    templates = [text for text in STATEMENTS if "#" in text] + [
        "SELECT * FROM {table} WHERE tenant = 1 AND id = #",
        "SELECT count(*) FROM notes WHERE tenant = 1", "INSERT INTO parents VALUES (1, 1#, #, 0)",
        "INSERT INTO children VALUES (1, 1#, 1#, 0)",
        "DELETE FROM parents WHERE tenant = 1 AND id = 1#"]
    for _ in range(300):
        statement = generator.choice(templates).format(table=generator.choice(TABLES[:2]),
                                                       mode=generator.choice(LOCK_MODES))
        statement = re.sub("#", lambda _: str(generator.randint(1, 8)), statement)
        schedule.compare_step(1, "SELECT count(*) FROM parents WHERE tenant = 1")
        schedule.compare_step(0, statement)
    schedule.compare_step(0, "COMMIT")
    for table in TABLES:
        schedule.compare_step(0, f"SELECT * FROM {table}")
