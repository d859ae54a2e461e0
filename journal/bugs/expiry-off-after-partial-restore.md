# H21: expiry stayed off after a partial restore (no full fix exists)

**Found by:** the project's own documents, confirmed by a model.

**How it showed.** After `pg_restore --table`, the table had no expiry, and nothing said so.

**Cause.** The rule waited for its index, which a partial restore does not create.

**Fix.** A dump marks an active rule. If no foreign key references its table, the rule starts at once, with a provisional index that any other suitable index replaces.

**What remains.** The rule of a referenced table still waits for those keys, which `--table` never creates. The server cannot tell that restore from the first
sections of a whole one, in which an early delete would lose rows. A dump of 0.4 does not say whether its rule was suspended, so it waits too.

No rule of the server can do better. `pg_restore --table=parent` sends the same statements whether or not `--table=child` and `--section=post-data` follow, at any later time.
If they do, a parent that has expired meanwhile makes the key fail, or was one that the key would have kept.
The dump cannot carry more evidence either: `pg_restore` sends a table's entry unchanged, whichever other entries it selects. So any rule that ever deletes a row after the first restore
loses that row in the second. The [manual](../../docs/dump.md#expiry-after-an-incomplete-restore) states the limit.

**Attempts and wrong guesses.** A warning was rejected: by our reading `pg_restore` prints notices only with `--verbose`.

**Cost.** A whole restore maintains that index while it loads the table. This was not measured.

**Test.** `tests/cluster/test_expiry.py`, `test_partial_restore_keeps_an_active_expiry`. `test_a_referenced_table_that_is_restored_alone_expires` in
`tests/cluster/test_dump_loading.py` is expected to fail.

**Review.** A model that had not written it checked the argument, which holds: both restores send the same statements until the later one continues.
