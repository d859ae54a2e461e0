"""What a restore needs beyond a dump's definitions: their dependencies, and each statement."""

import re

import psycopg
import pytest

from dump_tools import run_pg_dump, run_psql
from harness import run_command


@pytest.fixture
def create_database(module_cluster, request):
    def create(suffix):
        name = f"{request.node.name[-40:]}_{suffix}"
        module_cluster.query(f"CREATE DATABASE {name}")
        return psycopg.conninfo.make_conninfo(module_cluster.url, dbname=name)

    return create


def read_dependencies(dump_path):
    """Maps each entry of the archive, such as "TABLE public t", to those that it depends on."""
    listing = run_command("pg_restore", "--list", "--verbose", dump_path).stdout
    entries = re.findall(r"(?m)^(\d+); \d+ \d+ (.*) \S+\n(?:;\s+depends on: (.*))?", listing)
    names = {entry_id: name for entry_id, name, _ in entries}
    return {name: {names.get(entry_id) for entry_id in ids.split()} for _, name, ids in entries}


def test_parallel_restore_knows_what_must_wait(create_database, tmp_path):
    url = create_database("source")
    run_psql(url, """
        CREATE TABLE parcels (id int PRIMARY KEY, customer_id int);
        SELECT create_distributed_table('parcels', 'id', shard_count => 2);
        CREATE INDEX by_customer ON parcels (customer_id) WITH (global = true);
        INSERT INTO parcels VALUES (1, 1);
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER keep_row BEFORE INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION keep_row();
        ALTER TABLE parcels ADD CONSTRAINT is_large CHECK (id > 1) NOT VALID;
        ALTER TABLE parcels ADD CONSTRAINT is_closed CHECK (false) NOT VALID""")
    path = tmp_path / "parcels.dump"
    run_pg_dump(url, "--format=custom", f"--file={path}")
    dependencies = read_dependencies(path)
    assert "CONSTRAINT public parcels parcels_pkey" in dependencies["INDEX public by_customer"]
    # pg_restore turns a dependency on a table into one on its rows.
    for name in ["TRIGGER public parcels keep_row", "CHECK CONSTRAINT public parcels is_large",
                 "CHECK CONSTRAINT public parcels is_closed"]:
        assert "TABLE public parcels" in dependencies[name], name
    target_url = create_database("target")
    run_command("pg_restore", "--jobs=4", "--exit-on-error", f"--dbname={target_url}", path)
    assert run_psql(target_url, "TABLE parcels") == "1|1\n"


def test_dump_with_a_subscription_loads(create_database):
    url, target_url = create_database("source"), create_database("target")
    run_psql(url, """CREATE ROLE mover SUPERUSER; CREATE ROLE visitor;
        CREATE SUBSCRIPTION move_in CONNECTION 'dbname=x' PUBLICATION p WITH (connect = false);
        ALTER SUBSCRIPTION move_in OWNER TO mover""")
    run_psql(target_url, run_pg_dump(url))
    assert run_psql(target_url, "SELECT pg_get_userbyid(subowner), subenabled "
                                "FROM pg_subscription") == "mover|f\n" * 2
    with psycopg.connect(url) as connection, pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("SET ROLE visitor; ALTER SUBSCRIPTION move_in OWNER TO visitor")


def test_a_restored_view_calls_its_original_overload(create_database, postgres_url):
    url = create_database("source")
    run_psql(url, """
        CREATE TYPE mood AS ENUM ('ok');
        CREATE FUNCTION pick(a numeric, b bpchar DEFAULT '') RETURNS text LANGUAGE sql
          AS $$SELECT $1 || $2$$;
        CREATE FUNCTION name_mood(mood) RETURNS text LANGUAGE sql AS $$SELECT 'enum'$$;
        CREATE TABLE parcels (weight int); INSERT INTO parcels VALUES (5);
        CREATE VIEW fees AS SELECT pick(weight)AS a, public.pick( weight + (ARRAY[1, 2])[2],'xy') b,
          pick(b=>'z', a := length(pick(weight, NULL::bpchar)) ) c, name_mood('ok') d,
          pick(1.5, 'xy' -- A comment.
          ) e, (TABLE parcels) f, g FROM parcels, pick((SELECT * FROM parcels)) g
          GROUP BY weight, g;
        CREATE FUNCTION pick(a int, b text DEFAULT '') RETURNS text LANGUAGE sql
          AS $$SELECT 'int'$$;
        CREATE FUNCTION pick(a numeric, b text) RETURNS text LANGUAGE sql AS $$SELECT 'text'$$;
        CREATE FUNCTION name_mood(text) RETURNS text LANGUAGE sql AS $$SELECT 'text'$$""")
    dump = run_pg_dump(url, "--no-owner")
    target_url = create_database("target")
    for restored_url in [target_url, postgres_url]:
        run_psql(restored_url, dump)
    for queried_url in [url, target_url, postgres_url]:
        assert run_psql(queried_url, "TABLE fees") == "5|7xy||enum|1.5xy|5|5\n"
    definition = "SELECT pg_get_viewdef('fees')"
    assert run_psql(target_url, definition).count("::") == run_psql(url, definition).count("::")
