"""Seeded sequences of schema changes and writes leave the same rows as on PostgreSQL."""

import os
import random
import re

import psycopg
import pytest

from schema_scripts import drop_all_objects, get_outcome, get_sqlstate

SEED_COUNT = int(os.environ.get("KINTSUGI_SCHEMA_SEED_COUNT", 6))
TABLES = ["t", "u", "v"]
ACTIONS = ["NO ACTION", "RESTRICT", "CASCADE", "SET NULL"]
UNORDERED_ERRORS = [{"23505", "22012"}, {"23502", "23503"}]
# They fail, as Kintsugi's functions do, for a table that is absent or already distributed.
POSTGRES_DISTRIBUTION_FUNCTIONS = """
    CREATE TABLE distributed_tables (table_oid oid);
    CREATE FUNCTION create_reference_table(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        IF name::regclass IN (TABLE distributed_tables) THEN RAISE SQLSTATE '42P16'; END IF;
        INSERT INTO distributed_tables VALUES (name::regclass);
    END $$;
    CREATE FUNCTION create_distributed_table(text, text) RETURNS void LANGUAGE sql
        AS 'SELECT create_reference_table($1)'"""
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


class FailingStatement(str):
    """A statement that fails on PostgreSQL. It runs under a savepoint that is then rolled back."""


def is_specific_to_postgres(statements, sqlstate):
    """PostgreSQL alters no table that has deferred checks, and it also indexes the rows that the
    transaction has removed."""
    has_dead_rows = any(text.startswith(("UPDATE", "DELETE")) for text in statements)
    return sqlstate == "55006" or (sqlstate == "22012" and has_dead_rows
                                   and statements[-1].startswith("CREATE INDEX"))


def guard_failing_statements(postgres, statements):
    """A long transaction would rarely succeed otherwise. The last statement stays unguarded."""
    while True:
        ran, sqlstate = run_until_failure(postgres, statements[:-1])
        postgres.execute("ROLLBACK")
        if sqlstate is None:
            return statements
        guarded = [] if is_specific_to_postgres(ran, sqlstate) else [FailingStatement(ran[-1])]
        statements = ran[:-1] + guarded + statements[len(ran):]


def may_fail_only_at_commit(statements, sqlstate):
    """See "Differences from PostgreSQL" in docs/migrations.md."""
    removes_key = statements[-1].startswith(("UPDATE", "DELETE"))
    moves_rows = statements[-1].startswith(("ALTER", "CREATE")) and any(
        "_table(" in text or " USING " in text for text in statements)
    return sqlstate[:2] in ("22", "23") and (removes_key or moves_rows)


def adds_unsupported_key(kintsugi, statement):
    """Whether COMMIT would refuse the statement's foreign key, by the table in docs/schema.md."""
    match = re.match(r"ALTER TABLE (\w+) .* FOREIGN KEY \((\w+).* REFERENCES (\w+)", statement)
    if match is None:
        return False
    kinds = dict(kintsugi.execute("SELECT table_name, kind FROM kintsugi.tables").fetchall())
    child_kind, has_id, parent_kind = kinds[match[1]], match[2] == "id", kinds[match[3]]
    if child_kind != "distributed":
        return parent_kind not in (child_kind, "reference")
    changes_id = has_id and ("SET NULL" in statement or (
        parent_kind == "reference" and "UPDATE CASCADE" in statement))
    return parent_kind == "plain" or (parent_kind == "distributed" and not has_id) or changes_id


def generate_transaction(generator):
    if generator.random() < 0.25:
        return generate_mixed_transaction(generator)
    templates = generator.choice([WRITES, WRITES, SCHEMA_CHANGES])
    return [generate_statement(generator, templates)
            for _ in range(generator.choice([1, 1, 2, 4]))]


def run_until_failure(connection, statements, guarded_sqlstates=None):
    """Returns the statements that ran, and the SQLSTATE of the last. Adds the SQLSTATE of each
    FailingStatement to `guarded_sqlstates`, under its index."""
    for index, statement in enumerate(statements):
        if isinstance(statement, FailingStatement):
            if guarded_sqlstates is None:
                continue
            connection.execute("SAVEPOINT guard")
            guarded_sqlstates[index] = get_sqlstate(connection, statement) or (
                "0A000" if adds_unsupported_key(connection, statement) else None)
            connection.execute("ROLLBACK TO guard; RELEASE guard")
        elif sqlstate := get_sqlstate(connection, statement):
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
                statements = guard_failing_statements(postgres, statements)
            expected_failures, actual_failures = {}, {}
            statements, expected = run_until_failure(postgres, statements, expected_failures)
            # The preceding statements are still compared.
            if is_specific_to_postgres(statements, expected):
                postgres.execute("ROLLBACK")
                statements, expected = run_until_failure(postgres, statements[:-1])
            expected = expected or get_sqlstate(postgres, "SET CONSTRAINTS ALL IMMEDIATE")
            ran, actual = run_until_failure(kintsugi, [*statements, "COMMIT"], actual_failures)
            if actual is not None:
                kintsugi.execute("ROLLBACK")
            postgres.execute("ROLLBACK" if actual else "COMMIT")
            context = ";\n".join(history + statements)
            for index, sqlstate in actual_failures.items():
                assert sqlstate or may_fail_only_at_commit(
                    statements[:index + 1], expected_failures[index]), f"{context}\n{index}"
            if actual == "0A000":
                continue
            # Of two errors, either may come first within a transaction, between two indexes, and
            # between a referential action on shards and one among reference tables.
            if len(statements) > 2 or {actual, expected} in UNORDERED_ERRORS:
                assert bool(actual) == bool(expected), f"{context}\n{ran[-1]}: {expected} {actual}"
            else:
                assert actual == expected, f"{context}\n{expected} {actual}"
            if actual is None:
                history += ran
            for table in TABLES:
                query = f"SELECT * FROM {table}"
                assert get_outcome(kintsugi, query) == get_outcome(postgres, query), context
    assert len(history) > 200
    module_cluster.assert_placements_match()
