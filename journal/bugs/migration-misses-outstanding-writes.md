# A migration loses a write that has outlived its table locks

**Found by** a model that tested recorded histories independently. It is a gap in the fix of [D4](migration-copy-loses-writes.md).

**How it showed.** A transaction prepared a payment, and its `COMMIT` queued on the deciding shard behind a long write. A `statement_timeout`
or the expiry of its coordinator's session released its table locks. A migration then renamed, copied and dropped the payments, or moved a
column's values. The `COMMIT` ran afterwards, and its payment was gone. With a paused coordinator the client had got success.

**Cause.** Table locks live on coordinators, and say nothing about requests that are prepared or in flight. The migration took its lock and read
the shards. Its snapshot excluded the undecided row, and the shard later applied that row to a dropped table or column.

**Fix.** `TransactionStage::LockAndFenceTables` precedes every use of a locked table's rows. The lock raises the group's schema version. A fence on
each shard then logs that version, so that the shard refuses an older `WRITE`, `PREPARE` or `COMMIT`, and waits for the prepared transactions that
may have written the table or a source of its cascades.

- The fence skips unprepared transactions. One that has lost its locks cannot commit under a newer version: its coordinator refuses that after the
  session's expiry or a cancellation. A commit whose session is destroyed is now cancelled too. Waiting for them would include the migration
  itself, and writes that a savepoint has undone.
- A fence that `lock_timeout` or a cancellation ends is repeated at the next use of the table.
- A table that nobody has written needs none, since a first write clears that flag in Raft before it is sent.
- The locks that `COMMIT` takes need none either. No statement reads after them, and validation has its own fence.

It also fixes a [missed `CHECK`](check-misses-prepared-row.md), a [delayed first write](migration-misses-delayed-first-write.md), and
"archive, then `TRUNCATE`" after a schema change of the table. A copy that precedes the table's first schema change stays unprotected, as in PostgreSQL.

**Cost.** One log entry on every shard of the group when a migration first uses a table with rows, also on shards that had none. That statement
needs all those shards and the deciding shards of their prepared writes, even if it reads one key. After a failover a leader does not know a
prepared transaction's tables, so the fence waits for all of them. Not timed.

**Test.** `test_a_migration_reads_the_row_of_an_interrupted_commit` and `test_a_migration_waits_again_after_a_lock_timeout` in
`tests/cluster/test_outstanding_writes.py`, and for a destroyed session `test_no_commit_of_a_disconnected_client_follows_a_migration`.
The simulator has no scenario for it.

**A replaced test.** `CompletesTheCommitAfterTheClientDisconnects` required the decision to be sent after the session had released its table locks,
which is the bug. A model that did not write the fix split it: a disconnect before the decision must abort both shards, and one after it must commit both.
