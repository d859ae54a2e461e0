# `set_placement_count` waited without end for a suspected worker

**Found by** a tester, a model. On a starved machine, changes between two and three placements under kills, pauses, partitions, drains and moves never returned in five tries.

The faults were the wrong guess: `RedundancyTest.CountChangesReturnAfterFaultsAndADrain` returned on all of 60 seeds. A starved machine keeps workers suspected without deactivating them, and reading the
balancer and the planner for that state showed two hangs. The tester's logs were not kept, so it is not established that the tester met these.

| direction | cause | fix |
|---|---|---|
| 3 to 2 | No surplus placement was removed while one that stays was on a suspect. The drain of that suspect in turn skips shards with a surplus. A quarantine, of up to 80 minutes, counted too. | Only a suspicion under 3 s old, a deactivation or a stall postpones the removal. Of two equally spread followers, a suspect goes. |
| 2 to 3 | A suspect was never a target. So a shard also stayed on **one** placement if the only other worker was mildly slow. | Such a suspect is the target if there is no other. |

Tests: `RedundancyTest.LoweringTheCountDoesNotWaitForAMildlySlowWorker` and `MildlySlowWorkerReceivesPlacementsIfNoOtherCan`. Each failed on 20 of 20 seeds without its fix.

The call still waits while a shard has no target with enough space.
