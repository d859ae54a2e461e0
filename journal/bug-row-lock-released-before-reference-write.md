# D2: `COMMIT` released row locks before it published a reference write

**Found by** two models, which tested concurrent transactions and audited a cluster's history independently.

**Symptom.** Three sessions repeated `BEGIN; SELECT ... FOR UPDATE` of a distributed row, read a reference row, wrote
that value plus one, and committed. Half of the acknowledged increments were lost, with no fault.

**Cause.** `SchemaTransaction::CommitsShards` chose the joint commit only if the transaction had *written* shards. One that
had only locked rows committed its shard transaction first, which released the locks, and then published its reference
rows. Schema changes and `TRUNCATE` after `FOR UPDATE` took the same path.

**Fix.** Any participant makes the commit a joint one. Its table locks then keep the next holder of the row lock waiting
until the publication. Publishing first and releasing the row locks afterwards was rejected: the fence of a cascade would
wait for the transaction's own locks, and a lock that a failover had taken would go unnoticed.

**Cost.** Such a transaction costs as much as a schema change, and its `COMMIT` waits for the other transactions on the
locked table. The finder's script made 64 commits on an overloaded machine, where it had reported 2,220.

**Test.** `test_a_row_lock_lasts_until_the_reference_write_is_published` in `tests/cluster/test_row_locks.py` counted 12
of 24 increments with 0.4.0. The simulator's scenario `contend_for_row_lock` catches the removal of the rule
`row_locks_outlast_publication`. At first it did not, because the rule covered only one of the two changed places.
