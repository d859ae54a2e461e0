# Steering background work by the clients' pools

## Problem

The scheduler tolerated 3 ms of loop delay, but 192 connections at 52,000 operations/s allow a mean latency of 3.7 ms in all. Catch-ups, index slices and reports that read no disk were not charged.

## Decision

A fixed latency target is wrong for either one machine or a real network. By Little's law, the share of sessions that wait for workers is the latency as a share of what the pool allows.
Each request batch carries that share. Background work may take half of the sessions that are idle without it. Clients that never pause leave none idle, so they throttle nothing, which would not help them anyway.

This signal can lower the limit to 0.05 threads, but repair keeps 0.25 regardless. The loop's delay still stops at 0.7. Catch-up replay runs at low priority. It, index slices and long reads
report their running time. Long reads wait for the limit only during a shortage, so that an unloaded cluster's reports do not begin with one thread. Mass writes are not paced.

## Measurements

At e8f966fc on a quiet 32-core machine, with `bench/compare/compare.py --parcels 2950000 --seconds 8 kill-rack`, two runs each. A restore includes 2 s of `repair_grace_ms`, so its roofline is 3.5 s.

| variant | disruption, s | restore, s |
|---|---|---|
| default | 0.165 / 0 | 7.7 / 6.3 |
| `repair_yields_to_traffic=false` | 2.59 / 2.35 | 4.5 / 4.25 |

`create-index` on 1,000,000 parcels took 29 s and disrupted 6.8 s (one run). The baseline of the occupancy followed the work's own effect. It now stays while work runs, and work other than repair gets a quarter of the idle sessions.
At 15e95ec1, three runs then disrupted 0.15, 0.13 and 0.12 s, and the statement took 27 to 28 s. An idle `copy` reached 1,016 / 801 MB/s at 2.1 / 2.56 CPU s/GB, which includes the rest of the cluster.
At 15e95ec1 it reached 976 / 858 / 835 MB/s at 2.3 / 2.35 / 2.46.

## A third of the workers, with witnesses

At 15e95ec1, `kill-rack` with `repair_grace_ms=250` disrupted 8.2 / 10.9 / 8.6 s, and restored no sooner than before. The first guess was the shorter grace. One run each at 84,000 operations/s, of a saturation near 130,000:

| variant | operations/s after the kill, before any copy | disruption, s | restore, s |
|---|---|---|---|
| `repair_grace_ms=6000` | 78,000 | 7.2 | 9.1 |
| `repair_grace_ms=250` | | 7.1 | 7.4 |
| `use_witnesses=false` | 84,000, and 79,000 in its second second | 4.0 | 7.6 |

So the four remaining workers fell behind without any repair, yet served 102,000 operations/s as soon as their shards had followers again. The difference between those two states is the read proof:
a witness confirmed only to the leader, which takes two round trips. Coordinators now [ask it directly](parallel-read-confirmation.md), and a repair's catch-up no longer turns that off.
The gain of this change is not measured.

`repair_grace_ms` stays at 2 s. At this load the copies run at their minimum share, so starting them sooner shortens nothing. That share alone uses up what four workers have to spare at 65% of six workers' saturation.
