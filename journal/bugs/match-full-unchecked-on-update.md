# An update accepted an unchanged, partly NULL key of a `MATCH FULL` foreign key

**Found by** a tester, a model.

**Symptom.** A row has the key `(2, NULL)`, and the table then gets a `MATCH FULL ... NOT VALID` foreign key. An update of another column succeeded. PostgreSQL fails it with `23503`. No new violation could be stored this way.

**Cause.** The update trigger checks only changed keys. PostgreSQL checks a partly NULL key under `MATCH FULL` on every update.

**Fix.** `ViolationTracker`, which [checks a violating row's second update](not-valid-key-on-second-update.md), queues the check at once if the key has a NULL. For a table with such a foreign key it now also runs outside transaction blocks.

**Cost.** Such a table's updates look up each row's parent outside blocks too, until the key is validated. That was not measured.

**Test.** `test_update_checks_an_unchanged_key_that_is_partly_null` compares with PostgreSQL, and fails without the fix.

**Open: a regression.** A tester of the fix, a model, updated such a row under a deferred key, deleted or corrected it, and got a false `23503` at `COMMIT`. By reading, the queued check looks for any partly NULL row, not for this key.
An inserted and deleted row failed so before. Comparing the columns with `IS` was not tried. We kept the fix, since its bug needed no deferred key and no second row. `test_deferred_match_full_check_skips_a_deleted_row` is expected to fail.
