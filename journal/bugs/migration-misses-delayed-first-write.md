# A migration loses the delayed first write of a shard

**Found by** a model that tested recorded histories independently.

**How it showed.** An `INSERT` was on its way to a shard that had had no write, when its coordinator was cut off for 4 s. A migration renamed,
copied and dropped the table. The `INSERT` then succeeded, and its row was in no table.

**Cause.** The lock relied on the copy's read to raise each shard's schema version. A shard at version 0 answers reads from a shared empty
database and logs nothing, so it still accepted the old version.

**Fix.** The lock's [fence](migration-misses-outstanding-writes.md) is a write, and migrates such a shard too. Its cost is recorded there.

**Test.** `test_a_migration_keeps_the_delayed_first_write_of_a_shard` in `tests/cluster/test_outstanding_writes.py`.
