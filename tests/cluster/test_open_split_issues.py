"""Open bugs of transactions beside a split."""

import time
from concurrent.futures import wait

from background_session import open_sessions
from open_bugs import expect_fixed, mark_open_bug
from test_splits import count_shards, create_items, get_shard_id


@mark_open_bug("transactions-beside-splits")
def test_consecutive_long_transactions_do_not_postpone_a_split(module_cluster):
    cluster = module_cluster
    create_items(cluster, "busy")
    begin = "BEGIN; UPDATE busy SET value = value + 1 WHERE id = {}".format
    with open_sessions(cluster, 3) as (operator, *writers):
        shard_id = get_shard_id(operator.connection, "busy", 1)
        writers[0].execute(begin(1))
        split = operator.start_statement(f"SELECT kintsugi.split_shard({shard_id})")
        for index in range(3):
            time.sleep(1.5)
            write = writers[1].start_statement(begin(index + 2))
            wait([write], timeout=2)
            writers[0].execute("COMMIT")
            write.result(60)
            writers.reverse()
        shard_count = count_shards(cluster, "busy")
        writers[0].execute("COMMIT")
        split.exception(60)
    expect_fixed(shard_count == 2, "the split has not completed after 3 transactions")
