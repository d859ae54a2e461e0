# D4: A migration that renames, copies and drops loses concurrent writes

**Found by** a model that tested schema changes independently.

**How it showed.** `BEGIN; ALTER TABLE t RENAME TO t_old; CREATE TABLE t ...; INSERT INTO t SELECT * FROM t_old`.
Another session's insert into `t` was acknowledged, and vanished with `DROP TABLE t_old; COMMIT`. Renamed columns and
new defaults did the same.

**Cause.** A table was locked only if shards needed other SQLite objects for it. A rename needs none.

**Fix.** Before a plan runs, `Admit` locks each of its tables that the transaction has redefined or truncated, and the
tables whose writes cascade to them (`ExcludeWriters`). It then rebases and recompiles. Comments and privileges do not
count. A reference table needs only its schema lock. A transaction that holds no lock takes these in its first request,
which has no deadlock timeout, so two reloads of a table take turns however long they run.

**A first version missed cases.** It compared only the table's own definition, without its non-unique indexes, so that
`CREATE INDEX; SELECT` would not block readers during the build. A model that tested the fix lost writes to a copy after
`DROP INDEX`, or after `DROP CONSTRAINT` on a child. `NeedsLock` now follows PostgreSQL's locks: any `ALTER TABLE`, a
change of indexes, and a change of the foreign keys that reference the table. So readers do wait in that case. The test
is `test_a_read_locks_a_table_that_postgresql_has_locked`.

A copy that precedes the table's first schema change stays unprotected, as in PostgreSQL.

**Cost.** Such a table blocks readers until the transaction ends, as in PostgreSQL. `TRUNCATE` followed by a load is now
a mixed commit. Neither was timed.

**Test.** `test_a_write_waits_for_the_copy_of_a_renamed_table` and
`test_a_cascade_waits_for_the_copy_of_a_renamed_table` in `tests/cluster/test_concurrent_migrations.py`. The plain
variant of the first passes without the fix too.

**A lost mutation.** With this fix, the simulator no longer caught the removal of `staged_tables_locked`, since its migrations staged
only tables that they also used, and `Admit` had locked those. The rule still protects a changed table that is staged because a foreign key
connects it to a used one. `interrupt_migrations` therefore ends with a script (`WriteAfterStaging`) that drops a child's check and reads
the parent, while another session writes a violating child row. Without the rule, 16 of 16 seeds have a violation.

**Review.** A model that had not made the change kept `interrupt_migrations`. Its faults and checks are unchanged, and the two scripts only follow them.
