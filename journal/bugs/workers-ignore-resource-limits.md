# C15: Workers abort under `RLIMIT_AS`, and fault placements under `RLIMIT_NOFILE`

Found by two models that tested storage and our assumptions about Linux independently.

Address space: each file with a page miss got a mapping of at least 1 GiB for `mincore`. Under a finite `RLIMIT_AS` no such mapping is made now. The cost is that pages are not read ahead.

Descriptors: `EMFILE` counted as an I/O error, and `max_open_shard_count` ignored the limit. The worker now lowers that setting to an eighth of the limit. `EMFILE` has its own code, which
postpones a checkpoint, and makes the opening of a shard try again for 5 s.

Opening a shard leaves the last quarter of the descriptors. Without that, a burst of writes used them all for closed shards, whose checkpoints then could not start.

Failed attempt: trying again without a bound. One query over 300 shards with 256 descriptors then never ended.

A statement that needed more shards open at once than the limit allows then faulted placements, after those 5 s. Now the shortage is never a fault, also when a shard reopens its
file after a rollback. While it lasts, a leader without requests evicts its resident transaction, so that its file can close. If no waiting shard
gets a descriptor for 5 s, as when a snapshot holds them all, the waiting reads and writes of transactions get `53000`, which releases what they hold.

Tried in vain: making one `UPDATE` of 100 shards succeed with 128 descriptors, by polling idle leaders on each tick of a shortage. That statement has a snapshot on the worker, and its files
stayed open, so it gets `53000`. Its test, `test_one_statement_over_more_shards_than_descriptors_succeeds`, is expected to fail.

Tried and undone (a470c174): a cache that closed the descriptors of idle shard files, and opened them again at their next use. That test then passed. But a read cannot wait for a descriptor, as an open can.
A tester, a model, halved a running worker's limit for 8 s under load: all 24 shards lost a placement, and 157 statements failed, against none without the cache. A clear error of one statement is the lesser harm.

A shortage while a placement is first loaded, or its file is replaced, was [fixed later](descriptor-shortage-faults-loading-placements.md).

Tests: `test_worker_resources.py` and `test_descriptor_shortage.py`.

Unexplained: `test_more_shards_than_descriptors_cause_no_fault` takes about 51 s. With large updates of one row during its wait, meant to
cause checkpoints sooner, the worker did not get over 256 shard files within 60 s, in three of three runs. No placement became faulty.
