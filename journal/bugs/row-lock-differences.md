# Two differences of row locks from PostgreSQL

**Found** by an independent tester, a model, among 44 shapes of locking statements.

- Fixed: `SELECT ... FROM (SELECT ... FOR UPDATE) s ORDER BY ... LIMIT 1` locked only the row that it returned, where PostgreSQL locks every row that the sort reads.
  `RowLocker` moved the lock calls above the nearest `LIMIT`, because the tree did not say which query level had the `FOR UPDATE`. Outer joins and conditions with subqueries,
  conditions on an inlined `WITH` query, and `OFFSET` reduced the locked rows likewise. The binder now marks that level. `test_query_locks_the_rows_that_postgres_locks` compares 65 shapes with PostgreSQL.
- Fixed: `SKIP LOCKED` waited when it selected 31,000 rows, because its locks escalated to the table. They no longer do beside other transactions.

**Tests.** `test_skip_locked_does_not_wait_for_a_large_result`, which was expected to fail.
