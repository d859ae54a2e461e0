# Single statements that claim a row on all shards sometimes deadlock (open)

**Found by** `test_concurrent_statements_that_lock_every_shard_do_not_deadlock`, in a run of all tests.

**How it shows.** Eight sessions repeat `UPDATE accounts ... WHERE id = (SELECT id FROM accounts WHERE balance > 0 LIMIT 1 FOR UPDATE)`, each as its transaction's only statement. One gets `40P01`, although single statements should not deadlock with each other.
With 128 shards and two cores, the test failed in 3 of 64 runs of 67fa20fd, and in 12 of 160 runs of four later builds. With 8 shards it failed in 1 of 80.

**Cause.** Not found. A guess: a statement that has restarted twice locks every shard, while it keeps a row lock of an earlier attempt. No fix was tried.

**Test.** That test may fail, but only with `40P01`.
