# An advisory lock was released while its holder's commit was in flight

**Found by** a model that checked clients' histories independently.

**Symptom.** A's `COMMIT` queued behind a long write on its shard, and `statement_timeout`, a cancel request or a disconnect
ended it with `08007`. B got A's advisory lock, read the old counter, and overwrote A's increment, which committed meanwhile.

**Cause.** The end of a transaction or session released its advisory locks, whether or not its outcome was final.

**Fix.** `AdvisoryLockGuard` shares the session's locks during each commit. Without a definite outcome, it hands them to a
background task. That sends `RESOLVE` to the deciding shard, which runs it after the commit and aborts what is still open.
Writes outside a block are covered too. After a schema transaction, the task waits until decided operations are published;
that part has no test.

**Cost.** Such a lock stays for as long as the shard is unavailable.

**Test.** `test_an_advisory_lock_outlasts_a_commit_of_unknown_outcome` in `tests/cluster/test_lock_progress.py` fails with 0.4.0.
