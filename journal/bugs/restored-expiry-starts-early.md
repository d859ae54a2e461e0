# D23: expiry deleted rows during `pg_restore`

**Found by:** a model that tested backups independently.

**How it showed.** Expiry cascaded into a table whose own referencing key did not exist yet, and the restore then failed on that
key.

**Cause.** The rule waited only for the keys that reference its table directly.

**Fix.** A dump also records how many keys a delete can reach through actions, and the rule waits for those. Dumps of 0.4 lack
that count, so their rules first waited until the restoring session had ended. That wait first had no test and no effect, because nothing set the session's pid.

A model that checked histories then paused the restoring coordinator. Once its lease had expired, nobody asked it, and its session counted as ended. It was then asked too, and silence counted as a running restore.

**Second fix.** That still deleted rows if such a restore was interrupted between two keys, and continued in another session. The first part is, byte for byte, the whole dump of a database without the last
key. So a rule either starts too early in one case, or not at all in the other. It now takes the side that deletes nothing: the rule of a dump of 0.4 starts by itself only if no key to its table has an `ON DELETE` action, since
its deletes then reach no uncounted key. Otherwise it stays off until it is set again, and the restore gets a warning. The wait for the session is deleted.

**Attempts and wrong guesses.** Changing the meaning of `foreign_key_count` would have started the rules of old dumps even earlier. We first rejected leaving those rules off, because that also
affects complete restores. But a rule that is off costs one statement, and a deleted row a new restore. A session's clean end proves nothing: `psql` also says goodbye after Ctrl-C or an error.

**Cost.** After any restore of a dump of 0.4, such a rule must be set again.

**Tests.** `test_restored_expiry_waits_for_the_keys_that_its_cascades_reach` and `test_expiry_of_a_legacy_dump_starts_only_if_no_key_can_be_missing` in `tests/cluster/test_expiry.py`.

**Review.** A model that had not written it checked the second fix by reading, and it holds for keys. A trigger that is restored later cannot matter, since expiry that would fire one is refused.

**It omitted referencing rows.** After `pg_restore --schema-only`, every key exists, so the rule runs. `pg_restore --data-only` then loads the referenced table first. With a million rows of a third table between the two,
an old row expired before the row that references it arrived, and that table's `COPY` failed with `23503`. After `kintsugi.pause_expiry()`, the same restore kept both rows. The dump is unharmed.

**Third fix.** Every dump begins with three settings, in each format, through `psql`, and in each job of `pg_restore`, so a restoring session can be recognized. After reading expired rows of a referenced table, and before deleting them,
expiry asks all coordinators for such a session (`RestoreDetector`). That order leaves no race: the session that loaded a row is either seen or over. Silence counts as a restore.
`application_name` would have missed `psql`. A session stops counting after 10 idle minutes, or an open `psql` that once read a dump would stop expiry for good.

**Cost.** One request to each coordinator for every 256 rows of a referenced table, shared between workers. A fixed pause of 100 ms after each delayed other tables' expiry from 13 s to 80 s beside 12 referenced tables of 128 shards, as a tester, a model, found.
The pause is now twice the request's duration, and its script took 26 s against 22 s without the check, in one run each. A restore into any database delays the expiry of all referenced tables.

**Test.** `test_expiry_waits_for_the_end_of_a_data_only_restore` in `tests/cluster/test_dump_loading.py`, with `pg_restore`, its `--jobs`, and `psql`. Without the fix both orders were deleted.

**Open: one command for each table.** `pg_restore --data-only --table=orders` is also a complete restore, after which old orders must expire. The server gets the same bytes whether or not a second command follows, so only a guessed delay could help.
A restore whose coordinator has lost its lease is not seen either. `test_expiry_keeps_a_row_whose_referencing_rows_are_restored_later` is expected to fail.
