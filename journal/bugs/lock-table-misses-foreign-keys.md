# `LOCK TABLE` did not conflict with the checks and cascades of foreign keys

**Found by** a tester (a model). A cascade from a reference table deleted the rows of a table that was locked in `SHARE` mode, and an insert into a child passed `EXCLUSIVE` on its parent.

**Cause.** A statement held only the tables of `Plan::tables`.

**Fix.** It also holds the tables of its checks in `ROW SHARE` mode, and those of a reference write's cascades in `ROW EXCLUSIVE`. Only `LOCK TABLE` waits for these holds,
and they last until the cascade has committed. Adding the tables to `Plan::tables` was rejected by reasoning: schema changes and snapshots would have waited for them too.

**Cost.** One more counter for each such table in a transaction. It was not timed.

**Test.** `test_lock_conflicts_with_checks_and_cascades` in `test_foreign_key_locks.py`.
