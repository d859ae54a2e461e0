# Limits on memory and disk space

## The problem

Version 0.3 limited single values, but no statement and no node. Running out of memory or of spill
space counted as a storage fault, so the coordinator repeated the statement on the follower. One
run of each statement of `tests/cluster/test_memory_limits.py`, with 3 GiB of `RLIMIT_DATA` to spare:

| statement | 0.3 | now: `53200` after, and peak resident memory |
|---|---|---|
| 16 columns of 210 MB | both placements tried, 1,631 and 2,033 MiB | 1.6 s, 829 MiB on one |
| 60 MB of JSON, read or write | both workers abort | 1.5 to 2.0 s, 719 MiB |
| large JSON on the coordinator | it aborts | 1.9 s, 715 MiB |
| a pattern of a million `\w` | both workers abort | 1.0 s, 463 MiB |
| a 4 MiB `IN` list | `54001` after 4.6 s, 1,108 MiB | 0.2 s, 37 MiB |

## Counting memory

| option | verdict |
|---|---|
| A size check in each function | 0.3 had twenty, and missed all of the above. |
| `sqlite3_hard_heap_limit64` | Per process, needs a global mutex, and misses our own functions. |
| The allocator's per-thread totals | Chosen. jemalloc keeps them anyway, and they cover every library. |

Checks between instructions are too late for one function call or 1,000 column copies, so SQLite's
allocator and `operator new` also refuse. Neither may refuse everywhere. SQLite's rollback needs small
blocks. RE2 and Abseil's tables are not exception-safe, so `operator new` throws only in marked scopes.
A collation cannot fail, so large `jsonb` values are compared one level at a time, without a tree.
libpg_query gets an estimate from the tokens. A flat 300 bytes was a wrong guess: near that limit, prefix operators
peaked at 1,970 MiB, and a million `TABLE t;` crashed a coordinator under `RLIMIT_DATA`. Its crash handler then looped,
because it could not allocate either. Names and operators now count 1,000 bytes, and an abort inside the handler ends the process.

A statement on the event loop moves to a background thread at 8 MiB, since filling 1 GiB takes longer than the failure timeout.

The parser's depth estimate took the column label in `SELECT 1 case` for an open `CASE`, which then consumed a
parenthesis. Only brackets are trusted now. The crash had no log line because only the main thread had a signal stack.

Memory limits do not limit time. A window of 50,000 partition keys ran for over 100 s, and now meets the limit on list sizes.

## Refusing growth

A follower cannot refuse a logged write, so its replies carry its free space, and the leader refuses for both.
Growth is read from page 1 in SQLite's cache. Row sizes would miss indexes, the file sees pages hundreds of MiB late, and
`max_page_count` would give each concurrent writer all of the space. The factor of three for uncommitted pages
is reasoned, not measured: the file, the log, and the shards that the worker follows.

## Returning space

| option | verdict |
|---|---|
| `auto_vacuum` | Existing files lack its pointer map, and it adds work to every page split. |
| `VACUUM` | Needs room for a copy of all rows, which a full disk lacks, and may change rowids. |
| Punching holes | A hole fails its checksum, and repairs would still copy it. |
| Moving the last pages into the free ones | Chosen. It works on any file, in rounds as small as the free space. |

The first version freed nothing after `TRUNCATE`: a leader migrated only for a request, and an idle shard had none.
It now applies a migration that drops a table by itself.

## A refused allocation lost acknowledged writes

The limits refuse SQLite's allocations, on the assumption that a failed read changes nothing. That is wrong: after
`SQLITE_NOMEM` SQLite rolls back the whole transaction, in a read too. A short read that exceeded its 8 MiB was repeated
in the background with no error, and the leader went on without every write since the file's last commit. A read of a
9 MiB value after each of five inserts lost all five. Refusing allocations to stop a slow compilation widened this to any
read that reloaded a large schema on a starved machine, which is how a differential run found it.

Over 20,000 simulator seeds had missed it: their rows are small, and the simulator has no CPU clock. The read path now
reverts the shard like the write path. Because each caller had to remember that, `ShardStore` also treats a rolled back
connection that nobody reverted as a fault, so another omission costs a failover and no data.

The simulator now has that fault: `out_of_memory` fails random checks of the memory limit, and some runs lower the
smallest refused allocation from 32 KiB to 1 KiB. With both defences removed, 10 of 24 seeds of `exceed_memory_limits` fail.
The symptom in all ten is a placement fault and no lost write, because the connection notices its skipped rollback at the next write.
The fault found one more bug, in 11 of 400 seeds: a refused
allocation in the `SAVEPOINT` or `RELEASE` around a write counted as a storage fault, and caused a failover. Our own
statements are now exempt from the limit. After that, 300 seeds in which this fault was 85% of all faults were clean.
