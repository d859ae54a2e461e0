# Transactions lock distribution keys, not shards

## Problem

SQLite has one writer, so the starting design let an interactive transaction hold its whole shard,
with wound-wait against deadlocks. The target is transfers between accounts with 64 clients on 48
shards, beside single-row traffic. With more clients than shards, nearly every shard is held by a
transaction that waits for a second shard. Every node of that wait graph has an outgoing edge, so it
always has a cycle, and single-row writes queue behind client round trips. This was reasoned, not
measured: shard-wide locking was not built.

## Options

1. **Shard locks with wound-wait.** Aborts transactions that do not conflict on any row.
2. **Optimistic: hold nothing, repeat and validate at commit.** No waiting, but `SELECT ... FOR UPDATE`
   would not block, and READ COMMITTED applications would get `40001`, which they do not expect.
3. **Lock distribution keys, and share the one connection.** All tables of a shard are co-located, and
   every unique constraint and foreign key between them includes the distribution column. Statements
   on different keys therefore commute. A transaction's writes sit under a savepoint; when another
   request needs the connection they are rolled back, and they are repeated when the transaction
   returns. The key locks guarantee the same effect, and the effect digest checks it.

We chose option 3. Transactions block where PostgreSQL's would, on a whole key instead of a row.

## Consequences

- Repeating is quadratic in the number of writes. Past 64 writes it runs off the event loop, and past
  512 the transaction takes the whole shard if nobody else holds a lock there.
- A prepared transaction holds only its keys. Its statements are in the replicated state, and run at
  the `COMMIT_PREPARED` entry on every placement.
- A schema change waits for prepared transactions only. Open ones are repeated after it, and abort if
  their effect differs.
- Wound-wait would abort transactions that merely queue behind a hot row. Deadlocks are found by
  probes along the real wait edges instead. A probe continues under the name of the youngest
  transaction that it has passed, so exactly that one is aborted and the oldest always proceeds.
- Statements that name no key, and all statements on plain tables, still lock the whole shard. While
  one waits, new transactions yield for up to 20 ms, so that it does not starve.
