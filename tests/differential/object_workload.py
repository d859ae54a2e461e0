"""Writes and queries on tables with user types, generated columns and user functions."""

from calls import quote
from statement import Statement
from tables import TABLE_KINDS, distribute_table

VALUES = {
    "state": ["low", "high", "middle", None],
    "amount": ["0", "1", "2", "7", "-1", None],
    "email": ["a", "A", "é", "É", "b", None],
    "address": ["10.0.0.1", "10.0.0.0/8", "::1", "9.1.1.1/16", None],
}


def generate_definitions(random, schema):
    yield from (Statement("schema", sql) for sql in [
        "CREATE EXTENSION IF NOT EXISTS citext",
        f"CREATE SCHEMA {schema}",
        f"SET search_path = {schema}, public",
        "CREATE TYPE level AS ENUM ('low', 'high')",
        f"ALTER TYPE level ADD VALUE 'middle' {random.choice(['BEFORE', 'AFTER'])} 'low'",
        "CREATE DOMAIN quantity AS int CHECK (VALUE >= 0)",
        "CREATE FUNCTION halve(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n / 2'",
        "CREATE TABLE t (k int, id int, state level, amount quantity DEFAULT halve(9), "
        "email citext, address inet, half int GENERATED ALWAYS AS (halve(amount) + id) STORED, "
        f"PRIMARY KEY (k, id), UNIQUE NULLS {random.choice(['NOT', ''])} DISTINCT "
        f"(k, {', '.join(random.sample(list(VALUES), 2))}), CHECK (halve(amount) <> id))"])
    yield from distribute_table("t", random.choice(TABLE_KINDS), "k")
    yield Statement("schema", "CREATE INDEX ON t (halve(amount), state)")
    yield Statement("schema", "CREATE MATERIALIZED VIEW summary AS "
                              "SELECT state, sum(half), max(address) FROM t GROUP BY state")


def generate_object_workload(random, prefix, signatures):
    yield from generate_definitions(random, prefix)
    for number in range(300):
        column, other = random.sample(list(VALUES), 2)
        value, other_value = (quote(random.choice(VALUES[name])) for name in (column, other))
        k, row_id = random.randrange(4), random.randrange(8)
        condition = f"{other} {random.choice(['=', '<', '>=', 'IS DISTINCT FROM'])} {other_value}"
        insert = f"INSERT INTO t (k, id, {column}, {other}) VALUES " \
                 f"({k}, {row_id}, {value}, {other_value}) "
        yield Statement("write", random.choice([
            insert, insert + "ON CONFLICT DO NOTHING",
            insert + f"ON CONFLICT (k, id) DO UPDATE SET {column} = excluded.{column}",
            f"UPDATE t SET {column} = {value} WHERE id = {row_id} AND {condition}",
            f"DELETE FROM t WHERE k = {k} AND {condition}"]) + " RETURNING t.id, t.half",
            has_unordered_errors=True)
        if number % 50 == 25:
            copy = random.choice([f"AS SELECT * FROM t WHERE {condition}",
                                  "(LIKE t INCLUDING ALL)"])
            yield Statement("schema", f"CREATE TABLE copy{number} {copy}")
            yield Statement("write", f"INSERT INTO copy{number} (k, id) VALUES (1, 1)")
            yield Statement("query", f"SELECT k, id, amount + half FROM copy{number}")
            yield Statement("schema", "REFRESH MATERIALIZED VIEW summary")
        yield Statement("query", random.choice([
            f"SELECT k, id, {column}::text FROM t WHERE {condition} ORDER BY t.{column}, k, id",
            f"SELECT count(*), sum(half) FROM t GROUP BY {column} ORDER BY {column}",
            f"SELECT count(*) FROM t a JOIN t b USING ({column})",
            f"SELECT k, id FROM t WHERE halve(amount) = {k} ORDER BY 1, 2",
            "SELECT state::text, sum, max FROM summary ORDER BY summary.state"]), is_ordered=True)
    yield Statement("schema", f"DROP SCHEMA {prefix} CASCADE")
