"""Open bugs in which statements wait for, or abort, work that does not concern them."""

from background_session import open_sessions
from harness import wait_until
from open_bugs import expect_fixed, mark_open_bug
from schema_scripts import get_sqlstate

DEPOT_SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY, name text);
    SELECT create_reference_table('depots');
    CREATE TABLE parcels (id int PRIMARY KEY, depot_id int REFERENCES depots ON DELETE CASCADE);
    SELECT create_distributed_table('parcels', 'id', shard_count => 6);
    CREATE TABLE invoices (id int PRIMARY KEY, total int);
    SELECT create_distributed_table('invoices', 'id', colocate_with => 'parcels');
    INSERT INTO depots VALUES (1), (2), (3);
    INSERT INTO parcels SELECT n, n % 2 + 1 FROM generate_series(1, 60) n;
    INSERT INTO invoices SELECT generate_series(1, 200), 0"""


def start_depot_cluster(start_cluster, **options):
    cluster = start_cluster(**{"workers": 2, "racks": 2, **options})
    cluster.query(DEPOT_SCHEMA)
    cluster.wait_for_redundancy()
    return cluster


@mark_open_bug("stalls-at-the-limits", is_strict=True)
def test_cascade_waits_for_no_transaction_of_another_table(start_cluster):
    cluster = start_depot_cluster(start_cluster, coordinators=1)
    with open_sessions(cluster, 2) as [application, deleter]:
        application.execute("BEGIN; UPDATE invoices SET total = 1 WHERE id = 1")
        outcome = deleter.execute("SET statement_timeout = '3s'; DELETE FROM depots WHERE id = 2")
    expect_fixed(outcome == "DELETE 1", f"the cascade gave {outcome}")


@mark_open_bug("stalls-at-the-limits", is_strict=True)
def test_validation_aborts_no_idle_transaction_of_another_table(start_cluster):
    cluster = start_depot_cluster(start_cluster, coordinators=1)
    with open_sessions(cluster, 2) as [application, migration]:
        application.execute("BEGIN; UPDATE invoices SET total = 1 WHERE id = 1")
        assert migration.execute("ALTER TABLE parcels ADD CHECK (id > 0)", 60) == "ALTER TABLE"
        outcome = application.execute("COMMIT")
    expect_fixed(outcome == "COMMIT", f"the idle transaction got {outcome}")


@mark_open_bug("open-hangs", is_strict=True)
def test_reference_delete_fails_fast_on_an_unavailable_shard(start_cluster):
    cluster = start_depot_cluster(start_cluster)
    worker_names = cluster.get_node_names("worker")
    cluster.pause(*worker_names)
    cluster.kill(*worker_names)
    with cluster.connect() as connection:
        wait_until(lambda: get_sqlstate(connection, "TABLE parcels") == "55000")
        connection.execute("SET statement_timeout = '8s'")
        sqlstate = get_sqlstate(connection, "DELETE FROM depots WHERE id = 3")
    expect_fixed(sqlstate == "55000", f"the delete gave {sqlstate}")


@mark_open_bug("open-hangs")
def test_statement_timeout_includes_the_wait_for_a_migration(start_cluster):
    cluster = start_depot_cluster(start_cluster, coordinators=1)
    with open_sessions(cluster, 3) as [migration, holder, writer]:
        holder.execute("BEGIN; UPDATE invoices SET total = 1 WHERE id = 1")
        cluster.query("CREATE TABLE rates (id int); INSERT INTO rates VALUES (1)")
        migration.execute("BEGIN; ALTER TABLE rates ADD city text; UPDATE rates SET city = ''")
        writer.execute("SET statement_timeout = '5s'")
        update = writer.start_statement(
            "UPDATE invoices SET total = (SELECT count(*) FROM rates) WHERE id = 1")
        migration.start_statement("SELECT pg_sleep(3); COMMIT")
        holder.execute("SELECT pg_sleep(6); COMMIT")
        outcome = update.result(20)
    expect_fixed(outcome == "57014", f"the update gave {outcome}")


@mark_open_bug("open-hangs")
def test_type_change_of_a_referenced_table_does_not_deadlock_with_its_writers(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2, racks=2)
    cluster.query("CREATE TABLE regions (id int PRIMARY KEY, rate int);"
                  "SELECT create_reference_table('regions');"
                  "CREATE TABLE depots (id int PRIMARY KEY, region_id int REFERENCES regions);"
                  "SELECT create_reference_table('depots');"
                  "INSERT INTO regions VALUES (1, 0); INSERT INTO depots VALUES (1, 1)")
    with open_sessions(cluster, 2) as [migration, writer]:
        migration.execute("BEGIN; ALTER TABLE regions ALTER rate TYPE numeric")
        update = writer.start_statement("UPDATE regions SET rate = rate + 1")
        outcomes = [migration.execute("COMMIT"), update.result(20)]
    expect_fixed(outcomes == ["COMMIT", "UPDATE 1"], f"the outcomes were {outcomes}")
