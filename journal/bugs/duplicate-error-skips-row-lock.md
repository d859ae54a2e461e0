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

**`FOR KEY SHARE` and referential actions** still got the duplicate at once. The stronger mode depends on whether the key's value changes, which the call does not know, and the stored triggers have an action's `UPDATE`.

- An `UPDATE` that assigns a referenceable key now locks each such key of its row, and marks those locks. A duplicate shows that the key changes, so it upgrades the marked rows that are still unchanged to `FOR UPDATE`. A successful statement locks nothing more.
  Comparing the old and new value in SQL was rejected: it evaluates the value twice, and nests it more deeply.
- An action that fails with a duplicate or a data error then deletes its rows, which gives the hook their values. The statement's failure undoes that, and its locks are only awaited.

That costs one call for each further unique key of a row, and an action's failure a second pass over its rows; neither was measured. A failing statement may wait for a row that PostgreSQL would not have reached, or for `FOR KEY SHARE` although its duplicate is in a partial index.

**Tests.** In `tests/cluster/test_row_lock_schedules.py`: `test_update_waits_for_its_row_before_it_fails_in_an_index`, `test_update_of_a_key_waits_for_key_share_before_it_fails` and `test_referential_action_waits_for_its_row_before_it_fails_in_an_index`.
