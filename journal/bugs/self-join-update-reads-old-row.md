# An `UPDATE` with a self-join overwrote a concurrent update

A tester, a model, found lost appends in a history without faults. After its transaction's first write, `UPDATE t ... FROM t source` waited for the row's lock, and then stored a value computed from the row's old version.
PostgreSQL's `READ COMMITTED` rechecks only the target, but the manual promises more, and e8f966f kept that promise. No release has this bug.

Such a statement does not restart if its locking step has the same outcome on the snapshot and on the latest rows. That step returns only keys, so its outcome is equal, while another step reads the same row on the snapshot.

A step no longer compares outcomes if the plan changes its table and also reads that table without locks. It restarts after any later write of its keys, as a transaction's first statement does.
The cost is more restarts for such self-joins on a busy key. Hashing the whole row into the outcome would avoid those, but needs every column in each lock call.

Test: `test_self_join_updates.py`.
