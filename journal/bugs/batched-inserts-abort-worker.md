# C30: one transaction of batched inserts aborts a worker, or causes a failover

**Found by** a model that tested the limits.

**How it showed.** A transaction of `INSERT`s of 9,000 rows each ended its leader with `std::bad_alloc` after 3.6 million rows under
`RLIMIT_DATA`. Without that limit, its `COMMIT` blocked the event loop beyond the failure timeout.

**Cause.** The limit of 10,000 keys applied to one statement. A transaction's key locks had neither a limit nor a charge.

**Fix.** `LockTotals` counts a transaction's locks over all shards of a worker, because they share one event loop, and charges them like a statement.
From 500,000 on, its statements lock the tables in which it has over 1,000 locks on the shard. Other tables stay writable.

Two loads of one table would deadlock if both escalated, so beside another large transaction the limit is three times as high. A limit for each
shard was rejected, because one commit releases the locks of all of them at once.

**Cost.** Such a load now blocks other writers of its table until it ends, as one large `INSERT` does. Of two concurrent loads of over about 750,000 rows for each
worker, one gets `40P01`. `SKIP LOCKED` never escalates, so only the charge bounds it.

**Test.** `tests/cluster/test_many_locks.py`.
