# Subscriptions

## Problem

Moving in needed a dump, and so a stopped application. PostgreSQL's logical replication gives a snapshot and a stream of row changes.

## Where the worker runs

| option | verdict |
|---|---|
| Coroutines on a SQL loop that call the executor | No socket hop, but a second way to run `COPY`, savepoints, timeouts and triggers, and libpq's connect blocks. |
| A thread that is an ordinary libpq client of both servers | Chosen. It uses only paths that users' traffic tests. It logs in with a random password that exists only in the process. |

## Exactly once

The position is a row that each applying transaction updates, with a compare-and-swap on a random worker id. A new worker first replaces that id, which fences its
predecessor without a lease. The source learns a position only after its commit, also in idle periods. So a slot that is ahead of the row proves a gap (a restored backup, or
`pg_replication_slot_advance`), where `START_REPLICATION` would silently skip. The first copy uses a temporary slot's snapshot, since the permanent slot must exist when `CREATE SUBSCRIPTION` returns.

## Foreign keys

PostgreSQL's worker turns them off. Here they are SQLite triggers that every placement replays, so turning them off needs a new log format, and plans and repairs assume that they hold.

| option | verdict |
|---|---|
| One statement for each change, in order | Always right, but one round trip for each row. |
| A scheduler that knows which changes commute | Needs rules for unique indexes, cascades and cycles. A missing rule is a silent loss. |
| Merge per key; inserts and updates before deletes; halve the batch on a violation | Chosen. A wrong order is an error, and the smallest batch is the source's order. |

Since [three bugs](bugs/subscription-repeats-referential-actions.md), the keys of subscribed tables run no actions, and are checked at the commit. Before that:

Two orders would have lost rows silently, and were rejected on paper. With deletes first, a cascade removes a child that the batch moves to another parent. And a changed key
cannot become a delete and an insert if the table is referenced: `ON DELETE CASCADE` would remove grandchildren, for which the source sends nothing.

A third was found by a tester, after the first version had landed. It merged a key change as a delete and an insert, by the keys' text. With a `citext` key, `'bob'` to `'Bob'` inserted
the new row and then deleted it through the equal old key. Key changes are now real updates, and deletes are merged only for key types whose equal values have equal text.

## Rates

A throw-away script, three runs: PostgreSQL 15 and a cluster of nine nodes together on 6 cores of a busy machine, with 24 shards and a foreign key. Each run ended with equal sums and counts.
The changes were a backlog, so batches were full; the lag at a steady rate is not measured.

| rows/s | run 1 | run 2 | run 3 |
|---|---|---|---|
| First copy of 300,000 rows | 371,000 | 423,000 | 306,000 |
| 100,000 transactions of one update, on uneven keys, and one insert | 126,000 | 127,000 | 100,000 |
| One delete of 50,000 rows | 53,000 | 42,000 | 52,000 |

## Not done

An interrupted first copy begins again. A table that joins the publication is not copied. Large transactions are not streamed before their commit.
