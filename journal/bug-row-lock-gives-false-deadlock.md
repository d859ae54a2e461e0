# A reference write after FOR UPDATE gets 40P01 without a deadlock (open)

**Found by** a model that tested this version's fixes independently. It is a regression: 0.4.0 waits and commits.

**Symptom.** One transaction writes a reference table and runs for 4.5 s. Another runs `SELECT ... FOR UPDATE` on an unrelated table, and
then inserts another reference row. It gets `40P01 deadlock suspected` after 2 to 4 s. Nothing is lost, and a retry is safe.

**Cause.** No deadlock probe follows a wait for a schema lock, so a timeout stands in for detection. `SchemaLocks::Acquire` in
`src/coordinator/schema/schema_locks.cc` applies it to every transaction that has a participant on a shard.

**Not fixed.** It was found too late, and no fix was tried. Without the timeout, a real deadlock of a row lock and a schema lock would go
undetected. Deadlock probes would have to follow these waits.

**Expected to fail.** `test_a_reference_write_after_a_row_lock_waits_without_a_deadlock_error` in `tests/cluster/test_open_lock_issues.py`.
