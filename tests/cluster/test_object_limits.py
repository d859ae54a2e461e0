"""Inlined functions stay within limits, and enum literals keep their labels."""

import pytest

from schema_scripts import get_sqlstate


@pytest.mark.parametrize("statement", [
    "ALTER TABLE names ADD CHECK ({} <> '')",
    "ALTER TABLE names ADD copy text GENERATED ALWAYS AS ({}) STORED",
    "CREATE INDEX ON names ({})"])
def test_nested_calls_are_not_expanded_without_limit(module_cluster, statement):
    body = " || ".join(["x"] * 16)
    with module_cluster.connect() as connection:
        connection.execute(
            "DROP TABLE IF EXISTS names; CREATE TABLE names (name text);"
            "CREATE OR REPLACE FUNCTION repeat_text(x text) RETURNS text LANGUAGE sql IMMUTABLE "
            f"AS 'SELECT {body}'")
        # Four calls expand to 131,000 nodes. Without the limit, ten would take all memory.
        call = "repeat_text(" * 4 + "name" + ")" * 4
        assert get_sqlstate(connection, statement.format(call)) in ("54001", "0A000")
        connection.execute(statement.format("repeat_text(repeat_text(name))"))


def test_prepared_literal_of_a_rolled_back_enum_value_takes_no_other_label(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("CREATE TYPE size AS ENUM ('small')")
        connection.execute("BEGIN; SAVEPOINT before_value; ALTER TYPE size ADD VALUE 'medium'")
        connection.execute("PREPARE get_size AS SELECT 'medium'::size")
        connection.execute("ROLLBACK TO before_value; ALTER TYPE size ADD VALUE 'large'; COMMIT")
        assert get_sqlstate(connection, "EXECUTE get_size") == "22P02"
