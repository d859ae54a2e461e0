# A `SKIP LOCKED` claim returns no row while thousands are free (partly open)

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

**Fix, for `clock_timestamp()`.** A shard already has a clock for checks and upserts: the time at which the coordinator sent the step, plus the step's lock waits. A claim's conditions now use it, so the claim is one write, without a snapshot or a lock step.
No rule for locks or restarts has changed. The plan is that of a condition with `random()`. Unlike a [parameter](write-locks-unchanged-rows.md), this clock is current after a wait for a row.
A plan of one step sends the statement's start instead, which is old in a procedure. So the coordinator also reads the clock once, and the later time counts.

It applies to an `UPDATE` or `DELETE` of a plain table or of one distribution key. A first version covered all tables, but a write without keys then locked whole shards, as any volatile condition makes it do.

**Cost.** All rows of such a claim are tested against one time, which lacks the request's time in transit and in the shard's queue. The locking query's own conditions already had one time.

Eight closed-loop consumers of a plain table with 40,000 rows completed 25 claims in 3 s before, of which 2 were empty, and 1,610 after, with none empty. Each is one run on a busy machine. The former plan also sent the whole table to the coordinator.

**Tests.** `test_concurrent_claims_with_a_clock_condition_get_rows` fails without the fix. `test_claim_condition_sees_the_clock_after_earlier_statements_and_waits` guards the clock.
Beside four sessions that updated the next and other rows, 7,707 claims in six forms had no empty claim, double claim or lost update.

## Still open

Other conditions that need the coordinator, such as a catalog function of the row, keep the lock step. `test_concurrent_claims_with_a_coordinator_condition_get_rows` is expected to fail.

The lock step could compare its outcome with the snapshot's, so that other rows' changes do not restart it. That was rejected by reasoning: the claim's own lost races would still lead to the shard's lock, and without that lock a slow claim would starve beside fast ones.
