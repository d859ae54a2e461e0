# H33: a deadlock through an advisory lock took 30 s

**Found by** the project's own documents, and shown by a model that tested the known limits independently.

**Symptom.** A held an advisory lock and waited for B's row, and B waited for the advisory lock. B got `55P03` after 30 s.

**Cause.** The metadata's and the shards' wait graphs were separate.

**Fix.** A waiting write of a session with advisory locks names that session in its deadlock probes. B's coordinator gets them,
and checks in its metadata whether B waits for that session. It reports `40P01` once that has held for 0.5 s, since its metadata may lag.

**What remains.** A cycle through a table lock, or through two advisory waits with row waits between them, still ends by the timeout.

**Test.** `test_a_deadlock_of_an_advisory_lock_and_a_row_lock_is_detected` in `tests/cluster/test_lock_progress.py` timed out with 0.4.0.

**Expected to fail.** `test_a_deadlock_of_an_advisory_lock_and_a_table_lock_is_detected` in
`tests/cluster/test_open_lock_issues.py`.

**Review.** A model that did not write the change accepted the expected failure's new marker: the statements and timeouts are the same, and
a failed set-up no longer counts as the bug.
