# Requests to cold shards

## Problem

On 400 workers a request took 430 us of a worker's event loop, 60% of it in user space, against 30 us with 24 shards at saturation.
The profile was flat. A worker there has 320 placements and 160 to 400 requests a second, and sleeps between any two messages.

After a sleep of a millisecond nothing is in the CPU's caches or its TLB. A chain of 100 dependent loads on a busy 32-core AMD VM:

| ns for each load | in turn | after prefetching all 100 |
|---|---|---|
| scattered over 64 MB, small pages | 430 to 530 | 70 to 80 |
| the same, huge pages | 310 to 330 | 35 to 45 |
| within 64 KB | 170 to 190 | |

So the loop's user time is about 400 misses for an operation, and what counts is the number of separate objects that it reaches one after another.
The 100 most frequent instructions have a third of the samples. Only 5% are at a function's first instruction, so most misses are of data.

## Method

The machine had a load average of 50 to 290, and one build's CPU time drifted by a fifth within seconds. So the variants ran at the same time, as separate clusters with 160 shards
and 750 parcels for each worker. Two equal clusters differ by up to 5%, and the ratio of the workers' loops to the unchanged SQL threads by about 1%. `bench/scale/fixed_costs.py` runs
one such cluster. No run had a wrong answer or a lost write.

## Changes

| change | cause | own gain |
|---|---|---|
| A request prefetches its placement, leader, SQLite connection and prepared statement. `SQLITE_STMTSTATUS_MEMUSED` asks the allocator for the size of each of a statement's blocks, which lists them. | About 40 misses in turn. | The loop's ratio fell from 1.76 / 1.76 / 1.75 to 1.74 / 1.73 / 1.71. I had expected five times that: each prefetched line still costs 19 ns. |
| Incarnations are an array. Clients, origins and links are found through a cache, and ticks skip the links unless one awaits an answer. | Each level of a `std::map` misses. `GetIncarnation` and tree walks led the profile on 400 workers, after SQLite's interpreter. | Not timed alone. |
| A heartbeat inspects only unhealthy placements, and only the backlogs that have changed or are large. | Three passes over all placements, one with six locks for each. | Not timed alone. With the previous row, those functions went from about 1,400 to 400 of 30,000 samples. |
| A response carries the positions of its shard's replicas. | It carried those of all peers that had acknowledged anything since that connection's last batch, and so did confirmations and pings: up to 20. | None with 16 workers. Its share on 400 was about 1% of the loop. |
| With many shards, replays and commit notices are rarer: every 4.7 s instead of 2 s with 320 placements. A placement that waits only for those or its commit is polled every 4.5 s. | It was polled at each heartbeat for ten seconds after every write. | The replay threads' context switches fell from 0.19 / 0.18 to 0.15 / 0.15 for an operation. The leaders' half of the polls gained nothing measurable: 1.74 / 1.74 / 1.72 without it. |
| [A full pool ranks its shards once for many commits.](bugs/full-pool-ranks-all-shards.md) | | Only with thousands of placements. |

All but the leaders' polls together (8ba81eab), in us for an operation. The first row's "before" is a078d397, and its "after" also has a few other commits, mostly to the primary.

| | workers' loops, before | after | SQL threads, before | after |
|---|---|---|---|---|
| 16 workers, 200 operations/s each | 357 / 327 | 338 / 314 | 173 / 151 | 166 / 152 |
| 12 workers, the same, at a load average of 280 | 335 / 268 / 307 | 322 / 276 / 281 | 148 / 109 / 147 | 142 / 109 / 135 |
| 6 workers, 24 shards, 18,000 operations/s offered | 53 / 46 / 60 | 49 / 47 / 57 | 31 / 26 / 38 | 29 / 28 / 36 |

The first row's profile has 8% fewer samples in the loops' user space, which is about 2% of all nodes' CPU time. The second row shows no gain beyond its control's. The third has 2% fewer samples.
Six workers at saturation, in turn at a load average of 135 to 200, served 35 / 25 / 28 thousand operations/s before and 32 / 21 / 26 after, at 89 / 108 / 103 and 105 / 111 / 110 us.
The third row was run because of that, and found no cause. In the opposite order, at a steadier load, they served 35 / 34 / 37 before and 34 / 34 / 35 after, at 97 / 101 / 98 and 94 / 98 / 99 us. So that mix has not gained.

The cost is 1 KB for each placement and 450 bytes for each prepared statement. A follower of many shards notices a divergence up to 15 s later than with few, and has more entries to replay when it takes over, still at most 128 a shard.

## Not kept

| option | result |
|---|---|
| `MALLOC_CONF=thp:always` | 283 / 313 / 312 us on the loops without, 283 / 310 / 304 with. |
| The whole heap collapsed into huge pages | The ratio fell from 1.73 to 1.70. A collapse blocks the loop's accesses to that page. |
| Text and constants aligned to 2 MiB | The kernel mapped them as huge pages in one of two runs. With the collapsed heap that run gained 5% of the loop. |
| Prefetching the worker's shared objects at each wake-up | Not built: 400 lines would cost 8 us, to save about 10. |
| Fewer checkpoints of small shards | Not built. While they ran on 400 workers, their threads took 3% of a core on each machine, and about a sixth of its disk writes. A longer age would lengthen every restart. |
| `O_DIRECT` for the log | Not built. A sync is already one 4 KiB write and one flush, and followers replay from the page cache. |

Two options buy CPU time with latency. Eight workers, two windows of 5 s each:

| least time between log syncs, at 300 operations/s each | 4 ms | 8 ms | 16 ms |
|---|---|---|---|
| all nodes, us for an operation | 610 / 584 | 603 / 578 | 564 / 549 |
| of that, the sync threads | 66 / 66 | 54 / 52 | 33 / 32 |
| median write, ms | 4.1 | 7.4 | 13.4 |

| least time between a worker's wake-ups | none | 2 ms | 4 ms |
|---|---|---|---|
| all nodes at 170 operations/s each, us | 686 / 662 | 624 / 640 | 566 / 598 |
| at 380 | 470 / 465 | 440 / 419 | 387 / 383 |
| median read; write at 170, ms | 0.7; 2.3 | 2.0; 6.2 | 3.6; 11.4 |

Neither became a default. Saturation on 400 workers is bound by the pool's latency, and these runs cannot tell whether the freed CPU time would repay the delay. The likeliest use is a starved worker, by its own loop delay.
Ten workers on one core had a read p99 of 72 / 15 / 37 / 27 ms without an interval and 26 / 18 / 20 / 23 with 4 ms, at about twice the median. That was too noisy to decide.

## What stands in the way

The goal of 250 us is missed. An operation causes nearly 8 context switches, which took 31% of the nodes' time in the switch and the wake-up interrupt alone, and each is followed by cold code and data.
The worker's whole user time is 27%, of which SQLite is about a sixth. So no change to the work of a request can halve the total. Only fewer wake-ups can, and at 300 operations/s those cost milliseconds.
