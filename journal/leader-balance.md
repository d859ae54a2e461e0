# Leaders by measured load

## Problem

Even leader counts are uneven load. In the reference scenario ten keys get a tenth of the traffic, so workers with 20 leaders each
served 1,850 to 3,000 requests per second. The same work took 20% of a core on the fastest machine and 62% on the slowest, and hosts
stole up to 69% of a core for minutes. After a rack loss the survivors led 22 to 29 shards.

## Options

| signal | verdict |
|---|---|
| Requests per second | It misses slow machines and copies. Not built. |
| The loop's CPU time | It misses stolen time, and a lightly loaded loop spends more per request: 38% of a core for 900 requests per second, and 66% for 3,700. Not built. |
| **The loop's queueing delay** | It is what requests feel, whatever the cause, and rises steeply near saturation. |

The primary smooths the logarithm of each worker's delay. A worker above 1 ms swaps roles with a less delayed follower, at most twice
per heartbeat. Each swap changes both estimates at once by its predicted effect, and must leave their order unchanged, so neither the
lag of the reports nor one very hot shard causes oscillation.

## Results

Single runs of a rack loss at 26,000 operations/s.

| build | shedding | disruption, s | restore, s |
|---|---|---|---|
| Normal priorities, four copies per source | no | 75 | 76 |
| The same | yes | 100 | 99 |
| [Real-time priority](thread-priorities.md), two copies per source | no | 0.27 in the first 80 s, with 64 shards to repair | 101 |
| The same | yes | 0.10, with 80 shards | 83 |

Alone it gained nothing, and may have done harm: every worker was near saturation, so there was nowhere to move load to. Each promotion
also [parsed its schema](resource-scheduler.md#schema-parsing) many times in that build. With priorities, only the slowest two workers are
delayed, and they went from 20 leaders to 6 and 9 while the fastest took all 48 of its placements.

It frees less CPU time than I expected. A follower replays each write on pages that no read has cached, so the slowest worker's replay
rose from 17% of a core to 31% while its loop fell from 69% to 38%.

## What went wrong

A test of even leader counts timed out, and I blamed my rule that no delayed worker gets leaderships for its count. Now only a worker
that has shed is exempt, until its delay is below 0.3 ms, and workers of one machine do not shed to each other. The test still failed in
3 runs of 24, with some epochs above 140. The cause was in the older balancing by count. It counted a postponed swap as done, so a new
worker with two leaderships and eight postponed ones gave one back in every round. Only proposed swaps count now, so each one reduces the sum of the squared counts.

With thousands of shards each swap has almost no predicted effect, so a tenth of noise was enough to cause one. Two workers' delays must now differ
by a factor of 1.65, and a shard swaps at most every 10 s.

At saturation two workers collected all 40 of their leaderships, and then waited for their disks' quota with an idle loop. A stalled
disk now counts as delay. That change is tested against a model, and was not measured on machines.
