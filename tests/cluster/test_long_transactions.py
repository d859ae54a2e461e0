"""A transaction with many writes on a shard does not stall that shard's reads."""

from accounts import INITIAL_BALANCE, add_to_balance, create_accounts, get_balance


def test_reads_are_answered_after_each_write_of_a_growing_transaction(cluster):
    create_accounts(cluster, account_count=10, shard_count=1)
    with cluster.connect(0) as reader:
        reader.execute("SET statement_timeout = '10s'")
        for write_count in range(62, 68):
            add_to_balance(reader, 1, 1)
            with cluster.connect(1, autocommit=False) as writer:
                for _ in range(write_count):
                    add_to_balance(writer, 2, 1)
                assert get_balance(reader, 2) == INITIAL_BALANCE
                writer.rollback()
