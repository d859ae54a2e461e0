# A stalled client held a reference table's lock indefinitely

**Found by** a model that tested clients independently.

**Symptom.** A client stopped sending in `COPY` into a reference table, or stopped reading a large result after a reference
write. All other writers of that table waited until it went on.

**Cause.** The timer that takes schema locks from an idle transaction counted every running statement as activity.

**Fix.** A statement records when it began to wait for its client, and that time counts as idle, as it already did for row locks.
A migration's locks use the same timer.

At first only a full batch of `COPY` rows restarted that time, so a slow but steady client was aborted. A model that tested the
fix found that. Each message now restarts it (`test_a_slow_copy_keeps_its_reference_lock`).

A stalled `COPY` still keeps its table lock, so a `DROP TABLE` or `TRUNCATE` waits for it. PostgreSQL 15 does the same: on both, they
failed with `55P03` after a `lock_timeout` of 6 s.

**Test.** `test_a_client_that_stalls_in_copy_loses_its_reference_lock` in `tests/cluster/test_lock_progress.py` timed out with 0.4.0.
