# A schema change never ended beside overlapping transactions of 2 s

**Found by** a tester, a model. `ADD COLUMN`, `CREATE INDEX CONCURRENTLY` and `GRANT` ran until their timeout of 60 s.

**Cause.** An attempt at the exclusive lock blocks new statements until the open transactions have ended. Its timeout doubled only up to 1.6 s.

**Fix.** The timeout may reach twice the last wait for the running transactions, which blocks nobody. The longer attempts start after two rounds that have taken 5 s, instead of only after eight.
Doubling without a limit was rejected by reasoning: one stuck transaction would stop the table for longer each time.

A longer attempt can be part of a cycle: an open transaction waits for a row of one that the attempt blocks. The deadlock detector would abort one of them, where PostgreSQL reorders its queue.
It now ends the attempt instead.

**Cost.** The table stops for as long as its open transactions last, which was at most 1.6 s. PostgreSQL does that for `ADD COLUMN`, but not for the other two.
Four clients ran transactions of 3 to 3.9 s, beside a fifth with short updates. One run each, on a loaded machine; seconds until the statement ended, and of the fifth client's stall:

| statement | PostgreSQL 15 | now |
|---|---|---|
| `ADD COLUMN` | 3.2; 3.2 | 12.9; 1.9 |
| `CREATE INDEX CONCURRENTLY` | 7.1; 0 | 15.0; 3.9 |
| `GRANT` | 0.0; 0 | 14.9; 3.9 |

**The same limit elsewhere**, by reading. A [handover](overlapping-transactions-starve-drain.md) holds transactions for 1.5 s, but a required one then aborts the rest. `ALTER SEQUENCE` in a block
stops waiting after 3 s and continues. `LOCK TABLE` and the reservations of row locks have no such limit.

**Tests.** `tests/cluster/test_schema_change_progress.py`.
