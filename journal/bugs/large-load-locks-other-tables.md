# After a large load, a one-row write locks another whole table

**Found by** a model that reviewed the fix of [C30](batched-inserts-abort-worker.md). No release has it.

**How it showed.** A queue consumer inserted 288,000 rows and then updated its own job. That `UPDATE` waited for another consumer's job,
and once it had run, `SKIP LOCKED` found none of the unlocked jobs.

**Cause.** Once a transaction had 500,000 locks on a worker, each later statement escalated in all of its tables, including those that it only referenced.

**Fix.** `LockEscalator` counts a transaction's locks on a shard by table. Only a table with over 1,000 escalates, and likewise the distribution keys of a written table.
The size of the statement alone cannot decide this, because a load over many shards has few rows in each request.

**Cost.** Beyond the 500,000, a transaction may take about 1,000 more locks for each table and shard, which only the memory charge bounds.
The count is by shard, so a table with a few thousand locks escalates although another has most of them.

**Test.** `test_load_does_not_escalate_other_tables` in `tests/cluster/test_many_locks.py`.
