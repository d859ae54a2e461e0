#!/usr/bin/env python3
"""Compares the server CPU time of SQL features on large inputs, and checks that results agree.

Kintsugi's time is that of all nodes, so a write includes its second placement.
"""

import argparse
import re
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import psycopg

from systems import REPOSITORY, Kintsugi, Postgres, System

SCHEMA = """
    CREATE EXTENSION citext; CREATE TYPE state AS ENUM ('new', 'sent', 'lost');
    CREATE TABLE sales (id bigint PRIMARY KEY, region text, year int, product int, state state,
                        email citext, amount numeric, note text);
    CREATE TABLE changes (id bigint PRIMARY KEY, amount numeric);
    CREATE FUNCTION add_tax(numeric) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 1.2';
    CREATE FUNCTION classify(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
        'BEGIN IF n < 100 THEN RETURN 0; END IF; RETURN n % 7; END';
    CREATE FUNCTION count_digits(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
        'DECLARE c int := 0; BEGIN WHILE n > 0 LOOP n := n / 10; c := c + 1; END LOOP; RETURN c;
         END'"""
DISTRIBUTION = """SELECT create_distributed_table('sales', 'id', shard_count => 6);
    SELECT create_distributed_table('changes', 'id', colocate_with => 'sales')"""
# A few products have most sales. Half the changes are of existing rows.
ROWS = """
    INSERT INTO sales SELECT g, 'region ' || g % 20, 2015 + g % 11,
        power(g * 7919 % 1000 / 1000.0, 3) * 1000, (enum_range(NULL::state))[g % 3 + 1],
        'User' || g % 5000 || '@Example.org', g % 9973 / 100.0,
        'parcels were delivered to depot ' || g % 97 FROM generate_series(1::bigint, {count}) g;
    INSERT INTO changes SELECT 10 * g, g FROM generate_series(1, {count} / 5) g"""
STATEMENTS = {
    "group": "SELECT region, year, count(*), sum(amount) FROM sales GROUP BY region, year",
    "rollup": "SELECT region, year, count(*), sum(amount) FROM sales "
              "GROUP BY ROLLUP (region, year)",
    "cube": "SELECT region, year, state, count(*), sum(amount) FROM sales "
            "GROUP BY CUBE (region, year, state)",
    "merge": "MERGE INTO sales s USING changes c ON s.id = c.id WHEN MATCHED THEN UPDATE "
             "SET amount = s.amount + c.amount WHEN NOT MATCHED THEN INSERT (id, amount) "
             "VALUES (c.id, c.amount)",
    "upsert": "INSERT INTO sales AS s (id, amount) TABLE changes ON CONFLICT (id) DO UPDATE "
              "SET amount = s.amount + excluded.amount",
    "enum": "SELECT state, count(*) FROM sales WHERE state > 'new' GROUP BY state",
    "citext": "SELECT count(*) FROM sales WHERE email = 'user7@example.ORG'",
    "sql_function": "SELECT sum(add_tax(amount)) FROM sales",
    "plpgsql_function": "SELECT sum(classify(product)) FROM sales",
    "plpgsql_loop": "SELECT sum(count_digits(product)) FROM sales WHERE id % 10 = 0",
    "text_search": "SELECT count(*) FROM sales WHERE id % 10 = 0 "
                   "AND to_tsvector('english', note) @@ to_tsquery('english', 'deliver & 7')"}


def measure_statement(system: System, connection: psycopg.Connection[Any],
                      statement: str) -> tuple[float, object]:
    """Returns the CPU seconds and the result. A write is rolled back."""
    start_cpu_seconds = system.read_cpu_seconds()
    with connection.transaction(force_rollback=True):
        cursor = connection.execute(statement.encode())
        result = sorted(cursor.fetchall(), key=repr) if cursor.description else cursor.statusmessage
    time.sleep(0.2)  # For work that follows the answer.
    return system.read_cpu_seconds() - start_cpu_seconds, result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, nargs="?", default=REPOSITORY / "build/kintsugi")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--filter", default="", help="a pattern for the statements' names")
    parser.add_argument("--port", type=int, default=5640)
    options = parser.parse_args()
    with ExitStack() as stack:
        postgres = Postgres([], options.port, "")
        stack.callback(postgres.destroy)
        kintsugi = Kintsugi(options.binary.resolve(), [], options.port + 1, "")
        stack.callback(kintsugi.destroy)
        servers = [(system, stack.enter_context(psycopg.connect(system.urls[0], autocommit=True)))
                   for system in (postgres, kintsugi)]
        for system, connection in servers:
            connection.execute(SCHEMA)
            connection.execute(DISTRIBUTION if system is kintsugi
                               else "SET max_parallel_workers_per_gather = 0; SET jit = off")
            connection.execute(ROWS.format(count=options.rows).encode())
            connection.execute("VACUUM ANALYZE")
        print("CPU seconds of each round: PostgreSQL, Kintsugi")
        for name in filter(re.compile(options.filter).search, STATEMENTS):
            rounds = [[measure_statement(*server, STATEMENTS[name]) for server in servers]
                      for _ in range(options.rounds)]
            if any(expected[1] != actual[1] for expected, actual in rounds):
                raise SystemExit(f"the results of {name} differ")
            print(f"{name:17}", ",  ".join(" ".join(f"{pair[index][0]:.2f}" for pair in rounds)
                                           for index in (0, 1)), flush=True)


if __name__ == "__main__":
    main()
