# C8: Concurrent CREATE VIEW, or a replayed CREATE SEQUENCE, crashes the coordinator

**Found by** a model that tested schema changes independently.

**How it showed.** SIGSEGV in `COMMIT` after another session had created a view, and in `ALTER SEQUENCE` after another
session had dropped the sequence that `CREATE SEQUENCE IF NOT EXISTS` had skipped.

**Cause.** A replay appended the view with its reserved, lower id, and searched the unsorted list. The replayed `CREATE
SEQUENCE` made a sequence without a counter.

**Fix.** `CreateView` sorts the views. It is the only edit that builds an indexed `Catalog` after adding an object. The
second replay gives `40001`, by [the comparison of a replay's effect](commit-resolves-names-again.md).

**Test.** The last case of `test_a_replay_with_the_same_effect_commits` and of `test_a_replay_with_another_effect_fails`
in `tests/cluster/test_concurrent_migrations.py`.
