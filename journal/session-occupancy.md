# Steering background work by the clients' pools

## Problem

The scheduler tolerated 3 ms of loop delay, but 192 connections at 52,000 operations/s allow a mean latency of 3.7 ms in all. Catch-ups, index slices and reports that read no disk were not charged.

## Decision

A fixed latency target is wrong for either one machine or a real network. By Little's law, the share of sessions that wait for workers is the latency as a share of what the pool allows.
Each request batch carries that share. Background work may take half of the sessions that are idle without it. Clients that never pause leave none idle, so they throttle nothing, which would not help them anyway.

This signal can lower the limit to 0.05 threads, but repair keeps 0.25 regardless. The loop's delay still stops at 0.7. Catch-up replay runs at low priority. It, index slices and long reads
report their running time. Long reads wait for the limit only during a shortage, so that an unloaded cluster's reports do not begin with one thread. Mass writes are not paced.

`LeavesHalfOfTheIdleSessionsIdle` tests the controller against a model. Neither the gain nor the cost in restore time is measured yet, and the constants are estimates.
`bench/compare/compare.py --parcels 2950000 kill-rack`, `create-index` and `beside-reports-kill-rack` would show both.
