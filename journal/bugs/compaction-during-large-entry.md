# A compaction that is due during a large log entry aborts the worker

**Found by:** the model that was limiting the schema history, with a loop of `CREATE INDEX` and `DROP INDEX` whose predicate had 900 kB.

**How it showed.** Both workers aborted in turn, with `check failed: connection_owner_ == ConnectionOwner::kEventLoop`.

**Cause.** A leader that logs an entry above 256 KiB keeps the connection between its fragments, which `is_busy()` does not report.
If an earlier drop's compaction became due then, `ShardStore::Commit` started its job. By reading, any large write after a drop could do it.

**Fix.** `Commit` does nothing unless the event loop has the connection. The job starts after the entry.

**Test.** `test_dropped_indexes_leave_the_schema_history` in `tests/cluster/test_multiplied_memory.py` runs that loop. Without the fix its worker aborted in
the one run that was made; the race is not forced.
