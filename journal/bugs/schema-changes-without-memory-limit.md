# D55: Distribution can fill the disk, and schema changes have no memory limit

**Found by** a model that read docs/limits.md. There was no script.

**Disk.** The rows that a distribution moves are ordinary writes, which get `53100`. The indexes and the primary key that its
migration builds are now [checked before the commit](table-rewrite-fills-disk.md). `test_migration_space.py` distributes a table on a small disk.

**Memory.** Many rows take little. With `cache_size_bytes` of 32 MiB, a plain table of 800,000 rows of 640 bytes with
one index got a primary key, a converted column and two shards. The workers' peak resident memory rose from 91 MB after the load to 116 MB,
and the coordinator's to 66 MB. A migration or a replay still has no limit of its own, because failing it would stop the shard. Its
expressions have already run under the statement limits, in the validation or on the leader.

The validation did not build the entries of an index that a conversion rebuilds, though. The [estimate of the disk space](growing-migration-stops-shard.md) now always
runs for a conversion. It holds all values of a row and of its index entries, under the statement limits, so such a change gets `53200` before its commit.

**Wrong guess.** A separate check of the largest row was written and removed, because in three experiments the estimate's own query had failed first.

**Test.** `test_a_large_index_entry_is_refused_before_the_migration_builds_it` in `tests/cluster/test_charged_memory.py`.
