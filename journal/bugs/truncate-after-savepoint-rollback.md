# A `SERIALIZABLE` commit missed a `TRUNCATE` after `ROLLBACK TO`

**Found by** a model that had not written the code.

**How it showed.** A transaction read a table and rolled back to a savepoint. Another session truncated the table, and a third saw that, but not the first one's later write.
All committed, where PostgreSQL fails the first with `40001`.

**Cause.** The commit validates its reads against writes of rows, and relies on table locks against schema changes. The rollback released those locks, and kept the reads.

**Fix.** At that level the locks now outlast the rollback, so the schema change waits. Comparing the tables' definitions at the commit would need the same locks from that comparison to the decision.
A statement under a transaction's snapshot also retains its locks before it runs instead of after, in case it is abandoned after it has returned rows.

**Test.** `test_serializable_read_excludes_schema_changes_after_a_rollback_to_a_savepoint`.
