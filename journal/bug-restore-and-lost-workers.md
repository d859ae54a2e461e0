# D54: a worker's death hung `restore_cluster`, and one unavailable shard freezes the restore point

**Found by:** a model that tested backups independently, and the project's own documents.

**How it showed.** The call waited without an error until a worker of that name returned. While any shard is unavailable,
`restorable_until` stands still.

**Cause.** A restore order named one worker for good. A restore point needs every shard's log up to that point.

**Fix.** The primary gives the orders of a worker that has been down for 10 s to others. **The frozen restore point is still
open:** the other shards' later writes are archived, but a restore past the unavailable shard's last entry needs a way to accept
and report that shard's loss, which was not attempted yet.

**Cost.** None measured.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_restore_outlives_a_worker_and_the_retention_of_its_backup`. The open
part: `test_restore_point_advances_past_an_unavailable_shard`, expected to fail.
