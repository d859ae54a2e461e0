# A write whose condition the coordinator evaluates locked more rows than it changed (partly open)

**Found** by the author of [another fix](skip-locked-locks-whole-queue.md), a model, from the design.

**Symptom.** `DELETE FROM sessions WHERE expires_at < clock_timestamp()` waited for, and then held, every row of its table.

A tester, a model, found that a claim with `SKIP LOCKED` therefore waited for locked rows, if its write joined the claimed rows on another column than the distribution key.

**Cause.** The step that gathers the rows for the coordinator's condition locks them, so that they cannot change before the write.

**Fix.** The statement gets the plan of such a `FOR UPDATE`: it reads its rows from a snapshot, locks those that pass by their identity, and restarts if one has changed.
The first version did so only on one shard, because each shard got the identities of all rows, and a mass write would have failed at 256 MiB. The lock step now partitions them by key, and returns only the columns that the statement has read.
The clauses of a `MERGE` share one such step.

**Cost.** A snapshot, one more step on the shard, and a restart after each wait for a row that changes. Such an `UPDATE` of 400,000 rows on four shards took 2.3 to 2.5 s instead of 1.6 to 1.9 s, in three runs each on a loaded machine.

**Still open.** These were left out on purpose, or not tried:

| statement | obstacle |
|---|---|
| names one row by a unique key | It locks at most that row. The writers of a busy row queue for it, and would instead restart. |
| has triggers, or a function that is not inlined | It cannot restart, and would get `40001`. So such a claim with `SKIP LOCKED` can still wait. |
| a `MERGE` that may insert, and finds its rows by several distribution keys | It locks each matched row. Outside a block, its key locks make concurrent upserts take turns, which would instead get `23505`. |
| several shards test a column of variable length | The lock step returns each column that was read. A tester, a model, showed that a filter on a wide one then failed at 256 MiB, and took 6 to 8 times as long below that (`test_write_of_several_shards_does_not_return_a_wide_column_of_its_filter`). |
| a data-modifying `WITH` query | Several writes share the rows. |

Passing the time to the shard as a parameter was rejected by reasoning: after a wait, the statement would compare the holder's new value with the old time, and skip the row.

**Tests.** `test_write_locks_only_the_rows_that_pass_the_coordinator` and `test_write_of_several_shards_locks_only_the_rows_that_pass_the_coordinator` in `tests/cluster/test_row_lock_conflicts.py`. `test_claim_that_joins_on_another_column_does_not_wait` shows the claim. `test_upsert_by_merge_locks_only_the_rows_that_it_changes` and `test_claim_that_calls_a_function_does_not_wait` are expected to fail.

**Open on one shard.** The lock step of a plain table or of one key still returns a wide column of the filter, and gets `54000` at 256 MiB, as another tester, a model, found. No fix was tried.
`test_write_of_one_shard_does_not_return_a_wide_column_of_its_filter` is expected to fail.
