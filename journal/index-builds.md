# Index builds beside traffic

## Problem

Version 0.3 committed the catalog first, and each shard ran `CREATE INDEX` before its next request. With 20 million
events on 6 shards at 10,000 operations/s, all traffic stopped for 7.2 s, and for 8.1 s with a unique index. No limit
applied, because the statement was already acknowledged, so an index could fill the disk.

A waiting `ALTER TABLE` took its `exclusive` lock again and again. Behind one open transaction, 51,000 of the
100,000 requests of 10 s took over 100 ms, and up to 1.6 s.

## Options

Only the chosen design was built. The others were rejected by reasoning or from SQLite 3.40.1's source.

| question | option | verdict |
|---|---|---|
| Who maintains the unfinished index? | Triggers on a shadow table | Replay runs no trigger, and a `WITHOUT ROWID` key cannot be NULL. |
| | The row hook | It would have to evaluate expressions. |
| | SQLite, as a partial index that no query implies | Chosen. Replay, evicted and prepared transactions and savepoints need no code. |
| In which order? | Ranges of the table, on each placement | Resumable, and logs little. But each entry goes to a random page, which is a read and a write once the index exceeds the cache. Kept only for row ids that may differ between placements. |
| | Sorted on a snapshot, logged as constants | Chosen. Each page is written once, and the follower reads no row. A failover repeats one shard's sort. |
| What about rows that changed since the snapshot? | Look up every row | A random read for each entry. |
| | A Bloom filter in the row hook | Chosen. Undone changes and false positives only cost a look-up. |
| When is uniqueness checked? | By a unique hidden index | A slice, or a prepared transaction's commit, could then fail. |
| | Triggers once the shard is complete, a fence, and a scan | Chosen. It added 0.7 s to 13.1 s. |

## What SQLite needed

- Deleting a row without an entry is `SQLITE_CORRUPT`, unless the schema is writable. That flag also makes SQLite accept a
  schema that it failed to load, as after an interrupt or a refused page read. So each statement loads the schema first, without limits.
- Entries go in through an imposter table, one for each execution. With a NULL key the conflict check does not seek, so
  a multi-row insert might reuse the previous row's cursor position.
- `CREATE INDEX ... WHERE 0` still scans its table. The B-tree is created on a one-row table, and then redefined.
- `AND` skips its second operand only in a condition. The hidden predicate is a function argument, so it uses `CASE`.
- A prepared transaction evaluates the new expression when it commits. So expressions are validated, behind guards and a fence, before the
  hidden index exists. That costs them one more scan.

## Wrong guesses

- Builds first paused for a whole repair, to keep its log short. A throttled copy then held `CREATE INDEX` for as long as
  it lasted. A window of six unapplied slices is enough for a target to catch up.
- An unavailable shard first failed the statement after `request_timeout_ms`, which discards the work of all the others.

## The lock

A `drain` lock blocks nobody, and is acknowledged when the holders that preceded it have ended. The `exclusive` lock
follows, and normally finds only short statements. A fixed 30 ms limit would never succeed under overlapping long
transactions, so the limit still doubles after eight attempts.

## Numbers

One run on 8 cores, with 10 million events on 3 shards at 10,000 operations/s:

| scenario | duration | slowest request | before it |
|---|---|---|---|
| `create-index` | 13.1 s | 48 ms | 23 ms |
| `create-unique-index` | 13.8 s | 55 ms | 33 ms |
| `cancel-index`, at three quarters | fails after 14 ms | 98 ms | 29 ms |
| `alter-behind-transaction` | ends 29 ms after the client | 33 ms | 18 ms |
| `alter-behind-unread-result` | ends 18 ms after the client | 19 ms | 16 ms |

With 5 million events, the index is usable after 7.6 s, against 2.9 s of stopped traffic in 0.3. The cancelled build still freed its pages at once;
[that changed later](isolating-long-work.md#drops-in-constant-time).
