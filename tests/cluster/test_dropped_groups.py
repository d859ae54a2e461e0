"""The shards of dropped tables stay until no transaction and no backup needs them."""

import time
from pathlib import Path

from accounts import create_accounts, find_accounts_on_distinct_shards, get_placement_nodes
from background_session import open_sessions
from harness import wait_until

ROW_COUNT = 6000
CREATE_STAGING = ("CREATE TABLE staging (id int, body text); SELECT create_distributed_table("
                  "'staging', 'id', shard_count => 1, colocate_with => 'none')")


def create_staging(cluster):
    """Returns the table's only shard, and the workers that hold it."""
    cluster.query(CREATE_STAGING)
    shard_id = cluster.query_value("SELECT get_shard_id_for_distribution_column('staging', 1)")
    return shard_id, [name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s", [shard_id])]


def count_shards(cluster, shard_id, coordinator=0):
    return cluster.query_value("SELECT count(*) FROM kintsugi.shards WHERE shard_id = %s",
                               [shard_id], coordinator)


def test_a_dropped_shard_keeps_its_commit_decision(start_cluster):
    cluster = start_cluster(balance_leaders=False)
    create_accounts(cluster, account_count=100, shard_count=12)
    _, deciding_names = create_staging(cluster)
    account_id = next(key for key in find_accounts_on_distinct_shards(cluster, 12)
                      if set(get_placement_nodes(cluster, key)).isdisjoint(deciding_names))
    participant_names = get_placement_nodes(cluster, account_id)
    primary = cluster.get_primary_name()
    victim = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    cluster.kill(victim)
    cluster.start_node(victim, fault="kill:coordinator.two_phase_commit_decided")
    with open_sessions(cluster, 1, victim) as [writer]:
        # The shard with the shorter statement decides.
        writer.execute("BEGIN; INSERT INTO staging VALUES (1); UPDATE accounts SET balance = 0 "
                       f"WHERE id = {account_id} AND balance::text <> '{'x' * 1000}'")
        assert writer.execute("COMMIT") is None
    cluster.kill(*participant_names)
    cluster.query("DROP TABLE staging", coordinator=primary)
    cluster.start_node(*participant_names)
    assert cluster.query(f"SELECT balance FROM accounts WHERE id = {account_id} FOR UPDATE",
                         coordinator=primary) == [(0,)]


def test_a_dropped_shard_that_has_lost_both_workers_is_erased(start_cluster):
    cluster = start_cluster(workers=4, racks=4, balance_leaders=False)
    [(plain_names,)] = cluster.query(
        "SELECT array_agg(node_name) FROM kintsugi.placements WHERE shard_id = 1")
    for _ in range(20):
        shard_id, names = create_staging(cluster)
        if set(names) != set(plain_names):
            break
        cluster.query("DROP TABLE staging")
    cluster.kill(names[0])
    cluster.kill(names[1])
    cluster.query("DROP TABLE staging")
    wait_until(lambda: cluster.query_value("SELECT count(*) FROM kintsugi.nodes WHERE NOT is_up")
               == 2 and count_shards(cluster, shard_id) == 0, description="the shard's removal")


def test_an_unavailable_dropped_shard_outlasts_a_transaction_that_it_may_decide(start_cluster):
    cluster = start_cluster(workers=4, racks=2, balance_leaders=False)
    cluster.query("CREATE TABLE notes (id int); INSERT INTO notes VALUES (1)")
    plain_names = cluster.query_value(
        "SELECT array_agg(node_name) FROM kintsugi.placements WHERE shard_id = 1")
    for _ in range(20):
        shard_id, names = create_staging(cluster)
        if set(names).isdisjoint(plain_names):
            break
        cluster.query("DROP TABLE staging")
    primary = cluster.get_primary_name()
    paused = next(name for name in cluster.get_node_names("coordinator") if name != primary)
    with open_sessions(cluster, 1, paused) as [writer]:
        writer.execute("BEGIN; INSERT INTO staging VALUES (1); INSERT INTO notes VALUES (2)")
        cluster.pause(paused)
        cluster.kill(*names)
        cluster.query("DROP TABLE staging", coordinator=primary)
        wait_until(lambda: cluster.query_value(
            "SELECT count(*) FROM kintsugi.nodes WHERE NOT is_up", coordinator=primary) >= 3)
        # The paused coordinator might be about to prepare `notes`.
        time.sleep(3)
        assert count_shards(cluster, shard_id, primary) == 1
        cluster.kill(paused)
    wait_until(lambda: count_shards(cluster, shard_id, primary) == 0, description="the removal")


def test_the_time_before_drop_table_can_be_restored(start_cluster, tmp_path):
    source = start_cluster(coordinators=1, workers=2, racks=2)
    shard_id, names = create_staging(source)
    directory = tmp_path / "backup"
    directory.mkdir()
    source.query("SELECT kintsugi.start_backup(%s)", [str(directory)])
    source.query("SELECT kintsugi.wait_for_backup()")
    # The archive falls behind by more than the last increment of an erased shard, which is 32 MiB.
    directory.rename(tmp_path / "absent")
    with source.connect() as connection:
        with connection.cursor().copy("COPY staging FROM STDIN") as copy:
            for key in range(ROW_COUNT):
                copy.write_row([key, "x" * 10_000])
        target_time = connection.execute("SELECT now()").fetchone()[0]
        connection.execute("DROP TABLE staging")
    (tmp_path / "absent").rename(directory)
    for name in names:
        path = Path(source.get_node(name)["data_directory"]) / "shards" / f"{shard_id}.db"
        wait_until(lambda: not path.exists(), description="the file's removal")
    wait_until(lambda: source.query_value("SELECT error IS NULL FROM kintsugi.get_backup_status()"),
               description="the backup's recovery")
    source.query("SELECT kintsugi.wait_for_backup()")
    source.stop()

    target = start_cluster(coordinators=1, workers=2, racks=2)
    target.query("SELECT kintsugi.restore_cluster(%s, %s)", [str(directory), target_time])
    assert target.query_value("SELECT count(*) FROM staging") == ROW_COUNT
