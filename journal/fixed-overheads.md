# What snapshots, heartbeats and load samples cost the parcel mix

## Problem

On 8 cores with all nine nodes, `bench/scale/snapshot_cost.py` put the mix 5% below version 0.3 alone, and 9% below it beside
three clients of `SELECT max(parcel_id)`. The suspects were private views, their replay, and connections that parse the schema again.

## Profile

All figures are shares of the servers' CPU time, from `perf` and `schedstat` on a busy 32-core VM, at 45,000 to 110,000 operations/s.
Throughput there varied by a factor of two, so no change was timed by itself. Heartbeats and samples cost the same at any rate, so their
share is smaller on an idle machine.

| cost beside those reads | share, % |
|---|---|
| Views, with their replay | 0.2 to 0.7 |
| Of that, opening their connections | up to 0.1 |
| Commits that record the replaced pages for a pinned commit | 0.3 |
| Releasing those pages | 0.2 to 0.4 |
| Resolving each read's timestamp | 0.1 |
| Heartbeat threads, with or without such reads | 3.5 to 6.2 |

So the suspects were the wrong guess. Snapshots cost about 1%, and the profile does not explain the other 3% between the two figures.
Runs of one build differed by up to 19% there.

## Changes

| change | measured part | before, % | after, % |
|---|---|---|---|
| Heartbeats do not wake a coordinator | Coordinators' heartbeat threads | 3.63 / 3.24 / 3.22 | 1.57 / 1.51 / 1.66 |
| The disk's statistics file stays open | `ReadDiskCounters` | 0.54 | 0.09 / 0.09 |
| Reference indexes store each key's hash | Reference lookups | 2.74 / 2.51 / 2.56 | 2.14 / 2.17 / 2.20 |
| Not kept: release replaced pages in the background | `SnapshotRegistry::Release` | 0.19 / 0.37 | 0.11 |

A coordinator must act on a report at once, so it woke for every datagram, although it judges heartbeats only in its ticks. Reading the
socket only in ticks, as workers do, would delay a failover by up to 10 ms, and a second port would change firewall rules. Instead a second socket
shares the port, and a four-instruction BPF program steers heartbeats to it by their first byte. Only the first socket is polled.

The reference index had cost about as much as the hash table of 0.3. It visited the rows of other keys in the bucket, each with two cache
misses. The stored hash costs 8 bytes per row.

The background release only moves the work, its gain was within the noise, and it delays the truncation of a file that the snapshot pins.

Not built: reading the process's CPU time in `StallMeter` only after a callback is overdue. It would save 0.1%, and detect a stall one tick later.

## The mix beside cross-shard reads at da1354e

`bench/scale/snapshot_cost.py --seconds 5` on an idle 32-core VM, alternating. It compares whole versions, so other gains offset the
cost of snapshots. At c918d56, five rounds put that cost alone at about 2% beside lookups.

| | da1354e | 0.3.0 |
|---|---|---|
| mix alone, 1,000 operations/s | 343 / 376 / 367 | 318 / 333 / 349 |
| beside lookups | 332 / 371 / 362 | 345 / 321 / 355 |
| the lookups, per second | 581 / 627 / 590 | 693 / 695 / 721 |
| beside scans | 101 / 106 / 112 | 68 / 63 / 68 |
| count over 64,000 shards, ms | 106 / 133 / 133 | 123 / 92 / 120 |
| the same on another VM | 138 / 138 / 143 | 95 / 123 / 119 |
