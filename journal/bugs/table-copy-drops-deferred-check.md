# W10: A table copy drops deferred checks

**Found by** a model that tested schema changes independently.

**How it showed.** A deferred violation of a `NOT VALID` foreign key was committed after the transaction had copied the
parent or the child.

**Cause.** The copy renumbers the key, so its pending checks counted as those of a dropped one. `COMMIT` validates a
copied key again, but not a `NOT VALID` one.

**Fix.** The transaction's state records the replaced ids, and `RenumberCheck` applies a shard's pending check to the
copies. If the copy moves or converts the key, or the check involves a reference write, a `NOT VALID` key gives `55006`.
A first attempt gave `55006` in every case, but PostgreSQL accepts a change of the parent's other columns.

**Test.** `test_a_deferred_check_applies_to_the_copy` and `test_a_copy_that_would_lose_a_deferred_check_is_refused` in
`tests/cluster/test_migration_validation.py`.
