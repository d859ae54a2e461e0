# H21: expiry stalled on NULL keys and on a failing action

**Found by:** a model that tested backups independently. A second model found the failing action.

**How it showed.** 256 expired rows with a NULL distribution key stopped a worker's expiry for all tables. One row whose `ON
DELETE` action failed with 22012 stopped its shard's.

**Cause.** `(key, rowid) IN (...)` is never true for NULL, so the same rows were read forever. Only classes 23 and 55P03 skipped a
row.

**Fix.** The delete matches a nullable key's rows by row id alone. Classes 22 and 54 skip a row too.

**Cost.** None measured.

**Test.** `tests/cluster/test_expiry.py`, `test_rows_with_a_null_distribution_key_expire` and
`test_row_whose_action_fails_does_not_stop_the_expiry`.
