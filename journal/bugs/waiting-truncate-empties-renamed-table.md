# D9: A TRUNCATE that waited for a migration empties another table

**Found by** a model that tested the cluster against its promises independently.

**How it showed.** `BEGIN; TRUNCATE events; INSERT ...` waited for a migration that swapped two tables' names. It
emptied the renamed table, and inserted into the other.

**Cause.** The `TRUNCATE` became `DELETE` plans on table ids before any lock was held, and its edit was forgotten.

**Fix.** [The lock at a table's first use](migration-copy-loses-writes.md) precedes the `DELETE` plans. The replay
after that wait notices the swap, by [the comparison of a replay's effect](commit-resolves-names-again.md), and
gives `40001`.

**Test.** `test_a_waiting_truncate_does_not_empty_a_table_that_was_renamed` in
`tests/cluster/test_concurrent_migrations.py`.
