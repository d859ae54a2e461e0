# Replay that cannot fail

## The problem

Version 0.3 ran the user's SQL again on the follower, in recovery, after an eviction and at `COMMIT_PREPARED`, and
took any difference for damage. `tests/cluster/test_replay.py` reproduces five consequences on 0.3:

- A multi-step `DELETE` named rows by rowids that an eviction changed, and removed another key's rows.
- `random() < 0.5 AND id = 1` drew numbers for other keys' rows, so a prepared transaction could not commit.
- The pre-update hook missed an overflow page, ignored the error, and hashed NULLs.
- `sin()` differed with the CPU features that glibc may use.
- A follower repeated a slow subquery before it could lead.

## Options

| option | outcome |
|---|---|
| Make each function and plan deterministic | Not built. It leaves the failover time, and each new function is a new risk. |
| SQLite's session changesets | Not built. They merge changes and lose their order, which unique indexes need, and skip tables without a key. |
| Resolve every write | It ran for a short while before the proof was connected, and passed the same tests. But the product replicates statements, and the follower of a `COPY` would run one per row. |
| An allow-list, and resolved statements for the rest | Chosen. |

Choices within it:

- **Resolved statements are SQL text and parameters.** Applying them needs no schema look-up, and they stay valid
  after `ADD COLUMN`.
- **An update assigns only the columns that changed or were NULL.** The hook reports NULL for an added column's default,
  so NULL proves nothing. The set only grows during a write, which bounds the number of texts. Whole rows would rewrite
  every index.
- **Replay runs no trigger, so the proof ignores constraints.** Cascades run after their statement, and are resolved even
  if it is not. `SQLITE_DBCONFIG_ENABLE_TRIGGER` expires all prepared statements, which a leader cannot afford at each
  eviction. An authorizer that ignores every action inside a trigger compiles it to nothing, in a second statement cache.
- **Old rowids are hints.** Comparing them between placements first needs a protocol, a scan of every such table, and
  an answer for a leader that dies meanwhile. A content hash in the statement needs none of those. It costs one look-up per row
  on the leader, and a scan per row only where the rowids do differ.
- **A large prepared transaction goes into a table of the shard file**, and only if the file must commit while it is
  prepared. Pinned log records would save that copy, but repair, trimming and log resets would all have to know them.

## What went wrong

- A one-row insert into a table without a key was first logged as written, with the counter's value. SQLite evaluates a
  `VALUES` row id a second time for a `BEFORE` trigger, so the follower drew another id. The first tests had no `NOT NULL`;
  the wider checkers found it. Such inserts are now resolved.
- When shards began to follow `extra_float_digits`, an index on `x::text` got other keys under another setting. Index
  expressions are the one thing that replay still evaluates, so they must read nothing from the statement's context.
- A second mass `UPDATE` in one transaction lost its leader, in 0.3 too. Its first attempt exceeded the event loop's
  budget, and SQLite undid 400 MB there. Such writes of a long transaction now start in the background.

## Measurements

One coordinator and two workers, on a 32-core machine that other work kept at a load of 45 to 80. Wall times are
therefore rough. Three alternating runs of each version; CPU is both workers', until they were idle.

| case | 0.3 | now |
|---|---|---|
| First write after killing the leader, after a short write | 8-15 ms | 12-26 ms |
| The same, after a write that took about 40 s and changed one row | 41.5, 36.9, 36.3 s | 8, 8, 8 ms |
| `COPY` of 1.1 million rows, CPU s | 10.8-11.6 | 11.7-11.8 |
| 128,000 parcel writes, CPU s | 11.3-13.4 | 12.2-13.3 |
| The same, with both versions running at once | 10.0-10.1 | 10.1-10.8 |
| `UPDATE` of a million rows: CPU s, wall s | 7.4-8.8, 1.1-1.2 | 7.2-8.3, 1.4-1.6 |
| `INSERT ... SELECT` of a million rows | 2.7-3.7, 0.5 | 4.2-5.5, 0.9-1.1 |
| `DELETE` of a million rows | 1.2-1.3, 0.2 | 2.1-2.3, 0.2-0.3 |

The new binary includes other changes of 0.4, so the parcel figures are not this change's alone.
Cheap mass writes pay the most: their rows now pass through the log. A two-shard transaction with 1.2 GB of resolved
statements committed with a 128 MiB cache, and the workers peaked at 154 and 178 MiB.
