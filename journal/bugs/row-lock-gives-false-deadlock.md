# A reference write after FOR UPDATE got 40P01 without a deadlock

**Found by** a model that tested this version's fixes independently. It was a regression: 0.4.0 waits and commits.

**Symptom.** One transaction wrote a reference table and ran for 4.5 s. Another ran `SELECT ... FOR UPDATE` on an unrelated table, and
then inserted another reference row. It got `40P01 deadlock suspected` after 2 to 4 s.

**Cause.** No detector saw a wait in the metadata, so timeouts stood in for one: 2 to 4 s for a schema lock or a migration's table, 30 s for an
advisory lock, and an idle mark for a schema change that waited for open transactions. Each also failed waits that had no cycle.

**Fix.** `DeadlockDetector`, on the primary, collects a wait-for graph from all SQL loops while a schema lock is held, or any lock is awaited, for
half a second. Its vertices are sessions and metadata locks, so a request that only queues is on no cycle. Each write names its session, and a
worker reports the blockers of one that has waited 100 ms. An edge counts if two successive graphs have it. The timeouts are gone, and so is the
special probe for advisory locks.

One false deadlock was a real one of our own making. Two transactions wrote different rows of a table and then a reference table. The first one's
commit waited for the second one's table lock, and the second for the reference table. A commit that only changes rows needs only to exclude running
statements, so a transaction that asks for a schema lock now lets such commits pass (`AdmitRowChanges`).

Extending the workers' probes was rejected: a lock's holder may be on any loop of any coordinator, and a table lock has no list of its holders.

**Cost.** A deadlock in the metadata lasts about 1.5 s, and about 4 s more while a coordinator is silent. A write's request is up to 7 bytes longer. All
resolvers of abandoned operations share one vertex, so two that are stuck at once could give a needless `40P01`.

**Tests.** `tests/cluster/test_deadlocks.py`. Two tests asserted the timeouts' errors, and now require `40P01`:
`test_deadlock_with_row_or_table_locks_is_detected` (was `55P03`) and `test_a_deadlock_with_the_checks_of_a_commit_ends` (was `40001`, for the migration).
