# A migration whose coordinator was paused got `XX000` instead of `40001`

**Found by** the simulator, in seed 16,003,109 at 51f82721.

**How it showed.** A transaction changed a column's type and then updated the table. Its coordinator was paused beyond its lease, and another one rolled the job back. The `UPDATE` failed with `XX000`, `no such table`. Nothing was applied.

**Cause.** The `UPDATE` first copies the table into a staged one. Unlike a statement's requests, those of the copy have no schema guard. One was sent after the pause, with the schema version in which the staged table was gone.

**Fix.** If a call of `SchemaTransaction` before the commit fails with `XX000`, and the transaction can only be rolled back, it returns that reason, with `40001`. The coordinator knows by then, since it has sent the later schema version.
A guard on those requests would also work, but the copy, the validations and the cascades would each need one. The commit is left out, because a job that has committed is gone too.

**Failed tests.** A pause alone, at every 0.5 ms of the statement, never showed it, nor did a crash of the leader at that instant: the request was already in flight, and its shard aborted the transaction. It must wait for a leader when the pause begins.

**Cost.** None.

**Test.** `PausedMigrationTest.AnInterruptedTableCopyFailsWithSerializationFailure`.
