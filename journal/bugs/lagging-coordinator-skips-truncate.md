# A coordinator that lags by milliseconds skips a TRUNCATE

**Found by** a model that tested the cluster with recorded histories independently.

**How it showed.** After a table's first insert on one coordinator, `BEGIN; TRUNCATE; INSERT; COMMIT` on a briefly
paused one kept the older row.

**Cause.** The `TRUNCATE` of a table that seemed unwritten was dropped, with neither a lock nor a compare-and-swap.

**Fix.** That of [W11](first-reloads-keep-both-loads.md): the lock is granted by a Raft entry that follows the one
that cleared the flag. The tester's script then showed no such row in 20 attempts.

**Test.** `test_first_reloads_of_a_table_take_turns` in `tests/cluster/test_concurrent_migrations.py` covers the lock.
`test_a_lagging_coordinator_truncates_the_first_rows_of_a_table` in `tests/cluster/test_lagging_nodes.py` pauses a
coordinator, and fails with 0.4.0.
