# An UPDATE got `23505` instead of waiting for the lock on its row

**Found by** a tester, a model, whose fuzzer ran interleaved transactions in lockstep with PostgreSQL.

**Symptom.** An `UPDATE` of a row that another transaction held `FOR UPDATE`, `FOR NO KEY UPDATE` or `FOR SHARE` failed at once for a duplicate. PostgreSQL waits, and succeeds if the holder frees the value.

**Cause.** A row's locks derive from SQLite's row hook, which runs after the row's index entries have been computed and checked. An error in an index therefore left the row without a lock to wait for.
The same held for errors of index expressions. Foreign keys are checked after the hook, and `ON CONFLICT DO UPDATE` already locked its row first.

**Fix.** If an `UPDATE` assigns a column of a unique index or of an index expression, one of its assignments calls `kintsugi_lock_row` for `FOR NO KEY UPDATE`. The change itself takes at least that lock, so a successful statement locks nothing more.

| rejected, by reasoning | why |
|---|---|
| Lock the values that the `BEFORE` trigger notes. | They are the new row's, so they miss a change of the primary key, and include the duplicate, whose locker PostgreSQL does not wait for. |
| After an error, wait for all row locks under the key. | It adds waits and deadlocks between unrelated rows. |
| Pass the old row to the trigger. | Shards store their triggers, so each needs a migration. |

**Cost.** One function call for each row of such an `UPDATE`, and about 70 bytes of SQL; neither was measured. Its shortest assigned value can nest less deeply before `54001`: 27 calls of `abs` instead of 29, and 16 of `CASE` instead of 17. If it violates `NOT NULL` or `CHECK`, it now first waits for the row, which PostgreSQL does not.

**Open.** The duplicate is still reported at once if the row is only held `FOR KEY SHARE`: the stronger mode depends on whether the key's value changes, which the call does not know.
By reading, so is a duplicate that a referential action causes in a locked referencing row, because the stored triggers have that `UPDATE`.

**Tests.** `test_update_waits_for_its_row_before_it_fails_in_an_index` in `tests/cluster/test_row_lock_schedules.py`. `test_update_of_a_key_waits_for_key_share_before_it_fails` is an expected failure.
