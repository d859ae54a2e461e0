# A rack's small shards took 47 s to restore

- **Found by:** a model, on 400 workers.
- **Symptom:** repairs ended at 320 a second, beside moves. In another run, two targets received 700 of them and ended 7 s after the others.
- **Cause:** the start quota fell to its floor whenever the primary or the clients' pools were busy. The planner chose targets by their placements alone, so an empty worker got all repairs of its partners.
- **Fix:** the quota follows the worker count, commands share Raft entries, a target gets at most 8 repairs more than the other candidates, and moves wait for queued second placements. See [the measurements](../small-shard-restore.md).
- **Cost:** a drain waits while such repairs are queued. A restore no longer fills an empty worker. A new target is activated without a probe, unless a coordinator has reported it silent.
- **Tests:** `SmallShardRestoreTest`, and `PlacementTest.EmptyWorkerGetsOnlyAFewMoreRepairsThanTheOthers`.
