# Global indexes

## The problem

At 64,000 shards a lookup by any other column than the distribution key took 1.9 CPU seconds, and `UNIQUE (tracking_number)` was
refused. In eight real applications, 25 of 352 tenant tables had keys that allowed distribution. The targets were 2.5 times a
lookup by key for a unique lookup, and 3 times a plain insert for an insert with one index.

Only the chosen options were built. The others were rejected by reasoning, so they have no numbers.

## Where the entries live

| option | verdict |
|---|---|
| A co-location group for each index | Rejected. Each index would add as many shards as its table has, and need its own placement count, splits and dump annotations. |
| A hidden table in the table's own group, hashed by the index's first key | Chosen. Repair, backup, `set_placement_count` and `TRUNCATE` cover it without new code. |

The price is shared locks. Two bulk loads of different tenants each lock their tenant's shard, and then need the other's for their
entries. So a load that locks whole shards first locks all of the group's, in order.

## What a shard enforces

Keeping `UNIQUE (tracking_number)` on each shard looks harmless, since the global rule implies it. But key locks cover one
distribution value, and a shard repeats open transactions' writes on the assumption that they commute. Two transactions with
different distribution values and one tracking number would break that. So the catalog appends the distribution column to the
index, and hides it from clients. Shards then see only the kind of index that they always had, and foreign keys to
`(tenant_id, id)` needed three lines.

## Maintenance

Triggers already brought changed rows back to the coordinator, cascades included. An index asks for its own columns in the same
way, cancels equal old and new images, and runs one `DELETE` and one `INSERT` on the entry table. A unique entry has no row
identity, so tables without a primary key work, and `pg_restore` may create constraints in any order. A non-unique entry has the primary key. A counter
for each key and distribution value would need none, but writers of different rows would wait for each other on it.

Outside a block, the last entry write also prepares its shard, which saves the check of the deciding shard and the `PREPARE`.

Cascades from reference tables run without a session's plan. They are refused when the schema is defined, because a check at the
write would race with `CREATE INDEX`.

## Lookups

The planner only adds a condition: the distribution column is among the values of the matching entries. Routing, snapshots and locks
then treat the statement like any other that takes keys from an earlier step. That costs a prediction run and a snapshot, so a unique
lookup first tries without: a missing entry proves that there is no row, and a found row proves that the entry was current. Only an entry
without a result row is ambiguous, and repeats with a snapshot. The same argument covers `UPDATE` and `DELETE`.

## ON CONFLICT

| option | verdict |
|---|---|
| Reserve entries first, then write | Rejected: with several arbiters, a row that one skips still holds its reservation in the others. |
| Write, and after a conflict roll back and repeat with the owner | Rejected: the rollback releases the owner's lock, and the order of captured rows would decide which duplicate wins. |
| Join the source with the entries, then write | Chosen. A key that arrives in between fails the entry's insert, which becomes `40001`. |

## Building

A build inside the schema job reuses the code that moves a table's rows. It is atomic with any migration, but blocks writes. Outside a
block, the index is published first and then filled in batches. No delete-only phase is needed, because the publication's exclusive lock
ends all plans that do not know the index. A batch locks its rows `FOR SHARE`. Checking them again after the insert, without locks, is not enough:
an open `DELETE` finds no entry to remove, and commits after the batch.

A wrong guess: the failed statement dropped its index under a timeout of 500 ms, so that a cancelled one would end within a second. On a
loaded machine that expired each time, for the statement and for the primary's later attempts, and the index stayed for good.
Now only the wait is limited, and the drop goes on in the background.

## Checks

The simulator's scenario `interrupt_global_indexes` catches the removal of each rule:

| rule | first seed | symptom |
|---|---|---|
| `unique_lookup_rechecked` | 2 | A key that always has a row is not found. |
| `global_index_entries_removed` | 4 | `verify_placements` |
| `global_index_build_blocks_writes` | 4 | `verify_placements` |
| `global_index_backfill_locks_rows` | 5 | `verify_placements` |

## Cost

`bench/scale/global_index_cost.py --rows 200000 --seconds 4`, three rounds, on a 32-core machine with a load average near 100 and much
stolen time, so only the ratios say anything. Server CPU in microseconds for each statement:

| round | lookup by key | by index | plain insert | with the index |
|---|---|---|---|---|
| 1 | 197 | 228 | 413 | 3,547 |
| 2 | 151 | 182 | 623 | 1,928 |
| 3 | 131 | 204 | 482 | 2,094 |

The lookup costs 1.2 to 1.6 times, and the insert 3.1 to 8.6 times, which misses its target. It is five requests: two writes, `COMMIT`,
`COMMIT_PREPARED` and `FORGET`. Not tried: sending the entry's write together with the row's, where the coordinator knows the key, which saves time but no message.

An `INSERT` outside a block now leaves its shard's proof of leadership to the commit, since its entries do not depend on that shard's rows. An `UPDATE` cannot: a deposed leader's rows could cause a false `23505`.
With [the later `FORGET`](row-locks.md#fewer-messages), the servers' `sendto` calls for each insert fell from 24.5 and 24.7 to 20.7 and 20.8, and their syncs from 6.5 and 6.9 to 5.7 and 5.9 (two alternating runs at 500/s).
At 539bb0d6, `global_index_cost.py --rows 200000 --seconds 3 --rounds 1` ran three times on a 32-core AMD EPYC that ran nothing else. In microseconds of server CPU, a lookup by key took 45, 53 and 49, and one by the index
72, 84 and 78 (1.6 times). A plain insert took 198, 165 and 172, and an indexed one 742, 598 and 608 (3.5 to 3.8 times, which still misses the goal).
Three replicated entries remain where a plain insert has one, so 3 times is this design's floor and not a margin.

## A quadratic lookup

The first test of a restore looked up 10,000 tracking numbers with `= ANY ($1)`, and took 35 s. A shard's own index ends with the distribution column, so SQLite searched it for each pair of a listed number and an entry's
distribution value. With literals it had chosen another index, so no earlier test saw that. The second list now has a unary plus, and only routes: 3,000 values took 1.8 s, and take 0.03 s.
