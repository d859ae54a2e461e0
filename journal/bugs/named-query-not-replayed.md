# D3: a WITH that inserts a child before its parent could not be replayed

**Found.** By a model that tested large statements and analysts' SQL independently. The follower became faulty at once,
a backup with the statement did not restore, and a crash of the leader before the repair left the shard without a
placement.

**Cause.** Replay removes triggers through SQLite's authorizer, which reports an entry of a `WITH` clause in the same
way as a trigger. So the compiler excluded statements whose text began with `WITH` from being logged as written. A
postponed foreign key check puts a comment before that word. The text was logged, and its replay inserted nothing.

**Fix.** The authorizer tells the compiler's entries, which are all named `w<number>`, from triggers. Replay safety is
now decided from the tree alone. The entries that 0.4.0 logged take the same path as new ones, so they replay to the
leader's result: a cluster that 0.4.0 had left in this state opened with all its rows, and a backup that it had written
restored.

**Other places.** The long sum that also generates a `WITH` is covered by the same change. One other test of a
statement's first word remains: `StatementLimits::CheckDisk` takes a `DELETE` that begins with `WITH` or a comment for a
write that may enlarge the shard. That can only refuse the statement on a nearly full disk.

**Cost.** None.

**Test.** `test_child_that_is_inserted_before_its_parent_is_replayed` in `tests/cluster/test_evaluation_rules.py`.
