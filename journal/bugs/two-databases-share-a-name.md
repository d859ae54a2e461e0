# A restore gave two databases one name

**Found by** a tester (a model). The backup had a database `billing`, and the new cluster's `database_name` was `billing`. Clients of that name silently used the original's initial database.

**Cause.** The initial database's name is a setting, which only `CREATE DATABASE` compared with the catalog.

**Fix.** `restore_cluster` refuses with `42P04`. If the setting is changed on an existing cluster, connections to the ambiguous name get that error.

The tester also noticed that `restore_cluster(..., confirm_shards => true)` invalidated global indexes without a word. Its preview and a warning now name them.

**Tests.** The last two of `test_restore_reports.py`.
