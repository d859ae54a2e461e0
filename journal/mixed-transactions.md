# Schema changes and writes in one transaction

## Problem

Django, Alembic, Rails and Knex run a migration and the write of their version table in one transaction. Kintsugi refused that,
because schema changes and reference rows commit in Raft, while other rows commit on shards. A shard's schema was also a function
of the published catalog alone, so a transaction could not use a table that it had created. Django also declares every foreign key
`DEFERRABLE INITIALLY DEFERRED`.

## Options

They were compared by reasoning. Only the chosen one was built.

| option | verdict |
|---|---|
| Commit the schema and the rows one after the other | Not atomic, and no data migration. |
| Run the schema steps inside the shard transaction | A shard's schema would diverge from its group's history. Each eviction would undo and repeat index builds, and followers, repairs, snapshots and restores would all need to know. |
| Copy every table that the transaction touches, and swap in Raft | Simple, but adding and filling one column copies the table, and so does one row of the version table. |
| Commit each write at once under exclusive locks, with an undo log | Needs a second rollback mechanism that recovery and restores must run. Writes before the first schema change are not covered. |
| **Stage the private definitions on shards, and let the shard commit decide** | Chosen. Physical names come from ids, so a staged table or column is invisible to others. Pending operations and the record of a cascade already existed. |

Workers learned three small things: to renew a transaction's effect digests after its own `ADD COLUMN`, to lay uncommitted
reference rows over their snapshot, and to return deferred violations. No log format changed. An ordinary statement pays for one
more test of an empty list, and two null pointers.

## What staging may not do

A migration that fails on a shard disables it, and it runs on the committed rows, not on those that the transaction sees.

- A new unique index cannot be staged on a table with rows: the usual migration removes duplicates first. The first plan was to validate
  both the committed and the private rows. That still fails when the transaction's own earlier writes are repeated after an eviction and pass
  through a duplicate. A trigger on a non-unique index enforces it instead. The price is `ON CONFLICT`, which is refused.
- For the same reason the final migration must follow the transaction's commit on every participant, although migrations normally pass
  prepared transactions. The driver waits for durable commits, and a resolver fences the participants.
- Dropping a column rewrites a SQLite table, so a rollback leaves staged columns in place and never reuses their ids.

## Locks

Metadata locks end with their session, but after a crash the tables must stay closed until the outcome is published. So the lock is a
list in the pending operation. PostgreSQL's order of locks is also reversed here: the migration already holds the plain shard when it
asks for a table, whose writers hold that table while they wait for the shard. Aborting the migration would fail it under any traffic.
Instead it raises the schema version, which returns those writes to their coordinators, where they release the table and wait.

## Deferred foreign keys

| option | verdict |
|---|---|
| A table of pending keys on each shard | It survives eviction by itself, but logs rows that never commit, and every commit must look at it. |
| Check at `PREPARE` on the worker | Puts a query that can fail or run long into the commit path. |
| **Return each violation to the coordinator** | A transaction without violations pays nothing. Savepoints truncate the list by write count. Replay runs no trigger, so it cannot fail. |

The key lock covers a co-located parent and its children, and a removed reference key fences open transactions, so a check stays true until the commit.

## What went wrong

- The first version refused to use a table after a type change, a new primary key or a distribution call, on the guess that this is rare. The
  test projects of Django, Alembic and Knex all met it: the last two run every pending migration in one transaction. Such a table is now
  copied to a new id, which is the third option above, used only where rows must be rewritten anyway.
- A rollback dropped a staged table before its hidden index, which made both placements faulty. The simulator found it in 7 of the first 60 seeds.
- The lock set missed reference tables that cascade into a neighbour of a staged table. Such a cascade could pass a foreign key whose drop was then
  rolled back. Found by review.
- A second `USING` clause in one statement read the first one's result, where PostgreSQL gives both the old row. PostgreSQL's `alter_table.sql` showed it.
- `SET CONSTRAINTS` stored its modes by constraint id, so a copy lost them. So did a replay of the edits after another session's
  schema change, which shifts new ids. Both now pass a map from old to new ids.
- Only `CREATE` and `RESTART` gave a sequence a private counter, and only at its first use. `setval` therefore checked the old bounds
  and survived a rollback, `ROLLBACK TO` repeated values, and `START` moved a new sequence's counter. A range that excluded the current
  value was accepted. Each statement that alters a sequence now starts a counter, as PostgreSQL starts a new file.
- Rails needed no transaction feature beyond the others', but the type `regprocedure` to connect, and `::type` after a string default to read it.

## Checks

`build/simulator run --scenario interrupt_migrations --seeds 24 --without RULE`, at commit ff9c522:

| removed rule | seeds with a violation |
|---|---|
| `deferred_constraints_checked` | 24 |
| `staged_column_ids_not_reused` | 21 |
| `recovery_publishes_commit`, `staged_tables_locked` | 16 each |
| `snapshot_awaits_pending_commit` | 13 |
| `written_tables_locked` | 12 |
| `staged_constraints_validated` | 10 |
| `ddl_awaits_pending_commit` | 9 |
| `migration_follows_own_commit` | 1 |

The latency of a migration, and the pause that it causes for traffic, were not measured.
