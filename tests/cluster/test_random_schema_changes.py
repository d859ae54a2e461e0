"""Seeded sequences of schema changes and writes leave the same rows as on PostgreSQL."""

import os
import random

import psycopg
import pytest

from schema_scripts import (POSTGRES_DISTRIBUTION_FUNCTIONS, drop_all_objects, get_outcome,
                            get_sqlstate)

SEED_COUNT = int(os.environ.get("KINTSUGI_SCHEMA_SEED_COUNT", 6))
TABLES = ["t", "u", "v"]
ACTIONS = ["NO ACTION", "RESTRICT", "CASCADE", "SET NULL"]
UNORDERED_ERRORS = [{"23505", "22012"}, {"23502", "23503"}]
# Each template has a weight.
SCHEMA_CHANGES = {
    "CREATE TABLE {table} (id int PRIMARY KEY, a int, b int)": 6,
    "CREATE TABLE {table} (id int, a int DEFAULT 1, UNIQUE (id, a))": 4,
    "DROP TABLE {table} CASCADE": 2,
    "TRUNCATE {table} CASCADE": 1,
    "ALTER TABLE {table} ADD {column} int": 2,
    "ALTER TABLE {table} ADD {column} int NOT NULL DEFAULT {value}": 2,
    "ALTER TABLE {table} DROP {column} CASCADE": 2,
    "ALTER TABLE {table} RENAME {column} TO {other_column}": 1,
    "ALTER TABLE {table} RENAME TO {other_table}": 1,
    "ALTER TABLE {table} ALTER {column} SET NOT NULL": 1,
    "ALTER TABLE {table} ALTER {column} DROP NOT NULL": 1,
    "ALTER TABLE {table} ALTER {column} TYPE bigint": 1,
    "ALTER TABLE {table} ALTER {column} TYPE int USING ({column} + {value}) % 6": 1,
    "ALTER TABLE {table} ADD CONSTRAINT {name} CHECK ({column} <> {value})": 2,
    "ALTER TABLE {table} ADD CONSTRAINT {name} PRIMARY KEY (id)": 2,
    "ALTER TABLE {table} ADD CONSTRAINT {name} PRIMARY KEY ({column}, id)": 1,
    "ALTER TABLE {table} ADD CONSTRAINT {name} UNIQUE (id, {column})": 2,
    "ALTER TABLE {table} ADD CONSTRAINT {name} FOREIGN KEY ({key}) REFERENCES {other_table} (id) "
    "ON DELETE {action} ON UPDATE {other_action}": 8,
    "ALTER TABLE {table} ADD CONSTRAINT {name} FOREIGN KEY ({key}) REFERENCES {other_table} (id) "
    "ON UPDATE {action} DEFERRABLE INITIALLY DEFERRED": 3,
    "ALTER TABLE {table} ADD CONSTRAINT {name} FOREIGN KEY (id, {column}) "
    "REFERENCES {other_table} (id, a) ON DELETE {action} ON UPDATE {other_action}": 4,
    "ALTER TABLE {table} DROP CONSTRAINT IF EXISTS {name} CASCADE": 4,
    "ALTER TABLE {table} DROP CONSTRAINT IF EXISTS {table}_pkey CASCADE": 1,
    "CREATE INDEX ON {table} ((10 / {column})) WHERE id > {value}": 1,
    "CREATE UNIQUE INDEX ON {table} (id, ({column} % 2))": 1,
    "SELECT create_distributed_table('{table}', 'id')": 3,
    "SELECT create_reference_table('{table}')": 3,
}
WRITES = {
    "INSERT INTO {table} (id) VALUES ({value})": 4,
    "INSERT INTO {table} (id, {column}) VALUES ({value}, {other_value})": 8,
    "INSERT INTO {table} (id) SELECT generate_series(0, 5) ON CONFLICT DO NOTHING": 2,
    "UPDATE {table} SET {column} = {other_value} WHERE id = {value}": 4,
    "UPDATE {table} SET id = {other_value} WHERE id = {value}": 2,
    "DELETE FROM {table} WHERE id = {value}": 4,
}


def generate_statement(generator, templates):
    [template] = generator.choices(list(templates), templates.values())
    choices = {"table": TABLES, "column": "abc", "value": range(6), "action": ACTIONS,
               "key": ["id", "a", "b"], "name": [f"k{number}" for number in range(8)]}
    return template.format(**{prefix + name: generator.choice(values)
                              for name, values in choices.items() for prefix in ("", "other_")})


def generate_mixed_transaction(generator):
    statements = [generate_statement(generator, generator.choice([WRITES, SCHEMA_CHANGES]))
                  for _ in range(generator.choice([2, 4, 12, 20]))]
    for command in ("ROLLBACK TO s", "SAVEPOINT s"):
        statements.insert(generator.randrange(len(statements)), command)
    return statements


def remove_failing_statements(postgres, statements):
    """A long transaction would rarely succeed otherwise. It keeps the last statement."""
    while True:
        ran, sqlstate = run_until_failure(postgres, statements[:-1])
        postgres.execute("ROLLBACK")
        if sqlstate is None:
            return statements
        statements = ran[:-1] + statements[len(ran):]


def generate_transaction(generator):
    if generator.random() < 0.25:
        return generate_mixed_transaction(generator)
    templates = generator.choice([WRITES, WRITES, SCHEMA_CHANGES])
    return [generate_statement(generator, templates)
            for _ in range(generator.choice([1, 1, 2, 4]))]


def run_until_failure(connection, statements):
    """Returns the statements that ran, and the SQLSTATE of the last."""
    for index, statement in enumerate(statements):
        if sqlstate := get_sqlstate(connection, statement):
            return statements[:index + 1], sqlstate
    return statements, None


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_transactions_match_postgresql(module_cluster, postgres_url, seed):
    generator = random.Random(seed)
    drop_all_objects(module_cluster)
    history = []
    with module_cluster.connect(seed % 3, prepare_threshold=None) as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True, prepare_threshold=None) as postgres:
        kintsugi.execute("SET statement_timeout = '20s'")
        postgres.execute(POSTGRES_DISTRIBUTION_FUNCTIONS)
        for _ in range(900):
            statements = ["BEGIN", *generate_transaction(generator)]
            if "SAVEPOINT s" in statements:
                statements = remove_failing_statements(postgres, statements)
            statements, expected = run_until_failure(postgres, statements)
            # PostgreSQL alters no table that has deferred checks, and it also indexes the rows
            # that the transaction has removed. The preceding statements are still compared.
            has_dead_rows = any(text.startswith(("UPDATE", "DELETE")) for text in statements)
            if expected == "55006" or (expected == "22012" and has_dead_rows
                                       and statements[-1].startswith("CREATE INDEX")):
                postgres.execute("ROLLBACK")
                statements, expected = run_until_failure(postgres, statements[:-1])
            expected = expected or get_sqlstate(postgres, "SET CONSTRAINTS ALL IMMEDIATE")
            ran, actual = run_until_failure(kintsugi, [*statements, "COMMIT"])
            if actual is not None:
                kintsugi.execute("ROLLBACK")
            postgres.execute("ROLLBACK" if actual else "COMMIT")
            context = ";\n".join(history + statements)
            # PostgreSQL's stand-ins for the distribution functions never fail.
            if actual == "0A000" or (actual and "_table(" in ran[-1]):
                continue
            # Of two errors, either may come first within a transaction, between two indexes, and
            # between a referential action on shards and one among reference tables.
            if len(statements) > 2 or {actual, expected} in UNORDERED_ERRORS:
                assert bool(actual) == bool(expected), f"{context}\n{expected} {actual}"
            else:
                assert actual == expected, f"{context}\n{expected} {actual}"
            if actual is None:
                history += ran
            for table in TABLES:
                query = f"SELECT * FROM {table}"
                assert get_outcome(kintsugi, query) == get_outcome(postgres, query), context
    assert len(history) > 200
    module_cluster.assert_placements_match()
