"""Changes beside a transaction's private catalog, or beside a commit that is not published yet."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from background_session import open_sessions
from harness import wait_until
from process_status import is_stopped
from schema_scripts import get_sqlstate

CASCADE_SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY);
    SELECT create_reference_table('depots');
    CREATE TABLE parcels (id int PRIMARY KEY, depot_id int REFERENCES depots ON DELETE CASCADE);
    SELECT create_distributed_table('parcels', 'id', shard_count => 2);
    CREATE TABLE invoices (id int PRIMARY KEY, total int);
    SELECT create_distributed_table('invoices', 'id', colocate_with => 'parcels');
    INSERT INTO depots VALUES (1), (2);
    INSERT INTO parcels SELECT generate_series(1, 20), 1;
    INSERT INTO invoices SELECT generate_series(1, 20), 0"""


def list_other_coordinators(cluster):
    primary_name = cluster.get_primary_name()
    return [name for name in cluster.get_node_names("coordinator") if name != primary_name]


def can_log_in(cluster, name, **options):
    try:
        cluster.connect(name, **options).close()
    except psycopg.OperationalError as error:
        assert "password authentication failed" in str(error)
        return False
    return True


def pause_at_probe(cluster, name, probe, sql):
    """Returns the connection whose `sql` has stopped the coordinator."""
    cluster.terminate(name)
    cluster.start_node(name, fault=f"pause:{probe}")
    connection = cluster.connect(name)
    connection.pgconn.send_query(sql.encode())
    wait_until(lambda: is_stopped(cluster.get_node(name)["pid"]), description=probe)
    return connection


@pytest.mark.parametrize("number, change, statement, expected_sqlstate", [
    (1, "CREATE TABLE new_table (id int); GRANT SELECT ON new_table TO {app}",
     "TABLE new_table", None),
    (2, "ALTER TABLE {table} ADD weight int; GRANT SELECT ON {table} TO {app}",
     "SELECT weight FROM {table}", None),
    (3, "REVOKE {group} FROM {app}", "SET ROLE {group}", "42501"),
    (4, "REVOKE {group} FROM {app}", "SELECT set_config('role', '{group}', false)", "42501"),
    (5, "REVOKE {group} FROM {app}", "DO $$ BEGIN SET ROLE {group}; END $$", "42501"),
    # The transaction's own table now conflicts, which must not keep its catalog in use.
    (6, "REVOKE {group} FROM {app}; CREATE TABLE scratch_6 (id int)", "SET ROLE {group}", "42P07"),
])
def test_schema_transaction_sees_later_commits(module_cluster, number, change, statement,
                                               expected_sqlstate):
    names = {name: f"{name}_{number}" for name in ("app", "group", "table")}
    module_cluster.query(
        "CREATE ROLE {group}; CREATE ROLE {app} LOGIN PASSWORD 'app' IN ROLE {group};"
        "GRANT CREATE ON SCHEMA public TO {app}; CREATE TABLE {table} (id int)".format(**names))
    with module_cluster.connect(1, user=names["app"], password="app") as connection:
        connection.execute(f"BEGIN; CREATE TABLE scratch_{number} (id int)")
        module_cluster.query(change.format(**names))
        assert get_sqlstate(connection, statement.format(**names)) == expected_sqlstate
        connection.execute("ROLLBACK")


def test_pending_migration_keeps_a_new_admin_password(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    cluster.query(CASCADE_SCHEMA)
    primary_name = cluster.get_primary_name()
    driver_name = list_other_coordinators(cluster)[0]
    driver = pause_at_probe(cluster, driver_name, "schema.commit_decided",
                            "ALTER TABLE invoices ADD note text; UPDATE invoices SET note = 'new'")
    # The migration's recovery needs the workers.
    cluster.pause(*cluster.get_node_names("worker"))
    cluster.kill(driver_name)
    driver.close()
    cluster.start_node(driver_name, admin_password="rotated")
    wait_until(lambda: can_log_in(cluster, primary_name, password="rotated"))
    cluster.resume(*cluster.get_node_names("worker"))
    with cluster.connect(primary_name, password="rotated") as connection:
        wait_until(lambda: get_sqlstate(connection, "SELECT note FROM invoices") is None)
    assert can_log_in(cluster, primary_name, password="rotated")
    assert not can_log_in(cluster, primary_name)


def test_schema_change_waits_for_a_cascade_whose_recovery_was_cancelled(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    cluster.query(CASCADE_SCHEMA)
    primary_name = cluster.get_primary_name()
    driver_name = list_other_coordinators(cluster)[0]

    def holds_schema_lock():
        return cluster.query("SELECT FROM kintsugi.locks WHERE mode = 'schema' AND is_granted "
                             "AND owner_node_name = %s", [primary_name], primary_name)

    with open_sessions(cluster, 1, primary_name) as [session]:
        driver = pause_at_probe(cluster, driver_name, "reference.cascade_decided",
                                "UPDATE depots SET id = 3 WHERE id = 2; "
                                "DELETE FROM depots WHERE id = 1")
        cluster.pause(*cluster.get_node_names("worker"))
        write = session.start_statement("BEGIN; SAVEPOINT attempt; UPDATE depots SET id = id")
        wait_until(lambda: write.done() or holds_schema_lock())
        session.connection.cancel()
        assert write.result(20) in ("57014", "55000")
        change = session.start_statement(
            "ROLLBACK TO attempt; ALTER TABLE depots ADD capacity int NOT NULL DEFAULT 5; COMMIT")
        cluster.resume(*cluster.get_node_names("worker"))
        if change.result(60) != "COMMIT":
            wait_until(lambda: session.execute(
                "ALTER TABLE depots ADD capacity int NOT NULL DEFAULT 5") == "ALTER TABLE")
        cluster.kill(driver_name)
        driver.close()
        wait_until(lambda: session.execute("SELECT id FROM depots") == [(3,)])
        assert session.execute("SELECT capacity FROM depots") == [(5,)]


def test_recovery_of_a_cascade_ignores_unrelated_transactions(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    cluster.query(CASCADE_SCHEMA)
    primary_name = cluster.get_primary_name()
    driver_name = list_other_coordinators(cluster)[0]
    with open_sessions(cluster, 2, primary_name) as [batch, reader]:
        driver = pause_at_probe(cluster, driver_name, "reference.cascade_decided",
                                "DELETE FROM depots WHERE id = 1")
        assert batch.execute("BEGIN; UPDATE invoices SET total = 1") == "UPDATE 20"
        cluster.kill(driver_name)
        driver.close()
        read = reader.start_statement("SELECT id FROM depots")
        wait_until(lambda: batch.execute("SELECT sum(total) FROM invoices") and read.done())
        assert read.result() == [(2,)]
        assert batch.execute("COMMIT") == "COMMIT"
        assert reader.execute("SELECT sum(total) FROM invoices") == [(20,)]


def test_cascade_survives_the_drop_of_the_first_column(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    cluster.query(
        "CREATE TABLE depots (id int PRIMARY KEY); SELECT create_reference_table('depots');"
        "CREATE TABLE parcels (id int PRIMARY KEY, depot_id int REFERENCES depots "
        "ON DELETE CASCADE); CREATE TABLE invoices (id int PRIMARY KEY);"
        "INSERT INTO depots VALUES (1), (2); INSERT INTO parcels VALUES (1, 1), (2, 2)")
    with open_sessions(cluster, 3) as [application, deleter, migration]:
        application.execute("BEGIN; INSERT INTO invoices VALUES (1)")
        deletion = deleter.start_statement("DELETE FROM depots WHERE id = 1")
        change = migration.start_statement("ALTER TABLE parcels DROP COLUMN id")
        application.execute("COMMIT")
        assert (deletion.result(20), change.result(20)) == ("DELETE 1", "ALTER TABLE")
        assert deleter.execute("TABLE parcels") == [(2,)]


def test_concurrent_migrations_stage_only_their_own_tables(start_cluster):
    """They draw the same ids at first. A foreign staged table would lose its constraints."""
    cluster = start_cluster(workers=2, racks=2)

    def get_final_sqlstate(connection, sql):
        while (sqlstate := get_sqlstate(connection, sql)) in ("40001", "40P01"):
            pass
        return sqlstate

    def run_migrations(session_index):
        with cluster.connect(session_index % 3) as connection:
            for round_index in range(12):
                parent, child = (f"{name}_{session_index}_{round_index}" for name in "pc")
                migration = (f"CREATE TABLE {parent} (id int PRIMARY KEY);"
                             f"CREATE TABLE {child} (id int CHECK (id > 0) REFERENCES {parent});"
                             f"INSERT INTO {parent} VALUES (1)")
                assert [get_final_sqlstate(connection, sql) for sql in (
                    migration, f"INSERT INTO {child} VALUES (2)", f"INSERT INTO {child} VALUES (0)",
                    f"SELECT create_distributed_table('{parent}', 'id')",
                    f"INSERT INTO {parent} VALUES (1)")] == [None, "23503", "23514", None, "23505"]

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(run_migrations, range(4)))
