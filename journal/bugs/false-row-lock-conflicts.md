# W55, W56, H59, H60: row locks that were too early, too late or too wide

**Found by** testers, all models, who compared interleaved statements with PostgreSQL 15. The tests are in `test_row_lock_conflicts.py`.

| symptom | cause | fix |
|---|---|---|
| W55: two transactions inserted a child under a deferred foreign key and then locked its parent. One got `40P01`. | The insert took `kKeyShare` at once. | It takes `kDeferredReference`, which conflicts only with the removal of the value. `COMMIT` and `SET CONSTRAINTS IMMEDIATE` first send a write that adds `kKeyShare`. |
| W55: `NOWAIT` failed on an unlocked row while a long write ran. | Equal or absent key hashes counted as a conflict. | It waits for that write, and then runs. It fails only if the write may lock rows of its table and key, and lasts another second. |
| W56: `DO UPDATE` violated a `CHECK` on the old version of a locked row. | Only a clause with `WHERE` locked the row first. | Every clause does, with `FOR UPDATE` if it assigns a key column. |
| `DO NOTHING` waited for a value outside a partial index. | It awaited the noted values of each proposed row, and a note lacks the predicate. | It awaits only those of the rows that it skips. A skipped row can still wait so. |
| `SKIP LOCKED` missed a row just after its holder's `ROLLBACK`. | The aborts were sent in the background. | `ROLLBACK` waits up to 0.5 s for their answers. |
| H59: an insert with two busy parents got `55P03` after 30 s. | Only a statement with several rows of one table reserved its locks. | Parents and other tables count too. |
| H60: expiry deleted nothing beside overlapping transactions. | Its deletes carried no lock rules, so they needed whole keys. | They lock rows. |

**Cost.** A round trip for `ROLLBACK`. One for `COMMIT` on each shard with a deferred parent that the transaction has neither written nor locked.

**Rejected.** Without the lock at the commit, a child could commit while another transaction holds its parent `FOR UPDATE`, which PostgreSQL prevents. Letting `PREPARE` wait for that lock would hide deadlocks, because probes do not follow a prepared transaction.

**Tried in vain.** `NOWAIT` that never fails behind a running write. It then waited for the whole of a write that held its row (`test_lock_timeouts_end_a_wait_for_a_running_write`). The leader cannot tell which rows a running statement has locked, so a write of over a second can still fail a `NOWAIT` on another row of its table and key.
