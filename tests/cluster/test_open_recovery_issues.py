"""Open bugs in which no reachable node or file has the evidence that a safe decision needs."""

import contextlib
import re

import pytest

from harness import POSTGRES_BINARIES, run_command, wait_until
from open_bugs import expect_fixed, mark_open_bug


@pytest.mark.parametrize("fault", [
    None, "pause", pytest.param("disconnect", marks=mark_open_bug("restored-expiry-starts-early"))])
def test_expiry_of_a_legacy_dump_waits_for_its_last_key(start_cluster, fault):
    cluster = start_cluster(coordinators=3 if fault == "pause" else 1, workers=1)
    cluster.query("""
        CREATE TABLE accounts (id int PRIMARY KEY, at timestamptz)
            WITH (expire_column = at, expire_after = '1 minute');
        CREATE TABLE invoices (id int PRIMARY KEY REFERENCES accounts ON DELETE CASCADE);
        CREATE TABLE payments (id int PRIMARY KEY REFERENCES invoices)""")
    cluster.query("INSERT INTO accounts VALUES (1, '2000-01-01');"
                  "INSERT INTO invoices VALUES (1); INSERT INTO payments VALUES (1)")
    dump = run_command(POSTGRES_BINARIES / "pg_dump", "--inserts", cluster.url).stdout
    dump = re.sub(r"(?m) reachable_key_count=\d+ expiry_state=active|^\\.*", "", dump)
    cluster.query("DROP TABLE payments, invoices, accounts")
    statements = dump.split(";\n")
    last_key = statements.pop(-2)
    assert "REFERENCES public.invoices" in last_key and "reachable_key_count" not in dump
    with cluster.connect() as connection:
        for statement in statements:
            connection.execute(statement)
        if fault == "disconnect":
            connection.close()
        if fault == "pause":
            cluster.pause("coordinator-1")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: cluster.query("TABLE invoices", coordinator=-1) == [],
                       10 if fault == "pause" else 4)
        cluster.resume("coordinator-1")
        expect_fixed(cluster.query("TABLE invoices") == [(1,)], "a protected row has expired")
        cluster.query(last_key)
