# A step of the wall clock turned off the retry of running statements

**Found by** a model that checked clients' histories independently.

**Symptom.** A coordinator's clock stepped 60 s ahead while a multi-shard `UPDATE` waited. A failover then gave `40001`, not a retry.

**Cause.** `StatementExecution::GetElapsedUs` subtracted wall times. The limits on retries and restarts all use it.

**Fix.** It uses the monotonic clock. `clock_timestamp()` in a later step of a statement follows that too.

**Test.** `test_a_step_of_the_wall_clock_does_not_end_a_statement_s_retries` in `tests/cluster/test_statement_retries.py` fails with 0.4.0.
