# A full page pool ranks all shards for each commit

Found by a model that profiled a worker with 21,000 placements: `CheckpointScheduler::RelievePool` took half of its event loop.

**Cause.** Above 60% of the pool, each commit and each finished eviction read the backlog of every changed shard and sorted them, to evict one. A small shard frees little, so the pool stayed there.

**Fix.** One ranking fills a queue of evictions. Each commit or eviction pays for 64 shards of the next ranking, and each heartbeat forces one. Up to 64 changed shards nothing differs.

Two workers, 12,000 shards, 40,000 parcels and a cache of 256 MiB, alternating on a busy machine. "After" also has the other [changes for cold shards](../cold-shards.md).

| | before | after |
|---|---|---|
| load, s | 28 / 32 / 31 | 9 / 16 / 24 |
| a worker's loop during it, CPU s | 23 / 26 / 22 | 7.8 / 9.6 / 9.7 |
| the same in the following 15 s of 500 operations/s and their check | 28 / 29 / 28 | 6.5 / 8.5 / 7.3 |
| median, ms | 33 / 34 / 31 | 1.5 / 3.4 / 4.9 |
| p99, ms | 167 / 162 / 169 | 53 / 135 / 423 |

**Cost.** With thousands of changed shards, one that grows suddenly is evicted up to 450 ms later, and spills meanwhile.

**Test.** `CheckpointSchedulerTest.CommitsIntoAFullPoolInspectABoundedNumberOfShardsEach`. With a ranking for each commit it counts 12.5 million inspections.
