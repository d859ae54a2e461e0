"""Runs scripts of SQL statements on Kintsugi and on PostgreSQL, and compares their outcomes."""

import psycopg

TABLE_KINDS = ["plain", "distributed", "reference"]
# With these, one script runs on both servers.
POSTGRES_DISTRIBUTION_FUNCTIONS = """
    CREATE FUNCTION create_reference_table(text) RETURNS void LANGUAGE sql AS '';
    CREATE FUNCTION create_distributed_table(text, text, colocate_with text DEFAULT '',
                                             shard_count int DEFAULT 0)
        RETURNS void LANGUAGE sql AS ''"""


def split_script(script, kind):
    """Statements end with ";" and a newline. "DISTRIBUTE t" distributes t by its column id."""
    for statement in filter(None, map(str.strip, script.split(";\n"))):
        if not statement.startswith("DISTRIBUTE "):
            yield statement
        elif kind == "distributed":
            yield f"SELECT 1 FROM create_distributed_table('{statement.split()[1]}', 'id')"
        elif kind == "reference":
            yield f"SELECT 1 FROM create_reference_table('{statement.split()[1]}')"


def get_outcome(connection, statement):
    """Returns the command tag and the sorted rows, or the fields of the error."""
    try:
        cursor = connection.execute(statement)
    except psycopg.Error as error:
        assert error.sqlstate, f"{statement}: {error}"
        fields = error.diag
        has_detail = error.sqlstate in ("23502", "23503", "23514")
        return (error.sqlstate, fields.message_primary, fields.constraint_name,
                fields.message_detail if has_detail else None)
    if "_table(" in statement or cursor.description is None:
        return cursor.statusmessage
    return cursor.statusmessage, sorted(cursor.fetchall(), key=repr)


def compare_script(cluster, postgres_url, script, kind="plain"):
    """Outside transaction blocks, each statement goes to the next coordinator."""
    connections = [cluster.connect(index) for index in range(len(cluster.urls))]
    differences = []
    with psycopg.connect(postgres_url, autocommit=True) as postgres:
        postgres.execute(POSTGRES_DISTRIBUTION_FUNCTIONS)
        for statement in split_script(script, kind):
            if postgres.info.transaction_status == psycopg.pq.TransactionStatus.IDLE:
                connections.append(connections.pop(0))
            expected = get_outcome(postgres, statement)
            actual = get_outcome(connections[0], statement)
            if actual != expected:
                differences.append(f"{statement}\n  expected {expected}\n  actual   {actual}")
    for connection in connections:
        connection.close()
    assert not differences, "\n".join(differences)
    cluster.assert_placements_match()


def run_script(connection, script, kind="distributed"):
    for statement in split_script(script, kind):
        connection.execute(statement)


def get_sqlstate(connection, statement):
    """Returns None if the statement succeeds."""
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate or "connection lost"
    return None


def drop_all_objects(cluster):
    with cluster.connect() as connection:
        for relation_kind, keyword in (("v", "VIEW IF EXISTS"), ("r", "TABLE"), ("S", "SEQUENCE")):
            for name, in connection.execute(
                    "SELECT relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace "
                    f"WHERE nspname = 'public' AND relkind = '{relation_kind}'").fetchall():
                connection.execute(f'DROP {keyword} "{name}" CASCADE')
