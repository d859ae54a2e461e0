# W28: Constraint modes and late validation differ from PostgreSQL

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

Later fixes, for cases that models found while testing those:

| case | cause | fix |
|---|---|---|
| `ALTER ... TYPE` of a reference table succeeded over orphans, and only `COMMIT` gave `23503`. | A statement that copied its table skipped the validation. | `CopyAndValidateTable` validates the copy. It skips the foreign keys that the statement leaves alone, whose violations may be deferred. |
| So did a second conversion, and `int` to `bigint` over a deferred violation. | The rule was not new. | A statement for which PostgreSQL rewrites the table validates its rules again. |
| So did any constraint after a table with rows was distributed. | The validation would have read the new shards. | It reads the plain shard (`PlanWithoutMoves`). |
| No `55006` after a `COPY` into a self-referencing table. | `FinishCopy` recorded no events. | It does. |
| None after the cascade of a reference write. | The cascade runs later. | A schema change and `SET CONSTRAINTS` run it first, and record its events. |
| None after a second `UPDATE` of a row. | PostgreSQL queues an event for any row that the transaction has written. | In a transaction block, SQLite's row hook reports a hash of each written row's identity, if the table has a deferrable key. The coordinator keeps these. |
| None if that row was beyond its shard's share of 250,000 hashes. | Rows past the limit counted as unwritten. | The limit is 1,000,000, and only a write on all shards divides it. Shards say when they omit rows, and a schema change that depends on those gives `54000`. One large `UPDATE` alone still refuses nothing. Spilling was rejected: every mass write of a table with a deferrable key would send 16 bytes a row for a schema change that rarely follows. `test_pending_checks_of_many_rows.py` tests it. |

**Removed reference keys.** A `DELETE` of a reference row that shard rows referenced succeeded in a transaction block, and the next write or `COMMIT` got the `23503`. So did a cascade that failed.

| option | result |
|---|---|
| Run the actions at each statement, as a migration does | It locks the referencing tables against all statements until the transaction ends. Used only where the transaction would take those locks anyway. |
| Only search the shards | It misses the errors of `SET NULL` and cascades, and refuses a key whose rows a pending cascade deletes. |
| Search, and run the pending cascades in a transaction that is rolled back | Chosen. Deletes that only cascade to deletes cannot fail, and skip both. |

Each dry run repeats the earlier statements' cascades, so the 17th applies them for good instead. `COMMIT` still searches again. The added search and dry run were not timed.

**Moved tables.** A foreign key between a table that was distributed with its rows in the same transaction, and one that was already distributed, had no shard with both. The statement now reads the
child's distinct keys, and sends each to the parent's shard. Copying the table instead would have taken its locks, and refused tables above 64 MiB.

`tests/cluster/test_immediate_violations.py` compares both with PostgreSQL.

**Cost.** The hashes take up to 16 bytes a row and key in responses, and 8 MB for a transaction. A transaction block scans the table twice for a new constraint, and sorts it once more for a unique index.
That was not timed.

**Test.** `test_the_statement_reports_a_violation` and `test_a_type_change_resets_the_mode_of_a_foreign_key` in
`tests/cluster/test_migration_validation.py`. `tests/cluster/test_random_schema_changes.py` now keeps failing statements
under a savepoint, and compares the errors of distribution calls. `tests/cluster/test_pending_checks.py` has the `55006`.

**Review.** A model that did not write the change accepted two changed tests. `test_a_violation_at_commit_rolls_back_the_whole_transaction` now gets
its violating row from another session, and keeps every assertion. The random test keeps its seeds and its generator, and compares more.

**A later race.** The random test once saw no error from the statement on a loaded machine. Any catalog change during the
validation postponed a violation to `COMMIT`, and by our reading one came from the collector of dropped groups. Now only a change of
a table that the migration involves does (`test_the_statement_reports_a_violation_beside_other_schema_changes`).

**A lost mutation.** With this fix, the simulator no longer caught the removal of `staged_constraints_validated`. Its migrations wrote
their own violating row, which the `ALTER TABLE` now reports. `interrupt_migrations` therefore ends with a script (`WriteBeforeStaging`)
in which another session writes a `NULL` after `SET NOT NULL` and before the table is staged. Only `COMMIT` can find that row.
Without the rule, 16 of 16 seeds have a violation.

**False refusals.** The first version of the events gave two, which the extended `test_pending_checks.py` found. An earlier statement's events were recorded again after `SET CONSTRAINTS`, and the `DELETE` that
stands for a `TRUNCATE` reported some. Both are now discarded.
