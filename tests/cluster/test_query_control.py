"""Watching, cancelling, limiting and measuring the statements of all coordinators."""

import contextlib
import re
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from harness import wait_until
from wire_client import WireClient, encode_query

SLEEP = "SELECT pg_sleep(600)"


@pytest.fixture(scope="module")
def cluster(module_cluster):
    for sql in ["CREATE TABLE items (id int PRIMARY KEY, label text)",
                "SELECT create_distributed_table('items', 'id')",
                "INSERT INTO items SELECT i, 'new' FROM generate_series(1, 100) i",
                "GRANT SELECT ON items TO PUBLIC", "CREATE SEQUENCE tickets"]:
        module_cluster.query(sql)
    return module_cluster


def create_user(cluster, name):
    cluster.query(f"CREATE USER {name} PASSWORD 'x'")
    return {"user": name, "password": "x"}


def get_activity(observer, pid, columns="state, query"):
    return observer.execute(f"SELECT {columns} FROM pg_stat_activity WHERE pid = %s",
                            [pid]).fetchone()


def collect_notices(connection):
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    return notices


@contextlib.contextmanager
def expect_interruption(observer, connection, sql, error_type):
    """Runs the body while `connection` runs `sql`."""
    pid = connection.info.backend_pid
    with ThreadPoolExecutor() as executor:
        connection.execute("SET statement_timeout = '90s'")
        future = executor.submit(connection.execute, sql)
        wait_until(lambda: get_activity(observer, pid) == ("active", sql))
        yield pid
        with pytest.raises(error_type, match="user request|administrator command"):
            future.result()


def test_activity_lists_the_sessions_of_every_coordinator(cluster):
    connections = [cluster.connect(index, application_name="listed") for index in range(3)]
    expected = [(f"coordinator-{index + 1}", connection.info.backend_pid, "127.0.0.1")
                for index, connection in enumerate(connections)]
    assert len({pid for _, pid, _ in expected}) == 3
    for connection in connections:
        assert connection.execute(
            "SELECT coordinator_name, pid, client_addr FROM pg_stat_activity "
            "WHERE application_name = 'listed' ORDER BY 1").fetchall() == expected


def run_control_script(admin_url, user_url):
    """Returns what each role sees of, and may do to, the others."""
    outcomes = []

    def run(connection, sql, *parameters):
        try:
            cursor = connection.execute(sql.format(database=connection.info.dbname), parameters)
            outcomes.append((sql, cursor.statusmessage, cursor.description and cursor.fetchall()))
        except psycopg.Error as error:
            outcomes.append((sql, error.sqlstate))

    def connect(name, **options):
        return psycopg.connect(user_url, autocommit=True, user=name, password="x", **options)

    admin = psycopg.connect(admin_url, autocommit=True)
    admin.execute("CREATE USER clerk PASSWORD 'x'; CREATE USER guest PASSWORD 'x'; "
                  "CREATE USER chief SUPERUSER PASSWORD 'x'; "
                  "CREATE USER manager PASSWORD 'x' IN ROLE clerk, chief")
    clerk, guest, manager, chief = map(connect, ["clerk", "guest", "manager", "chief"])
    for statement in [("SELECT 'secret'",), ("BEGIN",), ("SELECT %s::text", "secret"),
                      ("SELECT 1; SELECT 1 / 0",), ("ROLLBACK",)]:
        run(clerk, *statement)
        for observer in [admin, guest, manager]:
            run(observer, "SELECT usename, state, query, backend_type, client_port > 0, "
                "xact_start >= backend_start, state_change >= query_start "
                "FROM pg_stat_activity WHERE pid = %s", clerk.info.backend_pid)
    for function in ["pg_cancel_backend", "pg_terminate_backend"]:
        for caller, pid in [(guest, clerk.info.backend_pid), (manager, chief.info.backend_pid),
                            (manager, clerk.info.backend_pid), (guest, None), (guest, 0),
                            (guest, -2**31), (guest, 2**31 - 1)]:
            run(caller, f"SELECT {function}(%s::int)", pid)
    run(admin, "SELECT pg_terminate_backend(1, -1)")
    run(admin, "SELECT pg_terminate_backend(%s, 60000)", chief.info.backend_pid)

    for connection, sql in [
            (admin, "ALTER ROLE guest IN DATABASE {database} SET lock_timeout = '4s'"),
            (guest, "ALTER USER CURRENT_USER SET LOCK_TIMEOUT TO '3s'"),
            (admin, "ALTER DATABASE {database} SET lock_timeout = '2s'"),
            (admin, "ALTER ROLE guest IN DATABASE {database} RESET lock_timeout"),
            (admin, "ALTER ROLE guest SET log_min_duration_statement = '5s'"),
            (guest, "ALTER ROLE guest RESET log_min_duration_statement"),
            (guest, "SET log_min_duration_statement = -1"),
            (guest, "ALTER ROLE guest RESET ALL"),
            (guest, "ALTER ROLE guest SET statement_timeout FROM CURRENT"),
            (guest, "ALTER ROLE guest SET statement_timeout TO DEFAULT"),
            (guest, "ALTER ROLE clerk SET lock_timeout = 1"),
            (guest, "ALTER ROLE ALL SET lock_timeout = 1"),
            (guest, "ALTER DATABASE {database} RESET ALL"),
            (admin, "BEGIN; ALTER ROLE guest SET lock_timeout = 1; ROLLBACK"),
            (admin, "ALTER ROLE guest SET lock_timeout = 'soon'"),
            (admin, "ALTER ROLE guest SET no_such_parameter = 1"),
            (admin, "ALTER ROLE guest SET server_version = '1'"),
            (admin, "ALTER ROLE nobody SET lock_timeout = 1"),
            (admin, "ALTER ROLE guest IN DATABASE missing SET lock_timeout = 1"),
            (admin, "ALTER DATABASE {database} RESET ALL")]:
        run(connection, sql)
        with connect("guest") as login:
            run(login, "SELECT current_setting('lock_timeout'), rolconfig FROM pg_roles "
                "WHERE rolname = current_user")
    admin.execute("DROP ROLE clerk, guest, manager, chief")
    return outcomes


def test_states_privileges_and_defaults_equal_those_of_postgres(cluster, postgres_url):
    assert run_control_script(*cluster.urls[:2]) == run_control_script(postgres_url, postgres_url)


def test_activity_has_no_literal_of_the_session_that_compiled_a_shared_plan(cluster):
    login = create_user(cluster, "reader")
    with cluster.connect() as admin, cluster.connect(**login) as reader:
        # The sessions meet on one thread after a few transactions.
        for _ in range(20):
            admin.execute("SELECT id FROM items WHERE label = 'secret'", prepare=False)
            own_query = "SELECT id FROM items WHERE label = 'own'"
            reader.execute(own_query, prepare=False)
            assert get_activity(admin, reader.info.backend_pid) == ("idle", own_query)
        for prefix in ["SELECT '", "SELECT  '"]:
            long_query = prefix + "é" * 200_000 + "'"
            reader.execute(long_query)
            assert get_activity(admin, reader.info.backend_pid) == (
                "idle", long_query.encode()[:4096].decode(errors="ignore"))


def test_blocked_write_is_cancelled_and_its_blocker_terminated_from_elsewhere(cluster):
    observer, blocker, writer = (cluster.connect(index) for index in range(3))
    blocker.execute("BEGIN; UPDATE items SET label = 'blocker' WHERE id = 1")
    write = "UPDATE items SET label = 'writer' WHERE id = 1"
    for function, error_type in [("pg_cancel_backend", errors.QueryCanceled),
                                 ("pg_terminate_backend", psycopg.OperationalError)]:
        with expect_interruption(observer, writer, write, error_type) as pid:
            assert observer.execute(f"SELECT {function}({pid})").fetchone() == (True,)
    assert observer.execute("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity "
                            "WHERE state = 'idle in transaction'").fetchall() == [(True,)]
    with pytest.raises(psycopg.OperationalError):
        blocker.execute("COMMIT")
    assert cluster.query_value("SELECT label FROM items WHERE id = 1 FOR UPDATE") == "new"


def test_session_terminates_itself_with_one_fatal_error(cluster):
    with WireClient(cluster.url) as client:
        client.log_in()
        messages = client.exchange(encode_query("SELECT pg_terminate_backend(pg_backend_pid())"))
    [error] = [message for message in messages if message[0] in "EZ"]
    assert "57P01" in error


def test_session_that_reads_no_rows_is_terminated(cluster):
    with WireClient(cluster.urls[1]) as client:
        pid, _ = struct.unpack("!iI", dict(client.log_in())["K"])
        client.send(encode_query("SELECT repeat('x', 1000) FROM generate_series(1, 1000000)"))
        assert client.read_message()[0] == "T"
        assert cluster.query_value("SELECT pg_terminate_backend(%s, 60000)", [pid])


def test_cancel_request_reaches_its_session_through_another_coordinator(cluster):
    with WireClient(cluster.urls[0]) as client, cluster.connect() as observer:
        key_data = dict(client.log_in())["K"]
        client.send(encode_query(SLEEP))
        pid, _ = struct.unpack("!iI", key_data)
        wait_until(lambda: get_activity(observer, pid) == ("active", SLEEP))
        with WireClient(cluster.urls[1]) as canceller:
            canceller.send(struct.pack("!ii", 16, 80877102) + key_data)
        assert "57014" in client.read_until("E")[-1]


def test_activity_warns_of_a_silent_coordinator(start_cluster):
    cluster = start_cluster(workers=2, racks=2, session_lease_ms=60_000)
    primary = cluster.get_primary_name()
    victim = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    observer, hidden = cluster.connect(primary), cluster.connect(victim)
    notices = collect_notices(observer)
    cluster.pause(victim)
    assert get_activity(observer, observer.info.backend_pid, "state") == ("active",)
    assert f"cannot reach the sessions of {victim}: no response within 2000 ms" in notices
    with pytest.raises(errors.IoError, match=victim):
        observer.execute("SELECT pg_cancel_backend(%s)", [hidden.info.backend_pid])
    cluster.resume(victim)


def test_role_timeout_applies_to_new_sessions_of_every_coordinator(cluster):
    login = create_user(cluster, "analyst")
    cluster.query("ALTER ROLE analyst SET statement_timeout = 50")
    for index in range(3):
        with cluster.connect(index, **login) as connection:
            connection.execute("SET statement_timeout = 0; RESET ALL")
            with pytest.raises(errors.QueryCanceled, match="statement timeout"):
                connection.execute("SELECT pg_sleep(30)")
    with cluster.connect(options="-c statement_timeout=1h", **login) as connection:
        assert connection.execute("SHOW statement_timeout").fetchone() == ("1h",)
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute("ALTER ROLE analyst SET role = kintsugi")
        with pytest.raises(errors.ProgramLimitExceeded):
            connection.execute(f"ALTER ROLE analyst SET app.note = '{'x' * 20_000}'")
    cluster.query("DROP ROLE analyst; ALTER ROLE ALL SET app.region = 'north'")
    assert cluster.query("SELECT *, current_setting('app.region') FROM pg_db_role_setting") == [
        (0, 0, ["app.region=north"], "north")]


def test_slow_statements_are_logged_without_their_values(cluster):
    def list_log_lines():
        lines = Path(cluster.get_node("coordinator-1")["log_file"]).read_text().splitlines()
        return [line.split("application_name=logged ")[1] for line in lines
                if "slow statement" in line and "application_name=logged " in line]

    with cluster.connect(application_name="logged",
                         options="-c log_min_duration_statement=-1") as connection:
        connection.execute("SELECT pg_sleep(0.03) AS unlogged")
        connection.execute("SET log_min_duration_statement = '1h'; SELECT 1 AS unlogged")
        connection.execute("SET log_min_duration_statement = 20")
        connection.execute("SELECT pg_sleep(0.03), 'secret' /* secret */")
        connection.execute("SELECT pg_sleep(0.03), %s::text", ["secret"])
        with pytest.raises(errors.InvalidTextRepresentation):
            connection.execute("SELECT pg_sleep(0.03); SELECT 'secret'::int")
    expected = {'sqlstate=00000 query="SELECT pg_sleep(?), ?"',
                'sqlstate=00000 query="SELECT pg_sleep(?), $1::text"',
                'sqlstate=22P02 query="SELECT pg_sleep(?); SELECT ?::int"'}
    wait_until(lambda: expected <= set(list_log_lines()))
    assert not re.search("secret|unlogged", "".join(list_log_lines()))


def test_histograms_count_each_statement_in_its_bucket(cluster):
    with cluster.connect(2) as connection:
        before = cluster.get_metrics("coordinator-3")
        connection.execute("SELECT pg_sleep(0.07)")
        connection.execute("SELECT pg_sleep(%s)", [0.07])
        after = cluster.get_metrics("coordinator-3")

    def get_increase(suffix):
        name = "kintsugi_sql_statement_duration_seconds_" + suffix
        return after[name] - before[name]

    assert get_increase('bucket{le="0.065536"}') == 0
    assert get_increase('bucket{le="+Inf"}') == get_increase("count") == 2
    assert get_increase("sum") >= 0.14
    assert cluster.get_metrics("worker-1")["kintsugi_log_sync_duration_seconds_count"] > 0


def explain_analyze(connection, sql, parameters=None, options=", TIMING OFF, SUMMARY OFF"):
    rows = connection.execute(f"EXPLAIN (ANALYZE{options}) {sql}", parameters).fetchall()
    return re.findall(r"(?:\(actual |Execution Time: )([^)\n]*)", "\n".join(row for row, in rows))


def test_explain_analyze_measures_each_step(cluster):
    with cluster.connect() as connection:
        assert explain_analyze(connection, "SELECT count(*) FROM items") == [
            "rows=4 loops=1", "rows=1 loops=1"]
        assert explain_analyze(connection, "SELECT * FROM items WHERE id = %s", [0]) == [
            "rows=0 loops=1"]
        *step_times_ms, total_ms = (
            float(re.search(r"([\d.]+) ms", text)[1])
            for text in explain_analyze(connection, "SELECT pg_sleep(0.05)", options=""))
        assert max(step_times_ms) >= 50 and sum(step_times_ms) == pytest.approx(total_ms)


def test_explain_analyze_writes_with_the_checks_of_its_statement(cluster):
    write = "UPDATE items SET label = 'explained' WHERE id > 90"
    count = "SELECT count(*) FROM items WHERE label = 'explained'"
    with cluster.connect(**create_user(cluster, "viewer")) as connection:
        for sql in [write, "SELECT nextval('tickets')"]:
            with pytest.raises(errors.InsufficientPrivilege):
                explain_analyze(connection, sql)
    with cluster.connect() as connection:
        connection.execute("BEGIN READ ONLY")
        with pytest.raises(errors.ReadOnlySqlTransaction, match="cannot execute UPDATE"):
            explain_analyze(connection, write)
        connection.execute("ROLLBACK; BEGIN")
        assert explain_analyze(connection, write) == ["rows=0 changed=10 loops=1"]
        connection.execute("ROLLBACK")
        connection.execute("EXPLAIN (ANALYZE OFF) " + write)
        assert cluster.query_value(count) == 0
        assert explain_analyze(connection, write + " RETURNING id") == [
            "rows=10 changed=10 loops=1"]
        assert cluster.query_value(count) == 10
