# A restarted coordinator called a complete backup `NOT RESTORABLE`

**Found by** a model that followed the runbooks on the package. While a shard was unavailable, the status denied the backup from which that shard could be restored.

**Cause.** A process began without progress, and only the reports of all shards' leaders gave it any.

**Fix.** It reads the latest restorable point from the archive's `progress` files, and its time from a segment. It shows that point once a check has found the backup's files, until it has one of its own.

**Cost.** A start reads the segments of one backup, latest first, until it finds the point.

**Test.** `test_restarted_coordinator_shows_the_backup_while_a_shard_is_unavailable` in `tests/cluster/test_backup_status.py`.
