# H36: A migration ends other tables' snapshots, and its timeout defeats a savepoint

**Found by** a model that tested schema changes independently, and one that followed other testers’ leads.

**How it showed.** A `REPEATABLE READ` query of an unaltered table gave `40001` after a duplicate of another table was
deleted and a primary key added. After a timeout in a migration, `ROLLBACK TO` succeeded and `COMMIT` gave `40001`.

**Cause.** A snapshot's view replays later schema steps, but not the later `DELETE`, so the step failed. An interrupted
migration of a transaction's participants was final. The same mistake was in the writes that a migration sends itself,
for copies, referential actions and fences: a timeout, or an error on one shard, abandoned them without an outcome,
which ended the transaction.

**Fix.** The view ignores a data error of an index creation, and of a row copy of a table that its query does not name.
An interrupted migration of the participants is repeated before the next statement or the commit. An abandoned write is
cancelled, and `ROLLBACK TO` waits for its outcome.

**Test.** The `test_a_savepoint_` and `test_a_snapshot_` tests in `tests/cluster/test_large_migrations.py`.

`ROLLBACK TO` itself is exempt from `statement_timeout`. A `SET LOCAL` that it was about to undo could cancel it, which also
ended the transaction.
