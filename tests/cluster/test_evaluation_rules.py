"""Expressions and subqueries are evaluated on the same rows, and as often, as in PostgreSQL.

Each script of the files in SCRIPT_FILES runs in one session of Kintsugi and one of
PostgreSQL. A statement succeeds with the same outcome in both, unless its comment says that it
fails in both or that Kintsugi refuses it. Rows are compared in order if the comment says so.
"""

import itertools
import re
from pathlib import Path

import psycopg
import pytest

from sql_outcomes import distribute_table, get_outcome

SCRIPT_FILES = [Path(__file__).parent / "sql_corpus" / name
                for name in ("evaluation_rules.sql", "skipped_rows.sql", "rare_forms.sql")]
SCRIPTS = {text.splitlines()[0][3:]: re.split(r"\n(?! )", text.strip())[1:]
           for file in SCRIPT_FILES for text in file.read_text().split("\n\n")}
# The kinds of a script's tables, as in sql_outcomes.py, repeated as needed. The first column of a
# table is its distribution column.
LAYOUTS = ["p", "c", "ccp", "rd"]


def find_difference(kintsugi, postgres, line):
    statement, _, comment = line.partition(" -- ")
    expected = b"0A000"
    if comment != "refused":
        expected, message = get_outcome(postgres, statement, comment == "ordered")
        assert bool(message) == (comment == "fails"), f"{statement} {message}"
    actual, message = get_outcome(kintsugi, statement, comment == "ordered")
    if actual == expected:
        return None
    return f"{statement}\n expected {str(expected)[:600]}\n got {str(actual)[:600]} {message}"


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_gives_the_outcomes_of_postgres(module_cluster, postgres_url, name):
    differences = []
    for layout in LAYOUTS:
        with module_cluster.connect() as kintsugi, \
                psycopg.connect(postgres_url, autocommit=True) as postgres:
            kintsugi.execute("SET statement_timeout = '60s'")
            table_kinds, table_names = itertools.cycle(layout), []
            for line in SCRIPTS[name]:
                if difference := find_difference(kintsugi, postgres, line):
                    differences.append(f"layout {layout}: {difference}")
                if match := re.match(r"CREATE TABLE (\w+) \((\w+)", line):
                    distribute_table(kintsugi, match[1], next(table_kinds), match[2])
                    table_names.append(match[1])
            module_cluster.assert_placements_match()
            for connection in (kintsugi, postgres) if table_names else ():
                connection.execute(f"DROP TABLE {', '.join(table_names)}")
    assert not differences, "\n".join(differences)
    assert module_cluster.list_placement_faults() == []


@pytest.mark.parametrize("table_kind", "pc")
def test_child_that_is_inserted_before_its_parent_is_replayed(start_cluster, table_kind):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, default_shard_count=2)
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE invoices (invoice_id int PRIMARY KEY)")
        distribute_table(connection, "invoices", table_kind, "invoice_id")
        connection.execute("CREATE TABLE charges (invoice_id int, amount int, balance int, "
                           "status text DEFAULT 'open')")
        distribute_table(connection, "charges", table_kind, "invoice_id")
        connection.execute("ALTER TABLE charges ADD FOREIGN KEY (invoice_id) REFERENCES invoices")
        # A default, and one value for two columns, make the generated statement have a WITH clause.
        connection.execute(
            "WITH added AS (INSERT INTO charges (invoice_id, amount, balance) "
            "SELECT id, amount, amount FROM (VALUES (1, 50), (1, 70)) input (id, amount) "
            "RETURNING invoice_id) INSERT INTO invoices SELECT DISTINCT invoice_id FROM added")
    cluster.assert_placements_match()
    assert cluster.list_placement_faults() == []
    worker_names = cluster.get_node_names("worker")
    cluster.kill(*worker_names)
    cluster.start_node(*worker_names)
    assert cluster.query("SELECT * FROM charges ORDER BY amount") == [(1, 50, 50, "open"),
                                                                      (1, 70, 70, "open")]
    assert cluster.list_placement_faults() == []


@pytest.mark.parametrize("table_kind", "pcr")
def test_copy_draws_defaults_for_the_rows_that_it_skips(module_cluster, table_kind):
    with module_cluster.connect() as connection:
        connection.execute("CREATE TABLE copied (k int, id serial)")
        distribute_table(connection, "copied", table_kind, "k")
        for condition in ["k % 2 = 0", "false", "id = 10"]:
            with connection.cursor().copy(f"COPY copied (k) FROM STDIN WHERE {condition}") as copy:
                copy.write("1\n2\n3\n4\n")
        rows = connection.execute("SELECT * FROM copied ORDER BY id").fetchall()
        connection.execute("DROP TABLE copied")
    assert rows == [(2, 2), (4, 4), (2, 10)]
