# H1: A migration with a backfill, SET NOT NULL and CREATE INDEX never commits

**Found by** a model that tested schema changes independently.

**How it showed.** `COMMIT` did not return, `kintsugi.index_builds` stayed at 0 rows, and the table was locked
meanwhile.

**Cause.** An index build took no slice while a long transaction was resident on the shard's connection. Validation had
made the migration's own transaction resident, and that waited for the build.

**Fix.** The build evicts a resident transaction that has run no statement on the shard for 200 ms. That also ends the
wait for another session's idle transaction.

**Cost.** A long transaction that pauses beside an index build repeats its writes at its next statement, as it does
beside any write.

**Test.** `test_a_backfill_commits_with_a_new_constraint_and_a_new_index` in `tests/cluster/test_large_migrations.py`.

**A regression of the first version.** A model that tested the fix found that a returning transaction still counted as idle
after it had repeated its writes, so each slice evicted it again until the build ended. The 200 ms now also start when a slice
first finds it resident. The test is `test_an_evicted_transaction_continues_before_an_index_build_ends`.
It bounds a duration, relative to the transaction's first write, because the repetitions are not counted anywhere.
