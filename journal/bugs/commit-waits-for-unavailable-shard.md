# H62: a COMMIT and a reference delete waited 30 s for an unavailable shard

**Found by** a model that tested the core's promises independently.

**Symptom.** Both waited for `request_timeout_ms` instead of 5 s, and the delete held its table's other writers meanwhile.

**Cause.** Only a call with a cancellation [fails fast](../failing-fast.md). `COMMIT_PREPARED` had none, and reference writes shared the calls of schema changes, which wait on purpose.

**Fix.** `COMMIT_PREPARED`, and the requests of a transaction that has only reference writes, follow the rules of statements. The deciding shard still delivers the decision later.
A transaction that also changes the schema or writes shards at first kept the long timeout for its key removals. Those now fail fast too, as do its requests inside the transaction and a cascade's decision record.

**Cost.** A commit whose participant is unavailable for 5 to 30 s now gets `08007` instead of a late success.

**Tests.** `test_a_reference_delete_fails_on_an_unavailable_shard` and `test_a_commit_does_not_wait_for_an_unavailable_participant`, and `UnavailableShardTest` in `simulator_test`.
The former replaces an expected failure that stopped both of two workers. No statement fails fast then, so it could not have passed.
