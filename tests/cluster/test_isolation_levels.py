"""REPEATABLE READ and SERIALIZABLE prevent the anomalies that they prevent in PostgreSQL."""

import graphlib
import random
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

import test_row_lock_schedules as row_locks
from sql_outcomes import distribute_table, get_outcome

LEVELS = ["REPEATABLE READ", "SERIALIZABLE"]
SCHEMA = """DROP TABLE IF EXISTS items, notes;
CREATE TABLE items (id int PRIMARY KEY, amount int); CREATE TABLE notes (id int, amount int)"""
CONTENT = """DELETE FROM items; DELETE FROM notes;
INSERT INTO items VALUES (1, 10), (2, 20), (3, 30); INSERT INTO notes VALUES (1, 1), (1, 2)"""
READ = "SELECT * FROM items WHERE id = {}".format
WRITE = "UPDATE items SET amount = amount + 1 WHERE id = {} RETURNING amount".format
INSERT = "INSERT INTO items VALUES ({}, 0)".format
SUM = "SELECT sum(amount) FROM {}".format
# The statements of one transaction, before and after another runs its own and commits.
SCHEDULES = [
    ([READ(1)], [WRITE(1)], [WRITE(1)]),
    ([READ(1)], [WRITE(2)], [WRITE(1), READ(1)]),
    ([WRITE(1)], [WRITE(2)], [WRITE(3)]),
    ([READ(1)], [WRITE(1), WRITE(2)], [READ(2), SUM("items")]),
    ([READ(2)], ["DELETE FROM items WHERE id = 1"], [WRITE(1)]),
    ([READ(2)], [WRITE(1)], ["DELETE FROM items WHERE amount = 10"]),
    ([READ(2)], [WRITE(1)], [READ(1) + " FOR SHARE"]),
    ([READ(2)], [READ(1) + " FOR UPDATE"], [WRITE(1)]),
    ([READ(2)], [INSERT(4)], [INSERT(4) + " ON CONFLICT DO NOTHING"]),
    ([READ(2), WRITE(1)], [READ(1), WRITE(2)], []),
    ([READ(5), INSERT(4)], [READ(4), INSERT(5)], []),
    ([SUM("items"), INSERT(4)], [SUM("items"), INSERT(5)], []),
    ([SUM("notes"), "INSERT INTO notes VALUES (2, 1)"],
     [SUM("notes"), "INSERT INTO notes VALUES (3, 1)"], [])]
# A serializable transaction gets 40001 here, where PostgreSQL need not.
SNAPSHOT_SCHEDULES = [
    ([READ(4)], [INSERT(4)], [INSERT(4)]),
    ([WRITE(1)], [WRITE(2)], [SUM("items")]),
    ([READ(1)], [WRITE(2)], ["UPDATE items SET amount = 0 WHERE amount = 30", SUM("items")]),
    ([READ(1)], [WRITE(2)], [f"UPDATE items SET amount = ({SUM('items')}) WHERE id = 1"]),
    ([READ(1)], ["UPDATE notes SET amount = 5 WHERE id = 1 AND amount = 1"],
     ["UPDATE notes SET amount = 6 WHERE id = 1 AND amount = 2", SUM("notes")])]


def create_tables(session, kind):
    session.execute(SCHEMA)
    for table in ["items", "notes"]:
        distribute_table(session, table, kind, "id")


def run_schedule(sessions, level, schedule):
    sessions[0].execute(CONTENT)
    begin = f"BEGIN ISOLATION LEVEL {level}"
    parts = [[begin, *schedule[0]], [begin, *schedule[1], "COMMIT"],
             [*schedule[2], "COMMIT", "SELECT * FROM items", "SELECT * FROM notes"]]
    return [(statement, get_outcome(sessions[index % 2], statement)[0])
            for index, part in enumerate(parts) for statement in part]


@pytest.mark.parametrize("kind", "pc")
def test_schedules_have_the_outcomes_of_postgres(module_cluster, postgres_url, kind):
    with ExitStack() as stack:
        sessions = [stack.enter_context(module_cluster.connect(index)) for index in range(2)]
        peers = [stack.enter_context(psycopg.connect(postgres_url, autocommit=True))
                 for _ in range(2)]
        create_tables(sessions[0], kind)
        peers[0].execute(SCHEMA)
        # After an ANALYZE, PostgreSQL scans these small tables whole, and then aborts more.
        for table in ["items", "notes"]:
            peers[0].execute(f"ALTER TABLE {table} SET (autovacuum_enabled = off)")
        cases = [(level, schedule) for level in LEVELS for schedule in SCHEDULES]
        # A write fails if a row that it reads in the same request has changed its outcome.
        cases += [(LEVELS[0], schedule) for schedule in SNAPSHOT_SCHEDULES
                  if kind == "c" or "= (SELECT" not in schedule[2][0]]
        for case in cases:
            assert run_schedule(sessions, *case) == run_schedule(peers, *case), case


SESSION_COUNT = 3
# These change or lock one row, so under REPEATABLE READ they fail only where PostgreSQL does.
EXACT_STATEMENTS = [
    "SELECT * FROM {table} WHERE tenant = 1 AND id IN (#, #)",
    "SELECT count(*), sum(amount) FROM {table}",
    "SELECT id FROM parents WHERE tenant = 1 AND code = #",
    "SELECT p.amount, c.amount FROM parents p JOIN children c ON c.id = p.code WHERE p.id = #",
    "UPDATE {table} SET amount = amount + # WHERE tenant = 1 AND id = # RETURNING amount",
    "UPDATE {table} SET amount = amount + 1 WHERE id = # AND amount < 5",
    "SELECT amount FROM parents WHERE tenant = 1 AND id = # FOR UPDATE",
    "SELECT amount FROM parents WHERE tenant = 1 AND id = # FOR SHARE"]
OTHER_STATEMENTS = [
    *(text for text in row_locks.STATEMENTS if "#" in text and "SKIP" not in text),
    "INSERT INTO parents VALUES (#, #, NULL, 0) ON CONFLICT DO NOTHING",
    "INSERT INTO notes SELECT tenant, count(*), NULL, # FROM children GROUP BY tenant",
    "UPDATE parents SET amount = (SELECT count(*) FROM notes) WHERE tenant = 1 AND id = #",
    "WITH moved AS (DELETE FROM notes WHERE amount = # RETURNING id) SELECT count(*) FROM moved"]
SERIALIZATION_FAILURE = b"40001"


@pytest.fixture(params="pc")
def sides(module_cluster, postgres_url, request):
    """Sessions of Kintsugi and of PostgreSQL, which have equal tables and no transaction."""
    with row_locks.open_sessions(module_cluster, postgres_url, request.param) as sides:
        yield sides


def draw_statement(generator, templates):
    statement = generator.choice(templates).format(table=generator.choice(row_locks.TABLES),
                                                   mode=generator.choice(row_locks.LOCK_MODES))
    return re.sub("#", lambda _: str(generator.randint(1, 8)), statement)


@pytest.mark.parametrize("templates", [EXACT_STATEMENTS, EXACT_STATEMENTS + OTHER_STATEMENTS],
                         ids=["exact", "all"])
def test_repeatable_read_has_the_results_of_postgres_or_fails(sides, templates):
    generator = random.Random(1)
    steps = []
    outcomes = []

    def run_step(index, statement):
        steps.append(f"{index}: {statement}")
        results = [get_outcome(side[index], statement) for side in sides]
        steps[-1] += f" {results[0][1][:200]}"
        return [outcome for outcome, _ in results]

    begin = "BEGIN ISOLATION LEVEL REPEATABLE READ"
    for index in range(SESSION_COUNT):
        run_step(index, begin)
    for _ in range(500):
        index = generator.randrange(SESSION_COUNT)
        is_commit = generator.random() < 0.25
        actual, expected = run_step(
            index, f"COMMIT; {begin}" if is_commit else draw_statement(generator, templates))
        may_fail = not is_commit and (templates != EXACT_STATEMENTS or isinstance(expected, bytes))
        assert actual == expected or (may_fail and actual == SERIALIZATION_FAILURE), \
            "\n".join(steps[-25:])
        outcomes.append((actual, expected))
        if isinstance(actual, bytes):
            run_step(index, f"{row_locks.ROLLBACK}; {begin}")
    assert (SERIALIZATION_FAILURE,) * 2 in outcomes
    assert sum(actual != expected for actual, expected in outcomes) < 25


def test_serializable_schedule_has_the_results_of_a_serial_one_on_postgres(sides):
    generator = random.Random(0)
    sessions, (peer, *_) = sides
    begin = "BEGIN ISOLATION LEVEL SERIALIZABLE"
    open_steps = [[] for _ in sessions]
    transactions = []
    for session in sessions:
        session.execute(begin)
    for time in range(900):
        index = generator.randrange(SESSION_COUNT)
        steps = open_steps[index]
        is_commit = steps and generator.random() < 0.4
        templates = generator.choice([EXACT_STATEMENTS, OTHER_STATEMENTS])
        statement = "COMMIT" if is_commit else draw_statement(generator, templates)
        outcome = get_outcome(sessions[index], statement)[0]
        if not isinstance(outcome, bytes):
            steps.append((time, statement, outcome))
            if not is_commit:
                continue
            # A transaction that writes takes effect at its commit, and any other at its snapshot.
            is_write = any(re.match("INSERT|UPDATE|DELETE|WITH", step[1]) for step in steps)
            transactions.append((time if is_write else steps[0][0], steps[:-1]))
        open_steps[index] = []
        sessions[index].execute(f"{row_locks.ROLLBACK}; {begin}")
    assert len(transactions) > 100
    for _, steps in sorted(transactions):
        for time, statement, outcome in steps:
            assert outcome == get_outcome(peer, statement)[0], (time, statement)
    sessions[0].execute("ROLLBACK")
    for table in row_locks.TABLES:
        assert get_outcome(sessions[0], f"TABLE {table}") == get_outcome(peer, f"TABLE {table}")


@pytest.mark.parametrize("level", LEVELS)
@pytest.mark.parametrize("kind", "pc")
def test_disjoint_writers_never_abort(module_cluster, kind, level):
    def increment_amount(key):
        with module_cluster.connect(key % 3) as session:
            for _ in range(25):
                session.execute(f"BEGIN ISOLATION LEVEL {level}; {READ(key)}; {READ(key + 100)}")
                session.execute(f"{WRITE(key)}; INSERT INTO notes VALUES (1, 1); COMMIT")

    with module_cluster.connect() as session:
        create_tables(session, kind)
        session.execute("INSERT INTO items SELECT generate_series(0, 7), 0")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(increment_amount, range(8)))
    assert module_cluster.query("SELECT DISTINCT amount FROM items") == [(25,)]


FUNCTIONS = """
CREATE OR REPLACE FUNCTION count_items() RETURNS bigint LANGUAGE plpgsql AS $$
  BEGIN RETURN (SELECT count(*) FROM items); END $$;
CREATE OR REPLACE FUNCTION note_count() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN INSERT INTO notes SELECT 9, sum(amount) FROM items; RETURN NULL; END $$;
CREATE TRIGGER note_count AFTER DELETE ON items FOR EACH ROW EXECUTE FUNCTION note_count();
DROP TABLE IF EXISTS rates; CREATE TABLE rates (id int PRIMARY KEY, amount int);
SELECT create_reference_table('rates')"""


@pytest.mark.parametrize("read, other_write", [
    ("SELECT count_items()", INSERT(7)), ("DELETE FROM items WHERE id = 1", WRITE(2)),
    ("SELECT * FROM rates", "INSERT INTO rates VALUES (1, 1)"),
    ("COPY items TO STDOUT", "INSERT INTO items SELECT generate_series(4, 20000)"),
    ("DECLARE c CURSOR FOR TABLE items; FETCH c", "DELETE FROM items"),
    (f"SAVEPOINT s; SET TRANSACTION READ ONLY; {READ(1)}; ROLLBACK TO s", WRITE(1)),
    (INSERT(1) + " ON CONFLICT DO NOTHING; SELECT 1", "DELETE FROM items WHERE id = 1")])
def test_serializable_commit_validates_each_kind_of_read(module_cluster, read, other_write):
    with module_cluster.connect(0) as session, module_cluster.connect(1) as other:
        create_tables(session, "c")
        session.execute(CONTENT)
        session.execute(FUNCTIONS)
        session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        if read.startswith("COPY"):
            with session.cursor().copy(read) as copy:
                list(copy)
        else:
            session.execute(read)
        session.execute("INSERT INTO notes VALUES (5, 5)")
        other.execute(other_write)
        with pytest.raises(psycopg.errors.SerializationFailure):
            session.execute("COMMIT")
        assert other.execute("SELECT * FROM notes WHERE id = 5").fetchall() == []


@pytest.mark.parametrize("read", [
    "SAVEPOINT s; SELECT count(*) FROM items; ROLLBACK TO s",
    "DO $$ BEGIN PERFORM count(*) FROM items; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END $$"])
@pytest.mark.parametrize("change", [
    "TRUNCATE items", "DROP TABLE items", "ALTER TABLE items ALTER amount TYPE bigint USING 0"])
def test_serializable_read_excludes_schema_changes_after_a_rollback_to_a_savepoint(
        module_cluster, read, change):
    """The commit would not notice that such a change has replaced the rows."""
    with module_cluster.connect(0) as session, module_cluster.connect(1) as other:
        create_tables(session, "c")
        session.execute(CONTENT)
        session.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {read}")
        other.execute("SET lock_timeout = 200")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            other.execute(change)
        session.execute("DELETE FROM notes; COMMIT")
        other.execute("RESET lock_timeout")
        other.execute(change)


def test_serializable_statements_outside_blocks_do_not_skew(module_cluster):
    def insert_next_number(key):
        with module_cluster.connect(key % 3) as session:
            session.execute("SET default_transaction_isolation = serializable")
            for _ in range(15):
                get_outcome(session, f"INSERT INTO notes SELECT {key}, count(*) FROM notes")

    with module_cluster.connect() as session:
        create_tables(session, "c")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(insert_next_number, range(4)))
    numbers = [number for number, in module_cluster.query("SELECT amount FROM notes ORDER BY 1")]
    assert numbers == list(range(max(len(numbers), 15)))


KEY_COUNT = 12


def record_history(cluster, client_index, level, on_commit):
    """Returns the read versions and the written key of each commit. A write adds one version."""
    generator = random.Random(client_index)
    history = []
    with cluster.connect(client_index % 3) as session:
        while len(history) < 40:
            keys = generator.sample(range(KEY_COUNT), 3)
            written_key = keys[0] if generator.random() < 0.8 else None
            try:
                session.execute(f"BEGIN ISOLATION LEVEL {level}")
                versions = dict(session.execute(READ(key)).fetchone() for key in keys)
                if written_key is not None:
                    session.execute(WRITE(written_key))
                session.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                session.execute("ROLLBACK")
                continue
            history.append((versions, written_key))
            on_commit(client_index, len(history))
    return history


def has_dependency_cycle(history):
    writers = {(key, versions[key] + 1): index
               for index, (versions, key) in enumerate(history) if key is not None}
    assert len(writers) == sum(key is not None for _, key in history), "an update was lost"
    graph = graphlib.TopologicalSorter()
    for index, (versions, _) in enumerate(history):
        for key, version in versions.items():
            if version > 0:
                graph.add(index, writers[key, version])
            if writers.get((key, version + 1), index) != index:
                graph.add(writers[key, version + 1], index)
    try:
        graph.prepare()
    except graphlib.CycleError:
        return True
    return False


@pytest.mark.parametrize("level", LEVELS)
def test_history_through_a_rack_loss_has_no_anomaly_of_its_level(cluster, level):
    with cluster.connect() as session:
        create_tables(session, "c")
        session.execute(f"INSERT INTO items SELECT generate_series(0, {KEY_COUNT - 1}), 0")

    def kill_rack(client_index, commit_count):
        if (client_index, commit_count) == (0, 10):
            cluster.kill(cluster.get_node(cluster.get_node_names("worker")[0])["rack"])

    with ThreadPoolExecutor(6) as pool:
        history = sum(pool.map(lambda index: record_history(cluster, index, level, kill_rack),
                               range(6)), [])
    assert cluster.query(SUM("items")) == [(sum(key is not None for _, key in history),)]
    assert not has_dependency_cycle(history) or level == "REPEATABLE READ"


@pytest.mark.parametrize("level", LEVELS)
def test_a_global_index_shows_the_snapshot_and_own_writes(module_cluster, level):
    find = "SELECT id FROM items WHERE amount = {}".format
    with module_cluster.connect(0) as session, module_cluster.connect(1) as other:
        create_tables(session, "c")
        session.execute(CONTENT)
        session.execute("CREATE UNIQUE INDEX ON items (amount)")
        session.execute(f"BEGIN ISOLATION LEVEL {level}")
        assert session.execute(find(40)).fetchall() == []
        other.execute("INSERT INTO items VALUES (4, 40)")
        for amount in range(11, 16):
            session.execute(WRITE(1))
            other.execute("SELECT count(*) FROM items WHERE amount IN (11, 12, 13, 14, 15)")
            assert [session.execute(find(value)).fetchall() for value in (amount - 1, amount, 40)] \
                == [[], [(1,)], []]
        outcome = get_outcome(session, "COMMIT")[0]
        assert (outcome == SERIALIZATION_FAILURE) == (level == "SERIALIZABLE")
        assert other.execute(find(10)).fetchall() == ([(1,)] if level == "SERIALIZABLE" else [])


def test_a_commit_that_has_read_unwritten_shards_leaves_them_readable(cluster):
    with cluster.connect(0) as session, cluster.connect(1) as reader:
        create_tables(session, "c")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
        session.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {SUM('items')}; {INSERT(1)}; COMMIT")
        assert reader.execute(SUM("items")).fetchall() == [(None,)]
        reader.execute("COMMIT")
        assert reader.execute(SUM("items")).fetchall() == [(0,)]
