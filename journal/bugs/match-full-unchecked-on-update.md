# An update accepted an unchanged, partly NULL key of a `MATCH FULL` foreign key

**Found by** a tester, a model.

**Symptom.** A row has the key `(2, NULL)`, and the table then gets a `MATCH FULL ... NOT VALID` foreign key. An update of another column succeeded. PostgreSQL fails it with `23503`. No new violation could be stored this way.

**Cause.** The update trigger checks only changed keys. PostgreSQL checks a partly NULL key under `MATCH FULL` on every update.

**Fix.** `ViolationTracker`, which [checks a violating row's second update](not-valid-key-on-second-update.md), queues the check at once if the key has a NULL. For a table with such a foreign key it now also runs outside transaction blocks.

**Cost.** Such a table's updates look up each row's parent outside blocks too, until the key is validated. That was not measured.

**Test.** `test_update_checks_an_unchanged_key_that_is_partly_null` compares with PostgreSQL, and fails without the fix.

## A deferred check failed for another row

**Found by** a tester of that fix, a model. It updated such a row under a deferred key, deleted or corrected it, and got a false `23503` at `COMMIT`. An inserted and deleted row failed so before.

**Cause.** The queued check looked for any partly NULL row, not for this key. The two are the same only if the key is validated.

**Fix.** The check of a deferrable `MATCH FULL` key compares the columns with `IS`. Replay runs no trigger, so placements are unaffected. But shards store the check's text in their triggers, and a subscription finds the check to defer by that text.
So `MATCH SIMPLE` keeps its text, and a subscription also matches the former text of `MATCH FULL`. That last case has no test.

**Cost.** A trigger that 0.5 created keeps the former check for inserts and changed keys, and bulk inserts into its table run the triggers. Drop and add such a key to replace it.
Raising `kTriggerRevision` would replace all of them, and was rejected by reasoning: it adds a schema change to every upgrade from 0.5.

**Test.** `test_deferred_match_full_check_ignores_other_partly_null_keys` fails without the fix. 3,000 random transactions with five key types and five kinds of table pairs also had the outcomes of PostgreSQL.

**Open.** A queued check knows its key, but not its row. So it fails for a deleted row if a row from before a `NOT VALID` key has the same values, under either match type. No fix was tried.
`test_deferred_check_skips_a_deleted_row_whose_key_another_row_has` is expected to fail.
