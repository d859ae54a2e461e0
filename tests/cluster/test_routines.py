"""Runs each script of sql_corpus/routines.sql on Kintsugi and on PostgreSQL.

A statement succeeds with the same outcome and notices in both, unless its comment says that it
fails in both, or that Kintsugi refuses it. "ends for r" is a refusal for reference tables that
the rest of the script cannot follow.
"""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from schema_scripts import get_sqlstate
from sql_outcomes import distribute_table, get_outcome

SCRIPT_TEXTS = (Path(__file__).parent / "sql_corpus" / "routines.sql").read_text().split("\n\n")
SCRIPTS = {text.splitlines()[0][3:]: re.split(r"\n(?=\S)", text.strip())[1:]
           for text in SCRIPT_TEXTS}


def create_objects(connection, table_kind):
    connection.execute("CREATE SEQUENCE s; CREATE TABLE log (id bigserial PRIMARY KEY, entry text);"
                       "CREATE TABLE t (id bigint PRIMARY KEY, v int, label varchar(30))")
    for table in ["t", "log"]:
        distribute_table(connection, table, table_kind, "id")
    connection.execute("INSERT INTO t VALUES (1, 10, 'é'), (2, NULL, 'b'), (3, 30, 'b')")


def drop_objects(connection, script):
    connection.execute("ROLLBACK; RESET ALL; RESET ROLE")
    connection.execute("DROP TABLE IF EXISTS t, log, other CASCADE; DROP SEQUENCE IF EXISTS s;"
                       "DROP FUNCTION IF EXISTS add(text, text)")
    for name in set(re.findall(r"CREATE FUNCTION (\w+)", "".join(script))):
        connection.execute(f"DROP FUNCTION IF EXISTS {name} CASCADE")


def run_statement(connection, statement):
    notices = []

    def record_notice(notice):
        if not notice.message_primary.startswith("drop cascades"):
            notices.append((notice.severity, notice.sqlstate, notice.message_primary))

    connection.add_notice_handler(record_notice)
    outcome, message = get_outcome(connection, statement)
    connection.remove_notice_handler(record_notice)
    return (outcome, notices), message


def list_differences(kintsugi, postgres, script, table_kind):
    for line in script:
        statement, _, comment = line.partition(" -- ")
        is_refused = comment == "refused" or comment.endswith(f" for {table_kind}")
        expected = (b"0A000", [])
        if not is_refused:
            expected, message = run_statement(postgres, statement)
            assert bool(message) == (comment == "fails"), f"{statement} {message}"
        actual, message = run_statement(kintsugi, statement)
        if actual != expected:
            yield f"{statement}\n expected {expected}\n got {actual} {message}"
        if is_refused and comment.startswith("ends"):
            return


@pytest.mark.parametrize("table_kind", "pcr")
@pytest.mark.parametrize("name", SCRIPTS)
def test_script_gives_the_outcomes_of_postgres(module_cluster, postgres_url, name, table_kind):
    with module_cluster.connect() as kintsugi, \
            psycopg.connect(postgres_url, autocommit=True) as postgres:
        try:
            for connection, kind in [(kintsugi, table_kind), (postgres, "p")]:
                drop_objects(connection, [])
                create_objects(connection, kind)
            differences = list(list_differences(kintsugi, postgres, SCRIPTS[name], table_kind))
            assert not differences, "\n".join(differences)
        finally:
            for connection in [postgres, kintsugi]:
                drop_objects(connection, SCRIPTS[name])


def test_dumped_functions_and_triggers_work_after_a_restore(module_cluster):
    script = ["""
        CREATE FUNCTION list_rows(minimum int DEFAULT 4) RETURNS SETOF t STABLE COST 5
          SET search_path = public LANGUAGE sql AS 'SELECT * FROM t WHERE id >= minimum';
        REVOKE ALL ON FUNCTION list_rows FROM PUBLIC;
        CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO log (entry) VALUES (TG_ARGV[0] || NEW.v); NEW.v := 7; RETURN NEW; END $$;
        CREATE TRIGGER first BEFORE INSERT OR UPDATE OF v ON t FOR EACH ROW WHEN (NEW.id > 4)
          EXECUTE FUNCTION log_row('before''');
        CREATE TRIGGER last AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION log_row('after')"""]
    with module_cluster.connect() as connection:
        create_objects(connection, "c")
        connection.execute(script[0])
        dump = subprocess.check_output(["pg_dump", module_cluster.url])
        assert b"REVOKE ALL ON FUNCTION public.list_rows(minimum integer) FROM PUBLIC" in dump
        drop_objects(connection, script)
        subprocess.run(["psql", "-v", "ON_ERROR_STOP=1", module_cluster.url], input=dump,
                       check=True)
        with connection.cursor().copy("COPY t (id, v) FROM STDIN") as copy:
            copy.write("4\t4\n5\t5\n")
        connection.execute("UPDATE t SET v = %s WHERE id = %s", [6, 5])
        assert sorted(connection.execute("SELECT id, v FROM list_rows()")) == [(4, 4), (5, 7)]
        assert sorted(entry for entry, in connection.execute("SELECT entry FROM log")) == [
            "after4", "after7", "before'5", "before'6"]
        drop_objects(connection, script)


def test_a_caught_error_does_not_hide_that_a_failover_aborted_the_transaction(start_cluster):
    cluster = start_cluster(coordinators=3, workers=3)
    cluster.query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)")
    block = """DO $$ BEGIN INSERT INTO t VALUES (1);
        BEGIN INSERT INTO t VALUES (2); PERFORM pg_advisory_xact_lock(1); PERFORM 1 / 0;
        EXCEPTION WHEN division_by_zero THEN NULL; END; END $$"""
    with ThreadPoolExecutor(1) as pool, cluster.connect() as connection, \
            cluster.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        sqlstate = pool.submit(get_sqlstate, connection, block)
        wait_until(lambda: cluster.query("SELECT FROM pg_locks WHERE NOT granted"))
        cluster.restart(*cluster.get_node_names("worker"))
        cluster.wait_for_redundancy()
        holder.execute("SELECT pg_advisory_unlock(1)")
        assert sqlstate.result() == "40001"
    assert cluster.query("TABLE t") == [(0,)]
