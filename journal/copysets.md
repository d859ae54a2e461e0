# Copysets and repair sources

The figures are counted from placements, by `MachineTopologyTest` in `tests/unit/metadata/placement_test.cc`. Workers register in
random order, and `copyset_width` is 20.

## Partners by machine

Partners are neighbours on a ring of workers. A rack's workers were on it in the order of their registration, so each worker of a
machine had its partners on different machines. On 40 real machines with 10 workers each, 92% of the pairs shared a shard.

| option | verdict |
|---|---|
| A ring of machines, and a mapping between their workers | A large machine overloads small neighbours, and with few machines a worker has too few partners. Not built. |
| Sort a rack's workers by machine | The first machines of all racks form a clique, which the ring's boundaries join to the next. Not built. |
| **Space each machine's workers evenly around the ring** | Each lap visits the machines in the same order, so all workers of a machine have the same neighbouring machines. |

| pairs of machines that share a shard, 20 racks | by worker | by machine |
|---|---|---|
| 40 machines x 10 workers | 97% | 51% |
| 100 x 10 | 89% | 20% |
| 400 x 1 | 5% | 5% |

I expected fewer sources to slow the restore of one machine. Its time is set by the machine that shares most shards with it: 224
before and 170 after with 40 machines, but 54 and about 70 with 100. So at 100 machines a second failure is 4.4 times less likely
to lose data, during a restore that is 1.3 times as long. A rack's restore still has every surviving machine as a source.

## Even sources

A worker sends one copy for each shard that it shares with the lost rack. Followers were chosen to even out only the placement
counts. With 20 racks and 20 partners, one rack holds two of a worker's partners, so that worker sent twice the mean. At 40 GB a
rack's restore would have taken 96 minutes, not 51. `RackSharing` now counts these shards, and the choice of followers evens them out.

| most copies that one worker sends | mean | before | after |
|---|---|---|---|
| 24 workers, 3 racks, 300 shards | 12.5 | 16 | 13 |
| 48 workers | 6.25 | 9 | 7 |
| 96 workers | 3.1 | 5 | 4 |
| 400 workers, 20 racks, 64,000 shards | 16.8 | 32 | 17 |
| 1,000 workers | 6.7 | 12 | 7 |

Two versions failed. Both minimized only these counts and the placement counts, and broke ties by the shards of the pair. Leaders
choose in a fixed order, so each kept finding the same partner least loaded: of 32 possible (leader, follower) pairs, 16 to 25 were
used, with up to 21 shards instead of 8. A later rebalance then made the sources more uneven than ever (10 to 30 around a mean of
20), which is how it showed. The first pass now spreads each leader over its partners, and later passes revise that.

## Rebalancing

`rebalance()` moved the shards with the lowest ids. It now moves the one whose staying worker shares least with the target's rack.
With 12 workers in 3 racks and 240 shards the mean is 20. The most that one worker sends, in three runs:

| | after adding the third rack | after replacing one rack | a second | a third |
|---|---|---|---|---|
| before | 25 / 25 / 25 | 26 / 25 / 26 | 25 / 26 / 24 | 25 / 26 / 24 |
| after | 21 / 22 / 23 | 25 / 25 / 26 | 22 / 22 / 23 | 22 / 22 / 24 |

It is not even, probably because only followers move: a worker that leads few shards can stay in few moves.
