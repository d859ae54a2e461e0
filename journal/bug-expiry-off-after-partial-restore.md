# H21: expiry stays off after a partial restore (open)

**Found by:** the project's own documents, confirmed by a model.

**How it shows.** After `pg_restore --table`, the table has no expiry, and nothing says so.

**Cause.** The rule waits for its index, which a partial restore does not create.

**Status.** No fix has been attempted yet. A warning is not enough, since by our reading `pg_restore` prints notices only with
`--verbose`. Creating the index with the rule would collide with the dump's own.

**Test.** `tests/cluster/test_open_outages.py`, expected to fail: `test_partial_restore_keeps_its_expiry_or_warns`.
