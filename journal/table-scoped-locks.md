# Key and shard locks that stop at their tables

**Problem.** An exclusive lock covered a key or a shard in all co-located tables, and a fence waited for all their transactions ([L8](bugs/statements-lock-other-tables.md)).
On 400 workers, an `INSERT` and an `UPDATE` of 200,000 rows cost the parcel traffic about 6 s.

Options without a figure were rejected by reasoning.

| question | chosen | rejected |
|---|---|---|
| How does an exclusive lock stop at its tables? | It stays, and the leader ignores a conflict on it unless the two also conflict in a table or a row. Requests that name no tables, and transactions that a new leader recovers, keep the old meaning. | Table locks instead of it: each of them needs a second, temporary form for the tables that a statement only scans. A `PREPARE` entry would change too. |
| What protects a statement between its locks and its writes? | It announces its tables with the first lock. Without that, it read rows that its snapshot lacked in 5 of 12 simulator seeds. | |
| Other writers evict a large write | They wait 10 us for each row that it has changed on that shard, from its last statement. That is about what the eviction costs, so a small share of a large statement delays nobody, and a load keeps the shard between its batches. | Passing at once: a load would be repeated for each batch. The measured duration: it includes the wait for a thread. |
| Two loads of different tables | They still take turns, through a lock on a pseudo table. | |
| Which transactions does a fence await? | Those that hold a write lock in its tables, which includes cascades and excludes updates of no row. | The table that each write names, and the sources of cascades, as before: a validation of a child table aborted the idle writers of its parent. |
| A cascade's locks | Rows. It travels with its lock requests, and after a conflict waits in shard order, so it deadlocks with no single statement. | Its tables: a cascade to 20 parcels would stop all writers of parcels on those shards. |

We first let a write of a table under validation only reference the constraint's other tables. That is safe, because the validation follows the fence, but an existing test requires that it waits for their earlier writers. It now locks them.

## What other tables' traffic waited for

| cause | change |
|---|---|
| The exclusive lock of a large write | The above. An `INSERT` of up to 128 rows for each shard locks only its rows. |
| Each read asked the deciding shard about any prepared write of its keys or shard | It asks only if that has changed a table that its SQL or its rules name. |
| Each shard migrated before its next request, after any schema change but one of nullable columns | A change lists the tables that could notice it, in the field for added columns. Other statements run on the old schema, and a read never starts the migration. Those that free or add pages start within 2 s instead of at once. |

`bench/scale/bulk_statements.py --shards 4000 --rate 2000`: 8 workers on one machine at a load average of 95 to 156, three alternating runs. The changes were measured only together.
The figures are seconds of disruption, and the worst second's p99 in ms.

| statement | before | after |
|---|---|---|
| `INSERT` of 3 rows for each shard, as on 400 workers | 0.25, 0.06, 0.05; 536, 271, 224 | 0.02, 0.00, 0.01; 114, 74, 96 |
| `UPDATE` after it | 0.11, 0.06, 0.04; 422, 298, 235 | 0.00, 0.02, 0.02; 75, 117, 123 |
| `INSERT` of 50 rows for each shard | 0.20, 0.10, 0.26; 426, 430, 535 | 0.16, 0.27, 0.24; 367, 370, 325 |
| `UPDATE` after it | 0.26, 0.22, 0.13; 548, 506, 502 | 0.03, 0.01, 0.01; 132, 98, 102 |
| cascade to 10,000 rows | 0.39, 0.74, 0.42; 626, 718, 585 | 0.10, 0.09, 0.07; 250, 228, 192 |
| `TRUNCATE`: all server CPU seconds in the next 5 s, traffic included | 13.4, 12.7, 14.1 | 6.1, 6.9, 6.7 |
| index build, at 3,000 operations/s and a load average of 28 to 107 | 0.08, 0.23, 0.13; 175, 281, 258 | 0.00, 0.00, 0.06; 40, 50, 137 |

**Missed.** The larger `INSERT` disrupts as much as before, and takes 1.0 to 1.4 s instead of 0.7 to 0.8. It now collects row locks, and is repeated after evictions. We suspect the workers' event loops, which get 500 of its requests at once here and 32 on 400 workers.
A window of 512 requests instead of 4,096 gave 0.12 s against 0.22 in one run each, and slowed all statements by a third, so it was not kept. The `UPDATE` takes up to twice as long as before.

**The schema change of 2.2 s** did not reproduce: `ADD COLUMN` takes 9 ms with 64,000 shards and no traffic. Its lock retries short drains until the table's running statements end quickly, which may last on noisy machines.
We guessed that the lock blocks its table while it waits for a silent coordinator, and added a wait before it. The new test also passed without that wait, because `Client::AcquireLocks` has one, so it was removed again.
That was half wrong. A tester showed that a transaction which has already written the table blocks it once the lock takes 50 ms, here for the silent coordinator's lease. That path now waits first, and the test has such a case.
