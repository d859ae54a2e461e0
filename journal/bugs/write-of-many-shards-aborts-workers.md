# C31: one INSERT into 32,000 shards aborts every worker

**Found by** a model that tested the limits.

**How it showed.** Under `RLIMIT_DATA` of 1.5 GB, an `INSERT` of 96,000 rows ended all three workers with `std::bad_alloc`.

**Cause.** Each written shard kept its SQLite connection until the commit. `max_open_shard_count` only closed unused ones afterwards.

**Fix.** A shard beyond that count is charged to the node before it opens, up to a quarter of `max_node_memory_bytes`. Otherwise it joins a queue.
While that has waiters, the worker evicts idle transactions, commits their files at once, and resumes a waiter for each shard that it closes.

Treating the refusal as a shortage of descriptors failed: waiters retried every 100 ms in no order, and files waited a second for their commit.
A write of 2,000 shards then took 32 s, against 1.8 s with the queue, and one of 32,000 got `55000`.

**Cost.** Such a statement opens a shard again to prepare and to commit. The `INSERT` above succeeds in 120 s on an overloaded machine, with a peak
of 625 MB on each worker. Meanwhile other requests for closed shards wait in the same queue.

**Test.** `tests/cluster/test_many_open_shards.py`.
