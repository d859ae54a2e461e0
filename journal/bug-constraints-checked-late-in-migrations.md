# W28: Constraint modes and late validation differ from PostgreSQL (open)

**Found by** a model that tested the documented limits independently.

**How it showed.** `SAVEPOINT; ADD CHECK` over a violating row succeeded, and `COMMIT` then failed the whole
transaction. A later repair of the row was accepted. `ALTER COLUMN TYPE` kept a foreign key's `SET CONSTRAINTS` mode.
`ALTER TABLE` with pending deferred checks succeeded, where PostgreSQL gives `55006`.

**Cause.** Only `COMMIT` validated, and modes followed a constraint's id.

**Fix.** In a transaction block, `ALTER TABLE` and `CREATE INDEX` run the validations that they add at once, without
locks (`ValidateLastEdit`). `COMMIT` still decides. A type change resets the modes of the column's foreign keys. The
first version reported a false `23503` for a foreign key that `COMMIT` refuses with `0A000`; the random test found that.

`QueuedChecks` later added the `55006`. The coordinator records each `INSERT`, `COPY` or `DELETE` that changed rows under a deferred foreign key, with
savepoints and `SET CONSTRAINTS`, and refuses `ALTER TABLE`, `CREATE INDEX`, `TRUNCATE` and `DROP TABLE` of that table, and `DROP CONSTRAINT` of that key. It also records any write for which a shard reports a deferred violation.

That missed an `UPDATE` to a valid key, an upsert, a cascade and a write in `WITH`, since PostgreSQL queues an event for an updated row only if its key changed. Refusing after any
`UPDATE` that assigns the key would break Django, whose `save()` assigns every column. So the triggers of a deferrable key now report a `KeyEvent` under PostgreSQL's conditions, and the
upgrade replaces those of 0.4. That costs one function call for each such row; it was not timed.

**What remains.** PostgreSQL also queues an event if a transaction updates a row that it has already written, even with the same key. Triggers cannot tell that, and the coordinator knows only that
there were two updates, which is also true of a valid loop over different rows. The cascade of a reference write to shards reports no event either, because it runs later. In both cases the schema change succeeds, and `COMMIT` runs the checks.
docs/migrations.md lists the cases that only `COMMIT` validates.

**Cost.** A transaction block scans the table twice for a new constraint, and sorts it once more for a unique index.
That was not timed.

**Test.** `test_the_statement_reports_a_violation` and `test_a_type_change_resets_the_mode_of_a_foreign_key` in
`tests/cluster/test_migration_validation.py`. `tests/cluster/test_random_schema_changes.py` now keeps failing statements
under a savepoint, and compares the errors of distribution calls. `tests/cluster/test_pending_checks.py` has the `55006`.

**Review.** A model that did not write the change accepted two changed tests. `test_a_violation_at_commit_rolls_back_the_whole_transaction` now gets
its violating row from another session, and keeps every assertion. The random test keeps its seeds and its generator, and compares more.

**A later race.** The random test once saw no error from the statement on a loaded machine. Any catalog change during the
validation postponed a violation to `COMMIT`, and by our reading one came from the collector of dropped groups. Now only a change of
a table that the migration involves does (`test_the_statement_reports_a_violation_beside_other_schema_changes`).

**Expected to fail.** `test_alter_table_with_pending_checks_of_a_repeated_update_is_refused` in `tests/cluster/test_known_evaluation_differences.py`, and
`test_alter_table_with_pending_checks_of_a_reference_cascade_is_refused` in `tests/cluster/test_open_residual_bugs.py`.
A model that tested the fix found a third case, `test_alter_table_with_pending_checks_of_a_self_referencing_copy_is_refused`:
by reading, `FinishCopy` records no events for a step that cannot be split. No fix was tried.

**A lost mutation.** With this fix, the simulator no longer caught the removal of `staged_constraints_validated`. Its migrations wrote
their own violating row, which the `ALTER TABLE` now reports. `interrupt_migrations` therefore ends with a script (`WriteBeforeStaging`)
in which another session writes a `NULL` after `SET NOT NULL` and before the table is staged. Only `COMMIT` can find that row.
Without the rule, 16 of 16 seeds have a violation.

**False refusals.** The first version of the events gave two, which the extended `test_pending_checks.py` found. An earlier statement's events were recorded again after `SET CONSTRAINTS`, and the `DELETE` that
stands for a `TRUNCATE` reported some. Both are now discarded.
