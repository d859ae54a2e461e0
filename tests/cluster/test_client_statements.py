"""Statements that drivers and migration tools send have PostgreSQL's outcomes."""

import psycopg
import pytest

from sql_outcomes import get_outcome

TYPES = ["bool", "char(2)", "bytea", "date", "float4", "float8", "int2", "int4", "int8", "interval",
         "jsonb", "numeric", "text", "varchar", "time", "timestamp", "timestamptz", "uuid", "int[]"]
COLUMNS = {f"c{index}": name for index, name in enumerate(TYPES)}
SCRIPTS = {
    "operator_classes": [
        f"CREATE TABLE typed ({', '.join(map(' '.join, COLUMNS.items()))})",
        f"CREATE INDEX ON typed ({', '.join(COLUMNS)}, (c7 + 1.5)) INCLUDE (c0)",
        "SELECT n, opcname, opcdefault, opcintype FROM (SELECT unnest(indclass) AS class, "
        "generate_subscripts(indkey, 1) AS n FROM pg_index WHERE indrelid = 'typed'::regclass) k "
        "LEFT JOIN pg_opclass ON oid = class"],
    "time_zone_intervals": [
        statement for interval in ["'+00:00' HOUR TO MINUTE", "'-03:30' HOUR TO MINUTE", "'2' HOUR",
                                   "'05:45:10'", "'1 day'", "'1 month'"]
        for statement in (f"SET TIME ZONE INTERVAL {interval}",
                          "SELECT current_setting('TimeZone'), timestamptz '2027-01-01 00:00Z'")],
    "schema_privileges": [
        "SELECT nspname, name, has_schema_privilege(nspname, name), "
        "has_schema_privilege('public', oid, name) FROM pg_namespace, "
        "unnest(ARRAY['USAGE', 'create', 'CREATE, USAGE', 'USAGE WITH GRANT OPTION']) name "
        "WHERE nspname IN ('public', 'pg_catalog', 'information_schema')",
        "SELECT has_schema_privilege('missing', 'USAGE')",
        "SELECT has_schema_privilege('public', 'SELECT')",
        "SELECT has_table_privilege('pg_class', 'USAGE')"],
    "discard_in_a_transaction": ["DISCARD ALL; SELECT 1", "DISCARD ALL"],
    "cascading_truncate_under_a_cursor": [
        "CREATE TABLE owners (id int PRIMARY KEY); CREATE TABLE pets (id int REFERENCES owners)",
        "BEGIN; DECLARE reader CURSOR FOR TABLE pets", "TRUNCATE owners CASCADE", "ROLLBACK"]}


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_has_the_outcomes_of_postgres(module_cluster, postgres_url, name):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        for sql in SCRIPTS[name]:
            assert get_outcome(kintsugi, sql)[0] == get_outcome(postgres, sql)[0], sql


def test_empty_statement_and_discard_begin_no_transaction_in_a_pipeline(module_cluster):
    module_cluster.query("CREATE TABLE piped (id int)")
    with module_cluster.connect() as connection, connection.pipeline():
        for sql in ["", "DISCARD ALL", "CREATE INDEX CONCURRENTLY ON piped (id)"]:
            connection.execute(sql)


@pytest.mark.parametrize("sql", ["LOCK TABLE locked", "DECLARE ids CURSOR FOR TABLE locked"])
def test_pipeline_is_no_transaction_block(module_cluster, postgres_url, sql):
    for connection in (module_cluster.connect(), psycopg.connect(postgres_url, autocommit=True)):
        with connection:
            connection.execute("DROP TABLE IF EXISTS locked; CREATE TABLE locked (id int)")
            connection.execute(f"{sql}; SELECT 1")
            with pytest.raises(psycopg.errors.NoActiveSqlTransaction), connection.pipeline():
                for statement in ["SELECT 1", sql]:
                    connection.execute(statement)
            with connection.pipeline():
                for statement in ["DO 'BEGIN LOCK TABLE locked; END'", "BEGIN", sql, "COMMIT"]:
                    connection.execute(statement)


def test_repeated_column_of_a_view_has_its_own_number(module_cluster):
    module_cluster.query("CREATE TABLE single (id int); INSERT INTO single VALUES (7)")
    module_cluster.query("CREATE VIEW twice AS SELECT id, id AS copy FROM single")
    with module_cluster.connect() as connection:
        cursor = connection.execute("SELECT * FROM twice WHERE copy = 7")
        assert [cursor.pgresult.ftablecol(index) for index in range(2)] == [1, 2]
        assert cursor.fetchall() == [(7, 7)]


def test_search_of_lock_waits_by_mode_is_refused(module_cluster):
    query = "SELECT 1 FROM pg_locks WHERE NOT granted AND mode = 'ExclusiveLock'"
    assert module_cluster.query(f"{query} AND locktype = 'advisory'") == []
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        module_cluster.query(query)
