# H11: a row lock and a reference table's lock deadlocked forever

**Found by** a model that tested concurrent transactions independently.

**Symptom.** A held a row by `FOR UPDATE`. B deleted a reference key, and its fence waited for A. A then updated the
reference table, and waited for B. Neither wait had a timeout, and every later writer of the table queued behind them.

**Cause.** As in [the early release of row locks](row-lock-released-before-reference-write.md), `LockReferenceTables`
took a transaction that had only locked rows for one without locks, and so set no deadlock timeout.

**Fix.** Any participant sets the timeout. A gets `40P01` after 2 to 4 s.

**Test.** `test_a_deadlock_of_a_row_lock_and_a_reference_table_ends` in `tests/cluster/test_row_locks.py` timed out with 0.4.0.
