# W48: a schema change passed an unresolved cascade

A tester, a model, cancelled a statement while it resolved a dead coordinator's cascade, rolled back to a savepoint, and added a `NOT NULL` column. The cascade's later end wrote its stored rows, which lacked the column.

`SchemaLocks::Acquire` recorded the lock before it had resolved the tables' jobs, so the commit believed that nothing was left to resolve. The lock now counts only after that, and a failure or an interruption releases it.

Test: `test_schema_change_waits_for_a_cascade_whose_recovery_was_cancelled`.
