# L8: statements and fences blocked, or aborted, transactions of other tables

**Found by** models that tested schema changes, locks and 400 workers independently.

**Symptom.** A cascade to 20 rows held the writers of a third table for 14 s. A new `CHECK` aborted an idle transaction of another table. A large `INSERT` or `UPDATE` stopped the writers of all co-located tables until its commit.

**Cause.** Row locks were added beside key and shard locks, whose callers stayed as they were. A key's lock covered all tables, and most fences named no table.

| caller | locked or awaited | now |
|---|---|---|
| large `INSERT`, `UPDATE`, `DELETE`, `FOR UPDATE`, `COPY` | keys or shards | its tables there |
| write of a table whose constraint is being validated | keys | the tables of that constraint there |
| write that meets a schema change on its way | keys | its rows, by rules that the coordinator renews |
| statement of a migration; a table's copy | keys or shards | its tables there |
| move of a table's rows | every transaction of the target shard | its staged table |
| cascade from a reference table | every transaction of the group, and then whole shards | the rows that it changes |
| the same in a mixed transaction | the same | the tables that it may change |
| decision record, and recovery's search for it | a key, and so every plain table | its own table |
| fence of a validation, a move or a unique index | every transaction of the group | those that have changed its tables |
| fence of a key removal, or of a migration's first use of a table | writers of the tables and of their cascades' sources | those that have changed its tables |
| any fence on a shard that its transaction has written | that shard | the writers of its tables |
| `TRUNCATE`, `DROP`, other index builds | table locks of the metadata | unchanged |
| expiry | rows | unchanged |
| a split's cutover | every transaction of its shard, all of whose rows move | unchanged |

**Fix.** See [the decision](../table-scoped-locks.md).

**Cost.** A writer of another table evicts the large statement's writes, which the leader then repeats for `PREPARE` and for the commit. A cascade collects row locks, and no longer aborts an idle transaction that has only locked one of its rows.

**Tests.** `tests/cluster/test_lock_scope.py` runs each caller beside another table's transactions, in both orders, for distributed and plain tables. The simulator's `interrupt_fences` catches the removal of each new safety rule.
