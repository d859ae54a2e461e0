# A stopping leader made a deadlock that probes could not see

**Found by** a model that checked clients' histories independently.

**Symptom.** After SIGTERM to a leader, a short transaction got `40001`, although no locks formed a cycle.

**Cause.** The handover held a new transaction until the open ones had ended. One of those waited for the held one's lock on another
shard. After 1 s the handover went ahead and aborted it.

**Fix.** A held transaction is admitted once a deadlock probe shows that another waits for it.

**Test.** `test_a_stopping_leader_admits_a_transaction_that_another_waits_for` in `tests/cluster/test_lock_progress.py` fails with 0.4.0.
