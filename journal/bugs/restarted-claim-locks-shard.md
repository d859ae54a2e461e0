# A `SKIP LOCKED` claim returns no row while thousands are free (open)

**Found by** a tester, a model.

**Symptom.** Eight sessions claim rows of a plain table with `WITH next AS (SELECT ... LIMIT 2 FOR UPDATE SKIP LOCKED) UPDATE ... FROM next WHERE ... AND <a condition with clock_timestamp()>`.
63 of 320 claims were empty, and none without the condition. Sessions that take turns get the right rows.

**Cause.** The coordinator evaluates the condition, so the `UPDATE` gets [a lock step of its own](write-locks-unchanged-rows.md), without `SKIP LOCKED`. A trace showed that the leader refuses that step's snapshot after other claims' writes.
After two restarts the step locks the whole shard, and the other claims skip every row. No job is lost or claimed twice in this way, but a consumer may conclude that the queue is empty.

**Attempts.** Both were built and run, and neither was kept. Each figure is one run of 6 s on a busy machine.

| version | 8 consumers | 2 consumers, and 4 sessions that update other rows |
|---|---|---|
| unchanged | 45 of 207 claims were empty | 3 of 66 were empty |
| A restart that precedes every locking step without `SKIP LOCKED` does not count toward the wider lock | 33 of 230 | 3 of 59 |
| A step that follows a `SKIP LOCKED` step keeps its row locks, however often it restarts | 0 of 198, which confirms the cause | Both consumers' first claims failed with `40001` after 30 s. |

The first guessed wrongly that the claim's own step causes the restarts: two thirds came from the write's lock step. The second stops a queue beside any steady writer, which is worse.

**A third attempt, which was undone.** Commit 27ad6960 let the shard evaluate `clock_timestamp()` in the claim of a plain table or of one key, so that no second lock step was needed. The shard's clock is the time at which the coordinator sent the step, plus its lock waits.
Eight consumers of 40,000 rows then completed 1,610 claims in 3 s with none empty, against 25 with 2 empty, in one run each. Beside four writers, 7,707 claims had no double claim or lost update.

A tester of that fix, a model, showed that the clock could be seconds old. After all workers had been killed or paused for 3 s, a claim took a job that had expired 2.1 to 3.5 s earlier, in 4 of 4 runs. A request that was sent again also lost its lock wait.
A fresh time for each dispatch would not help a request that is queued at a paused worker. A write under a false condition is worse than an empty claim, so we reverted it.

**Rejected**, by reasoning. The lock step could compare its outcome with the snapshot's. The claim's own lost races would still lead to the shard's lock, and without that lock a slow claim would starve beside fast ones.

**Test.** `test_concurrent_claims_with_a_coordinator_condition_get_rows` is expected to fail.
