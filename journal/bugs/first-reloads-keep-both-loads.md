# W11: Two first loads with TRUNCATE both keep their rows

**Found by** a model that tested transactions independently.

**How it showed.** Two transactions each truncated and loaded a table that had never been written. Both loads remained.

**Cause.** The `TRUNCATE` of an unwritten table was dropped, and no lock kept the table empty.

**Fix.** A truncated table gets [the lock at a table's first use](migration-copy-loses-writes.md).

**Test.** `test_first_reloads_of_a_table_take_turns` in `tests/cluster/test_concurrent_migrations.py`.
