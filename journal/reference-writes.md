# Reference writes

## Problem

Reference rows live in Raft and in every node's memory. A write needs full SQL, with constraints, and
must never leave an orphan on any of thousands of shards, without locking them.

## Where the statement runs

The design runs it on the primary. Here any coordinator runs it on a scratch SQLite database with the
same generated triggers as a shard, and proposes only the changed rows. That needs no forwarding of
statements, and a change of primary does not disturb it. Writers take the tables' schema lock, which is
first come, first served; a compare-and-swap alone would let the primary's own clients starve the others.

The scratch database is cached per SQL loop, and brought up to date by comparing snapshots.

## Removing a referenced key

The design commits the delete and then rolls cascades forward. But a cascade can fail on data (`SET
NULL` on a NOT NULL column, or a child's own children), and by then the delete cannot be undone. So the
order is reversed: the cascade is one shard transaction, and its commit is the decision.

Recovery could repeat the cascade, but `UPDATE ... SET id = id - 1` is not idempotent. The transaction
therefore inserts a record on each of its shards. Recovery raises the operation's attempt number and
the schema version, takes each shard's lock, and looks for the record. The first driver checks the
attempt number while it holds its shard locks, so it either commits before that search or never.

Removed keys are captured per statement, not from the net change: `DELETE` and then `INSERT` of one key
must still cascade.

## What went wrong

- Marking only the rows of captured removals missed a key that moves to another row in one statement
  and is deleted in the next. Found by review. Every published row that loses a key is marked too.
- A coordinator that was paused after marking, and resumed after the rollback, reported the missing
  record table as `XX000`. It now checks its ownership first, and reports `40001`.

## Measurements

One run, 3 coordinators and 6 workers on a 32-core machine at a load average of 45 to 67. Medians.

| | 48 shards | 64,000 shards |
|---|---|---|
| one-row INSERT | 3.3 ms | 6.3 ms |
| DELETE of an unreferenced key, with written children | 10.5 ms | 18 s (worst of 20: 41 s) |
| one-row UPDATE of a 200,000-row table | 44 ms | not measured |

Removing a key visits every shard, which is 21,000 placements on each of the 6 workers. The UPDATE
compares all rows of the cached database with the new snapshot; a log of recent changes would avoid that.
