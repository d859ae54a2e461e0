# A split erased its parent under a streaming read

**Found by** a model that tested the core. A `COPY TO` or a slowly fetched `SELECT` of one shard got `40001` about 10 s after that shard's split.

**Cause.** A read of one request opens no cluster snapshot, and only those kept a retired parent from being erased.

**Fix.** The parent also reports that it is needed while its leader streams any read.

**Test.** `test_a_parent_outlives_the_read_that_streams_from_it`.
