# A migration's commit failed another session's waiting write

**Found by** a tester, a model.

**Symptom.** In a `READ COMMITTED` block, an `UPDATE` of several shards waited for a row lock. Another transaction wrote a different row of that table, created an unrelated table and committed.
The `UPDATE` got `40001`, "concurrent schema change".

**Cause.** A commit that drains a table returns the waiting writes to their coordinators, because it may hold their rows. A write of one shard has had no effect then, so it releases the table, is compiled again and waits.
A write of several shards may have changed some of them, and nothing undid that, so it could only fail.

**Fix.** `PlanRun::RunWithRestarts` rolls such a statement back, as for a restart, and it then takes the path of a write of one shard.

**Cost.** If the writer's transaction already holds the table and waits for a row of the migration, the two now deadlock, as with a write of one shard. Before, the writer failed at once.

**Triggers, global indexes and `COPY`** still got `40001`. The effects of a `BEFORE` trigger, and the rows of a statement whose index entries wait, precede that rollback point. The client cannot send a `COPY`'s rows again.
A transaction now has a second rollback point, for the outermost statement, which also takes constant time. Such a statement returns to it, releases its tables and runs again. A `COPY` waits for its tables, and writes its spooled rows again.

**What cannot run again** still gets `40001`: a statement that has sent rows or notices, or whose functions have changed settings, sequences with `setval`, or advisory locks; one at `REPEATABLE READ`;
and a `COPY` whose table the migration has altered, or whose `BEFORE` triggers have used tables.

**Tests.** `tests/cluster/test_writes_beside_migration_commit.py`. 14 of its cases failed before the second fix.
