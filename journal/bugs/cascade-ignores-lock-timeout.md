# H12: a reference cascade ignored `lock_timeout`, and deadlocked with single statements

**Found by** a model that tested concurrent transactions independently.

**Symptom.** A cascading `DELETE` with a `lock_timeout` of 2 s waited 40 s for an unrelated transaction, and held the other
shards meanwhile. Beside 8-row inserts, up to a third of such deletes got `40P01`.

**Cause.** The cascade's writes carried no lock timeout, and locked their shards in parallel and in no order.

**Fix.** It first locks its shards with `FanOut::Lock`, as a statement does: in shard order after a conflict, and within
`lock_timeout` or `request_timeout_ms`. The writes of a cascade inside a mixed transaction get the same timeout. The wait for
open transactions that precedes the cascade is still limited only by `lock_timeout`.

**Cost.** One more round trip for each cascade.

**Tests.** `test_a_cascade_obeys_lock_timeout` and `test_a_cascade_does_not_deadlock_with_a_single_statement` in
`tests/cluster/test_lock_progress.py` fail with 0.4.0.
