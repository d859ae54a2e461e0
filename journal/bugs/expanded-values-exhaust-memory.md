# Short statements that expand to large values abort nodes

**Found by** a model that tested clients and limits independently.

**How it showed.** With limits of 128 MiB for a statement and 256 MiB for a node, each statement below aborted a node that could grow by 1,500 MiB.

| statement | cause | fix |
|---|---|---|
| `regexp_match` with 30,000 groups | RE2 keeps all groups for each thread of its NFA, and cannot throw. | The bound of that memory is admitted before each match. |
| A Bind or `EXECUTE` with thousands of values `1e131000` | Each value had its own limit. | Their sum is charged to the session while it grows. The unnamed portal frees its values once it has run. |
| Prepared statements on a view that became large | A recompiled statement kept its old charge, which also left out constants. | It is charged again. |
| `COPY` of short lines into `numeric` or `char(1000000)` | A batch ended only after 64 KiB of input. | It also ends at 1 MiB of values. The values of one row, which had the same mistake, are charged. |
| `UPDATE` or `INSERT ... SELECT` of a reference table | The scratch database's pages were charged to nobody, and the change was measured once it was complete. | The pages of a pool that cannot spill count against the statement. Reading the change stops at its limit. |
| `ALTER TYPE` of a reference table | The query had no context, which turns the limits off. | It has one. |
| 15 million calls of `pg_advisory_unlock` | Each warning was appended to the output, which nothing flushed. | Before each call of a routine, the session flushes and waits for the client. |
| Six empty tables of 64,000 shards on two workers | Only one group's shard count was limited. | The proposer refuses a group that takes a worker over 100,000 placements. Restores and repairs are exempt. |
| `ADD COLUMN ... DEFAULT` of a reference table | All rows were extended before the change was measured. | That stops at the limit of 32 MiB. |
| `CREATE TABLE` with 300 large defaults | Schema statements ran under no account. | They have one, which is checked after each expression. A catalog above its 64 MiB is refused at the statement, before it is copied. |
| 300 views with a savepoint after each | Each savepoint kept a private catalog. | `EditMemory` charges those, and the transaction's statements. |

**What remains.** No account counts the published reference rows and catalog, or the copies that one schema change makes. Their fixed limits bound them.

**Cost.** The regular expression's bound is an overestimate, so a pattern with thousands of groups can be refused although it would fit.

**Test.** `tests/cluster/test_charged_memory.py`, and `PlacementTest.NewGroupsCountTowardAWorkersPlacementLimit`.
