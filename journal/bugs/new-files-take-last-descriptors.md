# New shard files take the descriptors that checkpoints need, and writes hang

Found by CI: in `test_more_shards_than_descriptors_cause_no_fault`, one `INSERT` never ended. The same workload hung in 1 of 24 runs.

The hung worker held 110 shard files with their checksum files, and five half-created ones. A closed shard releases its two descriptors only by a checkpoint, which needs two more,
for its redo file and the directory. Opening a shard left a quarter of the descriptors for that, but a shard's first checkpoint, which creates its files, did not. When such a
checkpoint then failed to sync the directory, it kept its new files open. No checkpoint could run again.

Wrong guess: the log's only warning was "cannot create a log segment", but the log just extends its current segment.

Fix: new shard files, log segments and eviction files leave the last eighth of the descriptors, since only checkpoints release them. A failed first checkpoint closes its files.
The checkpoints that release descriptors go first.

Cost: near the limit, a new shard stays in the page pool and the log until descriptors are released.

Tests: `DescriptorReserveTest`, whose two cases both fail without the fix.
