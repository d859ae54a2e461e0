# Schema changes

## Problem

A schema change must be atomic over up to 64,000 shards and three coordinators, must not deadlock
with others or with repairs, and should let writes go on. Shards apply their group's schema history
lazily, so a statement in that history must never fail: it would fail on both placements.

The options below were compared by reasoning. Only the chosen one was built and measured.

## Transactions: replay at commit

| option | verdict |
|---|---|
| Lock at each statement, as PostgreSQL does | Locks are requested one by one, which is the ordering deadlock that the lock table exists to prevent. An idle client blocks the table. |
| One cluster-wide schema lock | No deadlock, but a long validation stops every other schema change and reference write. |
| Merge catalogs at commit | Needs an id allocator outside the catalog, and a conflict rule for each kind of object. |
| **Replay the statements on the current catalog** | The edits are pure functions, the whole lock set is known before any lock is taken, and a lost compare-and-swap is just another replay. |

The price is that `COMMIT`, not the statement, reports violations by existing rows.

## Validation: guards, not half-enforced constraints

The design enforces a new constraint for new writes and then validates. A client could then get
`23514` from a constraint that is rolled back and never existed. Instead, a pending operation
installs guard triggers that raise `40001`. Catalog tables only ever show validated constraints, and
recovery is one step: remove the operation. The shard schema is a function of the catalog, pending
operations included, and every migration is the difference of two such schemas, so there is no
separate undo code.

A unique index has no cheap guard without the index itself. Writes to that table wait on their
coordinators, as they do in PostgreSQL. The first plan was to hold the exclusive lock instead. That
blocks reads too, and is wrong: a cascade from another table takes no lock on this one. So those
tables get refusing guards as well.

Each shard gets a lock-only write (the fence) and then a read, so that the scan holds no lock.

## Skipping validation: `is_unwritten`

The parcel schema adds three foreign keys to empty tables. The first write to a table clears a
catalog flag, at the cost of one Raft entry; a change that relied on the flag loses its
compare-and-swap and is planned again.

## Constraints are triggers

SQLite's own CHECK and foreign keys cannot be added without rebuilding the table, and their errors
do not name the constraint or key. Row triggers alone are wrong for self-references (a child before
its parent in one INSERT), and recursive triggers stop at depth 1,000. `kintsugi_defer` queues a
statement for the end of the current one, which is what PostgreSQL does. The common path is one
look-up. The triggers' cost per row has not been measured by itself.

## What went wrong

- Nothing checked that SQLite accepts the generated text. An expression just below the parser's depth
  limit in a query can exceed it inside a trigger, and would have disabled every shard of the group.
  Found by review. Each migration now runs on empty tables on the coordinator first.
- The fence ignored `lock_timeout`, so the worker aborted the idle transaction after 5 s instead.
- SQLite checks a table's indexes newest first, and PostgreSQL oldest first. A row that fails in two
  gets the other error. Left as a documented difference.
- 90 seeds of 500 random transactions against PostgreSQL found only the order of errors to differ.

## Measurements

One run, 3 coordinators and 6 workers on one 32-core machine that other jobs kept at a load average
of 45 to 67, so these are upper bounds. Medians.

| | 48 shards | 64,000 shards |
|---|---|---|
| `load_data` with no parcels: schema, foreign keys, 500 depots | 0.40 s | 0.99 s |
| `ADD COLUMN ... DEFAULT 1` | 8.5 ms | 30 ms |
| `CREATE TABLE` | 6.3 ms | 16 ms |
| `ADD CHECK` on a written table | 36 ms | 17 s (worst of three: 58 s) |

Validating 64,000 shards on 6 workers opens 21,000 placements on each, and caused some failovers. That
is the cost which `is_unwritten` avoids. Distributing a plain table of a million rows over 24 shards
took 3.4 s.
