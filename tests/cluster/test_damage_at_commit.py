"""A participant meets a damaged page when it applies a decided transaction."""

import signal
from pathlib import Path

from background_session import open_sessions
from harness import wait_until

PAGE_SIZE = 4096
ROW_COUNT = 8000
MARKER = "account-under-transfer"


def list_workers(cluster, shard_id):
    """Returns the leader's name last."""
    return [name for name, in cluster.query(
        "SELECT node_name FROM kintsugi.placements WHERE shard_id = %s AND state = 'active' "
        "ORDER BY is_leader", [shard_id])]


def create_savings(cluster):
    """Returns the id of the table's one shard, which shares no worker with the plain tables."""
    for index in range(100):
        table = f"savings_{index}"
        cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, balance int, note text);"
                      f"SELECT create_distributed_table('{table}', 'id', shard_count => 1, "
                      "colocate_with => 'none')")
        shard_id = cluster.query_value(f"SELECT get_shard_id_for_distribution_column('{table}', 1)")
        if set(list_workers(cluster, shard_id)).isdisjoint(list_workers(cluster, 1)):
            cluster.query(f"ALTER TABLE {table} RENAME TO savings")
            return shard_id
    raise AssertionError("every new shard shares a worker with shard 1")


def damage_marked_pages(path):
    with open(path, "r+b") as file:
        content = file.read()
        for offset in range(0, len(content), PAGE_SIZE):
            if MARKER.encode() in content[offset:offset + PAGE_SIZE]:
                file.seek(offset + PAGE_SIZE // 2)
                file.write(bytes([content[offset + PAGE_SIZE // 2] ^ 1]))


def test_older_snapshot_sees_none_of_the_transaction(start_cluster):
    cluster = start_cluster(balance_leaders=False, cache_size_bytes=1 << 20,
                            failure_timeout_ms=60000, scrub_bytes_per_second=0)
    cluster.wait_for_redundancy()
    cluster.query("CREATE TABLE checking (balance int); INSERT INTO checking VALUES (100)")
    shard_id = create_savings(cluster)
    cluster.query(f"INSERT INTO savings SELECT n, 100, CASE n WHEN 4000 THEN '{MARKER}' "
                  f"ELSE repeat('x', 900) END FROM generate_series(1, {ROW_COUNT}) n")
    leader = cluster.get_node(list_workers(cluster, shard_id)[-1])
    path = Path(leader["data_directory"], "shards", f"{shard_id}.db")
    wait_until(lambda: path.exists() and path.stat().st_size > ROW_COUNT * 900)
    deciding_follower_name = list_workers(cluster, 1)[0]
    balances_sql = "SELECT (TABLE checking), (SELECT balance FROM savings WHERE id = 4000)"

    with open_sessions(cluster, 2) as [reader, writer]:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert reader.execute(balances_sql) == [(100, 100)]
        # The participant with the smaller writes decides.
        writer.execute("BEGIN; UPDATE checking SET balance = balance - 30; UPDATE savings "
                       f"SET balance = balance + 30 WHERE id = 4000 AND note <> '{'y' * 3000}'")
        cluster.send_signal(signal.SIGSTOP, deciding_follower_name)
        commit = writer.start_statement("COMMIT")
        for first_id in (1, 6000) * 10:  # These rows take the cache.
            cluster.query("UPDATE savings SET balance = balance + 1 WHERE id = ANY(%s)",
                          [list(range(first_id, first_id + 2000, 4))])
        damage_marked_pages(path)
        cluster.resume(deciding_follower_name)
        assert commit.result(60) == "COMMIT"
        assert reader.execute(balances_sql, timeout=60) in ([(100, 100)], "40001")
    assert cluster.query(balances_sql) == [(70, 130)]
    wait_until(cluster.list_placement_faults)
