"""A migration's commit whose coordinator is dead, and whose shard is unavailable, blocks only what
depends on its outcome."""

import pytest

from accounts import create_accounts, get_placement_nodes
from background_session import open_sessions
from harness import wait_until

MIGRATION = ("BEGIN; UPDATE accounts SET balance = 1 WHERE id = {}; "
             "ALTER TABLE accounts ADD note text; CREATE TABLE migrated (id int); "
             "GRANT SELECT ON accounts TO reader")


@pytest.mark.parametrize("probe, is_committed", [("schema.commit_announced", False),
                                                 ("schema.commit_decided", True)])
def test_unrelated_schema_changes_and_snapshots_proceed(start_cluster, probe, is_committed):
    cluster = start_cluster(workers=4, racks=2, balance_leaders=False)
    create_accounts(cluster, account_count=40, shard_count=8)
    cluster.query("CREATE TABLE notes (id int); CREATE TABLE obsolete (id int); CREATE ROLE reader")
    cluster.query("INSERT INTO notes VALUES (1)")
    plain_names = cluster.query_value(
        "SELECT array_agg(node_name) FROM kintsugi.placements WHERE shard_id = 1")
    account_id = next(key for key in range(1, 41)
                      if set(get_placement_nodes(cluster, key)).isdisjoint(plain_names))
    deciding_names = get_placement_nodes(cluster, account_id)
    primary = cluster.get_primary_name()
    victim = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    cluster.kill(victim)
    cluster.start_node(victim, fault=f"kill:{probe}")
    with open_sessions(cluster, 1, victim) as [migration], \
            open_sessions(cluster, 2, primary) as (session, dependent):
        migration.execute(MIGRATION.format(account_id))
        assert migration.execute("COMMIT") is None
        cluster.kill(*deciding_names)
        wait_until(lambda: session.execute("SELECT count(*) FROM kintsugi.nodes WHERE NOT is_up")
                   == [(3,)], description="the failures' detection")
        assert session.execute("CREATE TABLE unrelated (id int); "
                               "ALTER TABLE notes ADD size int DEFAULT 2; "
                               "DROP TABLE obsolete") == "DROP TABLE"
        assert session.execute("CREATE ROLE auditor") == "CREATE ROLE"
        assert session.execute("INSERT INTO unrelated VALUES (3)") == "INSERT 0 1"
        assert session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE notes") == [(1, 2)]
        dependent.execute("SET lock_timeout = 200")
        for sql in ["CREATE TABLE migrated (id int)", "DROP ROLE reader"]:
            assert dependent.execute(sql) == "55P03", sql

        cluster.start_node(*deciding_names)
        dependent.execute("RESET lock_timeout")
        assert dependent.execute("SELECT count(*) FROM accounts WHERE balance = 1", 60) == [
            (int(is_committed),)]
        assert session.execute("SAVEPOINT s; TABLE migrated") == (
            "40001" if is_committed else "42P01")
        assert session.execute("ROLLBACK TO s; TABLE accounts") == "40001"
        assert dependent.execute("TABLE migrated") == ([] if is_committed else "42P01")
        assert dependent.execute("SELECT * FROM notes, unrelated") == [(1, 2, 3)]
        assert dependent.execute("TABLE obsolete") == "42P01"
        assert dependent.execute("DROP ROLE auditor") == "DROP ROLE"
