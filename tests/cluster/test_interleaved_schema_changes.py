"""Seeded pairs of interleaved sessions end as some order of their statements does on PostgreSQL."""

import itertools
import os
import random

import psycopg
import pytest

from schema_scripts import POSTGRES_DISTRIBUTION_FUNCTIONS, drop_all_objects, get_sqlstate

SEED_COUNT = int(os.environ.get("KINTSUGI_SCHEMA_SEED_COUNT", 4))
ROUND_COUNT = 150
TEMPLATES = [
    "CREATE TABLE IF NOT EXISTS {table} (id int, a int)", "CREATE TABLE {table} (id serial, b int)",
    "DROP TABLE IF EXISTS {table} CASCADE", "TRUNCATE {table} CASCADE",
    "ALTER TABLE IF EXISTS {table} RENAME TO {other_table}",
    "ALTER TABLE {table} RENAME TO swapped; ALTER TABLE {other_table} RENAME TO {table}; "
    "ALTER TABLE swapped RENAME TO {other_table}",
    "ALTER TABLE {table} ADD IF NOT EXISTS {column} int DEFAULT {value}",
    "ALTER TABLE {table} DROP IF EXISTS {column} CASCADE",
    "ALTER TABLE {table} RENAME {column} TO {other_column}",
    "ALTER TABLE {table} ALTER {column} SET DEFAULT {value}",
    "ALTER TABLE {table} ALTER {column} TYPE bigint USING {column} + 1",
    "ALTER TABLE {table} ALTER {column} SET NOT NULL", "ALTER TABLE {table} OWNER TO {role}",
    "CREATE INDEX IF NOT EXISTS i ON {table} ({column})", "DROP INDEX IF EXISTS i",
    "CREATE OR REPLACE VIEW w AS SELECT * FROM {table}", "DROP VIEW IF EXISTS w",
    "CREATE SEQUENCE IF NOT EXISTS s", "DROP SEQUENCE IF EXISTS s CASCADE",
    "ALTER SEQUENCE IF EXISTS s INCREMENT {value}",
    "CREATE ROLE {role}", "DROP ROLE IF EXISTS {role}", "ALTER ROLE {role} RENAME TO {other_role}",
    "GRANT SELECT ON ALL TABLES IN SCHEMA public TO {role}", "REVOKE ALL ON {table} FROM {role}",
    "SELECT create_distributed_table('{table}', 'id')", "SELECT create_reference_table('{table}')",
    *["INSERT INTO {table} (id) VALUES ({value})"] * 4,
    "INSERT INTO {table} (id) SELECT DISTINCT id + 10 FROM {other_table} WHERE id < 10",
]
PUBLIC = "relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = 'public')"
CATALOG_QUERIES = [
    f"SELECT relname::text, relkind::text, attname::text, atttypid::int, attnotnull, atthasdef "
    f"FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE {PUBLIC} AND attnum > 0 "
    "AND NOT attisdropped AND relkind IN ('r', 'v')",
    f"SELECT relname::text, rolname::text, relowner = r.oid, relowner <> r.oid AND "
    "coalesce(relacl::text LIKE '%' || rolname || '=%', false) FROM pg_class, pg_roles r "
    f"WHERE {PUBLIC} AND relkind IN ('r', 'v') AND rolname LIKE 'interleaved%'",
    "SELECT tablename::text, indexname::text FROM pg_indexes WHERE schemaname = 'public'",
    "SELECT seqincrement FROM pg_sequence",
    "SELECT rolname::text FROM pg_roles WHERE rolname LIKE 'interleaved%'",
]


def generate_statements(generator, max_count):
    choices = {"table": "tuv", "column": "abc", "value": range(1, 6),
               "role": ["interleaved_x", "interleaved_y"]}
    return [generator.choice(TEMPLATES).format(
        **{prefix + name: generator.choice(values)
           for name, values in choices.items() for prefix in ("", "other_")})
        for _ in range(generator.randint(1, max_count))]


def run_statement(connection, sql):
    """Returns the command tag and whether something was skipped, or None after an error."""
    notices = []
    handler = lambda notice: notices.append(notice.message_primary)  # noqa: E731
    connection.add_notice_handler(handler)
    try:
        return connection.execute(sql).statusmessage, any("skipping" in text for text in notices)
    except psycopg.Error as error:
        assert error.sqlstate and error.sqlstate[:2] not in ("XX", "08"), f"{sql}: {error}"
        return None
    finally:
        connection.remove_notice_handler(handler)


def read_state(connection):
    state = [sorted(connection.execute(query).fetchall()) for query in CATALOG_QUERIES]
    for name in sorted({row[0] for row in state[0]}):
        columns = ", ".join(row[2] for row in state[0] if row[0] == name)
        state.append(sorted(connection.execute(f"SELECT {columns} FROM {name}"), key=repr))
    return state


def list_merges(left, right):
    for indexes in itertools.combinations(range(len(left) + len(right)), len(left)):
        sources = {True: iter(left), False: iter(right)}
        yield [next(sources[index in indexes]) for index in range(len(left) + len(right))]


def adopt_matching_order(postgres, committed, others, state):
    """Commits the first order of the (statement, outcome) pairs that gives `state`, if any."""
    for steps in list_merges(committed, others):
        postgres.execute("BEGIN")
        if (all(run_statement(postgres, sql) == outcome for sql, outcome in steps)
                and read_state(postgres) == state):
            postgres.execute("COMMIT")
            return True
        postgres.execute("ROLLBACK")
    return False


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_interleaved_sessions_match_an_order_on_postgresql(module_cluster, postgres_url, seed):
    generator = random.Random(seed)
    drop_all_objects(module_cluster)
    drop_roles = "DROP ROLE IF EXISTS interleaved_x, interleaved_y"
    with module_cluster.connect(0, prepare_threshold=None) as first, \
            module_cluster.connect(1, prepare_threshold=None) as second, \
            psycopg.connect(postgres_url, autocommit=True, prepare_threshold=None) as postgres:
        first.execute(drop_roles)
        second.execute("SET lock_timeout = 20")
        postgres.execute(POSTGRES_DISTRIBUTION_FUNCTIONS)
        commit_count = 0
        try:
            for _ in range(ROUND_COUNT):
                steps = generator.choice(list(list_merges(
                    [(first, sql) for sql in generate_statements(generator, 3)],
                    [(second, sql) for sql in generate_statements(generator, 2)])))
                succeeded = {first: [], second: []}
                first.execute("BEGIN; SAVEPOINT step")
                for connection, sql in steps:
                    if outcome := run_statement(connection, sql):
                        succeeded[connection].append((sql, outcome))
                    if connection is first:
                        first.execute("SAVEPOINT step" if outcome else "ROLLBACK TO step")
                if get_sqlstate(first, "COMMIT") is not None:
                    succeeded[first] = []
                commit_count += bool(succeeded[first] and succeeded[second])
                assert adopt_matching_order(postgres, succeeded[first], succeeded[second],
                                            read_state(first)), (
                    [(connection is first, sql) for connection, sql in steps], *succeeded.values())
        finally:
            # Roles outlast the database.
            postgres.execute("ROLLBACK; DROP SCHEMA public CASCADE")
            postgres.execute(drop_roles)
    assert commit_count > ROUND_COUNT // 5
