# A write whose condition the coordinator evaluates locked more rows than it changed (partly open)

**Found** by the author of [another fix](skip-locked-locks-whole-queue.md), a model, from the design.

**Symptom.** `DELETE FROM sessions WHERE expires_at < clock_timestamp()` waited for, and then held, every row of its table.

**Cause.** The step that gathers the rows for the coordinator's condition locks them, so that they cannot change before the write.

**Fix.** If those rows are on one shard, the statement gets the plan of such a `FOR UPDATE`: it reads its rows from a snapshot, locks those that pass by their identity, and restarts if one has changed.

**Cost.** A snapshot, one more step on the shard, and a restart after each wait for a row that changes. Not measured.

**Still open**, and not tried:

| statement | obstacle |
|---|---|
| reads several shards | Each would get the identities of all rows, and a mass write would fail at 256 MiB where it works today. |
| names one row by a unique key | It locks at most that row. The writers of a busy row queue for it, and would instead restart. |
| has triggers, or a function that is not inlined | It cannot restart, and would get `40001`. |
| `MERGE`, or a data-modifying `WITH` query | Several writes share the rows. |

Passing the time to the shard as a parameter was rejected by reasoning: after a wait, the statement would compare the holder's new value with the old time, and skip the row.

**Tests.** `test_write_locks_only_the_rows_that_pass_the_coordinator` in `tests/cluster/test_row_lock_conflicts.py`. `test_write_of_several_shards_locks_only_the_rows_that_pass_the_coordinator` is expected to fail.
