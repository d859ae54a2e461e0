# After a recovery without a voter, shards did not fail over from a dead worker

**Found by** a model that tested this version's fixes independently. It was a regression: 0.4.0 serves at once.

**Symptom.** A voter and a worker are lost together, a second voter restarts, and the operator declares the first one lost. Every shard with
a placement on that worker, 4 of 6, stayed unavailable with `worker-2 has restarted, and waits for its peer`, although worker-2 never restarted.

**Cause.** A new generation may have lost failovers, so it cleared the incarnations of both placements, which then had to compare their logs.

**Fix.** The cluster now looks for proof that entries were lost ([D52](sole-coordinator-old-disk.md)). Without it, a shard whose other
worker is absent keeps its incarnations ([D43](lost-move-empties-shards.md)), and the unrestarted placement fails over as usual.

The first idea was to trust a placement that has not heard of its own removal. But a placement is usually removed because it hears nothing.
The positions of all workers are better evidence.

**That fix lost data, and was replaced.** If only the dead worker had heard of a lost failover to it, its stale peer took over without the later writes.
No surviving state differs from the case without a loss, so no rule can both serve the one and refuse the other. Such a shard now waits in both.
The way out is one call for each dead worker, and no longer one for each shard: `remove_worker` accepts a worker that is down if its shards wait and have another placement.

**Cost.** After a declaration, the shards that list a dead worker wait until it is started or removed. A failover from before the declaration is unaffected.

**Tests.** In `test_lost_placement_changes.py`: `test_a_failover_that_only_the_absent_worker_has_heard_of_is_not_undone`, `test_a_lost_failover_does_not_promote_the_removed_placement`, and
`test_shards_continue_without_a_worker_that_is_lost_with_a_voter`. The last is the finder's case with that call added, and the same checks.
