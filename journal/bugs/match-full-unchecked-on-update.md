# An update accepts an unchanged, partly NULL key of a `MATCH FULL` foreign key (open)

**Found by** a tester, a model.

**Symptom.** A row has the key `(2, NULL)`, and the table then gets a `MATCH FULL ... NOT VALID` foreign key. An update of another column succeeds. PostgreSQL fails it with `23503`. No new violation can be stored this way.

**Cause.** The update trigger checks only changed keys. PostgreSQL always checks a partly NULL key under `MATCH FULL`.

**Test.** `test_update_checks_an_unchanged_key_that_is_partly_null` is expected to fail.
