# W47: `LIMIT 1 FOR UPDATE SKIP LOCKED` locked a whole queue

**Found by** a tester, a model. `test_locked_rows.py`, which compares the locked rows of generated statements with PostgreSQL's, then found the other shapes.

**Symptom.** The first consumer locked every job, and the others found an empty queue. Without `SKIP LOCKED` they waited. It took one of:

- `clock_timestamp()`, a function that is not inlined, or a table of another co-location group in the query;
- a `WITH` query that an `UPDATE` and the statement both read;
- an `UPDATE ... FROM` that joins such a query without the distribution column.

Over several shards, `LIMIT n` also locked up to n rows on each shard that had one of the first rows. `EXISTS` ignored the `ORDER BY` of a locking query, and so locked another row.

**Cause.** A step locks the rows that it returns. The distributor cut the query into steps without regard to that, so conditions and the `LIMIT` ran on the coordinator, after the locks.

**Fix.** `ListLockPoints` finds the operator whose result PostgreSQL locks, before the distribution. `LockingQueryPlanner` distributes that operator first.

| the query | its plan |
|---|---|
| fits one step | As before. It is read as a whole before the statement's writes. With `SKIP LOCKED`, `clock_timestamp()` is a parameter, so that it still fits. |
| does not | It reads its result from the snapshot. A step for each table locks those rows by identity, and the statement restarts if one has changed or is taken. |
| does not, and is correlated | `0A000` with `SKIP LOCKED`. |

The second plan replaces the candidate search of multi-shard queues, which could narrow its locks only to distribution keys and refused joins. In a join, the written table now stays on its shards rather than a locking subquery.

**Cost.** The second plan needs a snapshot, so a claim over several shards takes three round trips instead of two.

**Not done.** An `UPDATE` or `DELETE` whose own condition needs the coordinator still locks the rows that it gathers. The second plan would send the identities of a mass write to every shard, and so fail at 256 MiB where the statement works today.

**D68**, rows left unlocked in a `WITH` query, below an outer `LIMIT` or an `OFFSET`, was [fixed before](row-lock-differences.md). The generated statements cover it, also in `MERGE` and in PL/pgSQL.
