"""Expiry of old rows by the table options expire_column and expire_after."""

import re
import time

import psycopg
import pytest

from clock_faults import restart_with_fast_clock
from harness import LONG_TIMEOUTS, POSTGRES_BINARIES, run_command, wait_until

OLD = "now() - interval '3 days'"


def wait_for_rows(cluster, sql, expected_rows, coordinator=0):
    wait_until(lambda: cluster.query(sql, coordinator=coordinator) == expected_rows,
               description=sql)


@pytest.mark.parametrize("name, column_type, key, is_distributed", [
    ("keyed", "timestamptz", ", PRIMARY KEY (sequence, id)", True),
    ("unkeyed", "timestamp", "", True),
    ("dated", "date", ", PRIMARY KEY (at, id)", True),
    ("plain", "timestamptz", "", False)])
def test_only_old_rows_are_deleted(module_cluster, name, column_type, key, is_distributed):
    cluster = module_cluster
    cluster.query(f"CREATE TABLE {name} (id numeric, sequence text, at {column_type} {key})")
    if is_distributed:
        cluster.query(f"SELECT create_distributed_table('{name}', 'id')")
    never = "'infinity'" if "at" in key else "NULL"
    cluster.query(f"INSERT INTO {name} SELECT i, i % 7, CASE i % 3 WHEN 0 THEN now() WHEN 1 "
                  f"THEN {OLD} ELSE {never} END FROM generate_series(1, 3600) i")
    cluster.query(f"ALTER TABLE {name} SET (expire_column = at, expire_after = '1 minute')")
    wait_for_rows(cluster, f"SELECT id % 3, count(*) FROM {name} GROUP BY 1 ORDER BY 1",
                  [(0, 1200), (2, 1200)])
    cluster.assert_placements_match()


def test_expiry_honours_foreign_keys_and_open_transactions(module_cluster):
    cluster = module_cluster
    cluster.query("""
        CREATE TABLE orders (id int PRIMARY KEY, at timestamptz)
            WITH (expire_column = 'at', expire_after = '1 minute', fillfactor = 90);
        CREATE TABLE items (id int REFERENCES orders ON DELETE CASCADE);
        CREATE TABLE claims (id int REFERENCES orders);
        SELECT create_distributed_table('orders', 'id', shard_count => 1);
        SELECT create_distributed_table('items', 'id', colocate_with => 'orders');
        SELECT create_distributed_table('claims', 'id', colocate_with => 'orders')""")
    cluster.query(f"INSERT INTO orders SELECT i, {OLD} FROM generate_series(1, 400) i; "
                  "INSERT INTO items SELECT id FROM orders; "
                  "INSERT INTO claims SELECT id FROM orders")
    query = "SELECT count(*), max(id) FROM items"
    with cluster.connect(autocommit=False) as writer:
        writer.execute("UPDATE orders SET at = now() WHERE id = 350")
        writer.execute("DELETE FROM claims WHERE id = 350")
        cluster.query("DELETE FROM claims WHERE id = ANY (%s::int[])",
                      [[order_id for order_id in range(301, 401) if order_id != 350]])
        wait_for_rows(cluster, query, [(301, 350)])
    cluster.query("DELETE FROM claims")
    wait_for_rows(cluster, query, [(1, 350)])
    assert cluster.query("SELECT id FROM orders") == [(350,)]


def test_expiry_continues_after_failures_and_stops_at_reset(start_cluster):
    cluster = start_cluster(workers=3)
    for name in ["kept", "expired"]:
        cluster.query(f"CREATE TABLE {name} (id int PRIMARY KEY, at timestamptz) "
                      "WITH (expire_column = at, expire_after = '1 minute'); "
                      f"SELECT create_distributed_table('{name}', 'id')")
    assert cluster.query("SELECT expire_column, expire_after::text FROM kintsugi.tables "
                         "WHERE table_name = 'kept'") == [("at", "00:01:00")]
    cluster.query("ALTER TABLE kept RESET (expire_after); DROP INDEX kept_at_idx")
    cluster.query(f"INSERT INTO kept SELECT i, {OLD} FROM generate_series(1, 500) i")
    cluster.kill("coordinator-3", "worker-1")
    cluster.wait_for_redundancy("worker-1")
    for _ in range(2):
        cluster.query("INSERT INTO expired SELECT * FROM kept")
        wait_for_rows(cluster, "SELECT count(*) FROM expired", [(0,)])
    assert cluster.query_value("SELECT count(*) FROM kept") == 500


def test_expiry_is_suspended_while_its_index_is_missing(module_cluster):
    query = "SELECT expire_column FROM kintsugi.tables WHERE table_name = 'logs'"
    with module_cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE logs (at date) WITH (expire_column = at, expire_after = '1 day')")
        severities = []
        connection.add_notice_handler(lambda notice: severities.append(notice.severity))
        connection.execute("DROP INDEX logs_at_idx")
        assert severities == ["WARNING"]
        assert connection.execute(query).fetchone() == (None,)
        connection.execute("CREATE INDEX ON logs (at DESC)")
        assert connection.execute(query).fetchone() == ("at",)


@pytest.mark.parametrize("sql, sqlstate, message", [
    ("CREATE TABLE u (at date) WITH (expire_column = at)", "22023", "must be set together"),
    ("CREATE TABLE u (at date) WITH (expire_after = '1 day')", "22023", "must be set together"),
    ("ALTER TABLE t SET (expire_column = missing)", "42703", '"missing"'),
    ("ALTER TABLE t SET (expire_column = id)", "42804", "must be a timestamp or a date"),
    ("ALTER TABLE t SET (expire_after = 'soon')", "22007", "type interval"),
    ("ALTER TABLE t SET (expire_after = '-1 day')", "22023", "must be between"),
    ("ALTER TABLE t SET (expire_after = 90)", "22023", "requires a string"),
    ("ALTER TABLE t DROP COLUMN at", "2BP01", "cannot drop the column"),
    ("SELECT create_reference_table('t')", "0A000", "expiry of a reference table")])
def test_invalid_expiry_is_refused(module_cluster, sql, sqlstate, message):
    with module_cluster.connect(autocommit=False) as connection:
        connection.execute("CREATE TABLE t (id int, at date) "
                           "WITH (expire_column = at, expire_after = '1 day')")
        with pytest.raises(psycopg.Error, match=message) as error:
            connection.execute(sql)
        assert error.value.sqlstate == sqlstate


def test_rows_with_a_null_distribution_key_expire(module_cluster):
    cluster = module_cluster
    cluster.query("CREATE TABLE unrouted (id int, at timestamptz)")
    cluster.query("SELECT create_distributed_table('unrouted', 'id')")
    cluster.query(f"INSERT INTO unrouted SELECT CASE WHEN i > 300 THEN i END, {OLD} "
                  "FROM generate_series(1, 400) i UNION ALL SELECT NULL, now()")
    cluster.query("ALTER TABLE unrouted SET (expire_column = at, expire_after = '10 minutes')")
    wait_for_rows(cluster, "SELECT count(*) FROM unrouted", [(1,)])


def test_one_fast_clock_expires_nothing(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=2, workers=2, racks=2)
    correct_name = cluster.get_primary_name()
    [fast_name] = set(cluster.get_node_names("coordinator")) - {correct_name}
    cluster.query("CREATE TABLE events (id int PRIMARY KEY, at timestamptz) "
                  "WITH (expire_column = at, expire_after = '10 minutes')")
    cluster.query("INSERT INTO events VALUES (1, now())")
    restart_with_fast_clock(cluster, fast_name, tmp_path)

    def make_fast_coordinator_primary():
        time.sleep(1)  # A primary that stops hands over only to a voter that has caught up.
        cluster.terminate(correct_name)
        cluster.start_node(correct_name)
        return cluster.get_primary_name(correct_name) == fast_name

    wait_until(make_fast_coordinator_primary)
    cluster.terminate(correct_name)
    # The primary is now the only coordinator with a session, for longer than a pass takes.
    time.sleep(3)
    cluster.start_node(correct_name)
    cluster.query(f"INSERT INTO events VALUES (2, {OLD})", coordinator=correct_name)
    wait_until(lambda: not cluster.query("SELECT FROM events WHERE id = 2"))
    assert cluster.query("SELECT id FROM events") == [(1,)]


def test_row_whose_action_fails_does_not_stop_the_expiry(module_cluster):
    cluster = module_cluster
    cluster.query(f"""
        CREATE TABLE batches (id int PRIMARY KEY, at timestamptz);
        CREATE TABLE shares (id int REFERENCES batches ON DELETE SET NULL
                                    CHECK (1 / coalesce(id, 0) >= 0));
        INSERT INTO batches SELECT i, {OLD} + i * interval '1 s' FROM generate_series(1, 50) i;
        INSERT INTO shares VALUES (1)""")
    cluster.query("ALTER TABLE batches SET (expire_column = at, expire_after = '1 minute')")
    wait_for_rows(cluster, "SELECT id FROM batches", [(1,)])


def test_restored_expiry_waits_for_the_keys_that_its_cascades_reach(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    cluster.query("""
        CREATE TABLE accounts (id int PRIMARY KEY, at timestamptz)
            WITH (expire_column = at, expire_after = '1 minute');
        CREATE TABLE invoices (id int PRIMARY KEY REFERENCES accounts ON DELETE CASCADE);
        CREATE TABLE payments (id int PRIMARY KEY REFERENCES invoices)""")
    dump = run_command(POSTGRES_BINARIES / "pg_dump", cluster.url).stdout
    cluster.query("DROP TABLE payments, invoices, accounts")
    last_key_index = dump.rindex("ALTER TABLE ONLY public.payments")
    rules_sql = "SELECT table_name FROM kintsugi.tables WHERE expire_after IS NOT NULL"
    for script, expected_rules in [(dump[:last_key_index], []),
                                   (dump[last_key_index:].split(";")[0], [("accounts",)])]:
        run_command(POSTGRES_BINARIES / "psql", "--set=ON_ERROR_STOP=1", cluster.url, input=script)
        assert cluster.query(rules_sql) == expected_rules


def test_partial_restore_keeps_an_active_expiry(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=1, racks=1)
    for name in ["scans", "suspended"]:
        cluster.query(f"CREATE TABLE {name} (at timestamptz) "
                      "WITH (expire_column = at, expire_after = '1 minute')")
    cluster.query(f"DROP INDEX suspended_at_idx; INSERT INTO suspended VALUES ({OLD})")

    def dump_and_restore(*options):
        run_command(POSTGRES_BINARIES / "pg_dump", "-Fc", "--file", tmp_path / "dump", cluster.url)
        cluster.query("DROP TABLE scans, suspended")
        run_command(POSTGRES_BINARIES / "pg_restore", "--exit-on-error", *options, "--dbname",
                    cluster.url, tmp_path / "dump")
        cluster.query(f"INSERT INTO scans VALUES ({OLD})")
        wait_for_rows(cluster, "TABLE scans", [])
        assert cluster.query("SELECT table_name FROM kintsugi.tables "
                             "WHERE expire_after IS NOT NULL") == [("scans",)]
        return cluster.query("SELECT indexname FROM pg_indexes WHERE schemaname = 'public'")

    assert dump_and_restore() == [("scans_at_idx",)]
    assert dump_and_restore("--table=scans", "--table=suspended") == [("scans_at_expiry_idx",)]
    assert dump_and_restore() == [("scans_at_expiry_idx",)]


@pytest.mark.parametrize("action, expected_rules", [("CASCADE", []), ("RESTRICT", [("accounts",)])])
def test_expiry_of_a_legacy_dump_starts_only_if_no_key_can_be_missing(start_cluster, action,
                                                                      expected_rules):
    cluster = start_cluster(coordinators=1, workers=1, **LONG_TIMEOUTS)
    cluster.query(f"""
        CREATE TABLE accounts (id int PRIMARY KEY, at timestamptz)
            WITH (expire_column = at, expire_after = '1 minute');
        CREATE TABLE invoices (id int PRIMARY KEY REFERENCES accounts ON DELETE {action});
        CREATE TABLE payments (id int PRIMARY KEY REFERENCES invoices)""")
    cluster.query("INSERT INTO accounts VALUES (1, '2000-01-01');"
                  "INSERT INTO invoices VALUES (1); INSERT INTO payments VALUES (1)")
    dump = run_command(POSTGRES_BINARIES / "pg_dump", cluster.url).stdout
    dump = re.sub(r" reachable_key_count=\d+ expiry_state=active", "", dump)
    cluster.query("DROP TABLE payments, invoices, accounts")
    last_key_index = dump.rindex("ALTER TABLE ONLY public.payments")
    result = run_command(POSTGRES_BINARIES / "psql", "--set=ON_ERROR_STOP=1", cluster.url,
                         input=dump[:last_key_index])
    rules_sql = "SELECT table_name FROM kintsugi.tables WHERE expire_after IS NOT NULL"
    assert cluster.query(rules_sql) == expected_rules
    assert "its rows do not expire until" in result.stderr
    cluster.query(dump[last_key_index:].split(";")[0])
    cluster.query("ALTER TABLE accounts SET (expire_column = at, expire_after = '1 minute')")
    cluster.query("INSERT INTO accounts VALUES (2, '2000-01-01')")
    wait_for_rows(cluster, "SELECT id FROM accounts", [(1,)])
