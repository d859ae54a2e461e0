# `FOR UPDATE` of a small table stopped the writes of its whole co-location group

**Found by** the black-box checker, once its [lock holders](loosened-lock-checks.md) shared the lists' group.

**Symptom.** Writes of single keys that nobody had locked waited for over 2 s.

**Cause.** `SELECT ... FROM accounts FOR UPDATE`, on 12 rows, locked every shard, although the same query with any condition locks only the keys that it finds. It so
waited for 2 s transactions on another table's keys, while it held or reserved shards against everyone.

**Fix.** It searches for its keys too.

**Cost.** One more read. A table of over 10,000 rows still locks its shards, after that read.

**Tests.** `test_locking_a_whole_table_does_not_wait_for_other_keys_of_its_group` in `tests/cluster/test_lock_progress.py`, and
`test_promises_hold_while_nodes_fail_under_load` in `tests/cluster/test_blackbox.py`.
