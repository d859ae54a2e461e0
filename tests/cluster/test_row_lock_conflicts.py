"""A statement waits for, or fails on, only the rows that it would lock in PostgreSQL."""

import contextlib
import time

import psycopg
import pytest

from background_session import BackgroundSession, open_sessions
from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from sql_outcomes import distribute_table

SCHEMA = """
DROP TABLE IF EXISTS orders, products, items, tokens;
CREATE TABLE orders (tenant int, id int, amount int CHECK (amount >= 0), PRIMARY KEY (tenant, id));
CREATE TABLE products (tenant int, id int, PRIMARY KEY (tenant, id));
CREATE TABLE items (tenant int NOT NULL, order_id int, product_id int)"""
CONTENT = """
ALTER TABLE items ADD FOREIGN KEY (tenant, order_id) REFERENCES orders {timing};
ALTER TABLE items ADD FOREIGN KEY (tenant, product_id) REFERENCES products {timing};
INSERT INTO orders VALUES (1, 1, 0), (2, 1, 0);
INSERT INTO products VALUES (1, 1)"""
LOCK = "SELECT id FROM {} WHERE tenant = 1 AND id = 1 FOR UPDATE".format
LOCK_ORDER = LOCK("orders")
INSERT_ITEM = "INSERT INTO items VALUES (1, 1, NULL)"


@pytest.fixture(params=["p", "c", "postgres"])
def create_tables(request, module_cluster, postgres_url):
    """Returns a function that creates the tables and returns sessions on different coordinators."""
    with contextlib.ExitStack() as stack:
        def create(session_count, timing=""):
            is_postgres = request.param == "postgres"
            connections = [psycopg.connect(postgres_url, autocommit=True) if is_postgres
                           else module_cluster.connect(index % 3) for index in range(session_count)]
            sessions = [stack.enter_context(contextlib.closing(BackgroundSession(connection)))
                        for connection in connections]
            connections[0].execute(SCHEMA)
            for table in [] if is_postgres else ["orders", "products", "items"]:
                distribute_table(connections[0], table, request.param, "tenant")
            for statement in CONTENT.format(timing=timing).split(";"):
                connections[0].execute(statement)
            return sessions

        yield create


def test_a_deferred_foreign_key_locks_its_parent_at_the_commit(create_tables):
    first, second, third = create_tables(3, "INITIALLY DEFERRED")
    assert first.execute(f"BEGIN; {INSERT_ITEM}") == "INSERT 0 1"
    assert second.execute(f"BEGIN; {INSERT_ITEM}, (2, 1, NULL)") == "INSERT 0 2"
    assert first.execute(f"{LOCK_ORDER} NOWAIT") == [(1,)]
    assert third.execute(f"SET lock_timeout = 50; BEGIN; {INSERT_ITEM}") == "INSERT 0 1"
    assert third.execute("COMMIT") == "55P03"
    commit = second.start_statement("COMMIT")
    assert not commit.done()
    assert first.execute("COMMIT") == "COMMIT"
    assert commit.result(20) == "COMMIT"
    assert first.execute("SELECT count(*) FROM items") == [(3,)]


def test_set_constraints_immediate_locks_the_parent(create_tables):
    writer, other = create_tables(2, "INITIALLY DEFERRED")
    assert writer.execute(f"BEGIN; {INSERT_ITEM}; SET CONSTRAINTS ALL IMMEDIATE")
    assert other.execute(f"{LOCK_ORDER} NOWAIT") == "55P03"


def test_a_commit_that_waits_for_a_parent_can_deadlock(create_tables):
    first, second = create_tables(2, "INITIALLY DEFERRED")
    assert first.execute(f"BEGIN; {INSERT_ITEM}; {LOCK('products')}") == [(1,)]
    assert second.execute(f"BEGIN; INSERT INTO items VALUES (1, NULL, 1); {LOCK_ORDER}") == [(1,)]
    commits = [session.start_statement("COMMIT") for session in (first, second)]
    assert sorted(commit.result(20) for commit in commits) == ["40P01", "COMMIT"]
    assert first.execute("SELECT count(*) FROM items") == [(1,)]


@pytest.mark.parametrize("is_deletion_first", [False, True])
def test_a_deferred_foreign_key_leaves_no_orphan(create_tables, is_deletion_first):
    sessions = create_tables(2, "INITIALLY DEFERRED")
    statements = [INSERT_ITEM, "DELETE FROM orders WHERE tenant = 1 AND id = 1"]
    if is_deletion_first:
        statements.reverse()
    sessions[0].execute(f"BEGIN; {statements[0]}")
    sessions[1].start_statement(f"BEGIN; {statements[1]}")
    commits = [session.start_statement("COMMIT") for session in sessions]
    assert sorted(commit.result(20) for commit in commits) == ["23503", "COMMIT"]


def test_an_upsert_locks_its_row_before_it_checks_the_update(create_tables):
    holder, writer = create_tables(2)
    holder.execute("BEGIN; UPDATE orders SET amount = 10 WHERE tenant = 1 AND id = 1")
    upsert = writer.start_statement("INSERT INTO orders VALUES (1, 1, 0) ON CONFLICT (tenant, id) "
                                    "DO UPDATE SET amount = orders.amount - 3 RETURNING amount")
    holder.execute("COMMIT")
    assert upsert.result(20) == [(7,)]


def test_do_nothing_does_not_wait_for_a_value_outside_a_partial_index(create_tables):
    holder, writer = create_tables(2)
    holder.execute("CREATE UNIQUE INDEX ON orders (tenant, amount) WHERE id > 5")
    holder.execute("BEGIN; INSERT INTO orders VALUES (1, 6, 9)")
    writer.execute("SET lock_timeout = 50")
    insert = "INSERT INTO orders VALUES (1, {}, 9) ON CONFLICT DO NOTHING".format
    assert writer.execute(insert(2)) == "INSERT 0 1"
    assert writer.execute(insert(7)) == "55P03"


def test_overlapping_transactions_do_not_starve_an_insert_with_two_parents(create_tables):
    writer, *holders = create_tables(3)
    locks = [LOCK_ORDER, LOCK("products")]
    holders[0].execute(f"BEGIN; {locks[0]}")
    insert = writer.start_statement("INSERT INTO items VALUES (1, 1, 1)")
    for step in range(1, 20):
        # Unless the next holder has to wait, it has its lock before the previous one commits.
        holders[step % 2].start_statement(f"BEGIN; {locks[step % 2]}")
        holders[1 - step % 2].execute("COMMIT")
        time.sleep(0.3)
        if insert.done():
            break
    assert insert.result(0) == "INSERT 0 1"


@pytest.mark.parametrize("write", ["UPDATE orders SET amount = amount + 1", "DELETE FROM orders"])
def test_write_locks_only_the_rows_that_pass_the_coordinator(create_tables, write):
    writer, other = create_tables(2)
    writer.execute("INSERT INTO orders VALUES (1, 2, 5), (1, 3, 5), (1, 4, 5)")
    other.execute(f"BEGIN; {LOCK_ORDER}; UPDATE orders SET amount = 9 - id * 3 "
                  "WHERE tenant = 1 AND id IN (2, 3)")
    # It waits for the rows 2 and 3, of which only the former then matches.
    outcome = writer.start_statement(
        f"BEGIN; {write} WHERE tenant = 1 AND amount * 1e10 > extract(epoch FROM clock_timestamp())"
        " RETURNING id, amount")
    assert not outcome.done()
    other.execute("COMMIT")
    increment = 1 if write.startswith("UPDATE") else 0
    assert sorted(outcome.result(20)) == [(2, 3 + increment), (4, 5 + increment)]
    assert other.execute(f"{LOCK_ORDER} NOWAIT") == [(1,)]
    assert other.execute("SELECT FROM orders WHERE tenant = 1 AND id = 4 FOR SHARE NOWAIT") == (
        "55P03")


IS_LARGE = "amount * 1e10 > extract(epoch FROM clock_timestamp())"
MERGE_ORDERS = ("MERGE INTO orders o USING (VALUES (1, 1), (1, 2), (2, 1), (3, 1)) s (tenant, id) "
                "ON o.tenant + 0 = s.tenant AND o.id = s.id")


@pytest.mark.parametrize("write, expected_rows", [
    (f"DELETE FROM orders WHERE {IS_LARGE}", [(1, 1, 0), (1, 2, 0)]),
    (f"UPDATE orders SET amount = amount + 1 WHERE {IS_LARGE}", [(1, 1, 0), (1, 2, 0), (2, 1, 8)]),
    (f"{MERGE_ORDERS} WHEN MATCHED AND {IS_LARGE} THEN UPDATE SET amount = amount + 1",
     [(1, 1, 0), (1, 2, 0), (2, 1, 8)]),
    (f"{MERGE_ORDERS} WHEN MATCHED AND {IS_LARGE} THEN UPDATE SET amount = amount + 1 "
     "WHEN MATCHED AND amount = 9 THEN DELETE "
     "WHEN NOT MATCHED THEN INSERT VALUES (s.tenant, s.id, 1)",
     [(1, 1, 0), (1, 2, 0), (2, 1, 8), (3, 1, 1)])], ids=["delete", "update", "merge", "clauses"])
def test_write_of_several_shards_locks_only_the_rows_that_pass_the_coordinator(
        create_tables, write, expected_rows):
    writer, other = create_tables(2)
    writer.execute("INSERT INTO orders VALUES (1, 2, 5);"
                   "UPDATE orders SET amount = 5 WHERE tenant = 2")
    other.execute(f"BEGIN; {LOCK_ORDER}; UPDATE orders SET amount = 0 WHERE id = 2;"
                  "UPDATE orders SET amount = 7 WHERE tenant = 2")
    outcome = writer.start_statement(f"BEGIN; {write}")
    assert not outcome.done()
    other.execute("COMMIT")
    assert outcome.result(20).startswith(write.split()[0])
    assert other.execute(f"{LOCK_ORDER} NOWAIT") == [(1,)]
    assert other.execute("SELECT FROM orders WHERE tenant = 2 FOR SHARE NOWAIT") == "55P03"
    assert writer.execute("COMMIT; SELECT * FROM orders ORDER BY 1, 2") == expected_rows


def update_by_wide_filter(start_cluster, condition):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    cluster.query("CREATE TABLE notes (tenant int, id int, version int, body text);"
                  "SELECT create_distributed_table('notes', 'tenant', shard_count => 2)")
    for _ in range(7):  # Together they exceed the 256 MiB of one shard's result.
        cluster.query("INSERT INTO notes SELECT 1, n, 0, repeat('x', 100000) "
                      "FROM generate_series(1, 400) n")
    with open_sessions(cluster, 1) as [session]:
        return session.start_statement(
            "UPDATE notes SET version = 1 WHERE id < extract(epoch FROM clock_timestamp()) "
            f"AND body IS NOT NULL AND {condition}").result(120)


def test_write_of_several_shards_does_not_return_a_wide_column_of_its_filter(start_cluster):
    assert update_by_wide_filter(start_cluster, "true") == "UPDATE 2800"


@mark_open_bug("write-locks-unchanged-rows", is_strict=True)
def test_write_of_one_shard_does_not_return_a_wide_column_of_its_filter(start_cluster):
    outcome = update_by_wide_filter(start_cluster, "tenant = 1")
    expect_fixed(outcome == "UPDATE 2800", outcome)


@mark_open_bug("write-locks-unchanged-rows", is_strict=True)
def test_upsert_by_merge_locks_only_the_rows_that_it_changes(module_cluster):
    with open_sessions(module_cluster, 2) as (writer, other):
        writer.execute(SCHEMA)
        distribute_table(writer.connection, "orders", "c", "tenant")
        writer.execute("INSERT INTO orders VALUES (1, 1, 0), (2, 1, 5)")
        assert writer.execute(
            f"BEGIN; {MERGE_ORDERS.replace(' + 0', '')} WHEN MATCHED AND amount > 0 THEN DELETE "
            "WHEN NOT MATCHED THEN INSERT VALUES (s.tenant, s.id, 1)") == "MERGE 3"
        outcome = other.execute(f"{LOCK_ORDER} NOWAIT")
        expect_fixed(outcome == [(1,)], f"NOWAIT got {outcome}")


def test_nowait_succeeds_beside_a_long_write_of_another_table(module_cluster):
    with open_sessions(module_cluster, 2) as (writer, reader):
        writer.execute(f"{SCHEMA}; INSERT INTO orders VALUES (1, 2, 0)")
        writer.execute("INSERT INTO products VALUES (1, 1)")
        write = writer.start_statement(
            "UPDATE orders SET amount = (SELECT count(*) FROM generate_series(id, 3000000) n "
            "WHERE md5(n::text) < '1')")
        assert reader.execute(f"{LOCK('products')} NOWAIT", timeout=100) == [(1,)]
        assert write.result(100) == "UPDATE 1"


@mark_open_bug("nowait-beside-long-write", is_strict=True)
def test_nowait_succeeds_beside_a_long_write_of_another_row(start_cluster):
    with open_sessions(start_cluster(coordinators=1, workers=2, racks=2), 2) as (writer, reader):
        writer.execute(f"{SCHEMA}; INSERT INTO orders VALUES (1, 1, 0), (1, 2, 0)")
        writer.start_statement(
            "UPDATE orders SET amount = (SELECT count(*) FROM generate_series(id, 2000000000) n "
            "WHERE md5(n::text) < '1') WHERE id = 2")
        # The write lasts until the session closes, but may not have begun yet.
        for _ in range(50):
            outcome = reader.execute(f"{LOCK_ORDER} NOWAIT")
            expect_fixed(outcome == [(1,)], f"NOWAIT got {outcome}")
            time.sleep(0.2)


def test_rollback_returns_after_the_release_of_its_locks(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, failure_timeout_ms=10000)
    with open_sessions(cluster, 1) as (holder,):
        holder.execute(f"{SCHEMA}; INSERT INTO orders VALUES (1, 1, 0)")
        holder.execute(f"BEGIN; {LOCK_ORDER}")
        workers = cluster.get_node_names("worker")
        cluster.pause(*workers)
        try:
            start_time = time.monotonic()
            # It waits for the leader's answer, but only until a timeout of 0.5 s.
            assert holder.execute("ROLLBACK") == "ROLLBACK"
            assert time.monotonic() - start_time > 0.4
        finally:
            cluster.resume(*workers)


@pytest.mark.parametrize("kind", "pc")
def test_expiry_skips_only_locked_rows(module_cluster, kind):
    with open_sessions(module_cluster, 1) as (holder,):
        holder.execute(f"{SCHEMA}; CREATE TABLE tokens (tenant int, id int, issued_at timestamptz)")
        distribute_table(holder.connection, "tokens", kind, "tenant")
        holder.execute("INSERT INTO tokens SELECT 1, generate_series(1, 5), '2020-01-01'")
        holder.execute("SELECT kintsugi.pause_expiry()")
        holder.execute("ALTER TABLE tokens SET (expire_column = issued_at, expire_after = '1 s')")
        assert holder.execute(f"BEGIN; {LOCK('tokens')}") == [(1,)]
        module_cluster.query("SELECT kintsugi.resume_expiry()")
        wait_until(lambda: module_cluster.query("SELECT id FROM tokens") == [(1,)], timeout=40)
