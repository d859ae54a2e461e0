"""Subscriptions to a real PostgreSQL."""

import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY, name text UNIQUE);
    CREATE TABLE parcels (id bigint PRIMARY KEY, depot_id int REFERENCES depots ON UPDATE CASCADE,
                          balance int NOT NULL, note text);
    CREATE TABLE events (parcel_id bigint REFERENCES parcels ON DELETE CASCADE, number int,
                         at timestamptz, data jsonb, PRIMARY KEY (parcel_id, number));
    CREATE TABLE "odd ""name" (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, "a b" bytea,
                               code int UNIQUE, ratio float8, tags text[]);
"""
TABLES = ["depots", "parcels", "events", '"odd ""name"']
DISTRIBUTION = """SELECT create_reference_table('depots');
    SELECT create_distributed_table('parcels', 'id', shard_count => 6);
    SELECT create_distributed_table('events', 'parcel_id', colocate_with => 'parcels')"""
PARCEL_COUNT = 2000


class Link:
    """A source with rows, and a cluster with the same tables."""

    def __init__(self, cluster, url):
        self.cluster = cluster
        self.url = url
        self.source = psycopg.connect(url, autocommit=True)
        self.name = self.source.info.dbname
        self.source.execute(SCHEMA + f"""
            ALTER TABLE parcels ALTER note SET STORAGE EXTERNAL;
            INSERT INTO depots SELECT g, 'depot ' || g FROM generate_series(1, 5) g;
            INSERT INTO parcels SELECT g, g % 5 + 1, 0, E'a\\tb\\\\c\\n' FROM
              generate_series(1, {PARCEL_COUNT}) g;
            INSERT INTO events SELECT id, 0, now(), '{{"é": 1}}' FROM parcels;
            CREATE PUBLICATION p FOR ALL TABLES""")
        cluster.query(SCHEMA)
        cluster.query(DISTRIBUTION)

    def subscribe(self, options=""):
        self.cluster.query(
            f"CREATE SUBSCRIPTION {self.name} CONNECTION '{self.url}' PUBLICATION p {options}")

    def get_status(self, column, coordinator=0):
        return self.cluster.query_value(f"SELECT {column} FROM pg_stat_subscription",
                                        coordinator=coordinator)

    def assert_tables_match(self, coordinator=0):
        end_lsn = self.source.execute("SELECT pg_current_wal_lsn()").fetchone()[0]

        def has_caught_up():
            lsn = self.get_status("latest_end_lsn", coordinator)
            print(self.get_status("last_error", coordinator) or "", end="")
            return self.source.execute("SELECT %s::pg_lsn >= %s", [lsn, end_lsn]).fetchone()[0]

        wait_until(has_caught_up)
        for table in TABLES:
            query = f"SELECT * FROM {table} ORDER BY 1, 2"
            assert (self.cluster.query(query, coordinator=coordinator)
                    == self.source.execute(query).fetchall()), table

    def drop(self):
        self.cluster.query(f"DROP SUBSCRIPTION IF EXISTS {self.name}")
        assert not self.source.execute(
            "SELECT FROM pg_replication_slots WHERE slot_name = %s", [self.name]).fetchall()
        self.cluster.query(f"DROP TABLE {', '.join(TABLES)}")
        self.source.close()


@pytest.fixture
def link(module_cluster, postgres_url):
    result = Link(module_cluster, postgres_url)
    yield result
    result.drop()


def test_every_kind_of_change_arrives_and_fires_no_trigger(link):
    link.cluster.query("""
        CREATE OR REPLACE FUNCTION clear_note() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN NEW.note := NULL; RETURN NEW; END';
        CREATE TRIGGER clear_note BEFORE INSERT OR UPDATE ON parcels FOR EACH ROW
          EXECUTE FUNCTION clear_note()""")
    link.subscribe()
    link.assert_tables_match()
    link.cluster.query(f"ALTER SUBSCRIPTION {link.name} DISABLE")
    odd = TABLES[-1]
    for statement in [
            "UPDATE parcels SET note = repeat('x', 10000) WHERE id < 4",
            "UPDATE parcels SET balance = balance + 1 WHERE id < 100",  # Omits those notes.
            "DELETE FROM parcels WHERE id BETWEEN 10 AND 20",
            "INSERT INTO parcels VALUES (10, 1, 7, NULL); INSERT INTO events VALUES (10, 0)",
            "UPDATE events SET parcel_id = 30, number = 1 WHERE parcel_id = 31",
            "UPDATE depots SET id = 9 WHERE id = 2",
            f"""INSERT INTO {odd} ("a b", code, ratio, tags) SELECT '\\x005c', g, 0.1::float8 * g,
                ARRAY['a"', NULL] FROM generate_series(1, 3) g""",
            f"UPDATE {odd} SET code = 0 WHERE code = 1; UPDATE {odd} SET code = 1 WHERE code = 2;"
            f"UPDATE {odd} SET code = 2 WHERE code = 0; DELETE FROM {odd} WHERE code = 3;"
            f"INSERT INTO {odd} (code) VALUES (3)"]:
        link.source.execute(statement)
    link.cluster.query(f"ALTER SUBSCRIPTION {link.name} ENABLE")
    link.assert_tables_match()
    for statement in [
            "UPDATE parcels SET balance = -1 WHERE id = 1",
            "ALTER TABLE events REPLICA IDENTITY FULL; UPDATE events SET at = NULL",
            "DELETE FROM events WHERE parcel_id > 1500",
            "TRUNCATE events;"
            "INSERT INTO events SELECT 1, g, now() FROM generate_series(1, 50000) g"]:
        link.source.execute(statement)
        link.assert_tables_match()
    assert link.cluster.query("UPDATE parcels SET note = 'a' WHERE id = 1 RETURNING note") == [
        (None,)]


def test_key_changes_keep_their_rows(link):
    schema = """CREATE TABLE prices (id numeric PRIMARY KEY, note text);
                CREATE TABLE moved (id bigint PRIMARY KEY, note text);
                CREATE TABLE parents (id int PRIMARY KEY);
                CREATE TABLE children (id int PRIMARY KEY REFERENCES parents ON UPDATE CASCADE)"""
    link.source.execute(schema + "; ALTER TABLE moved ALTER note SET STORAGE EXTERNAL")
    link.cluster.query(schema + "; ALTER TABLE moved ADD extra int")
    link.cluster.query("SELECT create_distributed_table('moved', 'id', colocate_with => 'parcels')")
    link.source.execute("""INSERT INTO moved VALUES (1, repeat('x', 9000));
        INSERT INTO parents VALUES (2), (1); INSERT INTO children VALUES (2), (1)""")
    link.subscribe()
    link.assert_tables_match()
    link.cluster.query("UPDATE moved SET extra = 7")
    link.source.execute("""INSERT INTO prices VALUES (1.0), (2.0);
        UPDATE prices SET id = 1.00 WHERE id = 1;
        DELETE FROM prices WHERE id = 2; INSERT INTO prices VALUES (2.00);
        UPDATE moved SET id = 2; UPDATE parents SET id = id + 1""")
    link.assert_tables_match()
    assert link.cluster.query("SELECT id::text FROM prices ORDER BY 1") == [("1.00",), ("2.00",)]
    assert link.cluster.query("SELECT id, length(note), extra FROM moved") == [(2, 9000, 7)]
    assert link.cluster.query("TABLE children ORDER BY 1") == [(2,), (3,)]
    link.cluster.query("DROP TABLE prices, moved, children, parents")


def test_a_conflict_stops_the_subscription_and_skips_nothing(link):
    link.subscribe()
    link.assert_tables_match()
    link.cluster.query("INSERT INTO parcels VALUES (0, 1, 5)")
    link.source.execute("UPDATE parcels SET balance = 1 WHERE id = 1;"
                        "INSERT INTO parcels VALUES (0, 1, 6)")
    error = wait_until(lambda: link.get_status("last_error"))
    assert error.startswith('23505: table "public"."parcels"') and "(id)=(0)" in error
    assert link.cluster.query_value("SELECT sum(balance) FROM parcels") == 5
    link.cluster.query("DELETE FROM parcels WHERE id = 0")
    link.assert_tables_match()
    assert link.get_status("last_error") is None

    link.source.execute("CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (1)")
    assert "is new in the publication" in wait_until(lambda: link.get_status("last_error"))
    link.cluster.query("CREATE TABLE added (id int PRIMARY KEY)")
    link.cluster.query(
        f"ALTER SUBSCRIPTION {link.name} REFRESH PUBLICATION WITH (copy_data = false)")
    link.assert_tables_match()
    assert link.cluster.query("DELETE FROM added RETURNING id") == [(1,)]
    link.cluster.query("DROP TABLE added")


def test_a_slot_that_has_discarded_changes_stops_the_subscription(link):
    link.subscribe()
    link.assert_tables_match()
    link.cluster.query(f"ALTER SUBSCRIPTION {link.name} DISABLE")
    wait_until(lambda: not link.source.execute(
        "SELECT active FROM pg_replication_slots WHERE slot_name = %s", [link.name]).fetchone()[0])
    link.source.execute("DELETE FROM events")
    link.source.execute("SELECT pg_replication_slot_advance(%s, pg_current_wal_lsn())", [link.name])
    link.cluster.query(f"ALTER SUBSCRIPTION {link.name} ENABLE")
    assert "has discarded the changes" in wait_until(lambda: link.get_status("last_error"))


def test_the_first_copy_leaves_existing_rows_alone(link):
    link.cluster.query("INSERT INTO depots VALUES (77, 'mine')")
    link.subscribe()
    assert '"depots" has rows' in wait_until(lambda: link.get_status("last_error"))
    assert link.cluster.query("TABLE depots") == [(77, "mine")]


def test_row_filters_and_column_lists_apply_to_the_copy_and_the_stream(link):
    link.source.execute("DROP PUBLICATION p;"
                        "CREATE PUBLICATION p FOR TABLE parcels (id, balance) WHERE (id < 3)")
    link.subscribe()
    link.source.execute("INSERT INTO parcels VALUES (0, 1, 1, 'a'), (9999, 1, 1, 'a')")
    wait_until(lambda: link.cluster.query("TABLE parcels ORDER BY id")
               == [(0, None, 1, None), (1, None, 0, None), (2, None, 0, None)])


def test_only_superusers_manage_subscriptions_and_see_passwords(link):
    link.subscribe("WITH (enabled = false)")
    with link.cluster.connect() as connection:
        connection.execute("CREATE ROLE reader; SET ROLE reader")
        assert connection.execute("SELECT subname, subconninfo FROM pg_subscription").fetchall() \
            == [(link.name, None)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(f"ALTER SUBSCRIPTION {link.name} ENABLE")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        link.cluster.connect(user="pg_subscription_worker")
    dump = subprocess.check_output(["pg_dump", "--no-owner", link.cluster.url], text=True)
    statement, = [line for line in dump.splitlines() if line.startswith("CREATE SUBSCRIPTION")]
    assert "pg_kintsugi" not in dump
    link.cluster.query(f"DROP SUBSCRIPTION {link.name}")
    link.cluster.query(statement)
    assert link.get_status("phase") == "disabled"


@pytest.mark.parametrize("text, sqlstate", [
    ("'{url}' PUBLICATION absent", "42704"), ("'{url}_absent' PUBLICATION p", "08006"),
    ("'secret' PUBLICATION p", "42601"), ("'{url}' PUBLICATION p WITH (two_phase)", "0A000")])
def test_a_bad_subscription_is_refused(link, text, sqlstate):
    with pytest.raises(psycopg.Error) as error:
        link.cluster.query(
            f"CREATE SUBSCRIPTION {link.name} CONNECTION {text.format(url=link.url)}")
    assert error.value.sqlstate == sqlstate and "secret" not in str(error.value)
    assert link.cluster.query("TABLE pg_subscription") == []


def run_transfers(url, stop):
    with psycopg.connect(url, autocommit=True) as connection:
        number = 0
        while not stop.wait(0.002):
            number += 1
            first, second = random.sample(range(1, PARCEL_COUNT + 1), 2)
            connection.execute(f"""UPDATE parcels SET balance = balance - 3 WHERE id = {first};
                                   UPDATE parcels SET balance = balance + 3 WHERE id = {second};
                                   INSERT INTO events VALUES ({first}, {number})""")


def test_each_transaction_is_applied_once_and_whole_through_faults(start_cluster, postgres_url):
    cluster = start_cluster(workers=3)
    link = Link(cluster, postgres_url)
    stop = threading.Event()

    def wait_for_transfers(coordinator=0):
        query = "SELECT (SELECT sum(balance) FROM parcels), count(*) FROM events"
        initial_count = cluster.query(query, coordinator=coordinator)[0][1]

        def has_advanced():
            total, count = cluster.query(query, coordinator=coordinator)[0]
            assert total == 0
            return count > initial_count + 50

        wait_until(has_advanced)

    with ThreadPoolExecutor(1) as pool:
        transfers = pool.submit(run_transfers, postgres_url, stop)
        try:
            link.subscribe()
            wait_until(lambda: link.get_status("phase") == "streaming")
            wait_for_transfers()
            link.source.execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots "
                                "WHERE slot_name = %s", [link.name])
            wait_for_transfers()
            cluster.restart("worker-1")
            cluster.wait_for_redundancy()
            wait_for_transfers()
            for fail, recover in [(cluster.pause, cluster.resume),
                                  (cluster.kill, cluster.start_node)]:
                primary = cluster.get_primary_name()
                other = next(name for name in cluster.get_node_names("coordinator")
                             if name != primary)
                fail(primary)
                wait_for_transfers(other)
                recover(primary)
                wait_until(lambda: cluster.query_value(
                    "SELECT bool_and(is_up) FROM kintsugi.nodes", coordinator=other))
                wait_for_transfers(other)
        finally:
            stop.set()
        transfers.result()
    link.assert_tables_match()
    link.drop()


REVERSED_CHAIN = ("INSERT INTO nodes SELECT 'a\"\\', g, nullif(g + 1, {0} + 1), g, "
                  "repeat('x', {1}) FROM generate_series(1, {0}) g")


@pytest.mark.parametrize("initial_statement, statement", [
    pytest.param("INSERT INTO nodes VALUES ('a', 9, NULL, 1)",
                 "DELETE FROM nodes; INSERT INTO nodes VALUES ('a', 1, 2, 1), ('a', 2, NULL, 2)",
                 id="halved_batch"),
    pytest.param("SELECT", REVERSED_CHAIN.format(1500, 4000), id="several_batches"),
    pytest.param(REVERSED_CHAIN.format(2500, 8000), "SELECT", id="several_parts_of_the_copy"),
    pytest.param("INSERT INTO nodes SELECT 'a\"\\', g, nullif(g - 1, 0), g "
                 "FROM generate_series(1, 700) g", "DELETE FROM nodes", id="deletion"),
])
def test_one_statement_may_write_a_tree_in_any_order(link, initial_statement, statement):
    schema = ("CREATE TABLE nodes (tree text, id int, parent_id int, n int UNIQUE, body text, "
              "PRIMARY KEY (tree, id), FOREIGN KEY (tree, parent_id) REFERENCES nodes)")
    link.source.execute(f"{schema}; {initial_statement}")
    link.cluster.query(schema)
    link.subscribe()
    try:
        wait_until(lambda: link.get_status("last_error") or link.get_status("phase") == "streaming")
        link.source.execute(f"{statement}; INSERT INTO nodes VALUES ('last', 0)")
        wait_until(lambda: link.get_status("last_error")
                   or link.cluster.query("SELECT FROM nodes WHERE tree = 'last'"))
        assert link.get_status("last_error") is None
        query = "SELECT * FROM nodes ORDER BY id"
        assert link.cluster.query(query) == link.source.execute(query).fetchall()
    finally:
        link.cluster.query("DROP TABLE nodes")


def test_truncate_may_follow_a_write_with_a_deferrable_key(link):
    schema = "CREATE TABLE notes (depot_id int REFERENCES depots DEFERRABLE)"
    link.source.execute(schema)
    link.cluster.query(schema)
    link.subscribe()
    try:
        link.assert_tables_match()
        link.source.execute("INSERT INTO notes VALUES (1); TRUNCATE notes; SET CONSTRAINTS ALL "
                            "DEFERRED; INSERT INTO notes VALUES (9); INSERT INTO depots VALUES (9)")
        wait_until(lambda: link.get_status("last_error") or link.cluster.query("TABLE notes"))
        assert link.get_status("last_error") is None
        assert link.cluster.query("TABLE notes") == [(9,)]
    finally:
        link.cluster.query("DROP TABLE notes")


def test_two_tables_may_reference_each_other(link):
    schema = """CREATE TABLE teams (id int PRIMARY KEY, leader_id int);
        CREATE TABLE members (id int PRIMARY KEY, team_id int REFERENCES teams);
        ALTER TABLE teams ADD FOREIGN KEY (leader_id) REFERENCES members"""
    link.source.execute(f"{schema}; WITH team AS (INSERT INTO teams VALUES (1, 1)) "
                        "INSERT INTO members VALUES (1, 1)")
    link.cluster.query(schema)
    link.subscribe()
    try:
        wait_until(lambda: link.get_status("last_error") or link.get_status("phase") == "streaming")
        assert link.get_status("last_error") is None
        assert link.cluster.query("SELECT * FROM teams, members") == [(1, 1, 1, 1)]
    finally:
        link.cluster.query("DROP TABLE teams, members")
