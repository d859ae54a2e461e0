# D23: expiry deleted rows during `pg_restore`

**Found by:** a model that tested backups independently.

**How it showed.** Expiry cascaded into a table whose own referencing key did not exist yet, and the restore then failed on that
key.

**Cause.** The rule waited only for the keys that reference its table directly.

**Fix.** A dump also records how many keys a delete can reach through actions, and the rule waits for those. Dumps of 0.4 lack
that count and behave as before: remove their `expire_after` and `foreign_key_count` fields, and set the rule after the restore.

**Attempts and wrong guesses.** Changing the meaning of `foreign_key_count` would have started the rules of old dumps even
earlier.

**Cost.** None measured.

**Test.** `tests/cluster/test_expiry.py`, `test_restored_expiry_waits_for_the_keys_that_its_cascades_reach`.
