# Choosing a repair's target when it starts

## Problem

With [real-time priority](thread-priorities.md), copies get the CPU time that traffic leaves, and that differs fourfold between
machines. In one run of the reference scenario 64 of 80 shards were restored in 34 s, and the last after 83 s. Each of the last 16
copies had one of the two slowest workers as its source or target. They must send their eight shards, but need not receive eight more.

## Options

| option | verdict |
|---|---|
| Choose targets by load when the repairs are planned | Before the copies begin, all delays are 0.1 to 0.8 ms, and stolen time changes by the minute. Not built. |
| Four copies per source, so that a slow target blocks fewer slots | 0.23 s of disruption and 97 s, against 0.10 s and 83 s with two. |
| Two per source and four per target; redirect to the worker with the fewest copies left to send | 0.10 s and 85 s; 0.17 s and 92 s. I took few unsent copies for a sign of speed. After several losses the sources were uneven, and two slow workers that had little to send received half of all bytes, while three fast ones received nothing. |
| That, with a send window that tolerates 50 ms, and then copies at the priority of replay | The same 330 MB/s in all three phases, and 3.0 s of disruption: reads of single shards waited for up to 2 s. Not kept. |
| **Two per source and four per target; redirect by measured delay** | See the [final runs](resource-scheduler.md#final-runs). |

A candidate's cost is its placements, plus two for each incoming copy, plus its [pressure](leader-balance.md) times two more than its
unsent copies. The planned target stays unless another partner is cheaper by more than two. A target that has failed is
idle, and would attract every copy, so it gets no redirected one until the queue is empty. 200 simulator seeds had 102 redirections.
