"""A session's plans, role and parameters are never stale, shared or unbounded."""

import contextlib
import os

import psycopg
import pytest
from psycopg import errors

from harness import wait_until
from limit_checks import MIB
from process_status import read_peak_memory_bytes
from sql_outcomes import get_outcome


def get_last_outcome(connection, *statements):
    """Returns the SQLSTATE or the rows of the last statement. The others must succeed."""
    for statement in statements[:-1]:
        connection.execute(statement)
    outcome = get_outcome(connection, statements[-1])[0]
    return outcome if isinstance(outcome, bytes) else outcome[2]


def test_prepared_plan_is_recompiled_after_its_session_migrates(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)

    def migrates(connection):
        metric_name = "kintsugi_sql_session_migrations_total"
        migration_count = cluster.get_metrics("coordinator-1")[metric_name]
        for _ in range(20):
            connection.execute("SELECT 1")
        return cluster.get_metrics("coordinator-1")[metric_name] > migration_count

    def starts_on_first_thread():
        with cluster.connect() as probe:
            return not migrates(probe)

    # Connections alternate between the two threads, and those of the second one migrate.
    wait_until(starts_on_first_thread)
    with cluster.connect() as connection:
        connection.execute("BEGIN; CREATE VIEW rates AS SELECT 10 AS rate;"
                           "PREPARE read_rate AS SELECT rate FROM rates; COMMIT")
        assert migrates(connection)
        assert get_last_outcome(connection, "BEGIN; CREATE OR REPLACE VIEW rates AS SELECT 20 rate",
                                "EXECUTE read_rate") == [[b"20"]]


@pytest.mark.parametrize("ending", ["statement", "commit", "savepoint"])
def test_error_detail_follows_the_role_of_the_failed_statement(module_cluster, ending):
    table, role = f"cards_{ending}", f"anonymous_{ending}"
    with module_cluster.connect() as connection:
        connection.execute(f"CREATE ROLE {role}")
        connection.execute(f"CREATE TABLE {table}_owners (id int PRIMARY KEY)")
        connection.execute(
            f"CREATE TABLE {table} (secret text, credit int CHECK (credit >= 0), owner_id int "
            f"REFERENCES {table}_owners DEFERRABLE INITIALLY DEFERRED)")
        connection.execute(f"INSERT INTO {table}_owners VALUES (4111)")
        connection.execute(f"INSERT INTO {table} VALUES ('4111', 1, 4111)")
        connection.execute(f"GRANT UPDATE, DELETE ON {table}, {table}_owners TO {role}")
        violation = {"statement": f"UPDATE {table} SET credit = -1",
                     "commit": f"DELETE FROM {table}_owners; COMMIT",
                     "savepoint": f"SAVEPOINT inner_block; UPDATE {table} SET credit = -1"}[ending]
        for set_role, shows_values in ((f"SET LOCAL ROLE {role}", False), ("RESET ROLE", True)):
            with pytest.raises(errors.IntegrityError) as failure:
                connection.execute(f"BEGIN; {set_role}; {violation}")
            assert ("4111" in (failure.value.diag.message_detail or "")) == shows_values
            connection.execute("ROLLBACK")


def test_savepoints_share_parameters_and_are_limited(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2, max_statement_memory_bytes=64 * MIB)
    set_all = ("SELECT set_config('app.p' || i, repeat('x', 60000), true) "
               "FROM generate_series(1, 100) i")
    pid = cluster.get_node("coordinator-1")["pid"]
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; {set_all}")
        peak_bytes = read_peak_memory_bytes(pid)
        for step in range(100):
            connection.execute(f"SAVEPOINT step; SET LOCAL app.step = {step}")
        assert read_peak_memory_bytes(pid) - peak_bytes < 100 * MIB
        with pytest.raises(errors.OutOfMemory, match="max_statement_memory_bytes"):
            for _ in range(20):
                connection.execute(f"SAVEPOINT step; {set_all}")
        connection.execute("ROLLBACK")
        connection.execute(set_all)


@pytest.mark.parametrize("reset", ["DISCARD ALL", "RESET ALL"])
def test_reset_clears_every_application_parameter(module_cluster, reset):
    with module_cluster.connect() as connection:
        assert get_last_outcome(connection, "SET transaction_context.user_id = 5", reset,
                                "SHOW transaction_context.user_id") == [[b""]]


def test_later_error_of_a_pipeline_does_not_undo_discard_all(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("SET app.tenant = 'first'")
        with pytest.raises(errors.InvalidTextRepresentation), connection.pipeline():
            connection.execute("DISCARD ALL")
            connection.execute("SELECT 'x'::int")
        assert get_last_outcome(connection, "SHOW app.tenant") == [[b""]]


def test_read_beside_set_config_is_right_or_refused(module_cluster, postgres_url):
    setup = """
        CREATE TABLE tenants (name text); INSERT INTO tenants VALUES ('old'), ('new');
        CREATE VIEW own_tenant AS SELECT * FROM tenants WHERE name = current_setting('app.tenant')
    """
    change, read = "set_config('app.tenant', 'new', true)", "current_setting('app.tenant')"
    supported = [
        f"{read}, {change}, {read}", f"{change} || {read}", f"set_config('app.tenant', {read} || "
        f"'er', true), set_config('app.other', {read}, true), {read}",
        "set_config('app.other', name, true), (TABLE own_tenant) FROM tenants",
        "set_config('TimeZone', 'Asia/Tokyo', true), timestamptz '2020-01-01 20:00Z'::date, "
        "timestamptz '2020-01-01 20:00Z'"]
    refused = [
        "set_config('TimeZone', zone, true), now()::date FROM unnest('{UTC,Japan}'::text[]) zone",
        "set_config('TimeZone', 'Japan', true), now()::date, set_config('TimeZone', 'UTC', true)",
        f"{change}, (TABLE own_tenant)", f"* FROM {change}, own_tenant", f"{read} || {change}",
        f"{change}, {read}, set_config('app.tenant', 'last', true)",
        f"set_config('app.tenant', name, true), {read} FROM tenants",
        "set_config(lower('APP.' || name), 'new', true), (TABLE own_tenant) FROM tenants"]
    with (module_cluster.connect() as connection,
          psycopg.connect(postgres_url, autocommit=True) as postgres):
        for session in (connection, postgres):
            session.execute(f"{setup}; SET app.tenant = 'old'; SET TIME ZONE 'UTC'")
        for select_list in supported:
            statement = f"SELECT {select_list}"
            assert get_outcome(connection, statement) == get_outcome(postgres, statement), statement
        for select_list in refused:
            assert get_last_outcome(connection, f"SELECT {select_list}") == b"0A000", select_list


def test_copy_condition_needs_the_select_privilege(module_cluster):
    module_cluster.query("CREATE TABLE loads (id int); CREATE ROLE loader;"
                         "GRANT INSERT ON loads TO loader")
    with module_cluster.connect(options="-c role=loader") as connection:
        with connection.cursor().copy("COPY loads FROM STDIN WHERE true") as copy:
            copy.write("1\n")
        with pytest.raises(errors.InsufficientPrivilege):
            with connection.cursor().copy("COPY loads FROM STDIN WHERE id > 0"):
                pass


def test_sequence_privileges_are_those_of_postgresql(module_cluster):
    with module_cluster.connect() as connection:
        connection.execute("""
            CREATE ROLE clerk; CREATE SEQUENCE unowned; CREATE TABLE invoices (id serial);
            CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY);
            GRANT USAGE ON SEQUENCE invoices_id_seq, unowned TO clerk;
            GRANT INSERT ON orders TO clerk;
            ALTER TABLE invoices OWNER TO clerk; ALTER TABLE invoices OWNER TO kintsugi;
            ALTER SEQUENCE unowned OWNER TO clerk; ALTER SEQUENCE unowned OWNER TO kintsugi""")
        connection.execute("SET ROLE clerk; INSERT INTO orders DEFAULT VALUES")
        for call in ("lastval()", "nextval('invoices_id_seq')", "nextval('unowned')"):
            assert get_last_outcome(connection, f"SELECT {call}") == b"42501"


def test_dropped_role_creates_no_object(module_cluster):
    module_cluster.query("CREATE ROLE former LOGIN PASSWORD 'p';"
                         "GRANT CREATE ON SCHEMA public TO PUBLIC")
    with (module_cluster.connect(user="former", password="p") as connection,
          module_cluster.connect(user="former", password="p") as migration):
        migration.execute("BEGIN; CREATE TABLE orphan (id int)")
        module_cluster.query("DROP ROLE former")
        for statement in ("TABLE orphan (id int)", "VIEW orphan AS SELECT 1", "SEQUENCE orphan"):
            assert get_last_outcome(connection, f"CREATE {statement}") == b"42704"
        assert get_last_outcome(migration, "COMMIT") in (b"42704", b"40001")


def test_nextval_uses_the_options_of_a_committed_change(module_cluster):
    with module_cluster.connect() as connection:
        assert get_last_outcome(
            connection, "CREATE SEQUENCE ranges CACHE 20", "SELECT nextval('ranges')",
            "ALTER SEQUENCE ranges INCREMENT BY 50", "SELECT nextval('ranges'), nextval('ranges')"
        ) == [[b"70", b"120"]]


@pytest.mark.parametrize("is_distributed", [False, True])
@pytest.mark.parametrize("bad_row", ["750,,1000", "3,x,1000"])
def test_copy_names_the_line_of_a_violation(module_cluster, is_distributed, bad_row):
    reference = "" if is_distributed else "REFERENCES staff"
    with module_cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS staff; CREATE TABLE staff "
                           f"(id int PRIMARY KEY, name text NOT NULL, manager_id int {reference})")
        if is_distributed:
            connection.execute("SELECT create_distributed_table('staff', 'id', shard_count => 32)")
        rows = [bad_row if line == 750 else f"{line},x,1000" for line in range(1, 1001)]
        with pytest.raises(errors.IntegrityError) as failure:
            with connection.cursor().copy("COPY staff FROM STDIN (FORMAT csv)") as copy:
                copy.write("\n".join(rows))
        assert failure.value.diag.context == "COPY staff, line 750"
        assert connection.execute("SELECT count(*) FROM staff").fetchone() == (0,)


def test_pg_settings_has_base_units(module_cluster):
    with module_cluster.connect() as connection:
        assert get_last_outcome(
            connection, "SET statement_timeout = '30s'; SET work_mem = 2048",
            "SELECT setting, current_setting(name) FROM pg_settings "
            "WHERE name IN ('statement_timeout', 'work_mem')"
        ) == [[b"2048", b"2MB"], [b"30000", b"30s"]]


def test_void_parameter_is_no_argument(module_cluster):
    void_oid, text_oid = 2278, 25
    with module_cluster.connect() as connection:
        result = connection.pgconn.exec_params(b"SELECT * FROM upper($1, $2)", [None, b"a"],
                                               [void_oid, text_oid])
        assert result.get_value(0, 0) == b"A"


def test_copy_of_an_empty_file_has_no_matching_header(module_cluster):
    with module_cluster.connect() as connection, pytest.raises(errors.BadCopyFileFormat):
        connection.execute("CREATE TABLE headers (id int)")
        with connection.cursor().copy("COPY headers FROM STDIN (FORMAT csv, HEADER match)"):
            pass


def test_libpq_logs_in_with_every_kind_of_password(module_cluster):
    module_cluster.query("CREATE ROLE traveler LOGIN")
    for password in ("\u05d0\u2122\u05d0", "\u05d0\ufb1d", "\u05d0a\u00aa", "\u0627\u00a01",
                     "a\u0340\u00aa", "a\u200b\u00ad\u2168", "\u00ad", "\u2168\U0001f600",
                     "\U0001d400\u3000", "\U0002f868", "a\u2135", "\ufdfa", "\u00aa\u0007"):
        module_cluster.query(f"ALTER ROLE traveler PASSWORD '{password}'")
        module_cluster.connect(user="traveler", password=password).close()


def test_discard_all_works_after_the_default_role_is_revoked(module_cluster):
    module_cluster.query("CREATE ROLE team; CREATE ROLE pooled LOGIN PASSWORD 'p' IN ROLE team;"
                         "ALTER ROLE pooled SET role = team")
    with module_cluster.connect(user="pooled", password="p") as connection:
        connection.execute("SET app.tenant = 'a'")
        module_cluster.query("REVOKE team FROM pooled")
        assert get_last_outcome(connection, "DISCARD ALL", "SHOW app.tenant") == [[b""]]


def test_uuid_reveals_no_other_uuid(module_cluster):
    mask = (1 << 64) - 1

    def mix(bits):
        bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 & mask
        bits = (bits ^ bits >> 27) * 0x94D049BB133111EB & mask
        return bits ^ bits >> 31

    def unmix(bits):
        bits = (bits ^ bits >> 31 ^ bits >> 62) * pow(0x94D049BB133111EB, -1, 1 << 64) & mask
        bits = (bits ^ bits >> 27 ^ bits >> 54) * pow(0xBF58476D1CE4E5B9, -1, 1 << 64) & mask
        return bits ^ bits >> 30 ^ bits >> 60

    module_cluster.query("CREATE TABLE tokens (id int, token uuid DEFAULT gen_random_uuid())")
    module_cluster.query("INSERT INTO tokens (id) VALUES (1), (2)")
    for source in ("token FROM tokens ORDER BY id", "gen_random_uuid() FROM generate_series(1, 2)"):
        first, second = (token.int >> 64 for token, in module_cluster.query(f"SELECT {source}"))
        # SplitMix64, with each value of the four bits that the UUID's version replaces.
        states = [unmix(first & ~0xF000 | bits << 12) for bits in range(16)]
        assert second >> 16 not in [mix(state + 2 * 0x9E3779B97F4A7C15 & mask) >> 16
                                    for state in states]
    module_cluster.assert_placements_match()


def test_stale_coordinator_admits_no_revoked_login(start_cluster):
    cluster = start_cluster(workers=2, session_lease_ms=1000)
    primary = cluster.get_primary_name()
    stale, other = (name for name in cluster.get_node_names("coordinator") if name != primary)
    cluster.query("CREATE TABLE ledger (amount int); CREATE ROLE writers;"
                  "CREATE ROLE member LOGIN PASSWORD 'p';"
                  "CREATE ROLE rotated LOGIN SUPERUSER PASSWORD 'p';"
                  "CREATE ROLE reader LOGIN SUPERUSER PASSWORD 'p';"
                  "CREATE ROLE unchanged LOGIN SUPERUSER PASSWORD 'p'", coordinator=stale)
    with contextlib.ExitStack() as stack:
        def log_in(user):
            return stack.enter_context(cluster.connect(stale, user=user, password="p",
                                                       options="-c statement_timeout=300"))

        cluster.pause(stale)
        # The comment keeps the change from fitting in the paused coordinator's socket buffer.
        cluster.query("ALTER ROLE rotated PASSWORD 'new';"
                      "ALTER ROLE reader SET default_transaction_read_only = on;"
                      f"COMMENT ON TABLE ledger IS '{os.urandom(8 * MIB).hex()}'",
                      coordinator=primary)
        cluster.pause(primary, other)
        cluster.resume(stale)
        wait_until(lambda: cluster.get_metrics(stale)["kintsugi_ready"] == 0)
        sessions = {user: log_in(user) for user in ("rotated", "reader", "unchanged")}
        with pytest.raises(psycopg.OperationalError, match="timeout"):
            psycopg.connect(cluster.get_node(stale)["url"], user="member", password="p",
                            connect_timeout=2)
        assert get_last_outcome(sessions["unchanged"], "SET ROLE writers") == b"57014"

        # The function's name exempts the query from the wait for a lease before its compilation.
        insert = b"INSERT INTO ledger AS declare_coordinator_lost VALUES (1)"
        for session in sessions.values():
            session.execute("SET statement_timeout = 0")
        sessions["rotated"].pgconn.send_query(insert)
        cluster.resume(primary, other)
        wait_until(lambda: cluster.get_metrics(stale)["kintsugi_ready"] == 1)
        assert b"role has been changed" in sessions["rotated"].pgconn.get_result().error_message
        with pytest.raises(psycopg.OperationalError, match="role has been changed"):
            sessions["reader"].execute(insert)
        sessions["unchanged"].execute(insert)
        assert sessions["unchanged"].execute("SELECT count(*) FROM ledger").fetchone() == (1,)
        for session in sessions.values():
            session.close()
