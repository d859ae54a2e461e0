# D2: `COMMIT` released row locks before it published a reference write

**Found by** two models, which tested concurrent transactions and audited a cluster's history independently.

**Symptom.** Three sessions repeated `BEGIN; SELECT ... FOR UPDATE` of a distributed row, read a reference row, wrote
that value plus one, and committed. Half of the acknowledged increments were lost, with no fault.

**Cause.** `SchemaTransaction::CommitsShards` chose the joint commit only if the transaction had *written* shards. One that
had only locked rows committed its shard transaction first, which released the locks, and then published its reference
rows. Schema changes and `TRUNCATE` after `FOR UPDATE` took the same path.

**First fix.** Any participant made the commit a joint one, whose table locks keep the next holder of the row lock waiting. That
was safe, but a model that tested the fix found two regressions:

- Transactions that locked different rows deadlocked. One held the reference table and waited to drain the locked table, which
  another held while it waited for the reference table. Three clients made 2 commits in 5 s, against 666 on 0.4.0.
- Each commit changed the catalog, so waiting statements recompiled until they failed with `40001`.

Our own workloads missed both, because all their sessions locked one key.

**Fix.** A transaction that only locks shard rows and writes reference rows checks its row locks, publishes, and then releases them.
A failure could still take a row lock between the check and the publication. So an exclusive lock that waits for nobody
(`LockPurpose::kBarrier`) holds new statements on the written reference tables meanwhile.

Schema changes and removals of keys still commit jointly, because their fences would wait for the transaction's own locks. Two such
transactions can still deadlock as above, and one gets `40P01`.

**Cost.** A few more metadata commits, during which readers of the reference table wait. If a locked shard fails just then, they wait
until it has a leader again or the check times out.

**Test.** `test_a_row_lock_lasts_until_the_reference_write_is_published` in `tests/cluster/test_row_locks.py` counted 12
of 24 increments with 0.4.0. The simulator's scenario `contend_for_row_lock` catches the removal of the rule
`row_locks_outlast_publication`. At first it did not, because the rule covered only one of the two changed places. Three more tests in that
file cover the two regressions and a row lock that is lost during the commit.
