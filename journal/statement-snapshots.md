# One snapshot per statement: the coordinator

## Problem

Version 0.3 read each shard, in each step, at its own instant. Beside transfers between 100 accounts,
`tests/cluster/test_snapshots.py` showed wrong totals from an aggregate, `COPY TO`, a cursor and `INSERT ... SELECT`.
Writes were wrong too: `DELETE FROM accounts WHERE (id + 0, balance) NOT IN (SELECT id + 0, balance FROM accounts)`
deleted rows, because its second step saw balances that its first had not.

`src/rpc/data.proto` defines the timestamps and what a worker does with them. This entry covers the coordinator's choices.
Alternatives without a number were rejected by reasoning, not by measurement.

## Which statements take a snapshot

The decision is made when a step is about to run, since only then is it known that `id = ANY ($1)` names one shard. The
first step that reads a table without locks opens a snapshot if it has several targets, or if a later step reads a table.
Steps that lock what they read need none unless they also name a reference table: two-phase locking orders them.

The snapshot is opened on the leaders of the known keys, and of the whole group where keys depend on an earlier step.
Opening workers only when a step reaches them would save messages in a large cluster. But a worker that has not retained
the snapshot loses it at the shard's next write, so under load such a query would usually run twice.
Short reads now [predict those keys](narrow-snapshots.md) instead.

A worker that does not answer within 2 s is skipped. That is safe, because it later answers `SNAPSHOT_LOST` instead of
newer rows. Otherwise one unavailable shard would stop every `REPEATABLE READ` transaction, which opens all workers.

## Writes that read

A write step sees the latest rows under its locks, and the steps before it see the snapshot.

| option | result |
|---|---|
| Leave it so, as PostgreSQL re-evaluates a changed row | Wrong. PostgreSQL never visits a row that was inserted after its snapshot. We would: a transaction inserts a parent and a child, and `DELETE FROM child WHERE parent_id NOT IN (SELECT id FROM parent)` deletes the child. |
| Lock all shards of the written table first | Right, but `UPDATE ... WHERE id = (SELECT ...)` would stop all writers of the table. |
| Always read, lock, and restart if the locked rows changed | On busy keys it restarts with the locks anyway, and on idle keys early locks delay nobody. |
| **Lock known keys before the snapshot; validate computed keys** | Chosen. A restart locks the previous attempts' keys first. `ORDER BY random() LIMIT 1` never repeats its key, so the fourth attempt locks the group. |

The cost is that such a statement holds its locks while it reads. A plan that calls a routine cannot restart, so it locks
the group at once where its keys are computed.

## Restarts

At first only leaders retained a snapshot. That broke a promise of 0.3, that a streamed result survives a failover, and
buffering on the coordinator could only narrow the window. Followers now open it too, and get 20 ms more than the leaders
to answer. The first version of that let a new leader exclude inherited writes whenever all leaders had answered. The
scenario `commit_on_deposed_leader` then found a stale read in 11 of 80 seeds: the leader that had answered was the new
one itself. Each read therefore names the leader epoch that was opened.

After a move or a restart, the leader has not retained the snapshot. The statement then rolls back its own writes and starts again, which is
possible only while the client has no row. A plain `SELECT *` sends the healthy shards' rows while the failover is still
under way, so the coordinator buffers the first 1 MiB of a result. A savepoint per statement would cost time in
proportion to the transaction's shards; each participant instead records its write count before the last statement.

## Cascades from reference tables

A cascade commits on shards before its reference rows are published. With the coordinator killed between the two, 0.3
showed the parent without its children until another coordinator finished the write.

| option | result |
|---|---|
| Readers wait for every pending cascade | Deadlocks: the cascade waits for open transactions, and one of those may be the reader. It also stalls readers during the search of every shard. |
| The cascade takes the exclusive table lock | A writer then waits for readers, and the lock dies with its coordinator. |
| **One more Raft entry just before the commit** | Chosen. From that entry on, the cascade waits for no lock, so snapshots can wait for it. |

Recovery of an interrupted cascade does wait for shard locks, so a reader that holds some gives up after 2 s. A
single-shard join with the reference table takes a snapshot only while a cascade is pending. The cascade's new schema
version sends requests in flight back through that check.

## Repeatable read

A worker answers `OPEN_SNAPSHOT` with a timestamp ahead of its clock, so that writes before the first read fall within
the snapshot. In a transaction those writes could arrive minutes after its first query. It therefore sends a second
round that moves every clock past the snapshot.
