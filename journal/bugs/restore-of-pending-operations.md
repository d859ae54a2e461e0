# A restore into a pending commit brought back the old admin password, or showed half a cascade

**Found by:** a model that tested the operator's tools independently.

**How it showed.** After a restore to a time inside a migration's `COMMIT`, only the old cluster's admin password logged in. After one inside a reference table's
cascade, a session read the child's new key and then the parent's old one, for up to 2 s.

**Cause.** A pending commit stores the whole catalog that it publishes, and the restore replaced the administrator only in the published one.
`restore_cluster` also returned before a coordinator had resolved the restored operations.

**Fix.** The restoring coordinator replaces the administrator in the pending commits too, and the function waits until those operations have ended.

**Cost.** Such a restore returns up to a second later.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_restored_pending_migration_keeps_the_new_admin_password` and
`test_restore_returns_after_its_pending_cascade_has_ended`.
