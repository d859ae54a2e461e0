# W8: A cascade writes a reference key that an open transaction deleted

**Found by** a model that tested transactions independently.

**How it showed.** A transaction deleted a reference key and wrote a shard. Another session's `ON UPDATE CASCADE` then
gave a row that key, and both committed.

**Cause.** `RunRemoval` locked only the referencing table, and a cascade changes rows without their table's lock.

**Fix.** It also locks the tables whose writes cascade to that one, with
[`ExcludeWriters`](migration-copy-loses-writes.md).

**Cost.** Those tables are locked from the removal on, instead of from `COMMIT`.

**Test.** `test_no_cascade_writes_a_reference_key_that_an_open_transaction_deleted` in
`tests/cluster/test_concurrent_migrations.py`.
