# Executing a worker's statements on several threads

## Problem

We had assumed that six single-threaded workers limited the peak. They did not: with 1,024 connections every loop was
50-70% busy, because a connection runs one statement at a time, so latency set the rate. With 4,000 connections the
same build served 374,000 operations/s instead of 188,000.

At 65% of that higher saturation, a killed rack cost 3.2 s of traffic. Two of the four remaining event loops were 100%
busy, while a third of the cores was idle.

## Options

| option | result |
|---|---|
| Several event loops in a worker, each with its own shards | Not built. It multiplies connections, so packets and log syncs get smaller at any load, and those are already most of the CPU time. |
| Moving socket calls to another thread | Not built. They are about a third of the loop's time. |
| Moving only reads | Not built. By the profile it gains at most 1.4x. |
| **A shard's queued short statements run as one background job** | Built. It costs nothing while the loop has spare time. |

The checks before a statement, and logging and answering after it, stay on the loop, so the replication protocol is
unchanged. Three cases needed care:

- A repeated request is recognized by its logged result, which a write in the same batch does not have yet. Such a request waits for the next batch.
- A write that exceeds its budget rolls back the batch's earlier writes. They are logged first, so the replay restores them.
- An entry in fragments blocks the log for several polls, so it ends its batch.

A fixed threshold on the queue's length would add a loop iteration to the latency whenever batching makes queues long. So
the threshold falls while the loop is over `loop_utilization_percent` busy, and rises otherwise. The jobs have their own threads,
because a cross-shard scan can occupy all general ones. Half of the simulator's seeds run every eligible statement this way.

## Measurements

16 server cores beside compilers. A killed rack at 200,000 operations/s with 4,000 connections, one run each:

| `loop_utilization_percent` | disruption, s | restore, s | slowest request, ms | busiest loop |
|---|---|---|---|---|
| 100 (never) | 6.0 | 15.2 | 2,980 | 98% |
| 75 | 0.021 | 8.5 | 185 | 69% |
| 75, with half the batch interval | 0.063 | 16.0 | 222 | 70% |

It does not raise the healthy peak, which the batch interval limited. Variants alternated on one running cluster:

| `loop_utilization_percent` | peak, 1,000/s | CPU per operation, us |
|---|---|---|
| 100 | 333 / 363 / 340 | 38 / 32 / 33 |
| 75 | 316 / 341 / 343 | 40 / 36 / 35 |
| 50 | 368 / 327 / 319 | 33 / 38 / 39 |

One shard still uses one thread at a time, and statements in transactions stay on the loop.
