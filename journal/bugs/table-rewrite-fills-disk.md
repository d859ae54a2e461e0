# C11: ADD PRIMARY KEY succeeds and then fills the disk

**Found by** a model that tested the documented limits independently.

**How it showed.** On volumes of 160 MiB, `ADD PRIMARY KEY` of an 80 MB table committed. Both placements then failed
with `No space left`, and workers exited.

**Cause.** A shard rewrites the table after the catalog has committed, when the change can no longer fail. Only index
builds checked the space.

**Fix.** Before the commit, the coordinator estimates what each shard's migration adds: a rewritten table, and the
indexes that the migration builds, which includes those of a table that is distributed with its rows. It adds this up
for each worker, with two temporary copies of the largest shard's part, and gives `53100` unless that leaves
`min_free_disk_bytes`. It scans the shards unless a [bound from their files' sizes](growing-migration-stops-shard.md) fits. A first attempt always
scanned, and so made `DROP CONSTRAINT` wait for an unavailable shard, which an existing test forbids.

An idle shard applied the change only at its next request, possibly long after the check. It now applies a change that copies rows or indexes an existing table at once
(`test_an_idle_shard_takes_the_space_that_was_checked_at_once`).

At first the space was [not reserved](migrations-share-free-space.md).

**Cost.** One more scan when space is short. The estimate errs on the large side.

**Test.** `test_a_rewrite_that_does_not_fit_on_the_disk_is_refused` in `tests/cluster/test_large_migrations.py`.
