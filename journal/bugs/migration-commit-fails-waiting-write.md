# A migration's commit failed another session's waiting write

**Found by** a tester, a model.

**Symptom.** In a `READ COMMITTED` block, an `UPDATE` of several shards waited for a row lock. Another transaction wrote a different row of that table, created an unrelated table and committed.
The `UPDATE` got `40001`, "concurrent schema change".

**Cause.** A commit that drains a table returns the waiting writes to their coordinators, because it may hold their rows. A write of one shard has had no effect then, so it releases the table, is compiled again and waits.
A write of several shards may have changed some of them, and nothing undid that, so it could only fail.

**Fix.** `PlanRun::RunWithRestarts` rolls such a statement back, as for a restart, and it then takes the path of a write of one shard.

**Cost.** If the writer's transaction already holds the table and waits for a row of the migration, the two now deadlock, as with a write of one shard. Before, the writer failed at once.

**Open.** A write that runs triggers still gets `40001`, because their effects precede the statement's rollback point. By reading, so do `COPY`, a statement that cannot restart, and one that maintains a global index.

**Tests.** `tests/cluster/test_writes_beside_migration_commit.py`, in which the write with a trigger is an expected failure.
