# After a recovery without a voter, shards do not fail over from a dead worker (open)

**Found by** a model that tested this version's fixes independently. It is a regression: 0.4.0 serves at once.

**Symptom.** A voter and a worker are lost together, a second voter restarts, and the operator declares the first one lost. Every shard with
a placement on that worker, 4 of 6, stays unavailable with `worker-2 has restarted, and waits for its peer`, although worker-2 never
restarted. If the worker does not return, the runbook leaves a restore, or `accept_data_loss` for each shard.

**Cause.** A new generation may have lost failovers, so `AdvanceEpoch` in `src/metadata/generation.cc` clears the incarnations of both
placements. They must then compare their logs.

**Not fixed.** It was found too late for a change of the protocol, and none was tried. Undoing the fix would let a stale placement serve after
a lost failover, which is worse. A worker that has not restarted knows the highest epoch in which it served or was removed, and could report that.

**Expected to fail.** `test_shards_fail_over_from_a_worker_that_is_lost_with_a_voter` in `tests/cluster/test_metadata_loss.py`.
