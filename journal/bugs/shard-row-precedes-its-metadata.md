# A shard row is visible before the reference row or table of its transaction

**Found by** a model that tested recorded histories independently.

**How it showed.** A transaction inserted a reference row and a child row. A client read the child through one coordinator, and then missed the
parent through another, in 3 of 337 commits without a fault. After a migration's version row, its new table gave `42P01`.

**Cause.** Each coordinator unlocks the written tables as soon as it has applied the publication. Only reads of reference tables waited for the
other coordinators.

**Fix.** `ReferenceVisibility` also records the tables that a commit had locked, and new tables. A statement that uses one ends only once all
coordinators have applied that change. Making the lagging coordinator wait instead would not cover a table that it does not know.
A first attempt missed single-shard statements, whose shortcut in `RunAllSteps` skipped the confirmation.

A coordinator that starts, or regains its session, after the publication has not seen the lock. It therefore treats all tables as changed at the index
of its catalog, so its first statements may wait as long (`test_a_starting_coordinator_shows_no_mixed_commit_that_another_lacks`).

**Cost.** Statements on those tables wait as long as the `COMMIT` does: until the lease of a coordinator that has just died ends. Every statement
makes one hash lookup for each of its tables.

**Test.** `test_no_read_shows_a_mixed_commit_that_a_serving_coordinator_lacks` in `tests/cluster/test_observed_transactions.py`.
