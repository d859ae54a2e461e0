# H33: a deadlock through an advisory lock took 30 s

**Found by** the project's own documents, and shown by a model that tested the known limits independently.

**Symptom.** A held an advisory lock and waited for B's row, and B waited for the advisory lock. B got `55P03` after 30 s.

**Cause.** The metadata's and the shards' wait graphs were separate.

**Fix.** The first fix named the waiter's session in the workers' probes. It missed a cycle through a table lock, or through two advisory waits.
[One detector for all kinds of lock](row-lock-gives-false-deadlock.md) has replaced it, and the timeout.

**Tests.** `test_a_deadlock_of_an_advisory_lock_and_a_row_lock_is_detected` in `tests/cluster/test_lock_progress.py` timed out with 0.4.0.
`test_a_cycle_has_one_victim` in `tests/cluster/test_deadlocks.py` has the longer cycles.
