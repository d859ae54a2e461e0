#!/usr/bin/env python3
"""Compares the server CPU time that Kintsugi and PostgreSQL take to create a generated schema.

The statements have the order of a dump: tables, primary keys, indexes, foreign keys. Most tables
reference one table of tenants, as in a multi-tenant application.
"""

import argparse
import random
import time
from pathlib import Path

import psycopg

from systems import REPOSITORY, Kintsugi, Postgres, System

COLUMN_TYPES = ["varchar", "varchar NOT NULL", "bigint DEFAULT 0 NOT NULL", "integer",
                "boolean DEFAULT false NOT NULL", "timestamp(6)", "numeric(30, 5)",
                "jsonb DEFAULT '{}'::jsonb NOT NULL"]
TENANT_KEY_FRACTION = 0.9


def choose_foreign_keys(generator: random.Random, table_count: int,
                        key_count: int) -> list[tuple[int, int]]:
    """Returns the referencing and the referenced table of each key."""
    keys = [(child, 0) for child in range(1, int(table_count * TENANT_KEY_FRACTION))][:key_count]
    while len(keys) < key_count:
        parent = 1 + int((table_count - 1) * generator.random() ** 3)
        keys.append((generator.randrange(1, table_count), parent))
    generator.shuffle(keys)
    return keys


def generate_statements(table_count: int, key_count: int) -> list[str]:
    generator = random.Random(1)
    keys = choose_foreign_keys(generator, table_count, key_count)
    tables, primary_keys, indexes = [], [], []
    for table in range(table_count):
        key_columns = [f"key{index}" for index, key in enumerate(keys) if key[0] == table]
        columns = ["id uuid DEFAULT gen_random_uuid() NOT NULL"]
        columns += [f"{name} uuid" for name in key_columns]
        columns += [f"value{index} {generator.choice(COLUMN_TYPES)}"
                    for index in range(generator.randint(3, 15))]
        columns += ["created_at timestamp(6) NOT NULL", "deleted_at timestamp(6)"]
        tables.append(f"CREATE TABLE table{table} ({', '.join(columns)})")
        primary_keys.append(f"ALTER TABLE ONLY table{table} ADD PRIMARY KEY (id)")
        indexes += [f"CREATE INDEX table{table}_{name} ON table{table} ({name})"
                    for name in [*key_columns, "created_at"]]
        if table % 2 == 0:
            indexes.append(f"CREATE UNIQUE INDEX table{table}_live ON table{table} "
                           "(id, created_at) WHERE deleted_at IS NULL")
    foreign_keys = [f"ALTER TABLE ONLY table{child} ADD CONSTRAINT key{index} "
                    f"FOREIGN KEY (key{index}) REFERENCES table{parent} (id)"
                    for index, (child, parent) in enumerate(keys)]
    return tables + primary_keys + indexes + foreign_keys


def measure_load(system: System, statements: list[str]) -> tuple[float, float]:
    """Returns the CPU seconds and the elapsed seconds."""
    with psycopg.connect(system.urls[0], autocommit=True) as connection:
        start_cpu_seconds, start_time = system.read_cpu_seconds(), time.monotonic()
        for statement in statements:
            connection.execute(statement.encode())
        # A shard applies the schema at its first write.
        connection.execute("CREATE TABLE versions (version text PRIMARY KEY)")
        connection.execute("INSERT INTO versions VALUES ('1')")
        return system.read_cpu_seconds() - start_cpu_seconds, time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, nargs="*", default=[REPOSITORY / "build/kintsugi"])
    parser.add_argument("--tables", type=int, default=185)
    parser.add_argument("--foreign-keys", type=int, default=491)
    parser.add_argument("--single-transaction", action="store_true")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--port", type=int, default=5640)
    parser.add_argument("--cores", default="", help="the servers' CPU list, as for taskset")
    options = parser.parse_args()
    statements = generate_statements(options.tables, options.foreign_keys)
    if options.single_transaction:
        statements = ["BEGIN", *statements, "COMMIT"]
    print(f"{len(statements)} statements")
    for _ in range(options.rounds):
        for binary in [None, *options.binaries]:
            system = (Postgres([], options.port, options.cores) if binary is None
                      else Kintsugi(binary.resolve(), [], options.port, options.cores))
            try:
                cpu_seconds, elapsed_seconds = measure_load(system, statements)
            finally:
                system.destroy()
            print(f"{binary or 'PostgreSQL'}: {cpu_seconds:.2f} CPU s in {elapsed_seconds:.1f} s",
                  flush=True)


if __name__ == "__main__":
    main()
