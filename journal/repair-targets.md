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
| **Two per source, up to four per target, and a new target at the start** | A worker's unsent copies are a direct measure of its speed. |

A candidate's cost is its placements, plus two for each copy that it has yet to send, plus two if it has no free slot. The planned
target stays unless another partner is cheaper by more than two, so equal machines keep even counts. A target that has failed is
idle, and would attract every copy, so it gets no redirected one until the queue is empty. 200 simulator seeds had 102 redirections.
