# C15: Workers abort under `RLIMIT_AS`, and fault placements under `RLIMIT_NOFILE`

Found by two models that tested storage and our assumptions about Linux independently.

Address space: each file with a page miss got a mapping of at least 1 GiB for `mincore`. Under a finite `RLIMIT_AS` no such mapping is made now. The cost is that pages are not read ahead.

Descriptors: `EMFILE` counted as an I/O error, and `max_open_shard_count` ignored the limit. The worker now lowers that setting to an eighth of the limit. `EMFILE` has its own code, which
postpones a checkpoint, and makes the opening of a shard try again for 5 s.

Opening a shard leaves the last quarter of the descriptors. Without that, a burst of writes used them all for closed shards, whose checkpoints then could not start.

Failed attempt: trying again without a bound. One query over 300 shards with 256 descriptors then never ended. So a statement that needs more shards open at once than the limit allows still faults
placements, after those 5 s. It no longer quarantines their files on a repair to the same worker.

Tests: `test_worker_resources.py`.

**Expected to fail.** `test_one_statement_over_more_shards_than_descriptors_succeeds` in
`tests/cluster/test_open_fault_issues.py`.
