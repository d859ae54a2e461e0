# Statistics

**Problem.** None of the 60 metrics named a statement, a table or a shard, so an operator could see that the cluster was slow, but not why.
The budget was 2% of the parcel mix's CPU time. Only the chosen options were built; the others were rejected by reasoning.

## Where the counters live

| option | verdict |
|---|---|
| On the workers, reported with their heartbeats | They survive a coordinator's restart, but move with each failover, and 64,000 shards would load the primary when nobody looks. |
| Shared by a coordinator's threads | A contended cache line for each busy statement. |
| **In each SQL thread, summed when a view is read** | Chosen. A count is one hash lookup. The view uses the requests that `pg_stat_activity` already sends to each coordinator. |

The price is that a coordinator's restart loses its share. A statement's normalized text and its hash are computed once for each cached plan.

Hot keys come from a ring of 4,096 samples in each thread. The interval varies from 1 to 64 statements, since a fixed one could always meet the same statement of a client's cycle.

Sizes and row counts are sampled when they are asked for, from at most 512 pages of 32 shards. Counting them at each write would need replicated state in every shard.

## Cost

`perf record -e cpu-clock` of all nine nodes for 5 s of `kintsugi bench --rate 20000`, with 100,000 parcels, at d838de8b on a machine with a load average near 95:

| run | samples in the counters' functions | of all | share |
|---|---|---|---|
| 1 | 49 | 15,335 | 0.32% |
| 2 | 30 | 18,335 | 0.16% |
| 3 | 56 | 22,009 | 0.25% |

That leaves out one `clock_gettime` for each statement, and the cache lines that the counters take from other code. All of the servers' clock reads, for any purpose, were another 1.7 to 1.8%.
No build without the counters was timed: this machine's noise is far above that share.

## Waits for shards

Marking each wait in the session would cost every request two stores. Instead, a read of `pg_stat_activity` walks the thread's unanswered requests once, and finds their
statements by their cancellation objects. The first version missed commits, which outlive their statement and so have a cancellation of their own: with a paused worker, the view showed no wait for `COMMIT`.

That test, with a paused worker, was not kept: the worker counts as down after 1.2 s, which changes the event. So CI checks `ShardRead` and `ShardWrite` with endless statements, and `ShardLeader`,
also of a commit, with a killed worker. It does not check the names `ShardCommit`, `ShardSnapshot` and `ShardRequest`.

## Indexes in `EXPLAIN`

SQLite chooses the indexes on the workers, so the coordinator's plan does not know them.

| option | verdict |
|---|---|
| Ask a shard for `EXPLAIN QUERY PLAN` | `EXPLAIN` would then need an available shard, and a transaction's new index would have to be built first. |
| Predict SQLite's choice in our planner | A second planner, which would be wrong just where a user needs it. |
| **Plan the step on empty tables in the coordinator's memory** | Chosen. Shards have no statistics, so their plans depend only on the schema. |

Over 13 seeds of the differential test's generators, `EXPLAIN` of 4,592 statements printed 5,430 such lines, and never failed where the statement itself succeeded.
The lines were not compared with a worker's own plans.
