# Bulk load: memory and CPU per row

Earlier changes are in [worker-cpu.md](worker-cpu.md#bulk-load).

## Memory

A leader kept every statement of an open transaction, rows included, so that it could repeat them after an eviction and log them at
the commit. It then serialized all of them, and compressed all fragments before it logged the first. A follower joined the fragments
and parsed them. That is up to three copies of up to 512 MiB per shard, outside the cache.

| option | outcome |
|---|---|
| Log each batch as it arrives | Rejected on paper: a new entry kind, entries of aborted transactions in the log, and an open transaction pins the log. |
| Refuse large transactions | Rejected: a `COPY` of one large file is the usual way to load a table. |
| Keep statements beyond 64 KiB in the page pool, which spills to disk | Chosen. |

The log's format did not change. Concatenated Protobuf messages parse as their merge, so the leader emits the entry and then one
field per statement, two fragments at a time. The follower collects the bytes in the pool, and notes only where each statement is.

Peak memory of the largest of three workers, with a cache of 201 MB and so a goal of 301, one run each:

| | rows | MB |
|---|---|---|
| before | 3.3 million | 349 |
| statements in the pool, and only 128 KiB instead of 4 MiB of each statement journal outside it | 3.3 million | 320 |
| the same with 240 shards instead of 12 | 3.3 million | 335 |
| control: jemalloc returns memory at once | 3.3 million | 313 |
| control: no prefaulted huge pages | 3.3 million | 298 |
| prefaulted pages count as cache | 11 million | 302 |

The last excess was the handles of spilled pages, about 3% of their size, which now count against the pool too.
[Performance](measurements-0.3.md#steady-state-overload-and-memory) has the result.

## CPU

A row costs 5-8 us on each placement, depending on the VM. One shard in a test program, in the best of three noisy runs, splits it:
1.15 us for the table's B-tree and the effect digest, 1.2-1.5 us for the secondary index, and on the leader 1.6 us for the triggers.

| change, by itself | load | without | with | kept |
|---|---|---|---|---|
| Statements in the pool (one run) | 12 shards, 6 cores, workers' CPU s | 112 | 111 | Yes. |
| No statement journal (one run) | the same | 111 | 103 | Yes. |
| | 1 shard, 1,000 rows/s | 85 | 95 | |
| Constraints checked once per distinct key | 24 shards, 16 cores, 1,000 rows/s | 933 / 928 / 969 | 1,094 / 1,071 / 1,069 | Yes. |
| | the same, workers' CPU s | 72 / 70 / 67 | 59 / 62 / 58 | |
| | 1 shard, 1,000 rows/s (one run) | 140 | 154 | |
| A reference row's flag beside its view, and values decoded in place | that function's share of the profile, % | 3.4 / 3.5 | 3.0 / 2.2 | Yes. |
| The page arena returns empty chunks gradually | 24 shards, 16 cores, 1,000 rows/s | 1,104 / 939 | 975 / 934 | No. |
| No prefetch of a page | test program, follower, us per row | 3.2 / 3.0 / 2.6 | 3.8 / 2.8 / 2.9 | No. |
| Prefetching only its first 640 bytes | the same | | 4.4 / 3.2 / 4.7 | No. |
| Four times the page cache's buckets | the same | | 2.6 / 2.8 / 2.6 | No: within the noise. |

- **Statement journal.** Each batch of 1 MiB changes nearly every page of the secondary index, and SQLite copied each of them so
  that it could undo the batch. The VFS now drops those writes in replays, and in the later batches of a transaction that locks its
  shard. If such a batch fails, the leader reopens the file, repeats the transaction and runs the batch again with its journal, so a
  failing `COPY` takes up to twice as long. I had expected 3 us per row from this, and got under 1.
- **Constraints.** The hook that computes the effect digest already sees each row. It now also tests NOT NULL and collects the distinct
  foreign keys, and the triggers' own SQL runs once for each. After any failure the batch runs again with triggers, which find the
  first violation. The coordinator sends a hash of the triggers that the checks stand for, and a shard that has others, such as a
  schema change's guard, runs those. Tables with a CHECK constraint still use their triggers.

With all of that day's changes (d9bf2df against 67454f7, alternating), on 6 server cores and 2 client cores, in 1,000 rows/s:

| load | before | after |
|---|---|---|
| 22 million rows, 48 shards (one run) | 276 | 363 |
| 1.45 million rows, 1 shard | 107 / 100 / 97 | 150 / 135 / 130 |
| 5.5 million rows, 48 shards, on a faster but busy VM | 411 / 414 / 420 | 427 / 406 / 521 |

## Splitting a statement

A review found that a `COPY` into a table that references itself failed if a row referred to a later batch. Looking for others of
the kind found that an upsert of over 16 MiB missed repeated keys. The planner now decides whether a write can be split. Deferring
the checks to the last batch would keep memory bounded for these too, but needs state across requests, and was not built.

## What is left

With 22 million rows on 6 server cores and 2 client cores, before the last change, a load took 93 s:

- For the first 22 s the workers were nearly idle. The client's eight generators share two cores and finish together, and a `COPY`
  locks no shard before its last row. Streaming the rows would overlap the two phases, but a slow client would then block all writes
  to the table.
- Then all six cores were busy. The streams interleave their keys, so each of the eight rewrites every page of every shard. A fifth
  of all samples were in the kernel, mostly for new memory, and another fifth were cache misses in B-tree searches.

The follower repeats the leader's B-tree work, which is 45% of the workers' time. Shipping pages instead would need identical files.
A single shard has one writer, whereas PostgreSQL runs the eight streams in parallel.
