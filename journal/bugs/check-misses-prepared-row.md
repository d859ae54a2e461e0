# A migration commits a validated CHECK that a prepared row violates

**Found by** a model that tested recorded histories independently. It is a regression: 0.4.0 gives `23514`.

**How it showed.** `BEGIN; ALTER TABLE payments ADD CHECK (...); UPDATE payments ...; COMMIT` succeeded while an interrupted `COMMIT` had prepared a
violating row. That row then committed beside the validated check.

**Cause.** `ValidateChecksBeforeWrite` validates under the table's lock in place of the commit, but lacked the commit's fence.

**Fix.** The lock now includes [a fence](migration-misses-outstanding-writes.md), whose cost is recorded there.

**Test.** `test_a_new_check_sees_the_row_of_an_interrupted_commit` in `tests/cluster/test_outstanding_writes.py`.
