# Stalls at the system's limits (open)

Testers, which were models, found L1 to L11 on e8f966f. Each fixed one has a file of its own. These parts remain.

| of | symptom | cause | tried |
|---|---|---|---|
| L1 | Readers wait up to 3 s if a coordinator falls silent during an `ON UPDATE CASCADE`, a schema change's last step, or a commit of reference rows and shards. So they do if it runs any cascade itself. A tester saw it in 11 of 40 pauses, with deletes too. | The job is half committed, or holds its exclusive lock, while it waits for every coordinator. | [Announcing before the decision](cascade-stalls-readers.md), which fixed deletes. |
| L2 | A thousand consumers of a multi-shard queue get half the rate of eight. | They race for its first row. | [A backoff](../lock-queues.md), which raised it from a tenth. |
| L8 | A load of several batches holds the writers of co-located tables. | The load keeps the shard's connection. | [Locks that stop at their tables](../table-scoped-locks.md). |
| L9 | Repairs delay other shards on shared machines. | See [the main job](../main-job.md). | |
| L11 | A new leader serves nothing while it replays a mass write. | | [Two designs, on paper](handover-after-mass-write.md). |

`SilenceInAMixedCommitDoesNotDelayReaders` in `simulator_test` is the expected failure of L1. The rates of L2 and L9 are measured by benchmarks, and the load of L8 has [its own file](load-holds-colocated-writers.md).
