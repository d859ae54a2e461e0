"""A schema change needs EXECUTE on a table's functions exactly when PostgreSQL does."""

import psycopg
import pytest

from sql_outcomes import distribute_table, get_outcome

SCHEMA = """
    DROP TABLE IF EXISTS amounts;
    DROP DOMAIN IF EXISTS amount, small_amount, positive_amount;
    CREATE OR REPLACE FUNCTION is_small(x bigint) RETURNS bool IMMUTABLE LANGUAGE sql
        AS 'SELECT x < 10';
    GRANT EXECUTE ON FUNCTION is_small TO PUBLIC;
    GRANT CREATE ON SCHEMA public TO PUBLIC;
    CREATE DOMAIN amount AS int;
    CREATE DOMAIN small_amount AS int CHECK (is_small(VALUE));
    CREATE DOMAIN positive_amount AS int CHECK (VALUE > 0);
    CREATE TABLE amounts (id int PRIMARY KEY, n int, m int, note varchar(5), total amount);
    ALTER TABLE amounts OWNER TO amount_owner;
    ALTER DOMAIN amount OWNER TO amount_owner"""
INSERT = "INSERT INTO amounts VALUES (1, 1, 1, 'a', 1)"
CHANGES = [
    "CREATE INDEX ON amounts (is_small(n))",
    "CREATE INDEX ON amounts (n) WHERE is_small(n)",
    "ALTER TABLE amounts ADD other small_amount",
    "ALTER TABLE amounts ADD other small_amount DEFAULT 1",
    "ALTER TABLE amounts ALTER m TYPE small_amount",
    "ALTER DOMAIN amount ADD CHECK (is_small(VALUE))",
    "ALTER TABLE amounts DROP total; ALTER DOMAIN amount ADD CHECK (is_small(VALUE))",
    "BEGIN; CREATE DOMAIN unused AS int CHECK (is_small(VALUE)); ROLLBACK",
    "BEGIN; CREATE TABLE t (n int); CREATE INDEX ON t (is_small(n)); ROLLBACK",
    "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE INDEX ON t (is_small(n))",
    "BEGIN; CREATE INDEX ON amounts (is_small(n)); ALTER TABLE amounts ADD other int; COMMIT",
    f"BEGIN; {INSERT} ON CONFLICT DO NOTHING; CREATE INDEX ON amounts (is_small(n)); COMMIT"]
INDEXES = ["CREATE INDEX ON amounts (is_small(n + length(note)))",
           "CREATE INDEX ON amounts (id) WHERE is_small(n + length(note))"]
INDEXED_CHANGES = [f"ALTER TABLE amounts {action}" for action in [
    "ALTER m TYPE bigint", "ALTER m TYPE int", "ALTER m TYPE numeric", "ALTER m TYPE amount",
    "ALTER m TYPE positive_amount", "ALTER m TYPE int USING m + 1", "ALTER n TYPE bigint",
    "ALTER m TYPE int USING random()", "ALTER n TYPE int",
    "ALTER note TYPE text", "ALTER note TYPE varchar(3)", "ADD other int",
    "ADD other int DEFAULT 1", "ADD other amount", "ADD other positive_amount",
    "ADD other float8 DEFAULT random()", "ADD other serial",
    "ADD other int GENERATED ALWAYS AS (m + 1) STORED", "DROP m", "DROP n, ALTER m TYPE bigint"]]
CASES = [*(("", change) for change in CHANGES),
         *((index, change) for index in INDEXES for change in INDEXED_CHANGES)]


def list_outcomes(url, kind, has_rows):
    outcomes = {}
    with psycopg.connect(url, autocommit=True) as connection:
        if not connection.execute("SELECT 1 FROM pg_roles WHERE rolname = 'amount_owner'").rowcount:
            connection.execute("CREATE ROLE amount_owner")
        for index, change in CASES:
            connection.execute(SCHEMA)
            distribute_table(connection, "amounts", kind, "id")
            connection.execute(f"{index}; {INSERT if has_rows else ''}")
            connection.execute("REVOKE EXECUTE ON FUNCTION is_small FROM PUBLIC")
            # A session of PostgreSQL caches the inlined functions of indexes and domains.
            with psycopg.connect(url, autocommit=True) as owner:
                owner.execute("SET ROLE amount_owner")
                outcome, message = get_outcome(owner, change)
            outcomes[index, change] = outcome if message else "ok"
    return outcomes


@pytest.mark.parametrize("kind", ["p", "c", "r"])
@pytest.mark.parametrize("has_rows", [False, True])
def test_schema_change_has_the_outcome_of_postgres(module_cluster, postgres_url, kind, has_rows):
    expected = list_outcomes(postgres_url, "p", has_rows)
    assert list_outcomes(module_cluster.url, kind, has_rows) == expected
