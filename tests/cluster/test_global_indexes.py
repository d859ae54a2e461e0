"""Global indexes: their SQL, compared with PostgreSQL, their plans and their builds.

In sql_corpus/global_indexes.sql, a statement has the same outcome in both systems, unless its
comment says that only one of them runs it, or that Kintsugi refuses it.
"""

import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import run_command, wait_until
from sql_outcomes import get_outcome

CORPUS_PATH = Path(__file__).parent / "sql_corpus" / "global_indexes.sql"
SCRIPTS = {text.splitlines()[0][3:]: text.splitlines()[1:]
           for text in CORPUS_PATH.read_text().split("\n\n")}


def create_parcels(connection, is_distributed=True):
    connection.execute("ROLLBACK; DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    connection.execute(
        "CREATE TABLE parcels (id int PRIMARY KEY, tracking text UNIQUE, weight int)")
    if is_distributed:
        connection.execute("SELECT create_distributed_table('parcels', 'id')")


@pytest.fixture
def kintsugi(module_cluster):
    with module_cluster.connect() as connection:
        create_parcels(connection)
        yield connection
    module_cluster.assert_placements_match()


@pytest.fixture
def reference(postgres_url):
    with psycopg.connect(postgres_url, autocommit=True) as connection:
        create_parcels(connection, is_distributed=False)
        yield connection


def get_error_lines(message):
    """PostgreSQL adds no DETAIL that Kintsugi lacks, except for an index on expressions."""
    return [line for line in message.splitlines() if b"lower(" not in line][:2]


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_gives_the_outcomes_of_postgres(kintsugi, reference, name):
    differences = []
    for line in SCRIPTS[name]:
        statement, _, comment = line.partition(" -- ")
        if comment in ("kintsugi", "postgres"):
            (kintsugi if comment == "kintsugi" else reference).execute(statement)
            continue
        actual, message = get_outcome(kintsugi, statement)
        expected, expected_message = b"0A000", message
        if comment != "refused":
            expected, expected_message = get_outcome(reference, statement)
            assert bool(expected_message) == comment.startswith("fails"), statement
        if actual != expected or (
                comment == "fails" and actual == b"23505" and
                get_error_lines(message) != get_error_lines(expected_message)):
            differences.append(f"{statement}\n expected {expected} {expected_message}\n"
                               f" got {actual} {message}")
    assert not differences, "\n".join(differences)


def draw_statement(generator):
    def draw_tracking():
        return "NULL" if generator.random() < 0.1 else f"'t{generator.randrange(30)}'"

    def draw_row():
        return f"({generator.randrange(40)}, {draw_tracking()}, {generator.randrange(6)})"

    one_row = generator.choice([f"tracking = {draw_tracking()}", f"id = {generator.randrange(40)}"])
    rows = generator.choice([one_row, f"tracking IN ({draw_tracking()}, {draw_tracking()})",
                             f"weight = {generator.randrange(6)}", "weight IN (1, 2) AND id > 20"])
    return generator.choice([
        f"INSERT INTO parcels VALUES {draw_row()}",
        f"INSERT INTO parcels VALUES {draw_row()}, {draw_row()} RETURNING *",
        f"INSERT INTO parcels VALUES {draw_row()} ON CONFLICT (id) DO UPDATE "
        "SET tracking = excluded.tracking",
        f"INSERT INTO parcels VALUES {draw_row()} ON CONFLICT (tracking) DO UPDATE "
        "SET weight = excluded.weight RETURNING *",
        f"INSERT INTO parcels VALUES {draw_row()}, {draw_row()} ON CONFLICT (tracking) DO NOTHING",
        f"INSERT INTO parcels VALUES {draw_row()} ON CONFLICT DO NOTHING",
        f"UPDATE parcels SET tracking = {draw_tracking()} WHERE {one_row} RETURNING *",
        f"UPDATE parcels SET weight = (weight + 1) % 6 WHERE {rows}",
        f"DELETE FROM parcels WHERE {one_row} RETURNING id",
        f"SELECT * FROM parcels WHERE {rows}",
        f"SELECT count(*), max(id) FROM parcels WHERE {rows}",
        generator.choice(["BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s"])])


def test_random_statements_give_the_outcomes_of_postgres(kintsugi, reference):
    kintsugi.execute("CREATE INDEX by_weight ON parcels (weight) WITH (global = true)")
    seed = random.randrange(1 << 32)
    generator = random.Random(seed)
    for statement in [draw_statement(generator) for _ in range(800)] + ["COMMIT"]:
        assert get_outcome(kintsugi, statement)[0] == get_outcome(reference, statement)[0], \
            f"seed {seed}: {statement}"


def explain(connection, statement):
    return "\n".join(line for line, in connection.execute("EXPLAIN " + statement))


@pytest.mark.parametrize("statement, index_name", [
    ("SELECT * FROM parcels WHERE tracking = 'a'", "parcels_tracking_key"),
    ("SELECT count(*) FROM parcels WHERE tracking IN ('a', 'b')", "parcels_tracking_key"),
    ("UPDATE parcels SET id = id WHERE tracking = 'a'", "parcels_tracking_key"),
    ("DELETE FROM parcels WHERE tracking = ANY ('{a,b}')", "parcels_tracking_key"),
    ("SELECT * FROM parcels WHERE lower(tracking) = 'a' AND weight > 5", "heavy_parcels"),
    ("SELECT * FROM parcels WHERE weight = 1", "by_weight"),
])
def test_lookup_reads_the_index_and_not_all_shards(kintsugi, statement, index_name):
    kintsugi.execute("CREATE UNIQUE INDEX heavy_parcels ON parcels (lower(tracking)) "
                     "WHERE weight > 5")
    kintsugi.execute("CREATE INDEX by_weight ON parcels (weight) WITH (global = true) "
                     "WHERE weight IS NOT NULL")
    plan = explain(kintsugi, statement)
    assert f"Read global index {index_name} on" in plan and "on all" not in plan, plan


def test_lookup_of_many_values_does_not_search_for_each_pair_with_a_distribution_value(kintsugi):
    """The unary plus keeps SQLite from using the second list for its index search."""
    lines = kintsugi.execute("EXPLAIN VERBOSE SELECT id FROM parcels WHERE tracking = ANY (%s)",
                             [["a", "b"]]).fetchall()
    assert re.search(r"c2 IN .* AND \(\+\(\(r1.c1\) IN", str(lines))


def test_only_statements_that_need_the_index_use_it(kintsugi):
    assert "global index" not in explain(
        kintsugi, "UPDATE parcels SET weight = 1 WHERE id = 1 AND tracking = 'a'")
    assert "Then update global index parcels_tracking_key" in explain(
        kintsugi, "UPDATE parcels SET tracking = 'a' WHERE id = 1")


def test_copy_maintains_the_index(kintsugi):
    def copy_rows(rows):
        with kintsugi.cursor().copy("COPY parcels FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)

    copy_rows((number, f"t{number}", 1) for number in range(20000))
    with pytest.raises(psycopg.errors.UniqueViolation, match="parcels_tracking_key"):
        copy_rows([(-1, "new", 1), (-2, "t77", 1)])
    assert kintsugi.execute("SELECT id FROM parcels WHERE tracking IN ('t77', 'new')") \
        .fetchall() == [(77,)]


def test_bulk_loads_of_different_shards_do_not_deadlock(module_cluster, kintsugi):
    kintsugi.execute("CREATE TABLE orders (id int PRIMARY KEY, tenant int NOT NULL)")
    kintsugi.execute("SELECT create_distributed_table('orders', 'tenant')")
    barrier = threading.Barrier(3)

    def load_tenant(tenant):
        with module_cluster.connect() as connection, \
                connection.cursor().copy("COPY orders FROM STDIN") as copy:
            copy.write("".join(f"{3 * number + tenant}\t{tenant}\n" for number in range(12000)))
            barrier.wait()

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(load_tenant, range(3)))
    assert kintsugi.execute("SELECT count(*) FROM orders").fetchone() == (36000,)


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
def test_a_snapshot_transaction_meets_the_latest_keys(module_cluster, kintsugi, level):
    kintsugi.execute("INSERT INTO parcels VALUES (1, 'a', 0), (2, 'b', 0)")
    for statement in ["INSERT INTO parcels VALUES (9, 'new', 0)",
                      "INSERT INTO parcels VALUES (9, 'new', 0) ON CONFLICT DO NOTHING",
                      "INSERT INTO parcels VALUES (9, 'new', 0) ON CONFLICT (tracking) DO UPDATE "
                      "SET weight = 1",
                      "DELETE FROM parcels WHERE tracking = 'a'"]:
        kintsugi.execute(f"BEGIN ISOLATION LEVEL {level}")
        kintsugi.execute("UPDATE parcels SET tracking = 'c' WHERE tracking = 'b'")
        module_cluster.query("UPDATE parcels SET tracking = 'new' WHERE id = 1")
        assert kintsugi.execute("SELECT id FROM parcels WHERE tracking IN ('a', 'c') ORDER BY 1") \
            .fetchall() == [(1,), (2,)]
        assert get_outcome(kintsugi, statement)[0] in (b"23505", b"40001"), statement
        kintsugi.execute("ROLLBACK")
        module_cluster.query("UPDATE parcels SET tracking = 'a' WHERE id = 1")
    kintsugi.execute(f"BEGIN ISOLATION LEVEL {level}; DELETE FROM parcels WHERE tracking = 'a';"
                     "INSERT INTO parcels VALUES (3, 'a', 0); COMMIT")


def test_serializable_lookups_of_missing_keys_prevent_write_skew(module_cluster, kintsugi):
    with module_cluster.connect() as other:
        for connection, tracking in [(kintsugi, "a"), (other, "b")]:
            connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            connection.execute("SELECT FROM parcels WHERE tracking = %s", [tracking])
        kintsugi.execute("INSERT INTO parcels VALUES (1, 'b', 0); COMMIT")
        with pytest.raises(psycopg.errors.SerializationFailure):
            other.execute("INSERT INTO parcels VALUES (2, 'a', 0); COMMIT")


def test_expiry_and_its_cascades_maintain_the_index(kintsugi):
    kintsugi.execute("CREATE TABLE labels (id int REFERENCES parcels ON DELETE CASCADE, "
                     "code int UNIQUE)")
    kintsugi.execute("SELECT create_distributed_table('labels', 'id')")
    kintsugi.execute("ALTER TABLE parcels ADD sent_at date")
    kintsugi.execute("INSERT INTO parcels SELECT n, 't' || n, n, current_date - n % 2 * 9 "
                     "FROM generate_series(1, 100) AS n")
    kintsugi.execute("INSERT INTO labels SELECT id, id FROM parcels")
    kintsugi.execute("ALTER TABLE parcels SET (expire_column = sent_at, expire_after = '1 minute')")
    wait_until(lambda: kintsugi.execute("SELECT count(*) FROM labels").fetchone() == (50,))
    kintsugi.execute("UPDATE parcels SET tracking = 't1' WHERE id = 2")
    kintsugi.execute("INSERT INTO labels VALUES (2, 1)")


def test_dump_restores_the_indexes_in_both_systems(module_cluster, kintsugi, reference,
                                                   postgres_url):
    kintsugi.execute("INSERT INTO parcels SELECT n, 't' || n, n FROM generate_series(1, 100) AS n")
    kintsugi.execute("CREATE INDEX by_weight ON parcels (weight) WITH (global = true)")
    dump = run_command("pg_dump", "--table=parcels", module_cluster.url).stdout
    for connection, url in [(kintsugi, module_cluster.url), (reference, postgres_url)]:
        connection.execute("DROP TABLE parcels")
        run_command("psql", "-v", "ON_ERROR_STOP=1", url, input=dump)
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO parcels VALUES (0, 't1', 0)")
    assert "global index by_weight" in explain(kintsugi, "SELECT * FROM parcels WHERE weight = 1")
