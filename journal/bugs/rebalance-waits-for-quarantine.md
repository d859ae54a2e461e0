# A rebalance waited for a quarantine to end

- **Found by:** a model, on 400 workers.
- **Symptom:** after a rack's return, `rebalance()` took 163 s, and nothing moved for 132 of them.
- **Cause:** a placement moves back only once its substitute is a follower. A few substitutes led their shards, and the other placement's worker was quarantined, so the swap was postponed. Such a shard counted as work in progress, for which all balancing waits.
- **Fix:** unless its leader is being drained, a shard whose successor may not lead is skipped until that can.
- **Cost:** `rebalance()` may return before those placements have moved back.
- **Test:** `SmallShardRestoreTest.RebalanceAfterAReturnDoesNotWaitForASuspectedSuccessor`.
