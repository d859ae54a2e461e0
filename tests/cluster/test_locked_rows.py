"""Generated locking queries return, lock and wait for the same rows as in PostgreSQL."""

import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from sql_outcomes import distribute_table, get_outcome

SCHEMA = """
DROP TABLE IF EXISTS jobs, logs, owners, holds, results;
CREATE TABLE jobs (tenant int, id int, rank int, run_at timestamptz, PRIMARY KEY (tenant, id));
CREATE TABLE logs (tenant int, id int, rank int, run_at timestamptz);
CREATE TABLE owners (tenant int, job_id int, PRIMARY KEY (tenant, job_id));
CREATE TABLE holds (job_id int PRIMARY KEY);
CREATE TABLE results (id int PRIMARY KEY)"""
CONTENT = """
INSERT INTO jobs SELECT n % 3, n, n * 5 % 7, '2020-01-01'::date + n % 4 / 3 * 100000
FROM generate_series(1, 18) n;
INSERT INTO logs SELECT * FROM jobs;
INSERT INTO owners SELECT tenant, id FROM jobs WHERE id % 5 <> 1;
INSERT INTO holds SELECT generate_series(1, 18, 3);
INSERT INTO results VALUES (4), (7);
CREATE OR REPLACE FUNCTION is_even(n int) RETURNS bool LANGUAGE plpgsql
AS 'DECLARE m int = n % 2; BEGIN PERFORM 1; RETURN m = 0; END'"""
LOCKED_TABLES = {"jobs": "id", "logs": "id", "owners": "job_id", "holds": "job_id"}
JOINS = ["", "", "", "JOIN owners o ON (o.tenant, o.job_id) = (j.tenant, j.id)",
         "JOIN holds o ON o.job_id = j.id + j.id % 2", "LEFT JOIN holds h ON h.job_id = j.id",
         "JOIN (VALUES (1), (1), (2), (4)) v (rank) ON v.rank = j.rank"]
CONDITIONS = ["true", "j.rank > 2", "j.run_at <= clock_timestamp()",
              "NOT EXISTS (SELECT FROM holds WHERE job_id = j.id + 3 * (j.id % 2))",
              "j.id NOT IN (SELECT job_id * 2 FROM holds)",
              "j.rank < (SELECT count(*) FROM holds WHERE job_id < j.id)",
              "EXISTS (SELECT FROM owners WHERE tenant = j.tenant AND job_id = j.id)"]
LIMITS = ["", "LIMIT 1", "LIMIT 3", "LIMIT 2 OFFSET 1", "OFFSET 2"]
# In each, PostgreSQL reads a number of the subquery's rows that does not depend on its plan.
STATEMENTS = [
    "{query}", "{query}", "{query}",
    "SELECT id FROM ({query}) s ORDER BY id DESC LIMIT 1",
    "SELECT count(*), max(id) FROM ({query}) s",
    "SELECT id FROM ({query}) s UNION SELECT id FROM results",
    "SELECT ARRAY({query})",
    "WITH s AS ({query}) SELECT id FROM s WHERE id % 2 = 0",
    "WITH s AS ({query}) SELECT count(*) FROM s, s AS other WHERE s.id < other.id",
    "WITH s AS ({query}) UPDATE jobs SET rank = 9 WHERE id IN (SELECT id FROM s) RETURNING id",
    "WITH s AS ({query}), w AS (UPDATE {table} SET rank = 9 WHERE id IN (SELECT id FROM s)) "
    "SELECT id FROM s",
    "DELETE FROM {table} WHERE id = ANY (ARRAY({query})) RETURNING id",
    "INSERT INTO results SELECT DISTINCT id + 20 FROM ({query}) s RETURNING id",
    "INSERT INTO results {query} ON CONFLICT DO NOTHING",
    "MERGE INTO results r USING (SELECT DISTINCT id FROM ({query}) s) s ON r.id = s.id "
    "WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id)",
    "DO 'BEGIN PERFORM count(*) FROM ({query}) s; END'",
]


class Comparison:
    def __init__(self, sides):
        self.sides = sides

    def run_statement(self, session_index, statement):
        """Returns Kintsugi's and PostgreSQL's outcome."""
        return [get_outcome(side[session_index], statement)[0] for side in self.sides]

    def list_locked_rows(self):
        """Returns for each side the rows that others cannot lock, with the mode that they try."""
        locked_rows = [set(), set()]
        for table, column in LOCKED_TABLES.items():
            for mode in ["UPDATE", "SHARE", "KEY SHARE"]:
                for rows, (_, _, connection) in zip(locked_rows, self.sides):
                    query = f"SELECT {column} FROM {table}"
                    ids = set(connection.execute(query))
                    ids -= set(connection.execute(f"{query} FOR {mode} SKIP LOCKED"))
                    rows |= {(table, row_id, mode) for (row_id,) in ids}
        return locked_rows

    def check_statement(self, statement, held_id=0):
        """Another transaction holds the rows with `held_id`."""
        self.run_statement(1, "BEGIN; " + "; ".join(
            f"UPDATE {table} SET rank = rank WHERE tenant = {held_id % 3} AND id = {held_id}"
            for table in ["jobs", "logs"] if held_id))
        actual, expected = self.run_statement(0, f"BEGIN; {statement}")
        try:
            assert actual == expected, (statement, held_id)
            actual_rows, expected_rows = self.list_locked_rows()
            assert actual_rows == expected_rows, (statement, held_id)
        finally:
            for index in range(2):
                self.run_statement(index, "ROLLBACK")


@pytest.fixture(params="pc")
def comparison(module_cluster, postgres_url, request):
    with ExitStack() as stack:
        sides = [[stack.enter_context(module_cluster.connect(index)) for index in range(3)],
                 [stack.enter_context(psycopg.connect(postgres_url, autocommit=True))
                  for _ in range(3)]]
        for sessions in sides:
            sessions[0].execute(SCHEMA)
        for table in ["jobs", "logs", "owners"]:
            distribute_table(sides[0][0], table, request.param, "tenant")
        distribute_table(sides[0][0], "holds", "d", "job_id")
        for sessions in sides:
            sessions[0].execute(CONTENT)
        yield Comparison(sides)


def generate_query(generator, table):
    join = generator.choice(JOINS)
    tenant = generator.choice(["true", "j.tenant = 1", "j.tenant IN (1, 2)"])
    limit = generator.choice(LIMITS)
    mode = generator.choice(["UPDATE", "UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"])
    tables = generator.choice(["j", "j, o" if " o ON" in join else "j"])
    policy = generator.choice(["SKIP LOCKED", "SKIP LOCKED", "NOWAIT"])
    order = generator.choice(["j.id", "j.rank DESC, j.id"])
    return (f"SELECT j.id FROM {table} j {join} WHERE {tenant} AND {generator.choice(CONDITIONS)} "
            f"ORDER BY {order} {limit} FOR {mode} OF {tables} {policy}")


@pytest.mark.parametrize("seed", range(2))
def test_a_generated_statement_locks_the_rows_that_postgres_locks(comparison, seed):
    generator = random.Random(seed)
    for _ in range(80):
        table = generator.choice(["jobs", "jobs", "logs"])
        query = generate_query(generator, table)
        statement = generator.choice(STATEMENTS).format(query=query, table=table)
        held_id = generator.randint(1, 9) if "SKIP" in query or generator.random() < 0.3 else 0
        comparison.check_statement(statement, held_id)


CLAIM = "ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED"


@pytest.mark.parametrize("statement", [
    f"SELECT id FROM jobs WHERE is_even(id) {CLAIM}",
    f"SELECT id, is_even(id) FROM jobs {CLAIM}",
    f"SELECT id, clock_timestamp() > run_at FROM jobs {CLAIM}",
    f"WITH s AS (SELECT tenant, id FROM jobs {CLAIM}), w AS (UPDATE jobs j SET rank = 9 FROM s "
    "WHERE (j.tenant, j.id) = (s.tenant, s.id)) SELECT id FROM s",
    f"WITH s AS (SELECT id FROM jobs WHERE tenant = 1 {CLAIM}) UPDATE jobs SET rank = 9 FROM s "
    "WHERE jobs.id = s.id RETURNING jobs.id",
    "SELECT id FROM (SELECT id FROM jobs WHERE id NOT IN (SELECT job_id FROM holds WHERE job_id < "
    "id + 9) ORDER BY id FOR UPDATE SKIP LOCKED) s LIMIT 2",
    "SELECT EXISTS (SELECT FROM jobs WHERE tenant = 1 ORDER BY id DESC FOR UPDATE)",
    "SELECT EXISTS (SELECT FROM jobs ORDER BY id DESC FOR UPDATE SKIP LOCKED)",
    "WITH s AS (SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED) SELECT id FROM s LIMIT 2",
    "WITH c AS (SELECT min(id) AS n FROM jobs), s AS (SELECT id FROM jobs WHERE id > "
    f"(SELECT n FROM c) {CLAIM}), w AS (DELETE FROM jobs WHERE id IN (SELECT id FROM s)) "
    "SELECT id, n FROM s, c",
    "SET LOCAL lock_timeout = 50; "
    "SELECT max(id) FROM (SELECT id FROM jobs WHERE id > 3 FOR UPDATE) s",
    "SELECT id FROM results r WHERE EXISTS (SELECT FROM jobs WHERE id = r.id FOR UPDATE NOWAIT)",
    "INSERT INTO logs VALUES (NULL, 0); SELECT id FROM logs ORDER BY id LIMIT 2 FOR UPDATE",
    "SELECT id FROM jobs ORDER BY id LIMIT 0 FOR UPDATE"])
def test_a_statement_locks_the_rows_that_postgres_locks(comparison, statement):
    comparison.check_statement(statement, held_id=2)


@pytest.mark.parametrize("policy", ["", "SKIP LOCKED"])
@pytest.mark.parametrize("condition",
                         ["rank > 1", "tenant IN (0, 1, 2)", "tenant = 2", "tenant = 0"])
def test_the_keys_of_an_enclosing_statement_do_not_narrow_a_locking_query(comparison, condition,
                                                                          policy):
    query = f"WITH s AS MATERIALIZED (SELECT * FROM jobs WHERE {condition} FOR UPDATE {policy})"
    join = "(l.tenant, l.id) = (s.tenant, s.id)"
    for statement in ["SELECT id FROM s WHERE tenant = 1",
                      f"SELECT s.id FROM s JOIN logs l ON {join} WHERE l.tenant = 1",
                      f"SELECT s.id FROM logs l LEFT JOIN s ON {join} WHERE l.tenant = 1",
                      "SELECT id FROM logs WHERE tenant = 1 AND (tenant, id) NOT IN "
                      "(SELECT tenant, id FROM s)",
                      "SELECT id FROM logs WHERE tenant = 1 AND (tenant, -id) IN "
                      "(SELECT tenant, id FROM s)",
                      "INSERT INTO logs SELECT * FROM s WHERE tenant = 1",
                      f"UPDATE logs l SET rank = 9 FROM s WHERE {join} AND l.id + s.rank = 6",
                      f"DELETE FROM logs l USING s WHERE {join} AND l.tenant = 1"]:
        comparison.check_statement(f"{query} {statement}")


@pytest.mark.parametrize("policy", ["", "SKIP LOCKED"])
def test_a_query_that_locks_after_reading_loses_no_update(comparison, policy):
    def add_to_ranks(connection):
        for _ in range(15):
            with connection.transaction():
                [(tenant, job_id, rank)] = connection.execute(
                    "SELECT tenant, id, rank FROM jobs WHERE NOT EXISTS (SELECT FROM holds "
                    f"WHERE job_id = id + 0) ORDER BY id LIMIT 1 FOR UPDATE {policy}")
                connection.execute("UPDATE jobs SET rank = %s WHERE tenant = %s AND id = %s",
                                   [rank + 1, tenant, job_id])

    connections = comparison.sides[0]
    [(initial_sum,)] = connections[0].execute("SELECT sum(rank) FROM jobs")
    with ThreadPoolExecutor(len(connections)) as pool:
        list(pool.map(add_to_ranks, connections))
    assert list(connections[0].execute("SELECT sum(rank) FROM jobs")) == [(initial_sum + 45,)]
