# D54: a worker's death hung `restore_cluster`, and one unavailable shard freezes the restore point

**Found by:** a model that tested backups independently, and the project's own documents.

**How it showed.** The call waited without an error until a worker of that name returned. While any shard is unavailable,
`restorable_until` stands still.

**Cause.** A restore order named one worker for good. A restore point needs every shard's log up to that point.

**Fix.** The primary gives the orders of a worker that has been down for 10 s to others.

`restorable_until` cannot advance: it promises every acknowledged write, and those of the shard's last second exist only on its lost workers. The harm was that
the other shards' later writes, although archived, could not be restored. A restore to such a time now names the shards that end earlier, their time and the dependent
tables, and `confirm_shards => true` accepts that. The cut lists those shards, so a missing file of any other one still fails the restore.

**Cost.** None measured.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_restore_outlives_a_worker_and_the_retention_of_its_backup`. The frozen
point: `test_later_writes_are_restorable_while_a_shard_is_unavailable`. It replaces an expected failure that required `restorable_until` to advance, which would be a false promise.

**Review.** A model that had not made the change kept both tests. The second compares every restored row, where its predecessor read only a time. The first no longer
removes a pin by hand, and its comparison of the tables still needs the first backup to outlast the restore.
