"""A cycle of waits through any kinds of lock ends with 40P01, and no other wait does."""

import pytest

from accounts import create_accounts
from background_session import open_sessions
from open_bugs import expect_fixed, mark_open_bug
from schema_scripts import drop_all_objects

UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = {}".format
LOCK_ROW = "SELECT FROM accounts WHERE id = {} FOR UPDATE".format
LOCK_ADVISORY = "SELECT pg_advisory_xact_lock({})".format
INSERT = "INSERT INTO {} VALUES ({})".format
MIGRATE = "ALTER TABLE {0} ADD size int; UPDATE {0} SET size = 1".format


def create_tables(cluster):
    create_accounts(cluster, account_count=4, shard_count=2)
    cluster.query("CREATE TABLE tags (id int PRIMARY KEY); CREATE TABLE zones (id int PRIMARY KEY);"
                  "CREATE TABLE notes (id int); SELECT create_reference_table('tags'), "
                  "create_reference_table('zones'), "
                  "create_distributed_table('notes', 'id', 'hash', 'none', 1)")
    for table in ("tags", "zones", "notes"):
        cluster.query(INSERT(table, 0))


@pytest.fixture
def cluster(module_cluster):
    create_tables(module_cluster)
    yield module_cluster
    drop_all_objects(module_cluster)


def test_long_waits_without_a_cycle_succeed(cluster):
    with open_sessions(cluster, 6) as (holder, *waiters):
        holder.execute(f"BEGIN; {LOCK_ADVISORY(1)}; {INSERT('tags', 1)}")
        holder.start_statement("SELECT pg_sleep(7); COMMIT")
        scripts = [f"{LOCK_ROW(1)}; {INSERT('tags', 2)}",
                   f"{UPDATE(2)}; {INSERT('tags', 3)}",
                   f"{INSERT('zones', 1)}; {INSERT('tags', 4)}",
                   f"{INSERT('ledger', '3, 1, 0')}; {LOCK_ADVISORY(1)}",
                   LOCK_ROW(1)]
        outcomes = [waiter.start_statement(f"BEGIN; {script}; COMMIT")
                    for waiter, script in zip(waiters, scripts)]
        assert [outcome.result(60) for outcome in outcomes] == ["COMMIT"] * len(waiters)
    assert cluster.query_value("SELECT count(*) FROM tags") == 5


@pytest.mark.parametrize("second_table", ["tags", "zones"])
def test_writers_of_different_rows_and_of_reference_tables_both_commit(cluster, second_table):
    with open_sessions(cluster, 2) as (first, second):
        first.execute(f"BEGIN; {UPDATE(1)}; {INSERT('tags', 1)}")
        second.execute(f"BEGIN; {UPDATE(2)}")
        second.start_statement(INSERT(second_table, 2))
        commits = [first.start_statement("COMMIT"), second.start_statement(f"{UPDATE(3)}; COMMIT"
                   if second_table == "tags" else "COMMIT")]
        assert [commit.result(20) for commit in commits] == ["COMMIT", "COMMIT"]


# Each session runs its first statement, and then its second one, which waits for the next session.
@pytest.mark.parametrize("cycle", [
    [(LOCK_ROW(1), INSERT("tags", 1)), (INSERT("tags", 2), LOCK_ROW(1))],
    [(INSERT("zones", 1), INSERT("tags", 1)), (INSERT("tags", 2), INSERT("zones", 2))],
    [(MIGRATE("notes"), "TABLE accounts"), (MIGRATE("accounts"), "TABLE notes")],
    [(UPDATE(1), LOCK_ADVISORY(1)), (LOCK_ADVISORY(1), "ALTER TABLE accounts ADD a int; COMMIT")],
    [(UPDATE(1), LOCK_ADVISORY(1)), (LOCK_ADVISORY(1), UPDATE(2)),
     (UPDATE(2), LOCK_ADVISORY(2)), (LOCK_ADVISORY(2), UPDATE(1))],
    [(LOCK_ROW(1), LOCK_ADVISORY(1)), (LOCK_ADVISORY(1), INSERT("tags", 1)),
     (INSERT("tags", 2), LOCK_ROW(1))]],
    ids=["row-reference", "references", "migrations", "advisory-table", "advisory-rows",
         "advisory-reference-row"])
def test_a_cycle_has_one_victim(cluster, cycle):
    with open_sessions(cluster, len(cycle)) as sessions:
        for session, (first_sql, _) in zip(sessions, cycle):
            session.execute(f"BEGIN; {first_sql}")
        outcomes = [session.start_statement(f"{second_sql}; ROLLBACK")
                    for session, (_, second_sql) in zip(sessions, cycle)]
        assert sorted(outcome.result(20) for outcome in outcomes) == (
            ["40P01"] + ["ROLLBACK"] * (len(cycle) - 1))


def test_a_request_that_only_queues_within_a_cycle_is_not_the_victim(cluster):
    with open_sessions(cluster, 3) as (first, second, bystander):
        first.execute(f"BEGIN; {LOCK_ROW(1)}")
        second.execute(f"BEGIN; {INSERT('tags', 1)}")
        queued = bystander.start_statement(f"BEGIN; {INSERT('tags', 2)}; COMMIT")
        outcomes = [first.start_statement(f"{INSERT('tags', 3)}; ROLLBACK"),
                    second.start_statement(f"{LOCK_ROW(1)}; ROLLBACK")]
        assert sorted(outcome.result(20) for outcome in outcomes) == ["40P01", "ROLLBACK"]
        assert queued.result(20) == "COMMIT"


def test_the_resolver_of_an_undecided_cascade_waits_for_no_row_lock(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    create_tables(cluster)
    cluster.query("ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES tags ON DELETE CASCADE")
    cluster.query(f"{INSERT('tags', 1)}; {INSERT('notes', 1)}")
    primary = cluster.get_primary_name()
    victim = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    cluster.kill(victim)
    cluster.start_node(victim, fault="kill:reference.keys_retiring")
    with open_sessions(cluster, 1, victim) as [deleter], \
            open_sessions(cluster, 1, primary) as [holder]:
        holder.execute("BEGIN; SELECT FROM notes WHERE id = 0 FOR UPDATE")
        assert deleter.execute("DELETE FROM tags WHERE id = 1") is None
        # A resolver that waited for the row lock would close a cycle here.
        assert holder.execute(INSERT("tags", 2)) == "INSERT 0 1"
        assert holder.execute("COMMIT") == "COMMIT"
        assert holder.execute("SELECT * FROM tags FULL JOIN notes ON notes.id = tags.id "
                              "ORDER BY 1") == [(0, 0), (1, 1), (2, None)]


def run_after_inserts(cluster, tables, keys, statement):
    """Returns the outcomes of two transactions that insert a row each, and then run `statement`."""
    with open_sessions(cluster, 2) as sessions:
        for session, table, key in zip(sessions, tables, keys):
            session.execute(f"BEGIN; {INSERT(table, key)}")
        outcomes = [session.start_statement(statement.format(table=table, key=key) + "; COMMIT")
                    for session, table, key in zip(sessions, tables, keys)]
        return [outcome.result(60) for outcome in outcomes]


def create_items(cluster, tables):
    for table in set(tables):
        cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, size int);"
                      f"SELECT create_distributed_table('{table}', 'id', shard_count => 3)")


@pytest.mark.parametrize("statement, row_count", [
    ("DELETE FROM {table} WHERE random() < 2 AND id + 0 = {key}", 0),
    ("UPDATE {table} SET size = 1 WHERE random() < 2 AND id + 0 = {key} RETURNING id", 1),
    ("SELECT FROM {table} a JOIN {table} b USING (id) WHERE id + 0 = {key} FOR UPDATE", 1),
    ("INSERT INTO {table} TABLE {table} ON CONFLICT DO NOTHING", 1)])
@pytest.mark.parametrize("tables, keys", [(["first_items", "second_items"], [0, 0]),
                                          (["first_items", "second_items"], [0, 1]),
                                          (["third_items"] * 2, [0, 1])])
def test_writes_of_different_rows_without_keys_do_not_deadlock(cluster, tables, keys, statement,
                                                               row_count):
    create_items(cluster, tables)
    assert run_after_inserts(cluster, tables, keys, statement) == ["COMMIT", "COMMIT"]
    for table, key in zip(tables, keys):
        assert len(cluster.query(f"SELECT FROM {table} WHERE id = {key}")) == row_count


def run_mass_deletes(cluster, row_count):
    create_items(cluster, ["items"])
    cluster.query(f"INSERT INTO items SELECT n, n % 2 FROM generate_series(2, {row_count + 1}) n")
    return run_after_inserts(cluster, ["items"] * 2, [0, 1],
                             "DELETE FROM {table} WHERE size = {key}")


@pytest.mark.parametrize("row_count", [30_000, 90_000])
def test_mass_writes_of_different_rows_do_not_deadlock(cluster, row_count):
    assert run_mass_deletes(cluster, row_count) == ["COMMIT", "COMMIT"]
    assert cluster.query_value("SELECT count(*) FROM items") == 2


def test_mass_inserts_into_one_table_do_not_deadlock(cluster):
    create_items(cluster, ["items"])
    results = run_after_inserts(
        cluster, ["items"] * 2, [0, 1],
        "INSERT INTO {table} SELECT 2 * n + {key}, 0 FROM generate_series(1, 20000) n")
    assert results == ["COMMIT", "COMMIT"]
    assert cluster.query_value("SELECT count(*) FROM items") == 40002


def test_mass_insert_after_a_small_one_locks_exactly_its_rows(cluster):
    create_items(cluster, ["items"])
    with open_sessions(cluster, 2) as (loader, other):
        loader.execute(f"BEGIN; {INSERT('items', 0)};"
                       "INSERT INTO items SELECT generate_series(1, 20000)")
        assert other.execute(INSERT("items", 20001)) == "INSERT 0 1"
        duplicate = other.start_statement(INSERT("items", 20000))
        assert not duplicate.done()
        assert [loader.execute("COMMIT"), duplicate.result(20)] == ["COMMIT", "23505"]


@mark_open_bug("key-lock-upgrade-deadlock", is_strict=True)
def test_inserts_of_several_batches_into_one_table_do_not_deadlock(cluster):
    create_items(cluster, ["items"])
    cluster.query("ALTER TABLE items ADD note text")
    results = run_after_inserts(
        cluster, ["items"] * 2, [0, 1],
        "INSERT INTO {table} SELECT 2 * n + {key}, 0, lpad(n::text, 1000) "
        "FROM generate_series(1, 20000) n ORDER BY 3")
    expect_fixed("40P01" not in results, f"the transactions ended with {results}")
    assert results == ["COMMIT", "COMMIT"]


@pytest.mark.parametrize("table", ["regions", "depots"])
def test_type_change_of_a_referenced_table_does_not_deadlock_with_its_writers(cluster, table):
    cluster.query("CREATE TABLE regions (id int PRIMARY KEY, rate int);"
                  "SELECT create_reference_table('regions');"
                  "CREATE TABLE depots (id int PRIMARY KEY, rate int, region_id int "
                  "REFERENCES regions); SELECT create_reference_table('depots');"
                  "INSERT INTO regions VALUES (1, 0); INSERT INTO depots VALUES (1, 0, 1)")
    with open_sessions(cluster, 2) as [migration, writer]:
        migration.execute(f"BEGIN; ALTER TABLE {table} ALTER rate TYPE numeric")
        update = writer.start_statement("UPDATE regions SET rate = rate + 1")
        assert [migration.execute("COMMIT"), update.result(20)] == ["COMMIT", "UPDATE 1"]
