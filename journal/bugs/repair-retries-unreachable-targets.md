# Repairs and moves retried unreachable targets for ever

**Found by** a model that tested failover and repair. The drain and the rebalance were found by reading, and then reproduced.

**Symptom.** Only the link between the workers of two racks was down. After 125 s, 11 of 48 shards still had one placement, and none of 218 abandoned repairs had tried the third rack. A drain and `rebalance()` did not end either.

**Cause.** The planner remembered one failed target for each shard, and the balancer none. The unreachable workers had lost placements, so they ranked first, and each one's failure cleared the other's.

**Fix.** Both count a shard's failures for each target. A worker with fewer failures ranks first, and among those that spread the shard equally well, one in a rack with fewer.
During a rebalance, an optional move gives a target up after three failures.

**Cost.** Each shard learns this by itself, from two or three failed attempts. A shard moves into its own rack or zone only after every better worker has failed, which takes long in a large cluster. `rebalance()` can return without the moves that failed.

**Tests.** `BrokenRackLinkTest` in the simulator. The finder's script now ends with no degraded shard, after 34 abandoned repairs.
