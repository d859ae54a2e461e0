"""What a migration's TRUNCATEs, table copies and validations do to constraints, in one session."""

import threading

import pytest

from schema_scripts import (TABLE_KINDS, compare_script, drop_all_objects, get_sqlstate,
                            run_script)

DEPOTS = """
    CREATE TABLE depots (id int PRIMARY KEY, code int);
    DISTRIBUTE depots;
    CREATE TABLE parcels (id int, size int);
    DISTRIBUTE parcels;
    INSERT INTO depots VALUES (1, 1), (2, 1);
    INSERT INTO parcels VALUES (1, 1), (1, 1), (2, 2);
"""
DEFERRED_KEY = """
    ALTER TABLE parcels ADD FOREIGN KEY (id) REFERENCES depots INITIALLY DEFERRED NOT VALID;
"""
SCRIPTS = {
    "truncate_before_new_foreign_key": DEPOTS + """
        BEGIN;
        TRUNCATE depots;
        ALTER TABLE parcels ADD FOREIGN KEY (id) REFERENCES depots ON DELETE CASCADE NOT VALID;
        INSERT INTO depots VALUES (3, 3);
        COMMIT;
        SELECT * FROM parcels;
        SELECT * FROM depots;
    """,
    "truncate_cycle": DEPOTS + """
        DELETE FROM parcels;
        INSERT INTO parcels VALUES (1, 1), (2, 2);
        ALTER TABLE parcels ADD PRIMARY KEY (id), ADD FOREIGN KEY (id) REFERENCES depots;
        ALTER TABLE depots ADD FOREIGN KEY (id) REFERENCES parcels;
        BEGIN;
        TRUNCATE depots, parcels;
        SELECT * FROM depots;
        ROLLBACK;
        SELECT * FROM depots;
        BEGIN;
        TRUNCATE depots, parcels;
        SELECT * FROM parcels;
        COMMIT;
        SELECT * FROM depots;
        INSERT INTO depots VALUES (1, 1);
    """,
    "truncate_before_new_primary_key": DEPOTS + """
        BEGIN;
        TRUNCATE parcels;
        ALTER TABLE parcels ADD PRIMARY KEY (id);
        INSERT INTO parcels VALUES (1, 5);
        COMMIT;
        SELECT * FROM parcels;
    """,
    "check_with_clock_and_time_zone": """
        CREATE TABLE visits (id int, seen timestamptz);
        DISTRIBUTE visits;
        INSERT INTO visits VALUES (1, '2020-01-01 02:00+00');
        ALTER TABLE visits ADD CHECK (seen > now());
        BEGIN;
        SET LOCAL timezone = 'America/New_York';
        ALTER TABLE visits ADD CONSTRAINT local_date CHECK (seen::date = '2019-12-31');
        SET LOCAL timezone = 'UTC';
        COMMENT ON TABLE visits IS 'a later edit';
        COMMIT;
        ALTER TABLE visits DROP CONSTRAINT local_date, ADD CHECK (seen <= now());
        ALTER TABLE visits ALTER seen TYPE timestamptz(0);
    """,
    "later_rows_obey_a_check_in_their_own_context": """
        CREATE TABLE events (id int, created timestamptz DEFAULT clock_timestamp());
        DISTRIBUTE events;
        INSERT INTO events VALUES (1);
        BEGIN;
        ALTER TABLE events ADD CONSTRAINT past CHECK (created <= clock_timestamp());
        INSERT INTO events VALUES (2);
        ALTER TABLE events ADD size int;
        COMMIT;
        ALTER TABLE events DROP created;
    """,
    "copy_keeps_a_check_that_has_expired": """
        CREATE TABLE offers (id int, code text, ends timestamptz CHECK (ends >= now()));
        DISTRIBUTE offers;
        INSERT INTO offers VALUES (1, '1', now());
        ALTER TABLE offers ALTER code TYPE int USING code::int; SELECT code FROM offers;
    """,
    "conversion_and_check_in_two_time_zones": """
        CREATE TABLE visits (id int, seen timestamptz, ended timestamptz);
        DISTRIBUTE visits;
        INSERT INTO visits VALUES (1, '2020-01-01 02:00+00', '2020-01-01 02:00+00');
        BEGIN;
        SET LOCAL timezone = 'UTC';
        ALTER TABLE visits ALTER seen TYPE date;
        SET LOCAL timezone = 'America/New_York';
        ALTER TABLE visits ADD CHECK (ended::date < seen);
        COMMIT;
        SELECT seen FROM visits;
    """,
}


@pytest.fixture
def empty_cluster(module_cluster):
    yield module_cluster
    drop_all_objects(module_cluster)


@pytest.fixture
def connection(empty_cluster):
    with empty_cluster.connect() as connection:
        yield connection


@pytest.mark.parametrize("kind", TABLE_KINDS)
@pytest.mark.parametrize("name", SCRIPTS)
def test_script_matches_postgresql(empty_cluster, postgres_url, name, kind):
    compare_script(empty_cluster, postgres_url, SCRIPTS[name], kind)


@pytest.mark.parametrize("kind", ["plain", "distributed"])
@pytest.mark.parametrize("repair", ["SELECT 1", "INSERT INTO depots VALUES (99, 'x')"])
def test_a_deferred_check_applies_to_the_copy(empty_cluster, postgres_url, kind, repair):
    compare_script(empty_cluster, postgres_url, DEPOTS + DEFERRED_KEY + f"""
        BEGIN;
        INSERT INTO parcels VALUES (99, 1);
        SAVEPOINT before_copy;
        ALTER TABLE depots ALTER code TYPE numeric;
        SELECT * FROM depots;
        ROLLBACK TO before_copy;
        ALTER TABLE depots ALTER code TYPE numeric;
        SELECT * FROM depots;
        ALTER TABLE depots ALTER code TYPE text;
        SELECT * FROM depots;
        {repair};
        COMMIT;
        SELECT * FROM parcels;
    """, kind)


def test_a_copy_that_would_lose_a_deferred_check_is_refused(connection):
    run_script(connection, DEPOTS + DEFERRED_KEY + """
        BEGIN;
        INSERT INTO parcels VALUES (99, 1);
    """, "reference")
    assert get_sqlstate(connection, "ALTER TABLE parcels ALTER size TYPE text") == "55006"


@pytest.mark.parametrize("target", ["varchar(10)", "text USING weight::text || ' kg'"])
def test_a_conversion_that_rounds_floating_point_output_is_refused(connection, target):
    run_script(connection, """
        CREATE TABLE parcels (weight float8, height float8);
        INSERT INTO parcels VALUES (0.1::float8 + 0.2::float8, 1);
        SET extra_float_digits = 0;
        ALTER TABLE parcels ALTER height TYPE numeric;
    """)
    assert get_sqlstate(connection, f"ALTER TABLE parcels ALTER weight TYPE {target}") == "0A000"


def test_a_conversion_is_validated_in_the_time_zone_of_its_migration(empty_cluster, connection):
    run_script(connection, """
        CREATE TABLE visits (id int, seen timestamptz, PRIMARY KEY (id, seen));
        INSERT INTO visits VALUES (1, '2020-06-01 02:00+00');
        BEGIN;
        ALTER TABLE visits ALTER seen TYPE date;
        SET LOCAL timezone = 'America/New_York';
        COMMENT ON TABLE visits IS 'by day';
    """)
    empty_cluster.query("INSERT INTO visits VALUES (1, '2020-06-01 22:00+00')")
    assert get_sqlstate(connection, "COMMIT") == "23505"


@pytest.mark.parametrize("kind", TABLE_KINDS)
def test_the_statement_reports_a_violation(empty_cluster, postgres_url, kind):
    attempts = "".join(f"{statement};\n ROLLBACK TO attempt;\n" for statement in [
        "ALTER TABLE parcels ADD CHECK (size < 3)",
        "ALTER TABLE parcels ALTER size SET NOT NULL",
        "ALTER TABLE parcels ADD weight int NOT NULL",
        "ALTER TABLE parcels ADD FOREIGN KEY (id) REFERENCES depots",
        "ALTER TABLE parcels ADD PRIMARY KEY (id)",
        "ALTER TABLE parcels ALTER size TYPE smallint",
        "CREATE UNIQUE INDEX ON parcels (id, size)",
        "CREATE INDEX ON parcels ((1 / (size - 2)))"])
    compare_script(empty_cluster, postgres_url, DEPOTS + f"""
        BEGIN;
        INSERT INTO parcels VALUES (3, 100000), (1, NULL);
        SAVEPOINT attempt;
        {attempts}
        COMMIT;
        SELECT * FROM parcels;
    """, kind)


def test_the_statement_reports_a_violation_beside_other_schema_changes(empty_cluster):
    empty_cluster.query("CREATE TABLE parcels (size int); CREATE TABLE notes (id int); "
                        "INSERT INTO parcels SELECT generate_series(1, 50000)")
    is_stopping = threading.Event()

    def change_comments():
        with empty_cluster.connect() as connection:
            while not is_stopping.is_set():
                connection.execute("COMMENT ON TABLE notes IS 'changed'")
                connection.execute("COMMENT ON TABLE notes IS NULL")

    thread = threading.Thread(target=change_comments)
    thread.start()
    sqlstates = set()
    try:
        with empty_cluster.connect() as connection:
            for _ in range(30):
                connection.execute("BEGIN")
                sqlstates.add(
                    get_sqlstate(connection, "ALTER TABLE parcels ADD CHECK (size < 50000)"))
                connection.execute("ROLLBACK")
    finally:
        is_stopping.set()
        thread.join()
    assert sqlstates == {"23514"}


@pytest.mark.parametrize("type_name", ["bigint", "smallint"])
def test_a_type_change_resets_the_mode_of_a_foreign_key(empty_cluster, postgres_url, type_name):
    compare_script(empty_cluster, postgres_url, DEPOTS + f"""
        ALTER TABLE parcels ADD CONSTRAINT depot FOREIGN KEY (size) REFERENCES depots DEFERRABLE;
        BEGIN;
        SET CONSTRAINTS depot DEFERRED;
        ALTER TABLE parcels ALTER size TYPE {type_name};
        INSERT INTO parcels VALUES (3, 3);
        ROLLBACK;
    """)


@pytest.mark.parametrize("kind", TABLE_KINDS)
def test_a_check_covers_rows_written_before_the_table_is_locked(empty_cluster, connection, kind):
    run_script(connection, DEPOTS + "BEGIN;\n ALTER TABLE parcels ADD CHECK (size < 3);\n", kind)
    empty_cluster.query("INSERT INTO parcels VALUES (3, 3)")
    assert get_sqlstate(connection, "INSERT INTO parcels VALUES (1, 1); COMMIT") == "23514"


@pytest.mark.parametrize("kind", TABLE_KINDS)
def test_a_type_change_reports_a_violation(empty_cluster, postgres_url, kind):
    alter = "ALTER TABLE parcels ALTER"
    attempts = "".join(f"BEGIN;\n {statements};\n ROLLBACK;\n" for statements in [
        f"{alter} size TYPE int USING size + 1",
        "ALTER TABLE depots ALTER code TYPE int USING code + 1",
        f"{alter} weight TYPE int USING weight - 1",
        f"{alter} weight TYPE int USING nullif(weight, 1)",
        f"{alter} weight TYPE numeric, ADD CHECK (size > 1)",
        f"{alter} weight TYPE numeric;\n {alter} weight TYPE numeric USING weight - 1",
        f"{alter} size TYPE smallint;\n {alter} size TYPE int USING size + 1",
        f"DELETE FROM depots;\n {alter} size TYPE bigint",
        f"DELETE FROM depots;\n {alter} size TYPE smallint",
        f"DELETE FROM depots;\n {alter} size TYPE int",
        f"DELETE FROM depots;\n {alter} weight TYPE numeric",
        "UPDATE parcels SET size = 9;\n ALTER TABLE depots ALTER code TYPE bigint"])
    compare_script(empty_cluster, postgres_url, """
        CREATE TABLE depots (id int, code int, PRIMARY KEY (id, code));
        DISTRIBUTE depots;
        CREATE TABLE parcels (id int, size int, weight int NOT NULL CHECK (weight > 0));
        DISTRIBUTE parcels;
        ALTER TABLE parcels ADD FOREIGN KEY (id, size) REFERENCES depots INITIALLY DEFERRED;
        INSERT INTO depots VALUES (1, 1);
        INSERT INTO parcels VALUES (1, 1, 1);
    """ + attempts, kind)


@pytest.mark.parametrize("kind", ["distributed", "reference"])
def test_the_statement_reports_a_violation_after_a_distribution(empty_cluster, postgres_url, kind):
    attempts = "".join(f"ALTER TABLE parcels ADD {rule};\n ROLLBACK TO attempt;\n" for rule in [
        "CHECK (size < 2)", "CHECK (size < 3)", "UNIQUE (id)", "UNIQUE (id, size)",
        "FOREIGN KEY (id) REFERENCES depots"])
    compare_script(empty_cluster, postgres_url, f"""
        CREATE TABLE depots (id int PRIMARY KEY);
        CREATE TABLE parcels (id int, size int);
        INSERT INTO depots VALUES (1);
        INSERT INTO parcels VALUES (1, 1), (1, 2), (2, 2);
        BEGIN;
        DISTRIBUTE depots;
        DISTRIBUTE parcels;
        SAVEPOINT attempt;
        {attempts}
        COMMIT;
        SELECT * FROM parcels;
    """, kind)
