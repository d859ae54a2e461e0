# Data larger than memory

## Problem

A page that was not in memory was read on the worker's event loop, so a worker had one disk read in flight for all its
leaders, and every cached request waited behind it.

## Options

| option | outcome |
|---|---|
| Run statements on a thread per shard | Rejected on paper: a hand-off costs more than a cached statement, and a shard would still read one page at a time. |
| Repeat a read on a background snapshot | Rejected on paper: opening a reader takes 100 us and starts with an empty cache, and writes cannot use it. |
| Read with `RWF_NOWAIT`, undo the statement on a miss, and repeat it when a thread has read the page | Chosen. A hit costs nothing more. |

SQLite rolls back the whole transaction after `SQLITE_IOERR`, so a miss returns a code that fails only the statement.
`StatementThatMissesAPageChangesNothing` compares thousands of such repetitions with an undisturbed shard. In the
simulator every second read misses. A statement inside a transaction still waits on the loop: parking it would evict the
transaction and repeat its earlier writes.

This change was not timed alone. The one run without it failed during its load, on a VM that lost 40% of its CPU time to
its host.

## What the first runs found

Kernel stacks of a worker, sampled with 2 GiB of memory for the whole machine:

- The loop still spent 36% of its time in `pread`, now of the pool's spill file. Those reads now park the request too.
- SQLite never closes the statement journal of an exclusive connection. After a bulk load, dead journals filled part of
  the pool and kept a spill file of 1.6 GB. They are now emptied with each transaction.
- Checkpoints spent most of their time reading the gaps between changed pages, to write them as one request. They now
  fill only gaps that are cached.

Together, at saturation and alternating: 31,126 / 33,268 / 20,344 operations/s became 36,049 / 34,491 / 34,220, and the
p99 went from 246 / 231 / 417 to 183 / 194 / 196 ms. `pread` left the loop's frequent stacks.

## Memory beyond the cache

With a cache of 201 MB, a worker held 365 MB after the load. Page headers (10%) were not counted, the pool had 32 MiB on
top of the cache, and jemalloc kept freed memory until its next allocation. The log's index also took 24 bytes per record,
which is 85 MB for 1 GiB of parcel writes; it now takes 8.

After those changes, and before statement journals were freed, such a worker took up to 481 MB during a load of 22
million rows in eight transactions, and 300-339 MB under the traffic that followed. With both fixes, restarted workers
took 214-228 MB under traffic. The figure after a load was not measured again.
