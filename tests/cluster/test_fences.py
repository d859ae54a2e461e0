"""A reference delete waits for the transactions that are open, and delays no later one."""

import time
from concurrent.futures import ThreadPoolExecutor

from accounts import add_to_balance, create_accounts


def test_a_waiting_reference_delete_lets_later_transactions_pass(cluster):
    create_accounts(cluster, account_count=10, shard_count=1)
    cluster.query("CREATE TABLE depots (depot_id integer PRIMARY KEY)")
    cluster.query("SELECT create_reference_table('depots')")
    cluster.query("INSERT INTO depots VALUES (1), (2)")
    cluster.query("ALTER TABLE accounts ADD COLUMN depot_id integer")
    cluster.query("ALTER TABLE accounts ADD FOREIGN KEY (depot_id) REFERENCES depots")
    with ThreadPoolExecutor(1) as pool, cluster.connect(0, autocommit=False) as earlier, \
            cluster.connect(1, autocommit=False) as later:
        add_to_balance(earlier, 1, 1)
        earlier.execute("UPDATE accounts SET depot_id = 2 WHERE id = 1")
        earlier.execute("UPDATE accounts SET depot_id = 1 WHERE id = 1")
        deletion = pool.submit(cluster.query, "DELETE FROM depots WHERE depot_id = 2")
        time.sleep(0.5)
        add_to_balance(later, 2, 1)
        assert not deletion.done()
        earlier.commit()
        deletion.result(timeout=30)
        # Had the delete waited for this transaction, it would have been aborted as idle.
        later.commit()
    assert cluster.query("SELECT depot_id FROM depots") == [(1,)]
    assert cluster.query_value("SELECT sum(balance) FROM accounts WHERE id <= 2") == 2002
