# H61: a drain never ended beside a postponed handover or a quarantined follower

**Found by** a model that tested the core's promises.

**A postponed handover.** Long transactions or reads postpone a swap that only balances, and its request lasted until the next epoch. Meanwhile the balancer left the shard alone, so a drain of its follower never ended.
The same request kept `rebalance()` from returning, and refused the shard's split and the removal of its surplus placement.

The leader now declines such a handover after 10 s, by proposing the same members. That raises the epoch, and aborts nothing. The primary requests no optional swap of that shard for 30 s, nor until a running rebalance has ended.
A leader does not decline during a repair or a verification, which a new epoch would restart. An epoch that adds no follower no longer makes the next handover wait for the snapshots that are open.

| other option | why not |
|---|---|
| A command that withdraws the request | A new Raft command, and workers of 0.7 would keep holding transactions. |
| Let the balancer ignore old requests | The state machine would still refuse the split, and that must not change for stored commands. |
| Abort transactions, as a drain does | Balance is not worth that. |

**A quarantined follower.** A drained leader waited until its follower could lead, for 5 to 80 minutes, and without end if that stayed slightly slow. Such a follower is now replaced after 6 s, as an unreachable one was.

**Too few machines.** `drain_worker` counted the remaining workers. With three placements, and those workers on two machines, no move had a target. It now fails with `53000`. This was found by reading.

**Cost.** `rebalance()` can return without the moves of shards that declined. Leaderships return up to 30 s after the long work has ended. A replaced follower costs one more copy.

**Tests.** `PostponedHandoverTest` and `SmallShardRestoreTest.DrainReplacesASuspectedSuccessor` in the simulator, and the unit tests `OptionalHandoverIsDeclinedBesideLongWorkButNotDuringAReplay` and `DrainNeedsAMachineForEachPlacement`.
