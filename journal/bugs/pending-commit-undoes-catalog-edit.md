# C26: a migration that committed meanwhile undid a change of `admin_password`

A tester, a model, restarted a coordinator with a new password while a migration waited for paused workers. Afterwards only the old password worked.

A migration that writes shards stores its whole resulting catalog in its job, and publishes that later. Whatever edits the catalog without waiting for the job must edit the stored one too. Three places did, each with its own loop, and four did not:

| edit | what the publication undid |
|---|---|
| A new `admin_password` | The password. |
| A new generation after a loss of metadata | The skipped object and group ids, so that ids of lost tables could be used again; and the distrust of tables marked as unwritten. |
| Evidence of lost entries | The `NOT VALID` mark of checks and foreign keys. |
| The end of a split | The group's `shard_count` in the catalog. |

They now use `catalog::EditPendingCatalogs`. The commands of earlier releases replay as before: the first edit depends on a field that they lack, and so does the third.

Storing a delta in the job would remove the need for that call. It would also need merge rules for each field of the catalog's header, which holds the roles, and a migration of stored jobs.

Tests: `test_pending_migration_keeps_a_new_admin_password`, `GenerationTest.PendingCommitSkipsIdsAndDistrustsItsTables`, `SplitTest.PendingCommitGetsTheNewShardCount`.
