# Two differences of row locks from PostgreSQL (open)

**Found** by an independent tester, a model, among 44 shapes of locking statements.

- `SELECT ... FROM (SELECT ... FOR UPDATE) s ORDER BY ... LIMIT 1` locks only the row that it returns. PostgreSQL locks every row that the sort read,
  and 0.5.0 locked their keys. `RowLocker` moves the lock calls above the nearest `LIMIT`, and the tree does not say which query level has the
  `FOR UPDATE`. The fix, not tried, is to record that level in the binder.
- `SKIP LOCKED` waits when it selects 31,000 rows, but not 29,000. The likely cause is the escalation at 30,000 locks.

**Tests.** Both tests of `test_open_lock_issues.py` are expected to fail.
