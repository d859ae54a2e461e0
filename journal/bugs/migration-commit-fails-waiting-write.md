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

**Notices, caught exceptions, `pg_sleep` and transaction-level advisory locks** also prevented the repetition. Repeating the last three has no further effect. For notices, the executor keeps a hash of each one that an undone attempt has sent,
and omits it from the next. The client thus gets each once. If the next attempt raises other notices, the client has those of both, as after a retry of its own.
Holding notices back until the statement ends was rejected by reasoning: clients use them to show progress.

**What cannot run again** still gets `40001`: a statement that has sent rows or over 100,000 notices, or whose functions have used `SET`, `set_config`, `setval`, `currval` or session-level advisory locks; one at `REPEATABLE READ`;
and a `COPY` whose table the migration has altered, or whose `BEFORE` triggers have used tables. A complete fix would let the migration commit without draining a table whose rows it has only written. That changes the commit protocol, and was not tried.

**Tests.** `tests/cluster/test_writes_beside_migration_commit.py`. 14 of its cases failed before the second fix, and six more before the third.
`test_write_that_has_changed_a_setting_outlasts_a_migration` is expected to fail.
