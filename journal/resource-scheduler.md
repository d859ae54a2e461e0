# One scheduler for background work

## Problem

In the reference scenario, 0.3 lost 58 to 62 s of traffic in a restore of 60 s. Copies watched only log syncs and never went
below 48 MiB/s, catch-up was unpaced, and checkpoints paced themselves.

All figures are single runs on twelve virtual workers with 2 cores. Their hosts stole 0 to 94% of a core, varying by the minute, so
small differences mean nothing. Builds also gained the page cache and the failure detector between runs, as noted.

## Rooflines

Each of ten survivors sends and receives 2.2 GB. A restore of 40 s, less 2 s of grace, needs 57 MB/s each way.

| resource | capacity | traffic at 26,000/s, on 10 workers | shortest restore |
|---|---|---|---|
| disk bytes | 262 MB/s | 36 MB/s | 19 s |
| network | 127 MB/s, and LZ4 halves the bytes | 1.3 MB/s | 9 s |
| disk operations | 6,000/s | 6,200/s with 0.3's checkpoints, 3,600/s without | copies need 120/s |
| CPU | 2 cores | 1.6, of which about 0.6 is the virtual network | about 32 s: a copy takes 0.5 cores per 100 MB/s, and more of the network's |

That last row assumes that traffic tolerates cores that are never idle. It does not.

## Wrong guesses

| guess | test | result |
|---|---|---|
| The disk's quota is the bottleneck. | The same run without the quota. | Disruption 58.5 s against 61.9, healthy p99 92 ms against 71. Reads take 0.1 ms either way. The event loop ran 44% of the time and waited 35% for a core: the bottleneck is the CPU. |
| Thread priorities fix that. | `SCHED_IDLE` for copies, and nice 5 for replay. | The backlog peaked at 3.5 s instead of 8, but the restore took 78 s. Not kept: such a thread can starve while it holds a shard's mutex. |
| The same, for healthy traffic. | 20 s each, added in turn: `SCHED_BATCH`; nice 10 for replay; a core for the loop alone. | Mean p99 of a second 103 ms before, then 119, 144 and 187. Not kept. |
| Zstandard saves CPU time in the network. | 16 MB of a shard, on a worker. | 3.3x at 227 MB/s, against LZ4's 1.9x at 481. On paper the totals are equal. Not built. |
| A target relative to the healthy delay protects traffic. | The first version. | The most overloaded workers had the highest baselines, and so admitted the most. |
| Slices can be charged when they end. | The first version. | Twelve waiting slices started together, at four times the limit. Admission now charges the mean duration. |

## Each change

| change | its own effect, per worker at 26,000/s |
|---|---|
| [Eviction files](checkpoints.md#eviction) | Writes and flushes 2,400-3,300/s to 450-1,300/s; the checkpoint threads 5% of a core to 2.5%. No gain in latency was seen. |
| Copies bypass the page cache | Reads during a restore 3,300-4,400/s to 2,700-3,300/s, and `kswapd` 4% of a core to under 2%. The new page cache arrived in the same build. |
| The loop submits a missed read, and retries in its next iteration | 16-18% of a core in waiting threads to under 2%, and 3-6% more on the loop. Healthy p50 22-32 ms to 16-21. A slow disk still gets a thread, and with 16 waiting the loop submits nothing. Before that, a burst of over 256 misses could block it. |
| A migration is committed at once | Until then each `ROLLBACK TO`, and so each write that missed a page, parsed the schema again: 14% of the loop's samples, and a p99 of 200 ms against 80 after each schema change. The gain was not measured alone. |
| The longest queue starts first | Before, the source with a high id sent nothing for the first 20 s. Not measured alone. |
| Paced catch-up; followers replay every 200 ms instead of 50; one pool thread is woken at a time | Not measured alone. |

The first paced catch-up read its whole backlog for each slice, and gained nothing on the leader when the replay's batch
size cut a slice short. The simulator found the latter.

## Schedulers compared

At 26,000/s, which was 75% or more of these machines' saturation. Even healthy, 0.2 to 5% of requests took over 100 ms.

| scheduler | copy rate per worker | traffic served | restore |
|---|---|---|---|
| 0.3: log sync latency, floor of 48 MiB/s | 45 MB/s | 20,000/s | 63 s |
| Budget, charged afterwards, relative target | 55 MB/s | 18,500/s | 58 s |
| Budget, target 2.5 ms, floor 0.25 threads | 12-25 MB/s | all for 100 s, with 4% over 100 ms; then 23,500/s | 274 s |
| Budget, target 5 ms, floor 0.7 threads (chosen) | 50 MB/s | 23,000/s | 75 of 80 shards in 62 s; 116 s in all |

None avoids an overload there. The low floor only postponed it, with one placement for four times as long. In the last three
runs the failure detector also removed a survivor, and in two its placements were rebuilt too. Disruption was 62, 56, 148 and
116 s. During the last run, and one at 22,000/s (78 s of disruption, restored in 143 s), one worker lost up to 94% of a core to its host.

## Result

One run of the `reference` step with all changes, at 65% of saturation (24,100/s): 13.7 s of disruption, summed from the report's
seconds, and a restore of 83 s. No backlog built up, but sampled seconds had p99s of 86 to 449 ms against 43 to 104 before. The goals
of 0.1 s and 40 s are missed. What is left is the CPU time of traffic itself: the slowest worker's event loop runs or waits for a core
over 90% of the time. Candidates are placing leaders by load, and executing cold statements only once.

An idle copy of 188 MB on a shared machine ran at 433 and 447 MB/s, against 0.3's 252 and 728. Three-minute copies, a moving
hot set, the in-memory rack loss and a 30-minute run were not measured.

The disk's limits were seldom the constraint in these runs. They are tested against a model of a volume with a quota.

## Paired runs: the scheduler is worse than 0.3 at 26,000 operations/s

The single run of 13.7 s at 24,100 operations/s did not carry over. On three sets of machines at 26,000, ef9f7c7 had 87, 71 and
85 s of disruption against 0.3's 59, 63 and 59, and a second loss had up to 143 s. One more run on each set, at 26,000:

| setting | disruption, s | restore, s | unaffected reads' p99, ms |
|---|---|---|---|
| `repair_yields_to_traffic = false` | 36 | 38 | 10,892 |
| `repair_grace_ms = 45000` | 0.5 in the first 42 s, 135 in all | over 200 | 2,690 |
| `repair_bytes_per_second = 15000000` | 5.3 in the first 90 s, 94 in all | over 200 | 7,329 |

Ten workers are as fast as twelve until repair starts. Slow copies alone cost little: in the last row the overload came late,
when most copies had reached their catch-up. The likely cause is that a slower copy leaves a longer backlog, which is then
replayed on a cold file by workers that are short of CPU time. A minimum share is the worst choice when that share already
overloads them. Next to try: fewer copies at once, so that each backlog is short, and sending changed pages instead of replaying.
The default was not changed on the strength of one run.

## What the overload really was

The guess about the catch-up above was wrong. A picture of each worker in each second showed that the slowest one's event loop was
saturated, mostly by waiting for a core, before any catch-up began. Single runs at 26,000 operations/s on one set of machines follow.
The builds also gained the changes to packets and page reads that other entries describe, as noted.

| build | disruption, s | restore, s |
|---|---|---|
| Before | 75 | 76 |
| [Leaders by load](leader-balance.md) alone | 100 | 99 |
| Two copies per source and a target delay of 2 ms, at only 22,000/s | 18 | 136 |
| [Real-time priority](thread-priorities.md), two copies, no schema parsing, and 40% fewer packets; 64 shards lost | 0.27 in 80 s, and 0.61 in the 20 s after the priority was removed | 101 |
| That, and leaders by load | 0.10 | 83 |
| That, with four copies | 0.23 | 97 |

A copy costs about 6.5 ms of CPU time per MB on its two machines, the network included. LZ4 is 40% of that, and on paper saves as much in
the network; checksums are 7%. Neither was changed, and sending changed pages instead of a catch-up was not built.

### Schema parsing

Latency rose for 4 s after each schema change, but only on cold data. A migration leaves its triggers pending, so the first write
created them after the migration's commit. Until the next commit SQLite reloaded the schema, and compiled every statement again,
after each write that missed a page. That was 27% of the loop's samples with a change every 4 s, and it also followed each promotion.
A shard of over 4 MB now creates the triggers in the migration, and otherwise the first rollback makes a commit due. With a change every
5 s, the samples in SQLite's function that frees expressions fell from 304 to 56, against 42 without any change.

Migrations and small commits also left the threads of followers' replay, which an overloaded worker can occupy all of. That is the suspected
cause of reads that waited for 1.5 s. It was not measured alone.

## Final runs

These are consecutive rack losses on one set of twelve machines, in this order, with a rebalance after each. The versions do not
alternate, because 0.3.0 cannot open upgraded data. No run had a failed request, a wrong answer or a lost write.

| version | load per second | disruption, s | the same in the 45 s before | restore, s | unaffected reads' p99 before and during, ms | longest cutover wait, ms |
|---|---|---|---|---|---|---|
| 0.3.0 | 26,000 | 63.5 | 5.6 | 64 | 196, 15,237 | 184 |
| 728a84a with a draft of one balancer fix | 26,000 | 0.088 | 0.007 | 108 | 46, 57 | 38 |
| c918d56 | 26,000 | 0.051 | 0.003 | 83 | 42, 56 | 27 |
| c918d56 | 26,000 | 0.169 | 0.003 | 88 | 47, 60 | 23 |
| c918d56 | 32,100, which is 65% of 49,400 | 0.346 | 0.010 | 135 | 45, 62 | 215 |
| c918d56 | 26,000; the hot set moves every 10 s | 0.119 | 0.074 | 122 | 51, 56 | 22 |
| c918d56 | 26,000 | 0.085 | 0.014 | 121 | 44, 51 | 35 |
| goal | | 0.1 | | 40 | 1.1 times | 20 |

In the last three runs 112 or 113 shards lost a placement at some time, instead of 81, with hardly more bytes copied. Probably a live
worker was suspected and rejoined; the servers' logs were not examined. The first of them also abandoned 23 repairs.

The restore misses its goal, and is slower than 0.3.0's, which took the CPU time from traffic. In the first new run the survivors were
busy for 1.6 of their 2 cores, and their hosts took another 0.2. Each had eight shards to send: the fastest needed 44 s, and the slowest
104 s. Redirecting targets showed no gain in restore time that exceeds the variation between runs. What is left is the CPU time of
traffic: the loop, page reads and log syncs took 0.75 of a core for 2,200 requests per second, in over 3,000 iterations. Larger batches
under real-time priority are the next thing to try.

Three-minute copies were not measured. The rack loss in memory was run twice at half size (12 shards of 185 MB) on a machine that other
work shared: 0.74 and 0.98 s of disruption, and restores of 3.6 and 4.3 s. Both goals are missed. In the first, the copies wrote at the
idle disk's whole rate of 852 MB/s. Neither priorities nor shedding apply to a cluster on one machine.

## Pauses of the host were taken for a disk's quota

At 539bb0d6 the reference scenario took over 170 s to restore, at 22,251 operations/s of a saturation of 34,200. Half of the bytes were copied in 32 s; then two workers sent about 10 MB/s each.
Latency was no better while they were slow. The first guess was the pools' signal, but its floor allows 25 blocks/s. What fits is the limit on disk bytes: on the worker that lost most time to its host,
that had fallen to 105 MB/s within 15 healthy seconds, against 500 to 1,400 on most others. Each pause looks like a stall, a stall near the limit lowers it, and the lower limit makes the next pause look like a quota again.
A model with one pause a second ends at 12 MiB/s.

So a repair's large reads and writes get a minimum rate, whatever the limits are, and a slice that starts up to 20 ms late does not delay the next. These are consecutive runs on the same machines;
45 healthy seconds had 0.65 s of disruption.

| minimum | restore, s | disruption, s |
|---|---|---|
| None | 174 / 124 | 11.6 / 31.9 |
| 96 MiB/s | 59 | 24.5 |

The fixed minimum filled the pools: for the first 15 s, while 650 MB/s were copied in all, the median latency was 350 to 500 ms. Disruption ranks above the restore time, so the minimum now starts at 32 MiB/s,
rises to 96 in about 6 s, and falls by 15% in each window in which the repair has taken 70% of the idle sessions. In the model, the first version of that still filled the pools within 30 s:
with the threads' limit at its lowest, the baseline followed the copy's own effect. It now stays until the copy is at its lowest too.

A volume with a quota below 96 MiB/s plus its traffic may need `repair_bytes_per_second`. Telling pauses from quotas was not built, nor was a late source made to give up its other leaderships beyond what the [balancer](leader-balance.md) does.
