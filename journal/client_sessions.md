# Client sessions

## Problem

The socket costs about 7 us of the 20 us roofline for one operation, and the session's own budget is about 2 us. The
session must also behave as PostgreSQL does at the level of single messages, because drivers depend on details: which
message an error replaces, when a portal is suspended, what one Sync commits.

## Decisions

**One coroutine per client, resumed inside the socket's callback.** A callback state machine would save two coroutine
frames per statement, but COPY, lease waits and backpressure all suspend in the middle of a message. No alternative was
built.

**Execute looks at the next message.** PostgreSQL makes everything before Sync one transaction. Opening a transaction at
each Execute would cost every write a second round trip to the worker, and committing at each Execute would break
pipelines (psycopg's `executemany`, JDBC batches). So Execute waits until the next message has arrived, and runs in
autocommit only if that is Sync. A client cannot be waiting for a reply at that point, since PostgreSQL sends none before
Sync or Flush. COPY FROM is the exception: libpq sends a Sync after its Execute, which the COPY swallows, so an extended
COPY FROM always opens a transaction.

**Output is held until ReadyForQuery or Flush.** The event loop flushes once per iteration. BindComplete is produced one
iteration before the worker's rows, so writing straight to the connection would take two `send` calls per statement.

**Suspended portals and cursors are spooled, not paused.** A paused query would hold worker readers and table locks for
as long as the client likes, and would delay repairs and DDL. The price: the first fetch waits for the whole query, and
the coordinator's disk holds the rest. If the portal ends at the next Sync (asyncpg's `fetchrow`), a read stops at the
limit instead.

**The plan cache has two generations** instead of an LRU list, so a hit writes nothing. A prepared statement holds its plan
directly and compares one catalog version.

**Statements above 16 KiB are parsed and compiled on a background thread**, and are not cached.

**System relations are rows built per statement** from the catalog, and read as input row sets. Materializing them in
SQLite would need invalidation for private catalogs and for each role. The price is that a catalog query costs time in
proportion to the schema.

**COPY keeps PostgreSQL's answers for spreadsheet files.** Stripping a byte order mark or guessing a delimiter would load
files that PostgreSQL refuses or stores differently. The error's hint names those causes instead. A line without quotes
or backslashes is split with `memchr`; any other goes through a byte-wise scanner that can resume, so a long line is not
scanned again for each CopyData message.

## Measurements

One run each, `perf record` on one coordinator with one SQL loop, attributed by symbol. The 32-core VM was running other
builds (load average 30 to 50), so these are upper bounds with cold caches.

| load | CPU of the SQL loop | of which the session, the codec and value I/O |
|---|---|---|
| parcel mix, pgbench prepared, 32 clients, 149,026 operations | 34.6 us per operation, 26.4 of it in the kernel | 2.8 us, without `malloc` and `memmove` |
| `load_data` with 200,000 parcels, 2.2 million CSV rows | 0.76 us per row | 0.43 us, or 2.3 million rows/s per loop |

The session's largest symbols were result encoding, the message loop and the lookup of the statement's name, each under
0.35 us. The kernel's share is nine times the session's, so the session was not tuned further.

## Wrong guesses

- Recompiling a stale statement only at Execute looked equivalent, since the client gets the same error. The
  message-level comparison with PostgreSQL showed an extra BindComplete, and a Describe in between would have described
  stale columns. Bind revalidates now.
- psql's `\d table` was expected to need only scalar catalog functions. For a table with foreign keys it calls the
  set-returning `pg_partition_ancestors` inside subqueries, which needed set-returning macros in the binder.
- Debian's `node-pg` cannot be installed beside a NodeSource Node.js, so the test installs `pg` with `npm ci`.
- Clang 14 fails on coroutines with `-fsanitize=function` ("Cannot represent a difference across sections"), so the
  fuzzers are built without that check. It also runs the destructor of a `co_return` operand under an unbraced `case` when
  a later case is taken. That looked like an uninitialized `Result` until a ten-line program reproduced it; GCC is right.
- Two directories each defined `coordinator::SessionState`. The release build linked and passed every test; under
  UndefinedBehaviorSanitizer the session fuzzer's first disconnect ran the wrong destructor.

## Comparison with PostgreSQL on spreadsheet variants

69 variants of one CSV file and the original were loaded with psql's `\copy` into both systems. All gave the same rows or
the same SQLSTATE but one, a file with two faults, which both refused. PostgreSQL checks constraints row by row and
reported `23502` for an early line; Kintsugi parses the whole input first and reported `22P02` for a later one.

## Fuzzing

The last runs, under AddressSanitizer and UndefinedBehaviorSanitizer, ended without a failure. They are short.

| fuzzer | seconds | inputs |
|---|---|---|
| `wire` | 91 | 925,330 |
| `value` | 91 | 1,929,148 |
| `binder` | 91 | 243,035 |
| `session` | 121 | 18,254 |
| `node` | 121 | 30,359 |

The two that use a simulated cluster first ran about 20 inputs/s. Most of that was libFuzzer's leak check after each
input, which scans the whole cluster's heap; without it and the entropic schedule they run 150 to 250.
