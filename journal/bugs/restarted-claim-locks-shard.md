# A `SKIP LOCKED` claim returns no row while thousands are free (open)

**Found by** a tester, a model.

**Symptom.** Eight sessions claim rows of a plain table with `WITH next AS (SELECT ... LIMIT 2 FOR UPDATE SKIP LOCKED) UPDATE ... FROM next WHERE ... AND <a condition with clock_timestamp()>`.
63 of 320 claims were empty, and none without the condition. Sessions that take turns get the right rows.

**Likely cause, by reading.** The coordinator evaluates the condition, so the `UPDATE` gets [a lock step of its own](write-locks-unchanged-rows.md), without `SKIP LOCKED`. After two restarts that step locks the whole shard, and the other claims skip every row.

**Test.** `test_concurrent_claims_with_a_coordinator_condition_get_rows` is expected to fail.
