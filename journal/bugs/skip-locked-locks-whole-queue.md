# W47: `LIMIT 1 FOR UPDATE SKIP LOCKED` locked a whole queue

**Found by** a tester, a model. `test_locked_rows.py`, which compares the locked rows of generated statements with PostgreSQL's, then found the other shapes.

**Symptom.** The first consumer locked every job, and the others found an empty queue. Without `SKIP LOCKED` they waited. It took one of:

- `clock_timestamp()`, a function that is not inlined, or a table of another co-location group in the query;
- a `WITH` query that an `UPDATE` and the statement both read;
- an `UPDATE ... FROM` that joins such a query without the distribution column;
- a `LIMIT` outside the `WITH` query.

Over several shards, `LIMIT n` also locked up to n rows on each shard that had one of the first rows. `EXISTS` ignored the `ORDER BY` of a locking query, and so locked another row.

**Cause.** A step locks the rows that it returns. The distributor cut the query into steps without regard to that, so conditions and the `LIMIT` ran on the coordinator, after the locks.

**Fix.** `ListLockPoints` finds the operator whose result PostgreSQL locks, before the distribution. `LockingQueryPlanner` distributes that operator first.

| the query | its plan |
|---|---|
| fits one step | As before. It is read as a whole before the statement's writes. With `SKIP LOCKED`, `clock_timestamp()` is a parameter, so that it still fits. |
| does not | It reads its result from the snapshot. A step for each table locks those rows by identity, and the statement restarts if one has changed or is taken. |
| does not, and is correlated | `0A000` with `SKIP LOCKED`. |

The second plan replaces the candidate search of multi-shard queues, which could narrow its locks only to distribution keys and refused joins. In a join, the written table now stays on its shards rather than a locking subquery.

A keyless `FOR UPDATE` below an aggregate, a union or `IN` becomes a step of its own, so that it searches its keys instead of locking every shard.

**Cost.** The second plan needs a snapshot, so a claim over several shards takes three round trips instead of two. Closed-loop consumers that claim and delete 600 jobs on 4 shards, in three alternating runs on a shared machine at a load average of 30:

| jobs/s | before | after |
|---|---|---|
| distributed by id, 1 consumer | 670, 896, 693 | 498, 628, 637 |
| the same, 8 consumers | 300, 647, 314 | 669, 750, 577 |
| 3 distribution keys, 8 consumers | 335, 323, 320 | 660, 512, 537 |
| the same, 32 consumers | 289, 352, 293 | 321, 302, 201 |

With 32 consumers, the slowest transaction took up to 1.7 s instead of 0.2 s, because they all race for the first row.

An `UPDATE` or `DELETE` whose own condition needs the coordinator uses the second plan [only on one shard](write-locks-unchanged-rows.md).

**D68**, rows left unlocked in a `WITH` query, below an outer `LIMIT` or an `OFFSET`, was [fixed before](row-lock-differences.md). The generated statements cover it, also in `MERGE` and in PL/pgSQL.
