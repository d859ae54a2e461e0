# A snapshot misses a transaction that the client has seen through another coordinator

**Found by** a model that tested recorded histories independently.

**How it showed.** A transaction inserted an order and its payment, on disjoint workers. A client saw the order, and its scan of the payments
through another coordinator found none: in 17 of 2,000 commits without a fault.

**Cause.** The snapshot's timestamp came only from the payments' workers, and was below that of the decision, so it excluded the prepared row.

**Fix.** A worker's answer to `OPEN_SNAPSHOT` lists its shards with prepared writes, and their deciding shards. If the statement may read such a
shard, the coordinator opens the snapshot on the deciding shard's leader too, whose clock is at least every earlier decision's timestamp.
Restarting the read instead would fail under `REPEATABLE READ`, and after streamed rows.

Two cases remain: the deciding shard's leader cannot be reached, or a new leader of the participant is still replaying its log when the snapshot opens.

**Cost.** One more round trip for a snapshot that meets a transaction whose deciding leader it has not asked. Not timed.

**Test.** `test_a_snapshot_includes_a_transaction_that_other_workers_have_decided` in `tests/cluster/test_observed_transactions.py`. The writer's pause
makes the failure likely, not certain: it failed in 3 of 3 runs without the fix.
