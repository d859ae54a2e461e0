"""Online splits of shards."""

import collections
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from psycopg import errors

from accounts import INITIAL_BALANCE, TransferLoad, create_accounts, get_placement_nodes
from background_session import open_sessions
from counter_load import CounterLoad, create_counters
from harness import wait_until
from metadata_loss import lose_metadata
from test_backup import (destroy_placements, dump_tables, query_with_timeout, restore_cluster,
                         start_backup, wait_for_backup)


def get_shard_id(connection, table, key):
    return connection.execute(
        f"SELECT get_shard_id_for_distribution_column('{table}', '{key}')").fetchone()[0]


def split_shard(cluster, table, key):
    with cluster.connect(options="-c statement_timeout=60s") as connection:
        return connection.execute("SELECT kintsugi.split_shard(%s)",
                                  [get_shard_id(connection, table, key)]).fetchone()[0]


def count_shards(cluster, table):
    return cluster.query_value(
        "SELECT count(*) FROM kintsugi.shards JOIN kintsugi.tables USING (colocation_id) "
        "WHERE table_name = %s", [table])


def count_worker_placements(cluster):
    """Includes the children of running splits and the retired parents, which no view lists."""
    return sum(cluster.get_metrics(name)["kintsugi_worker_placements"]
               for name in cluster.get_node_names("worker"))


def create_items(cluster, table, shard_count=1):
    cluster.query(f"CREATE TABLE {table} (id bigint PRIMARY KEY, value bigint); "
                  f"SELECT create_distributed_table('{table}', 'id', "
                  f"shard_count => {shard_count}, colocate_with => 'none')")
    cluster.query(f"INSERT INTO {table} SELECT i, 0 FROM generate_series(1, 1000) i")


def test_split_keeps_rows_indexes_and_constraints(module_cluster):
    cluster = module_cluster
    connection = cluster.connect()
    for sql in [
            "CREATE TABLE tenants (name text PRIMARY KEY, obsolete int, rate float8)",
            "CREATE TABLE events (name text, kind int, body text)",
            "INSERT INTO events SELECT 't' || i % 50, 0, 'copied' FROM generate_series(1, 200) i",
            "SELECT create_distributed_table('tenants', 'name', shard_count => 2)",
            "SELECT create_distributed_table('events', 'name', colocate_with => 'tenants')",
            "INSERT INTO tenants SELECT 't' || i, i, i FROM generate_series(0, 49) i",
            "ALTER TABLE events ADD FOREIGN KEY (name) REFERENCES tenants ON DELETE CASCADE",
            "INSERT INTO events SELECT 't' || i % 50, i, repeat('x', i) "
            "FROM generate_series(1, 3000) i",
            "INSERT INTO events VALUES (NULL, 1, 'no key')",
            "ALTER TABLE tenants DROP COLUMN obsolete, ADD COLUMN plan text DEFAULT 'free'",
            "CREATE UNIQUE INDEX ON events (name, kind) WHERE kind > 0"]:
        connection.execute(sql)
    expected = dump_tables(cluster)

    children = split_shard(cluster, "tenants", "t1")
    assert len(children) == 2 and get_shard_id(connection, "events", "t1") in children
    connection.execute("SELECT alter_distributed_table('events', shard_count => 7, "
                       "cascade_to_colocated => true)")
    assert count_shards(cluster, "tenants") == 7
    shard_id = cluster.query_value("SELECT isolate_tenant_to_new_shard('events', 't7', 'CASCADE')")
    assert [i for i in range(50) if get_shard_id(connection, "events", f"t{i}") == shard_id] == [7]
    assert dump_tables(cluster) == expected
    for name, count in collections.Counter(row[0] for row in expected["events"] if row[0]).items():
        assert connection.execute("SELECT count(*) FROM events WHERE name = %s",
                                  [name]).fetchone() == (count,)

    with pytest.raises(errors.UniqueViolation):
        connection.execute("INSERT INTO events VALUES ('t7', 7, 'duplicate')")
    connection.execute("INSERT INTO events VALUES ('t7', 0, 'new row id')")
    connection.execute("DELETE FROM tenants WHERE name = 't7'")
    assert cluster.query_value("SELECT count(*) FROM events") == len(expected["events"]) - 64
    # A later table of the same initial shard_count still joins the group.
    connection.execute("CREATE TABLE notes (name text); "
                       "SELECT create_distributed_table('notes', 'name', shard_count => 2)")
    assert get_shard_id(connection, "notes", "t7") == shard_id
    cluster.assert_placements_match()


def test_no_statement_fails_or_misses_a_row_during_splits(module_cluster):
    cluster = module_cluster
    create_counters(cluster, shard_count=1, counter_count=20000, padding_bytes=200)
    cluster.query("ALTER TABLE counters ADD COLUMN code bigint")
    cluster.query("UPDATE counters SET code = -id")
    cluster.query("CREATE UNIQUE INDEX ON counters (code)")
    with CounterLoad(cluster), ThreadPoolExecutor() as pool, cluster.connect(1) as connection:
        for shard_count in [3, 12, 40]:
            split = pool.submit(cluster.query, "SELECT alter_distributed_table('counters', "
                                f"shard_count => {shard_count})")
            while not split.done():
                assert len(connection.execute("SELECT * FROM counters").fetchall()) == 20000
                assert connection.execute("UPDATE counters SET padding = 'new' WHERE id IN "
                                          "(1, 2, 3, 4, 5, 6)").rowcount == 6
                assert connection.execute("UPDATE counters SET code = code - 20000 WHERE code = "
                                          "(SELECT code FROM counters WHERE id = 7)").rowcount == 1
                assert connection.execute(
                    "SELECT id FROM counters WHERE code = -8").fetchall() == [(8,)]
                assert connection.execute(
                    "SELECT min(active_placement_count) FROM kintsugi.shards").fetchone() == (2,)
            split.result()
    assert count_shards(cluster, "counters") == 40
    cluster.assert_placements_match()


def test_open_snapshot_and_copy_outlive_a_split(module_cluster):
    cluster = module_cluster
    create_items(cluster, "outliving")
    with cluster.connect(1) as reader, cluster.connect(2) as loader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("SELECT 1 FROM outliving WHERE id = 1")
        with loader.cursor().copy("COPY outliving FROM STDIN") as copy:
            for item_id in range(1001, 50001):
                copy.write_row([item_id, 0])
            cluster.query("UPDATE outliving SET value = 1")
            split_shard(cluster, "outliving", 1)
            cluster.query("UPDATE outliving SET value = value + 1")
        totals = "SELECT count(*), sum(value) FROM outliving"
        assert reader.execute(totals).fetchone() == (1000, 0)
        assert loader.execute(totals).fetchone() == (50000, 2000)
        assert loader.execute("SELECT count(*) FROM outliving WHERE id = ANY(%s)",
                              [list(range(1, 5001))]).fetchone() == (5000,)


def test_split_keeps_generated_columns_and_inverted_indexes(module_cluster):
    cluster = module_cluster
    cluster.query("CREATE TABLE tagged (id int PRIMARY KEY, tags int[], "
                  "twice int GENERATED ALWAYS AS (2 * id) STORED); "
                  "SELECT create_distributed_table('tagged', 'id', shard_count => 1, "
                  "colocate_with => 'none'); CREATE INDEX ON tagged USING gin (tags)")
    cluster.query("INSERT INTO tagged SELECT i, ARRAY[i % 10] FROM generate_series(1, 1000) i")
    split_shard(cluster, "tagged", 1)
    assert cluster.query("SELECT count(*), max(twice) FROM tagged WHERE tags @> ARRAY[0]") == [
        (100, 2000)]


def test_serializable_transaction_cannot_commit_a_read_of_a_split_shard(module_cluster):
    cluster = module_cluster
    create_items(cluster, "source")
    create_items(cluster, "target")
    with cluster.connect(1) as connection:
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        connection.execute("SELECT value FROM source WHERE id = 1")
        connection.execute("UPDATE target SET value = 1 WHERE id = 1")
        split_shard(cluster, "source", 1)
        cluster.query("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT value FROM target WHERE id = 1; "
                      "UPDATE source SET value = 1 WHERE id = 1; COMMIT")
        with pytest.raises(errors.SerializationFailure):
            connection.execute("COMMIT")


@pytest.mark.parametrize("begin, commit", [("", "SELECT"), ("BEGIN;", "COMMIT")])
def test_write_after_side_effects_runs_again_alone_if_it_meets_a_split(module_cluster, begin,
                                                                       commit):
    """It is routed, waits for a row of its first shard, and then finds its second shard split."""
    cluster, table = module_cluster, f"effects_{commit.lower()}"
    create_items(cluster, table, shard_count=2)
    keys_by_shard_id = dict(cluster.query(
        f"SELECT get_shard_id_for_distribution_column('{table}', i), i "
        "FROM generate_series(2001, 2100) i"))
    keys = [key for _, key in sorted(keys_by_shard_id.items())]
    with open_sessions(cluster, 2) as (blocker, writer):
        blocker.execute(f"BEGIN; INSERT INTO {table} VALUES ({keys[0]}, 0)")
        process_id = writer.connection.info.backend_pid
        insert = writer.start_statement(
            f"{begin} INSERT INTO {table} SELECT id, pg_try_advisory_lock(id)::int "
            f"FROM unnest(ARRAY{keys}) id RETURNING id")
        wait_until(lambda: cluster.query_value(f"SELECT pg_blocking_pids({process_id})"),
                   description="the lock wait of the insert")
        split_shard(cluster, table, keys[1])
        blocker.execute("ROLLBACK")
        assert sorted(insert.result(60)) == [(key,) for key in sorted(keys)]
        writer.execute(commit)
        unlock = f"SELECT pg_advisory_unlock({keys[0]})"
        assert [writer.execute(unlock), writer.execute(unlock)] == [[(True,)], [(False,)]]
        writer.execute("SELECT pg_advisory_unlock_all()")
    assert cluster.query(f"SELECT value FROM {table} WHERE id > 2000") == [(1,), (1,)]


@pytest.mark.parametrize("name, statement, outcome", [
    ("updated", "UPDATE {} SET value = 1 WHERE id = 1 AND {}", "UPDATE 1"),
    ("locked", "SELECT id FROM {} WHERE id = 1 AND {} FOR UPDATE", [(1,)])], ids=["write", "lock"])
def test_later_statement_with_side_effects_does_not_fail_beside_a_split(module_cluster, name,
                                                                        statement, outcome):
    """It has taken its snapshot, and waits for an advisory lock before it reaches the shard."""
    cluster, table = module_cluster, f"later_{name}"
    create_items(cluster, table)
    create_items(cluster, f"{table}_first")
    condition = f"(SELECT pg_advisory_xact_lock(8) IS NOT NULL FROM {table}_first WHERE id = 2)"
    with open_sessions(cluster, 3) as (blocker, writer, operator):
        shard_id = get_shard_id(operator.connection, table, 1)
        blocker.execute("BEGIN; SELECT pg_advisory_xact_lock(8)")
        writer.execute(f"BEGIN; UPDATE {table}_first SET value = 1 WHERE id = 1")
        result = writer.start_statement(statement.format(table, condition))
        wait_until(lambda: cluster.query("SELECT 1 FROM pg_locks WHERE NOT granted"),
                   description="the wait for the advisory lock")
        split = operator.start_statement(f"SELECT kintsugi.split_shard({shard_id})")
        wait([split], timeout=2)
        blocker.execute("COMMIT")
        assert result.result(60) == outcome
        assert writer.execute("COMMIT") == "COMMIT"
        split.result(60)
    assert count_shards(cluster, table) == 2


def test_later_join_with_side_effects_does_not_fail_beside_reference_writes(module_cluster):
    cluster = module_cluster
    create_items(cluster, "later_joined")
    create_items(cluster, "later_joined_first")
    cluster.query("CREATE TABLE limits AS SELECT 0 AS value; "
                  "SELECT create_reference_table('limits')")

    def raise_limit():
        with cluster.connect(1) as connection:
            for _ in range(200):
                connection.execute("UPDATE limits SET value = value + 1")

    with ThreadPoolExecutor(1) as pool, open_sessions(cluster, 1) as [writer]:
        reference_writes = pool.submit(raise_limit)
        while not reference_writes.done():
            writer.execute("BEGIN; UPDATE later_joined_first SET value = 1 WHERE id = 1")
            outcome = writer.execute(
                "UPDATE later_joined j SET value = 0 FROM limits l WHERE j.id = 1 AND "
                "l.value >= j.value AND (SELECT pg_advisory_xact_lock(8) IS NOT NULL)")
            writer.execute("ROLLBACK")
            assert outcome in ("UPDATE 1", "40001")
        reference_writes.result()


def test_consecutive_long_transactions_do_not_postpone_a_split(module_cluster):
    """Each commits only once the next has written the shard, or has waited for 2 s."""
    cluster = module_cluster
    create_items(cluster, "overlapped")
    begin = "BEGIN; UPDATE overlapped SET value = value + 1 WHERE id = {}".format
    with open_sessions(cluster, 3) as (operator, *writers):
        shard_id = get_shard_id(operator.connection, "overlapped", 1)
        writers[0].execute(begin(1))
        split = operator.start_statement(f"SELECT kintsugi.split_shard({shard_id})")
        for transaction_count in range(2, 30):
            wait([split], timeout=1.5)
            write = writers[1].start_statement(begin(transaction_count))
            wait([write], timeout=2)
            writers[0].execute("COMMIT")
            write.result(60)
            writers.reverse()
            if count_shards(cluster, "overlapped") == 2:
                break
        shard_count = count_shards(cluster, "overlapped")
        writers[0].execute("COMMIT")
        split.result(60)
    assert shard_count == 2
    assert cluster.query_value("SELECT sum(value) FROM overlapped") == transaction_count


def test_split_waits_for_a_transaction_and_can_be_cancelled(module_cluster):
    cluster = module_cluster
    create_items(cluster, "waiting")
    with cluster.connect(1) as writer, cluster.connect() as operator, ThreadPoolExecutor() as pool:
        sql = f"SELECT kintsugi.split_shard({get_shard_id(writer, 'waiting', 1)})"
        writer.execute("BEGIN; UPDATE waiting SET value = 1 WHERE id = 1")
        operator.execute("SET statement_timeout = 500")
        with pytest.raises(errors.QueryCanceled):
            operator.execute(sql)
        assert count_shards(cluster, "waiting") == 1
        split = pool.submit(cluster.query, sql)
        writer.execute("UPDATE waiting SET value = 1 WHERE id = 2; COMMIT")
        cluster.query("ALTER TABLE waiting ADD COLUMN mark int DEFAULT 3")
        split.result(timeout=60)
    assert cluster.query("SELECT sum(value), sum(mark) FROM waiting") == [(2, 3000)]


@pytest.mark.parametrize("sql, error, message", [
    ("SELECT kintsugi.split_shard(1)", errors.FeatureNotSupported, "plain tables"),
    ("SELECT kintsugi.split_shard(999999)", errors.UndefinedObject, "does not exist"),
    ("SELECT alter_distributed_table('lone', shard_count => 1)",
     errors.FeatureNotSupported, "lowered"),
    ("SELECT alter_distributed_table('lone', shard_count => 256001)",
     errors.InvalidParameterValue, "shard_count"),
    ("SELECT alter_distributed_table('lone', distribution_column => 'value')",
     errors.FeatureNotSupported, "distribution_column"),
    ("SELECT alter_distributed_table('paired', shard_count => 4)",
     errors.FeatureNotSupported, "cascade_to_colocated"),
    ("SELECT isolate_tenant_to_new_shard('paired', 1)", errors.FeatureNotSupported, "CASCADE"),
    ("SELECT isolate_tenant_to_new_shard('lone', 'x')", errors.InvalidTextRepresentation, "x"),
    ("SELECT kintsugi.split_shard(isolate_tenant_to_new_shard('lone', 1))",
     errors.FeatureNotSupported, "single distribution key"),
    ("BEGIN; DELETE FROM lone; SELECT isolate_tenant_to_new_shard('lone', 2)",
     errors.ActiveSqlTransaction, "has written")])
def test_unsupported_split_is_refused(module_cluster, sql, error, message):
    if not module_cluster.query_value("SELECT to_regclass('lone')"):
        create_items(module_cluster, "lone", shard_count=2)
        create_items(module_cluster, "paired")
        module_cluster.query("CREATE TABLE partner (id bigint); SELECT create_distributed_table("
                             "'partner', 'id', colocate_with => 'paired')")
    with module_cluster.connect() as connection, pytest.raises(error, match=message):
        connection.execute(sql)


def test_transfers_survive_splits_and_crashes_and_parents_are_erased(start_cluster):
    cluster = start_cluster(workers=3)
    create_accounts(cluster, account_count=20000, shard_count=2)
    with TransferLoad(cluster, 20000, client_count=4) as load, ThreadPoolExecutor() as pool:
        load.wait_for_commits(20)
        leader_name = get_placement_nodes(cluster, 1)[0]
        split = pool.submit(cluster.query, "SELECT alter_distributed_table('accounts', "
                            "shard_count => 24, cascade_to_colocated => true)")
        load.wait_for_commits(2)
        cluster.kill(leader_name)
        cluster.start_node(leader_name)
        split.result(timeout=120)
        load.wait_for_commits(20)
    cluster.wait_for_redundancy()
    wait_until(lambda: count_worker_placements(cluster) == 2 * (24 + 1))
    cluster.stop()
    cluster.start()
    assert count_shards(cluster, "accounts") == 24
    load.assert_consistent()


def test_backup_restores_to_times_before_during_and_after_a_split(start_cluster, tmp_path):
    source = start_cluster(workers=3)
    create_accounts(source, account_count=1000, shard_count=1)
    start_backup(source, tmp_path)
    states = []

    def record_state():
        source.query("UPDATE accounts SET balance = balance + 1 WHERE id = 2")
        states.append((source.query_value("SELECT now()"), count_shards(source, "accounts"),
                       dump_tables(source)))

    record_state()
    with source.connect(1) as writer, ThreadPoolExecutor() as pool:
        writer.execute("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1")
        split = pool.submit(split_shard, source, "accounts", 1)
        wait_until(lambda: count_worker_placements(source) == 2 * (1 + 1 + 2))
        record_state()
        writer.execute("COMMIT")
        split.result(timeout=60)
    record_state()
    source.query("DELETE FROM accounts")
    wait_for_backup(source)
    source.stop()

    assert [shard_count for _, shard_count, _ in states] == [1, 1, 2]
    for target_time, shard_count, expected in states:
        target = start_cluster(coordinators=1, workers=2, racks=2)
        restore_cluster(target, tmp_path, target_time)
        assert (count_shards(target, "accounts"), dump_tables(target)) == (shard_count, expected)
        target.wait_for_redundancy()
    split_shard(target, "accounts", 3)
    assert target.query("SELECT balance FROM accounts WHERE id = 3") == [(INITIAL_BALANCE,)]
    assert dump_tables(target) == expected


def test_children_that_are_lost_just_after_a_split_are_restored_with_the_archived_rows(
        start_cluster, tmp_path):
    cluster = start_cluster(workers=4, racks=4)
    create_items(cluster, "items")
    start_backup(cluster, tmp_path)
    expected = cluster.query("TABLE items ORDER BY id")
    child_ids = split_shard(cluster, "items", 1)
    cluster.start_node(*destroy_placements(cluster, child_ids[0]))
    wait_until(lambda: cluster.query_value(
        "SELECT count(*) FROM kintsugi.shards WHERE shard_id = ANY (%s) "
        "AND unavailable_reason LIKE '%%empty disk%%'", [child_ids]) == 2)
    for child_id in child_ids:
        query_with_timeout(cluster, "SELECT kintsugi.restore_shard(%s, confirm => true)",
                           [child_id])
    assert cluster.query("TABLE items ORDER BY id") == expected


def test_lost_split_stops_its_parent_until_the_loss_is_accepted(start_cluster):
    cluster = start_cluster(workers=2, racks=2)
    create_items(cluster, "items")
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('items', 1)")
    lose_metadata(cluster, f"SELECT kintsugi.split_shard({shard_id})", "UPDATE items SET value = 1")
    with cluster.connect(options="-c statement_timeout=3s") as connection:
        with pytest.raises(errors.OperationalError):
            connection.execute("SELECT sum(value) FROM items")
    assert "waits for other workers" in cluster.query_value(
        "SELECT unavailable_reason FROM kintsugi.shards WHERE shard_id = %s", [shard_id])
    cluster.query("SELECT kintsugi.accept_data_loss(%s, 'worker-1', confirm => true)", [shard_id])
    assert cluster.query("SELECT count(*), sum(value) FROM items") == [(1000, 0)]
