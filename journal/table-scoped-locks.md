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
