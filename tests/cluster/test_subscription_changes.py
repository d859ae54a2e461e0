"""A subscription must end with the source's rows, whatever the order and form of its changes."""

import os
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import psycopg
import pytest

from harness import LONG_TIMEOUTS, wait_until
from limit_checks import MIB
from process_status import read_peak_memory_bytes
from test_backup import restore_cluster, start_backup
from test_memory_limits import limit_growth


class Link:
    """A database of the source, and one of the cluster."""

    def __init__(self, cluster, source_url):
        self.cluster = cluster
        self.source_url = source_url
        self.source = psycopg.connect(source_url, autocommit=True, prepare_threshold=None)
        self.name = self.source.info.dbname
        self.target = self.create_database(self.name)

    def create_database(self, name):
        self.cluster.query(f"CREATE DATABASE {name}")
        return psycopg.connect(self.cluster.url, dbname=name, autocommit=True,
                               prepare_threshold=None)

    def create_tables(self, schema):
        for connection in (self.source, self.target):
            connection.execute(schema)

    def subscribe(self):
        self.source.execute(
            "CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)")
        self.target.execute(
            f"CREATE SUBSCRIPTION {self.name} CONNECTION '{self.source_url}' PUBLICATION p")

    def get_status(self, column):
        return self.target.execute(
            f"SELECT {column} FROM pg_stat_subscription WHERE subname = %s",
            [self.name]).fetchone()[0]

    def query_source(self, sql, *parameters):
        return self.source.execute(sql, parameters or None).fetchone()[0]

    def wait_for_changes(self, expects_errors=False):
        end_lsn = self.query_source("SELECT pg_current_wal_lsn()")

        def has_caught_up():
            assert expects_errors or self.get_status("last_error") is None
            return self.query_source("SELECT %s::pg_lsn >= %s", self.get_status("latest_end_lsn"),
                                     end_lsn)

        wait_until(has_caught_up)

    def assert_tables_match(self, expects_errors=False):
        self.wait_for_changes(expects_errors)
        tables = self.source.execute("SELECT tablename FROM pg_publication_tables").fetchall()
        for table, in tables:
            actual, expected = (
                sorted(map(repr, connection.execute(f"TABLE {table}").fetchall()))
                for connection in (self.target, self.source))
            assert actual == expected, table


@pytest.fixture
def link(module_cluster, postgres_url):
    result = Link(module_cluster, postgres_url)
    with result.source, result.target:
        yield result
        result.target.execute(f"DROP SUBSCRIPTION IF EXISTS {result.name}")


def distribute(table, column):
    return f"SELECT create_distributed_table('{table}', '{column}', shard_count => 3);"


ORDERS = """
    CREATE TABLE customers (id {key_type} PRIMARY KEY);
    CREATE TABLE orders (id int PRIMARY KEY, customer_id {key_type} REFERENCES customers {action});
    CREATE TABLE lines (id int, order_id int REFERENCES orders ON DELETE CASCADE,
                        PRIMARY KEY (order_id, id))"""
ORDER_ROWS = """INSERT INTO customers VALUES (1), (2); INSERT INTO orders VALUES (1, 1), (2, 2);
    INSERT INTO lines VALUES (1, 1), (2, 2)"""
MERGE_CUSTOMERS = """WITH deleted AS (DELETE FROM customers WHERE id = 1 RETURNING id)
    UPDATE orders SET customer_id = 2 WHERE customer_id IN (TABLE deleted)"""
ROLES = """
    CREATE TABLE roles (id int PRIMARY KEY, name text UNIQUE);
    CREATE TABLE user_roles (user_id int, name text REFERENCES roles (name) ON UPDATE CASCADE,
                             PRIMARY KEY (user_id, name))"""
ROLE_ROWS = "INSERT INTO roles VALUES (1, 'a'); INSERT INTO user_roles VALUES (1, 'a'), (2, 'a')"
RENAME_ROLE = "DELETE FROM user_roles WHERE user_id = 1; UPDATE roles SET name = 'b'"
LAYOUTS = {
    "plain": "SELECT",
    "reference_parent": "SELECT create_reference_table('customers')",
    "distributed": "SELECT create_reference_table('customers');" + distribute("orders", "id")
                   + distribute("lines", "order_id"),
    "reference": ";".join(f"SELECT create_reference_table('{table}')"
                          for table in ["customers", "orders", "lines"]),
}

# The schema, Kintsugi's distribution, the source's first rows, and one transaction of changes.
CASES = {
    **{f"delete_precedes_update_{name}": (
        ORDERS.format(key_type="numeric", action="ON DELETE CASCADE"), layout, ORDER_ROWS,
        MERGE_CUSTOMERS + "; DELETE FROM orders WHERE id = 2") for name, layout in LAYOUTS.items()},
    **{f"restricted_key_returns_{name}": (
        ORDERS.format(key_type="numeric", action="ON DELETE RESTRICT"), layout, ORDER_ROWS,
        """SET LOCAL session_replication_role = replica; INSERT INTO orders VALUES (3, 3);
        DELETE FROM customers; INSERT INTO customers VALUES (1), (2), (3)""")
       for name, layout in LAYOUTS.items()},
    "deferred_key": (
        """CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE audits (id int PRIMARY KEY);
        CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE
                            DEFERRABLE INITIALLY DEFERRED)""",
        "SELECT", "INSERT INTO orders VALUES (1)",
        """DELETE FROM orders; INSERT INTO lines VALUES (1, 1); INSERT INTO orders VALUES (1);
        INSERT INTO audits VALUES (1)"""),
    "cascade_changes_deleted_key": (ROLES, "SELECT", ROLE_ROWS, RENAME_ROLE),
    "cascade_from_reference_table": (
        ROLES, "SELECT create_reference_table('roles');" + distribute("user_roles", "user_id"),
        ROLE_ROWS, RENAME_ROLE),
    "referenced_row_moves": (
        """CREATE TABLE orders (id int PRIMARY KEY, code text UNIQUE);
        CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE)
        """,
        distribute("orders", "id") + distribute("lines", "order_id"),
        "INSERT INTO orders VALUES (1, 'a'), (2, 'b'); INSERT INTO lines VALUES (1, 1), (2, 2)",
        "WITH moved AS (UPDATE orders SET id = id + 10) UPDATE lines SET order_id = order_id + 10"),
    "cycle": (
        """CREATE TABLE teams (id int PRIMARY KEY, leader_id int);
        CREATE TABLE members (id int PRIMARY KEY, team_id int REFERENCES teams);
        CREATE TABLE badges (member_id int REFERENCES members);
        ALTER TABLE teams ADD FOREIGN KEY (leader_id) REFERENCES members""",
        "SELECT",
        """WITH team AS (INSERT INTO teams VALUES (1, 1)) INSERT INTO members VALUES (1, 1);
        INSERT INTO badges VALUES (1)""",
        "WITH team AS (INSERT INTO teams VALUES (2, 2)) INSERT INTO members VALUES (2, 2)"),
    "shifted_keys": (
        """CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents)""",
        "SELECT", "INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (1, 1)",
        "UPDATE parents SET id = id - 1"),
    "nullable_distribution_column": (
        "CREATE TABLE notes (id int PRIMARY KEY, tenant int, value int)",
        distribute("notes", "tenant"),
        "ALTER TABLE notes REPLICA IDENTITY FULL; INSERT INTO notes VALUES (1, NULL, 0), (2, 2, 0)",
        "UPDATE notes SET value = 1"),
    "equal_distribution_value": (
        """CREATE EXTENSION citext; CREATE TABLE users (id int PRIMARY KEY, email citext NOT NULL);
        CREATE TABLE prices (id int PRIMARY KEY, amount numeric NOT NULL)""",
        distribute("users", "email") + distribute("prices", "amount"),
        "INSERT INTO users VALUES (1, 'ANN'), (2, 'bob'); INSERT INTO prices VALUES (1, 1.0)",
        "UPDATE users SET email = lower(email); UPDATE prices SET amount = 1.00"),
    **{f"no_key_{name}": (
        "CREATE TABLE scans (id int, amount numeric, data json, code char(3), ratio float8)",
        layout,
        """ALTER TABLE scans REPLICA IDENTITY FULL;
        INSERT INTO scans SELECT id, amount, '{"a":  1}', 'x', 0.1::float8 * 3
        FROM unnest('{1, 1, 1, 2, 2, NULL}'::int[]) id,
             unnest('{1.0, 1.00, NULL}'::numeric[]) amount""",
        """DELETE FROM scans WHERE ctid IN ('(0,1)', '(0,2)', '(0,4)', '(0,17)');
        UPDATE scans SET id = 3, data = NULL WHERE ctid IN ('(0,3)', '(0,10)', '(0,18)');
        INSERT INTO scans (id) VALUES (9), (9); DELETE FROM scans WHERE id = 9;
        INSERT INTO scans (id) VALUES (9)""")
       for name, layout in {"plain": "SELECT", "distributed": distribute("scans", "id")}.items()},
}


@pytest.mark.parametrize("name", CASES)
def test_a_transaction_leaves_the_rows_of_the_source(link, name):
    schema, distribution, first_rows, changes = CASES[name]
    link.create_tables(schema)
    link.target.execute(distribution)
    link.source.execute(first_rows)
    link.subscribe()
    link.assert_tables_match()
    link.source.execute(changes)
    link.assert_tables_match()


def test_a_row_that_changes_its_partition_keeps_its_children(link):
    schema = """CREATE TABLE orders (id int PRIMARY KEY) {};
        CREATE TABLE lines (id int PRIMARY KEY,
                            order_id int REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TABLE notes (line_id int PRIMARY KEY REFERENCES lines ON DELETE CASCADE)"""
    link.target.execute(schema.format(""))
    link.source.execute(schema.format("PARTITION BY RANGE (id)") + """;
        CREATE TABLE old_orders PARTITION OF orders FOR VALUES FROM (0) TO (10);
        CREATE TABLE new_orders PARTITION OF orders DEFAULT;
        INSERT INTO orders VALUES (1); INSERT INTO lines VALUES (1, 1);
        INSERT INTO notes VALUES (1)""")
    link.subscribe()
    link.assert_tables_match()
    link.source.execute("UPDATE orders SET id = 11; UPDATE orders SET id = 1")
    link.assert_tables_match()


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("change", [
    "DELETE FROM customers WHERE id = 1", "UPDATE customers SET id = 3 WHERE id = 1",
    "INSERT INTO lines VALUES (3, 3)", "INSERT INTO orders VALUES (3, 3)",
    "TRUNCATE lines; INSERT INTO lines VALUES (3, 3)"])
def test_an_orphan_stops_the_subscription(link, layout, change):
    link.create_tables(ORDERS.format(key_type="int", action="ON DELETE CASCADE ON UPDATE CASCADE"))
    link.target.execute(LAYOUTS[layout])
    link.source.execute(ORDER_ROWS)
    link.subscribe()
    link.assert_tables_match()
    link.source.execute(f"SET LOCAL session_replication_role = replica; {change}")
    assert wait_until(lambda: link.get_status("last_error")).startswith("23503")
    for table in ["customers", "orders", "lines"]:
        assert link.target.execute(f"SELECT id FROM {table} ORDER BY 1").fetchall() == [(1,), (2,)]


def test_the_key_of_an_unsubscribed_table_runs_its_action(link):
    link.create_tables("CREATE TABLE orders (id int PRIMARY KEY)")
    link.source.execute("INSERT INTO orders VALUES (1), (2)")
    link.subscribe()
    link.assert_tables_match()
    link.target.execute("""CREATE TABLE notes (order_id int REFERENCES orders ON DELETE CASCADE);
        INSERT INTO notes VALUES (1), (2)""")
    link.source.execute("DELETE FROM orders WHERE id = 1")
    link.assert_tables_match()
    assert link.target.execute("TABLE notes").fetchall() == [(2,)]


def count_source_sessions(link, condition):
    return link.query_source(
        f"SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND {condition}")


COPIED_TABLES = "CREATE TABLE events (id int); CREATE TABLE parcels (weight int)"
COPIED_ROWS = "INSERT INTO events VALUES (1); INSERT INTO parcels VALUES (1)"


def test_the_first_copy_has_the_rows_of_a_table_that_is_rewritten(link):
    link.create_tables(COPIED_TABLES)
    link.source.execute(COPIED_ROWS)
    with (ThreadPoolExecutor(1) as pool, psycopg.connect(link.source_url, autocommit=True) as other,
          link.cluster.connect(dbname=link.name) as blocker):
        blocker.execute("BEGIN; LOCK TABLE events IN SHARE MODE")
        link.subscribe()
        wait_until(lambda: count_source_sessions(link, "query ~ '^COPY'"))
        rewrite = pool.submit(other.execute, "ALTER TABLE parcels ALTER weight TYPE bigint")
        wait_until(lambda: rewrite.done() or count_source_sessions(link, "wait_event = 'relation'"))
        blocker.execute("ROLLBACK")
        rewrite.result()
    link.assert_tables_match()


def create_disabled_subscription(link):
    link.source.execute("CREATE PUBLICATION p FOR ALL TABLES")
    link.target.execute(f"CREATE SUBSCRIPTION {link.name} CONNECTION '{link.source_url}' "
                        "PUBLICATION p WITH (enabled = false)")


def delay_snapshot(link, connection):
    """Opens a transaction, and returns a function that waits until the slot's creation needs it."""
    transaction_id = connection.execute("SELECT pg_current_xact_id()::xid::text").fetchone()[0]
    return lambda: wait_until(lambda: link.query_source(
        "SELECT count(*) FROM pg_locks WHERE NOT granted AND transactionid::text = %s",
        transaction_id))


def test_the_first_copy_begins_again_if_a_rewrite_precedes_its_lock(link):
    link.create_tables(COPIED_TABLES)
    link.source.execute(COPIED_ROWS)
    create_disabled_subscription(link)
    # A slot's creation waits for two generations of transactions, and not for the third.
    with psycopg.connect(link.source_url) as first, psycopg.connect(link.source_url) as second:
        wait_for_first = delay_snapshot(link, first)
        link.target.execute(f"ALTER SUBSCRIPTION {link.name} ENABLE")
        wait_for_first()
        wait_for_second = delay_snapshot(link, second)
        first.commit()
        wait_for_second()
        first.execute("ALTER TABLE parcels ALTER weight TYPE bigint")
        second.commit()
        wait_until(lambda: count_source_sessions(link, "wait_event = 'relation'"))
    link.assert_tables_match(expects_errors=True)


def test_a_replaced_worker_does_not_truncate_the_tables(link):
    link.create_tables(COPIED_TABLES)
    create_disabled_subscription(link)
    link.target.execute("""CREATE TABLE pg_kintsugi.subscription_progress (
        subscription_id bigint PRIMARY KEY, worker_id bigint, commit_count bigint, phase int,
        lsn text)""")
    # An earlier copy was interrupted.
    link.target.execute("INSERT INTO pg_kintsugi.subscription_progress SELECT oid::bigint, 0, 0, "
                        "1, '0/0' FROM pg_subscription WHERE subname = %s", [link.name])
    with psycopg.connect(link.source_url) as blocker:
        blocker.execute("LOCK TABLE pg_publication")
        link.target.execute(f"ALTER SUBSCRIPTION {link.name} ENABLE")
        wait_until(lambda: count_source_sessions(link, "wait_event_type = 'Lock'"))
        # The state that a successor leaves if it finishes the copy meanwhile.
        link.target.execute("UPDATE pg_kintsugi.subscription_progress SET worker_id = 0, phase = 2,"
                            " lsn = %s", [link.query_source("SELECT pg_current_wal_lsn()::text")])
        link.target.execute(COPIED_ROWS)
    wait_until(lambda: link.get_status("phase") == "streaming")
    assert link.target.execute("TABLE parcels").fetchall() == [(1,)]


@pytest.mark.parametrize("state", ["ENABLE", "DISABLE"])
def test_dropping_a_restored_subscription_leaves_the_slot_of_the_original(link, state):
    link.create_tables(COPIED_TABLES)
    link.subscribe()
    link.assert_tables_match()
    link.target.execute(f"ALTER SUBSCRIPTION {link.name} {state}")
    with link.create_database(f"{link.name}_copy") as copy:
        copy.execute(f"CREATE SUBSCRIPTION restored CONNECTION '{link.source_url}' PUBLICATION p "
                     f"WITH (connect = false, slot_name = '{link.name}')")
        with pytest.raises(psycopg.errors.ObjectInUse):
            copy.execute("DROP SUBSCRIPTION restored")
    link.target.execute(f"ALTER SUBSCRIPTION {link.name} ENABLE")
    link.source.execute(COPIED_ROWS)
    link.assert_tables_match()


@pytest.mark.parametrize("claim", ["ENABLE", "SET (slot_name = {})"])
def test_a_subscription_of_a_restored_backup_drops_only_a_slot_that_it_has_claimed(
        start_cluster, postgres_url, tmp_path, claim):
    original = Link(start_cluster(coordinators=1, workers=1), postgres_url)
    copy = start_cluster(coordinators=1, workers=1)
    with original.source, original.target:
        original.subscribe()
        start_backup(original.cluster, tmp_path)
        original.cluster.stop()
        restore_cluster(copy, tmp_path)
        slot_sql = "SELECT count(*) FROM pg_replication_slots WHERE slot_name = %s"
        with copy.connect(dbname=original.name) as connection:
            with pytest.raises(psycopg.errors.ObjectInUse):
                connection.execute(f"DROP SUBSCRIPTION {original.name}")
            assert original.query_source(slot_sql, original.name) == 1
            connection.execute(f"ALTER SUBSCRIPTION {original.name} {claim.format(original.name)}")
            connection.execute(f"DROP SUBSCRIPTION {original.name}")
            assert original.query_source(slot_sql, original.name) == 0


def test_libpq_variables_of_a_coordinator_do_not_affect_its_subscriptions(start_cluster,
                                                                          postgres_url):
    cluster = start_cluster(coordinators=1, workers=1)
    cluster.terminate("coordinator-1")
    with mock.patch.dict(os.environ, PGHOSTADDR="127.0.0.2", PGSERVICE="reporting",
                         PGDATESTYLE="ISO, DMY", PGTARGETSESSIONATTRS="primary"):
        cluster.start_node("coordinator-1")
    link = Link(cluster, postgres_url)
    with link.source, link.target:
        link.create_tables(COPIED_TABLES)
        link.subscribe()
        link.source.execute(COPIED_ROWS)
        link.assert_tables_match()
        link.target.execute(f"DROP SUBSCRIPTION {link.name}")


WIDE_TABLE = """CREATE TABLE items (id int PRIMARY KEY, code int NOT NULL, amount numeric(8, 2),
                                    label varchar(8), details json, note text)"""
ITEM_COUNT = 200


def wait_for_idle_slot(link):
    wait_until(lambda: not link.query_source(
        "SELECT active FROM pg_replication_slots WHERE slot_name = %s", link.name))


def apply_backlog(link, statements, setup=""):
    """Returns how many statements the cluster runs for the source's `statements`."""
    link.create_tables(WIDE_TABLE)
    link.source.execute("ALTER TABLE items ALTER note SET STORAGE EXTERNAL")
    link.source.execute("INSERT INTO items SELECT n, n, 0, '', '{}', repeat(n::text, 3000) "
                        f"FROM generate_series(1, {ITEM_COUNT}) n")
    link.target.execute(setup)
    link.subscribe()
    link.assert_tables_match()
    link.target.execute(f"ALTER SUBSCRIPTION {link.name} DISABLE")
    wait_for_idle_slot(link)
    link.source.execute(";".join(statements))
    coordinators = link.cluster.get_node_names("coordinator")

    def count_statements():
        return sum(link.cluster.get_metrics(name)["kintsugi_sql_statements_total"]
                   for name in coordinators)

    first_count = count_statements()
    end_lsn = link.query_source("SELECT pg_current_wal_lsn()")
    link.target.execute(f"ALTER SUBSCRIPTION {link.name} ENABLE")
    wait_until(lambda: link.query_source(
        "SELECT confirmed_flush_lsn >= %s FROM pg_replication_slots WHERE slot_name = %s",
        end_lsn, link.name))
    count = count_statements() - first_count
    link.assert_tables_match()
    return count


def test_updates_that_omit_a_wide_column_share_statements(link):
    update = """UPDATE items SET amount = id / 3.0, label = nullif(id % 5, 0),
                                 details = json_build_array(id)"""
    assert apply_backlog(link, [update], distribute("items", "id")) < ITEM_COUNT / 2


@pytest.mark.parametrize("setup", ["", distribute("items", "id")], ids=["plain", "distributed"])
def test_updates_that_pass_a_unique_value_share_statements(link, setup):
    statements = ["UPDATE items SET code = 0 WHERE id = 1",
                  *(f"UPDATE items SET code = {index} WHERE id = {index + 1}"
                    for index in range(1, ITEM_COUNT)),
                  f"UPDATE items SET code = {ITEM_COUNT} WHERE id = 1",
                  "DELETE FROM items WHERE id = 3; INSERT INTO items VALUES (1000, 2)"]
    index = "CREATE UNIQUE INDEX ON items (code)"
    assert apply_backlog(link, statements, setup + index) < ITEM_COUNT / 2


def test_a_backlog_is_committed_in_parts(link):
    link.create_tables("CREATE TABLE items (id int PRIMARY KEY)")
    link.subscribe()
    link.assert_tables_match()
    link.target.execute(f"ALTER SUBSCRIPTION {link.name} DISABLE")
    wait_for_idle_slot(link)
    link.target.execute("INSERT INTO items VALUES (600)")
    link.source.execute("""DO 'BEGIN FOR id IN 1..600 LOOP
                               INSERT INTO items VALUES (id); COMMIT; END LOOP; END'""")
    end_lsn = link.query_source("SELECT pg_current_wal_lsn()")
    # The rest arrives while the first batch waits for this row.
    with link.cluster.connect(dbname=link.name, autocommit=False) as holder:
        holder.execute("INSERT INTO items VALUES (1)")
        link.target.execute(f"ALTER SUBSCRIPTION {link.name} ENABLE")
        wait_until(lambda: link.query_source(
            "SELECT bool_or(sent_lsn >= %s) FROM pg_stat_replication WHERE application_name = %s",
            end_lsn, link.name))
        holder.close()
    wait_until(lambda: "23505" in (link.get_status("last_error") or ""))
    assert link.target.execute("SELECT count(*) FROM items").fetchone()[0] > 240
    link.target.execute("DELETE FROM items WHERE id = 600")
    link.assert_tables_match(expects_errors=True)


@pytest.mark.parametrize("is_copied", [False, True])
@pytest.mark.parametrize("has_rlimit", [False, True])
def test_a_row_beyond_the_memory_stops_only_the_subscription(start_cluster, postgres_url, is_copied,
                                                             has_rlimit):
    settings = {} if has_rlimit else {"max_statement_memory_bytes": 32 * MIB}
    cluster = start_cluster(coordinators=1, workers=1, racks=1, **settings, **LONG_TIMEOUTS)
    process_id = cluster.get_node("coordinator-1")["pid"]
    link = Link(cluster, postgres_url)
    insert = f"INSERT INTO files VALUES (1, repeat('x', {100 * MIB}))"
    with link.source, link.target:
        link.create_tables("CREATE TABLE files (id int PRIMARY KEY, content text)")
        if is_copied:
            link.source.execute(insert)
        initial_bytes = read_peak_memory_bytes(process_id)
        if has_rlimit:
            limit_growth(process_id, 400 * MIB)
        link.subscribe()
        if not is_copied:
            wait_until(lambda: link.get_status("phase") == "streaming")
            link.source.execute(insert)
        error = wait_until(lambda: link.get_status("last_error"), timeout=60)
        assert has_rlimit or error.startswith("53200")
        assert has_rlimit or read_peak_memory_bytes(process_id) - initial_bytes < 100 * MIB
        link.target.execute(f"DROP SUBSCRIPTION {link.name}")
        # The source's database cannot be dropped while a last attempt has a slot.
        cluster.stop()
        wait_until(lambda: count_source_sessions(link, "backend_type = 'walsender'") == 0)
        wait_until(lambda: link.query_source(
            "SELECT count(*) = 0 FROM pg_replication_slots WHERE database = %s", link.name))
