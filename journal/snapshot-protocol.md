# One snapshot per statement: the protocol and the workers

## Problem

A statement read each shard at another instant, so a sum beside transfers was wrong.
[The coordinator's side](statement-snapshots.md) has the symptoms. A worker has to serve a shard as of a
timestamp, although SQLite keeps one version of each row, and its file is committed only about once a
second. `rpc::Snapshot` in `src/rpc/data.proto` specifies the messages.

## Decisions

| decision | instead of | why |
|---|---|---|
| Writes do not advance a clock; only a read raises it, to just above its snapshot. | A tick for each write. | A snapshot includes all equal timestamps, so it stays closed under causality. Writes between the opening and the read fall inside it, and the shard is read directly. |
| An opening returns a rising timestamp above the clock. | The clock itself. | The writes that follow an earlier snapshot's reads are then inside a later one. |
| A write takes the maximum of its shard's and its sender's clock. | The worker's clock. | A read of one shard would put the queued writes of all others above the snapshot. |
| Every placement pins its last file commit just before it makes the next. | The leader pins before the first later write (`bf3a569`). | That lost the snapshot in a failover, and a streamed result that version 0.3 continued failed with `40001`. Opening visits no shard either way. |
| A read of given keys is direct if a 64-bit Bloom filter shows only other keys above it. | A view after any later write. | Locks are per key. |
| A participant that learns a decision from `GET_DECISION` commits the transaction. | Applying it in the view. | Views need only the log, and a later single-shard read cannot miss what the snapshot saw. |
| A recovered transaction that commits above a snapshot makes it restart, unless the leader that prepared it had opened the snapshot. | Openings wait for recovered transactions. | One unreachable deciding shard would stop all snapshots of a worker. |
| Every snapshot includes every schema change. | Stamping them. | Shards migrate lazily, often because of the read itself. |
| A snapshot has a lease of 10 s. | Ending it with the connection. | A silent coordinator closes nothing, and a reset should not fail an export. |

Two races concern the answer "no decision".

- A deposed participant also gets it after its successor has committed and the decision is forgotten.
  The follower's confirmation may precede that, so such a read takes a proof of its own afterwards.
- It promises that a later decision is stamped higher, which rests on the next epoch not being committed
  yet. Neither a lease nor a proof during a handover shows that, so the promise is then limited to the
  worker's own metadata index.

## What went wrong

- The first version of retention on followers accepted any snapshot whose leaders had all answered,
  also if they were the leaders after the takeover. The simulator found stale reads in 11 of 80 seeds of
  `commit_on_deposed_leader`. Each read now names the leadership on which it was opened.
- Views were expected to be rare, and so cheap. Beside the parcel mix about 5% of short cross-shard reads
  needed them, on ten shards at once, and each replayed 570 to 780 entries to exclude two or three.
  Now a short read restarts, at most twice, and a view makes the file's commit due without holding writes.
  The two were measured only together, once, on a machine with a load average above 50:

| server CPU per operation of the mix | 3 readers | 24 readers |
|---|---|---|
| version 0.3 | 54 us | 62 us |
| always a view | 64 us | 135 us |
| restart first, and commit after a view | 55 us | 71 us |

Not built: undoing the few later entries under a savepoint on the main connection. It needs the old rows
of every write while a snapshot is open.

## Measurements

`bench/scale/snapshot_cost.py --seconds 5` at `5f0b5cb`, on one 32-core AMD EPYC VM that ran nothing else.
Three alternating runs, in thousands of operations of the mix per second. The host withheld CPU during the
first. The control is the same commit without snapshots, clocks in batches and stamps on single writes, and
with a forced commit before each long read.

| load | version 0.3 | control | snapshots |
|---|---|---|---|
| alone, pipelined | 303, 335, 344 | 246, 345, 328 | 256, 328, 339 |
| alone, 192 connections without pipelining | 167, 184, 186 | 123, 179, 179 | 167, 184, 177 |
| beside 3 clients of short reads | 340, 337, 342 | 255, 347, 324 | 324, 324, 331 |
| beside 24 such clients, for 4 s | 220, 322, 328 | 322, 331, 316 | 293, no result, no result |
| beside 3 clients of scans | 56, 66, 67 | 69, 68, 63 | 81, 81, 82 |
| their scans per second | 54, 60, 60 | 59, 62, 56 | 49, 52, 48 |
| a count over 64,000 shards, in ms | 150, 93, 118 | not run | 135, 113, 132 |

Runs of one build differ by up to 7% even without the first, so they cannot resolve a cost of 2%. The mix
gains beside scans, which no longer hold writes for a commit, and the scans pay with a replay. Two runs with
24 readers failed, and their error output was lost.

## The failed runs

60 more runs passed, but none exceeded 183,000 operations per second. A race between threads was the wrong
guess. On an idle machine, at about 280,000 per second, 2 of 6 runs of `5f0b5cb` failed:

- In one, a worker crashed in `PageWriter::WritePage`. A view's replay had dirtied more than its 8 MiB cache,
  SQLite spilled a page, and a private writer has no `PageStore` to take the pool from. The replay covers the
  writes since the last commit, so only a high rate reaches that size. `9cf9f5d` takes the pool from the snapshot.
- The other was stopped after 60 s, without its logs. The same crash on both placements of a shard would
  explain it, but that is not confirmed.

Six runs of `6c36b60`, at 303,000 to 323,000 per second, passed.
