# H3: a deadlock through a multi-shard statement was not detected

**Found by** two models, which tested concurrent transactions and audited a cluster's history independently.

**Symptom.** T held key c. A statement outside a block updated a, b and c on three shards, and waited. T then updated b.
Both waited 30 s, until the statement got `55P03`. With `COPY` the wait did not end.

**Cause.** Such a statement prepares its shards with the write itself. After a conflict it gave back only the shards behind
the conflict, so it waited for c while it was prepared on b. Deadlock probes skip prepared holders, on the assumption that
they wait for nothing.

**Fix.** `FanOut::ReleaseLocksAfterConflict` makes the assumption true: it gives back every shard that the attempt may have
prepared. Sending probes through prepared holders would have left [reads blocked](reads-wait-behind-waiting-statement.md).
Multi-row inserts, upserts and `COPY` share this code.

**Cost.** One abort and one repeated write for each prepared shard before the conflict.

**Test.** `test_a_deadlock_with_a_statement_that_prepares_its_shards_is_detected` in
`tests/cluster/test_prepared_transactions.py` timed out with 0.4.0.
