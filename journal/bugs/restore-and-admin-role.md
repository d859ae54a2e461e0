# H24: a restore locked out the new administrator, and dropped its memberships

**Found by:** a model that tested backups independently. A second model found the lost memberships.

**How it showed.** If the backup had a role with the name of the new `admin_user`, two roles had that name and no superuser could
log in. `GRANT readers TO kintsugi` was lost in any restore.

**Cause.** The new cluster's bootstrap role replaced the backup's as a whole, without a check.

**Fix.** `restore_cluster` refuses such a backup with 42710 before it changes anything. New restore commands keep the memberships;
those of 0.4 replay as before.

**Cost.** None measured.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_restore_keeps_roles_apart_from_the_new_administrator`.
