# `DO NOTHING` on a global key ignored a pending removal

**Found by** a tester (a model). While another transaction had deleted the key, the insert dropped its row at once, and afterwards no row had the key.

**Cause.** Only `DO UPDATE` locked the entry that it read.

**Fix.** `DO NOTHING` takes the same `FOR KEY SHARE` lock.

**Cost.** The entry's shard joins the transaction even if the row is skipped, and a removal of the key waits for that transaction. Neither was timed.

**Test.** `test_do_nothing_waits_for_a_pending_removal` in `test_global_index_concurrency.py`.
