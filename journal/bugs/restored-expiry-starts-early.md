# D23: expiry deleted rows during `pg_restore` (open)

**Found by:** a model that tested backups independently.

**How it showed.** Expiry cascaded into a table whose own referencing key did not exist yet, and the restore then failed on that
key.

**Cause.** The rule waited only for the keys that reference its table directly.

**Fix.** A dump also records how many keys a delete can reach through actions, and the rule waits for those. Dumps of 0.4 lack
that count, so their rules wait until the restoring session has ended. That wait first had no test and no effect, because nothing set the session's pid.

A model that checked histories then paused the restoring coordinator. Once its lease had expired, nobody asked it, and its session counted as ended. It is now asked too, and silence counts as a running restore.
The cost: while that coordinator is down and not removed, a process that has not yet seen the restore's end does not apply those rules.

**What remains.** A restore of such a dump that is interrupted between two keys, and continued in another session. No rule is right for it: the first part is, byte for byte, the
whole dump of a database without the last key, whose expiry must start. All three cases are `test_expiry_of_a_legacy_dump_waits_for_its_last_key` in
`tests/cluster/test_open_recovery_issues.py`, and the interrupted one is expected to fail.

**Attempts and wrong guesses.** Changing the meaning of `foreign_key_count` would have started the rules of old dumps even
earlier. Leaving those rules off would break every complete restore instead, for rows that the dump still has.

**Cost.** None measured.

**Test.** `tests/cluster/test_expiry.py`, `test_restored_expiry_waits_for_the_keys_that_its_cascades_reach`.
