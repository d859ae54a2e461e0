# W6: `nextval` repeated values after `ALTER SEQUENCE` and `setval`

The manual stated the limit; a model that tested the known limits independently showed duplicate ids.

**Symptom.** One session ran `BEGIN; ALTER SEQUENCE ...; SELECT setval(..., max(id))`, another inserted a row, and `COMMIT` succeeded. The next insert
got the same id.

**Cause.** PostgreSQL blocks the other session. Here `COMMIT` instead fails if the published counter has moved, but a draw from a reserved block
does not move it. Nor does a value that was drawn earlier by a transaction that commits after `max(id)` was read.

**Fix.** A transaction that draws from a sequence counts as a holder of its id, as for a table. `ALTER SEQUENCE` in a transaction takes a drain lock on that id,
on which every SQL thread drops its block, and waits for those holders. After 3 s it moves the counter instead, so that it cannot deadlock and a
`setval` that rewinds gets `40001`. An exclusive lock until `COMMIT` was rejected: no detector would see its deadlocks with row locks.

Two gaps were closed later. The check preceded the Raft entry, so a draw could fall between the two. It is now a condition of that entry
(`SequenceGuard`), and a reservation waits while a pending commit may set the sequence. And it compared only `last_value`, which a sequence's first
draw does not change; a model that tested histories independently got the id 1 twice. It now compares `is_called` too.

**Cost.** Such an `ALTER SEQUENCE` takes a few more metadata commits, and may leave a gap in the sequence.

**Tests.** `tests/cluster/test_sequence_changes.py`.
