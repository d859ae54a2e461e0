# After a recovery without a voter, shards did not fail over from a dead worker

**Found by** a model that tested this version's fixes independently. It was a regression: 0.4.0 serves at once.

**Symptom.** A voter and a worker are lost together, a second voter restarts, and the operator declares the first one lost. Every shard with
a placement on that worker, 4 of 6, stayed unavailable with `worker-2 has restarted, and waits for its peer`, although worker-2 never restarted.

**Cause.** A new generation may have lost failovers, so it cleared the incarnations of both placements, which then had to compare their logs.

**Fix.** The cluster now looks for proof that entries were lost ([D52](bug-sole-coordinator-old-disk.md)). Without it, a shard whose other
worker is absent keeps its incarnations ([D43](bug-lost-move-empties-shards.md)), and the unrestarted placement fails over as usual.

The first idea was to trust a placement that has not heard of its own removal. But a placement is usually removed because it hears nothing.
The positions of all workers are better evidence.

**What remains.** With proof of a loss, such a shard waits for the worker or for `accept_data_loss`, because it may have failed over to that worker.
If no surviving worker heard of any lost entry, a lost failover to the dead worker goes unnoticed. No surviving state differs in that case, and the declaration names that loss.

**Cost.** These shards wait 3 s for the absent worker.

**Tests.** In `test_metadata_loss.py`: `test_shards_fail_over_from_a_worker_that_is_lost_with_a_voter` and `test_a_lost_failover_does_not_promote_the_removed_placement`.
