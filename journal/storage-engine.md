# Storage engine: SQLite over our own page store

## Why SQLite

Measured before this implementation, on a 32-core EPYC VM with one cached parcel shard of 1.27 million rows, engine CPU
only:

| | SQLite 3.40, in process | PostgreSQL 15, prepared, pipelined |
|---|---|---|
| point read | 0.9-1.3 us (3.5 us in its own transaction) | 12 us |
| last 10 events with a join | 6-8 us | 148-189 us (generic plan, not tuned) |
| insert | 12-16 us batched, 58 us in its own transaction | 32 us, checkpoint not counted |
| update | 1-3 us batched, 18 us in its own transaction | 16 us |
| rebuild the shard | 0.13 s (file copy) | 3.2-4.6 s (COPY, indexes, foreign key) |

The batched figures are the roofline. To get them, a shard runs inside one long transaction, and the statement log
provides durability.

## Why not SQLite's WAL

The plan was SQLite's WAL mode on a VFS with an in-process wal-index. I dropped it on paper, without building it, because
of three properties:

- In 3.40 a checkpoint that overlaps a commit can lose a row, so checkpoints must exclude commits.
- The WAL restarts only if a write transaction begins on a fully checkpointed WAL. With one long-open transaction, the
  shard would have to stop for a copy and two fsyncs at every checkpoint: milliseconds at best, and much more on a disk
  that is busy with a repair.
- A frozen file or a long reader blocks checkpoints, so the WAL and the statement log grow for the whole copy, and a
  freeze has to wait for readers.

Instead SQLite runs in exclusive rollback-journal mode on a VFS whose "file" is `PageStore`, and its journal is memory.

| operation | cost to the shard's traffic |
|---|---|
| commit | A memory copy of the dirty pages. No system call until the page pool is full. |
| checkpoint | None: it swaps a map under a mutex and writes in the background, through a redo file. |
| snapshot (reader, repair image, scrub) | A copy of the map of unwritten pages. Checkpoints preserve old pages for it. |

A snapshot's overlay is bounded by the size of the shard, however long it lives. The price is that a commit is not
durable before its checkpoint, which nothing needed, and about 600 lines of our own crash-safety code. `ShardCrashTest`
cuts power at random disk operations for 300 seeds, and fails if the redo file is left out.

Two designs for the redo file were rejected on paper. A frame log with a commit marker cannot tell a flipped bit from a
torn tail, and would then silently leave a half-overwritten file whose pages all have valid checksums; renaming the
finished file costs no more syncs and removes the ambiguity. Version chains per page, with checkpoints blocked by old
readers, bring back the third property above.

## Measurements

`storage_bench`: 100,000 parcels, 1 million events, the workload's key distribution, foreign key triggers, effect digest
and recorded reference rows. Thread CPU time in us per statement, on the shared 32-core VM while compilers ran, so
repeated runs differ by 20% or more. One run, with commits every 2 MiB and checkpoints every 16 MiB:

| | execute | roofline |
|---|---|---|
| get_status | 1.35 | 0.9-1.3 |
| get_history | 7.3 | 6-8 |
| insert_event | 15.2 | 12-16, with commit and checkpoint |
| update_parcel | 3.6 (+1.1 commit) | 1-3 |

Closing and opening a shard took 53 us before the PostgreSQL functions were linked in. Copying took 0.75-0.95 s of CPU
per GB for both ends together. Reads are at the roofline. The insert is not: its commit and checkpoint cost as much again
as executing it, because a random insert dirties about two pages that are each copied, checksummed and written twice.

| change, by itself | insert: commit | insert: checkpoint | kept |
|---|---|---|---|
| start (three alternating runs each) | 10.2, 11.2, 11.6 | 12.4, 11.8, 13.1 | |
| skip SQLite's cache scan at commit | 6.1, 5.9, 5.3 | 12.7, 13.1, 12.3 | yes |
| then `memcpy` calls instead of inlined `rep movsq` | 4.6, 6.3, 5.6 | 10.7, 13.7, 12.6 | no: noise |
| writes of at most 16 KiB instead of 256 KiB | | 20.2, 16.5, 17.2 against 13.8, 12.3, 14.1 | no |
| writes of at most 4 KiB | | 20.3, 21.8, 19.1 | no |
| commits of 16 MB and checkpoints of 64 MB (one run, before the scan fix) | 6.4 against 11.5 | 5.4 against 15.9 | the worker's choice |

- The profile's top entry, 11%, was `pcache1TruncateUnsafe`. A B-tree split renumbers a page to the lock-byte page for a
  moment, which raises the cache's highest page number, so the next commit walks the whole cache. `page_cache.cc` tracks
  the real maximum.
- The kernel's time was in ext4's per-block loops over large folios. I guessed that smaller writes would give smaller
  folios and cheaper random updates. They were slower.
- Preloading jemalloc or mimalloc changed nothing beyond the noise (one run each).
- A rowid table with a unique index, instead of WITHOUT ROWID, made get_history 11.7 us instead of 7.3 (one run).

What is left: the cost is per distinct page, so it falls with rarer checkpoints. Logging page deltas instead of whole
pages in the redo file, and sharing page buffers between SQLite's cache, its journal and the pool, were not tried.

## Statements

- Every write runs in its own savepoint. SQLite's statement journal would not undo a statement that we stop after its
  last step (result too large) or whose deferred foreign key checks fail.
- `count(*)` scans a table in one instruction, so the progress handler never sees it. Page reads also count as work, and
  interrupt the statement.
- SQLite counts progress across executions of a cached statement, so the first callback of a run is free. Otherwise a
  point read would now and then exceed a small budget.
- A replay must visit the same reference rows as the leader, not merely return the same ones, because another filter
  could raise an error on an extra row. So a scan without an index still compares key hashes.
- Equality under a collation other than BINARY (numeric, char(n), interval, jsonb) scans a reference table, and the log
  entry then carries the scanned rows. That is slow for a large table with such a key.

## Statement log

- One batch per sync, and no batch before its predecessor is durable: only the last can be torn, so a valid batch after
  an invalid one proves damage.
- The first draft raised the durable position with the batch that every start writes. A node with an old disk could then
  have reached its former position by restarting often enough.
- Damage in a segment that is merely retained would have cost the whole disk's trust. Each batch therefore names the
  first segment that recovery needs, and a segment is deleted only after a durable batch has released it.
