# D11: create_reference_table of a never-written table loses rows beside an insert

**Found by** a model that tested schema changes independently.

**How it showed.** One transaction made an empty table a reference table and wrote it, while another session inserted
into the plain table. One of the rows was lost.

**Cause.** The transaction trusted `is_unwritten` under a schema lock, which stops no plain write.

**Fix.** The table counts as redefined, so it gets [the lock at a table's first
use](migration-copy-loses-writes.md). Whether it is empty is decided under that lock.

**Test.** `test_a_new_reference_table_keeps_a_concurrent_insert` in `tests/cluster/test_concurrent_migrations.py`.
