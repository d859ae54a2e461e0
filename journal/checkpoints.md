# Checkpoints: late, large and in long runs

## Problem

The first full-size run (2 million parcels, 24 shards, 6 workers on one busy VM) served 6,000 of an
offered 30,000 operations/s, and 16 repairs copied 24 MB in 30 s. The workers' event loops were a
third busy. The profile and `vmstat` showed about 18 threads waiting for the disk, and the checkpoint
threads in the kernel's block layer.

The policy had been to checkpoint a shard at 8 MiB of changed pages, chosen to keep a worker's memory
small. A random insert changes about two pages, and a checkpoint writes each twice (redo file, then in
place) on each of two placements. That is 32 KiB per insert, half of it in scattered 4 KiB requests,
and this disk is bounded by requests, not by bytes. The checkpoints also occupied all four threads of
the lane that copies use, which is why repair stood still.

My first guess was that the copy threads' low CPU priority starved them on the busy machine. It was
wrong: the priority is unchanged, and repair recovered.

## Changes

1. A worker keeps changed pages in three quarters of its cache (now 2 GiB by default), and checkpoints
   its largest shards only when that is 70% full. A shard is also checkpointed after 250,000 entries,
   after 5 minutes, when it pins the log, or when it has gone quiet after large changes.
2. At most two checkpoints run at once, so copies always have threads.
3. Changed pages less than 32 KiB apart are written as one request, with the unchanged pages between
   them. Rewriting a page as it is stays harmless if the write is torn.
4. A checkpoint syncs every 2 MiB, so that a log sync never queues behind a whole one.

Together, in one run each on the same busy machine: 6,000 became the full 30,000 operations/s, and the
same rack was restored in 7.2 s (2.1 GB). The four were not measured separately.

## Cost

A crash replays up to 250,000 entries for each shard, and a returning placement asks its source for as
many. The rule "copy unless the backlog is small" had to follow: up to 500,000 entries are always
replayed, also onto a placement whose file was never written.

## Long runs

Two early runs at 65% of saturation, on 6 cores of a shared VM:

| | before the [page arena](worker-cpu.md), 20 minutes | after it, 17 minutes |
|---|---|---|
| worker's memory in each fifth, MB | 1,651 / 1,742 / 1,877 / 1,986 / 2,067 | 1,368 / 1,429 / 1,534 / 1,548 / 1,623 |
| p99 of the median second in each fifth, ms | 31 / 20 / 16 / 14 / 12 | 63 / 63 / 53 / 56 / 64 |
| failovers | one, during the bulk load | none |

The second run's latency looked like a regression from the larger commits. But its VM lost 6-17% of its CPU time to the
host in much of the period that we examined, and the load generator's one thread lagged by up to 79 ms. At 40,000 operations/s
on reserved cores, the p99 was 14.7 / 4.6 ms with large commits, 13.6 / 4.1 with small ones, and 10.1 / 12.4 before all
these changes. Two runs a few minutes earlier had given 53 / 61 ms against the old binary's 13 / 29. They shared their
disk with other work, which is the likely cause, but that was not established.

The first overload scenario offered twice the saturation rate in an open loop. The servers were nearly idle: the excess
waits in the client, which spent its time on two million queued requests. The scenario now keeps 65,536 requests
outstanding on 8,192 connections instead.
Its first 20 minutes, which followed 20 minutes of ordinary saturation, served
84,000-103,000 operations/s in each fifth, with no failed request or failover, and with workers of 1,894-1,943 MB.

## Pacing

In a 30-minute run at e78b211, all shards reached the 5-minute age together, so checkpoints came in bursts of about 15 s at
200-600 MB/s. The median p99 was 21 ms in those seconds, and 11 otherwise.

A probe that syncs 4 KiB in a loop (p99 1.1 ms when alone) showed a second cause. Removing a redo file of 128 MiB delayed its
syncs by up to 7 ms, on a file system that discards freed blocks. Truncating it by 4 MiB at a time delayed them by up to 3.5 ms.

| option | outcome |
|---|---|
| A random age for each shard | Rejected on paper: each checkpoint would still run at full speed, and the end of a load starts all of them. |
| A fixed rate | Rejected on paper: too slow for a saturated worker, or too fast for a slow disk. |
| Sleeping in the checkpoint's thread | Rejected: a repair that replaces the file would wait for it, and the simulator has no sleep. |
| Steps, with a pause proportional to each step's duration | Chosen. |

A step writes and syncs 256 KiB, and the pause is 19 times as long. As the pool, the log or a shard's backlog goes from "due" to its
limit, the pause shrinks to nothing, and steps grow to 2 MiB. Shards take turns, so their ages drift apart by themselves. A repair
that installs or deletes a file abandons its checkpoint.

At 30,000 operations/s on 6 cores, which are three quarters busy, one run of 7 minutes each. The second also has the
[page arena's](worker-cpu.md) changes of the same day. Figures are the median p99 of each 10 s:

| | before | paced |
|---|---|---|
| in the minute before the checkpoints, ms | 12-15 | 13-14 |
| during them, ms | 23, and then 9 | 10-16, and once 29 while files were copied to that VM |
| their duration, s | 20 | 100 |
| disk writes meanwhile, with 23 MB/s of logs | 180 | 32-78 |

My first version ran at full speed whenever the log was idle. A lone client's reads right after a peak then took 1.42 ms, while
twelve checkpoints shared six cores with them. A worker now counts as idle only if it gets no requests either.
Seconds after a peak on 6 cores, a lone client's insert took 3.1 / 2.7 / 3.5 ms at 67454f7, and 0.85 / 0.85 / 0.80 at d9bf2df, which
has other changes too.

Pacing does not let the backlog grow. With 65,536 requests outstanding for 75 s, a cache of 537 MB and 268 MB of retained log, a
worker's memory stayed at 549-576 MB and its log at 285 MB, at 162,000-184,000 operations/s.

The first 30-minute run with pacing (2f51376) says little about latency: the VM lost up to 21% of its CPU time to its host, and the
p99 followed that. Its fifths had median p99s of 9 / 28 / 22 / 18 / 14 ms, and worst seconds of 38 / 101 / 59 / 44 / 34 ms. Its first
round of checkpoints came before most of the steal time, and had 5-11 ms against 7-9 before.

The second run (fd3cb55) lost up to 33% in a second. So its seconds are grouped by steal time, and count as checkpointing if
`vmstat` showed writes of over 45 MB/s. Slower checkpoints fall in the other group, so this may understate their effect.

| steal time, % | 0-4 | 5-9 | 10-14 | 15-19 |
|---|---|---|---|---|
| median p99 while checkpointing, ms (seconds) | 11.6 (133) | 15.0 (78) | 29.1 (79) | 37.0 (128) |
| otherwise | 9.4 (452) | 14.3 (186) | 27.0 (288) | 34.2 (268) |

Redo files still grow with their shard. A limit on their size would make large shards rewrite their hot pages more often, and
was not built.

## Eviction

With a cache of 128 MiB, the reference scenario checkpointed each shard about every 10 s: 2,000 scattered page writes per second on each
worker, because its 20,000 hot index leaves alone exceed the pool.

| option | page writes per second, calculated |
|---|---|
| Start at 75% of the pool instead of 60%, or compress the pool | 1,700 |
| Keep differences instead of pages | 530, and 300 reads of their base pages |
| A fixed slot for each page in a second file | 700 to 1,000, in bursts of the kernel's choosing |
| Append pages to a file per shard, and checkpoint when that reaches a quarter of the pool (chosen) | 600 |

Measured writes and flushes fell from 2,400-3,300/s to 450-1,300/s, nearly all of them the log's, in the first 90 s of traffic. That is
before the first checkpoints; later samples had 700-2,200/s. The costs: obsolete versions take page cache, and a crash replays about
two minutes of log instead of 10 s. Consecutive pages, as of a bulk load, still go straight to a checkpoint.

## Steady checkpoints

Short runs had hidden that eviction only postpones the writes. All 40 shards of a worker grow alike, so they came due together. Each
row is one run at saturation on [half of the reference scenario](cold-request-cost.md). The last two also have fewer packets between nodes.

| a checkpoint is due, and overdue, at these shares of the pool | operations/s at first | during the checkpoints | writes/s then |
|---|---|---|---|
| The eviction file's size: 0.25 and 0.6 | 21,000 | 17,500 | 3,100 |
| Only its current pages: 0.25 and 0.6 | 21,000 | 14,500 | 4,500 |
| The same | 25,000 | 10,400 | 4,500 |
| Its current pages: 0.05 and 0.4 (chosen, with 0.35) | 22,400 | 24,100 | 1,800 |

I expected that checkpointing later would save writes, but it only made the burst larger. With the wide range, the urgency rose smoothly
to 66% in 280 s, and was still rising slowly. The same change stopped marking a shard with nothing to evict as unevictable, which had made
it due at once. The two were not measured separately.

## Thirty minutes against a control

`bench/machines/checkpoint_latency.py` divides each second's p99 by the median of the nearest 40 seconds without checkpoints. In one run at
15,000 operations/s, with the data in memory and all nodes on an 8-core VM:

| seconds | count | median ratio | 90th percentile | 99th | maximum | share over 1.1 |
|---|---|---|---|---|---|---|
| with checkpoint steps | 521 | 0.92 | 1.54 | 2.32 | 2.64 | 32% |
| without | 1,279 | 1.00 | 1.31 | 1.83 | 5.07 | 33% |

Checkpoints did not raise the typical second. Whether they raise any one second by a tenth cannot be told on this machine: its host stole up
to two cores, and the p99 followed that, from 2.4 to 16 ms. The log stopped at 1,091 MB, and redo files stayed under 52 MB. A worker's memory
grew with its data from 754 to 1,182 MB, within its cache of 2 GiB.

A first attempt at 30,000 operations/s with five times the data checkpointed in nearly every second, so it had no control. It was stopped after
13 minutes. Two of its 20 s periods had a p99 of over 300 ms, and it did not record stolen time, so their cause is unknown.
