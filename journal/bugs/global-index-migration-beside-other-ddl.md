# A migration with a global index failed beside unrelated schema changes

**Found by** a tester (a model). A transaction that created the index and wrote the table got `XX000` (no such table), or `40001` at `COMMIT` if the write came first.

**Cause.** Each rebase shifted the id of the entry table. The plan that loads it then named a missing table. Or the commit dropped its staged table to start again, although the shards' transaction had already written that.

**Fix.** Both pin the ids before they load the entries.

**Cost.** One more metadata commit for such a transaction.

**Test.** `test_migration_commits_beside_unrelated_schema_changes` in `test_global_index_concurrency.py`.
