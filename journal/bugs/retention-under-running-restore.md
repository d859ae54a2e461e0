# D53: retention deleted files under a running restore

**Found by:** a model that followed up other testers' leads, once by hand.

**How it showed.** With `retained_count` 1 and a paused target worker, the restore failed with XX001 and could never finish.

**Cause.** The original cluster knew nothing of restores from its directory.

**Fix.** The restoring cluster holds the archive in two ways. Each coordinator has a shared `flock` on the identity file, which needs no write access.
Retention takes the exclusive lock from its check of the pins until its removal marker is durable, so a restore begins wholly before or after a removal.
The primary also keeps one pin file, which outlives a restart and works without locks. Both end a day after the last rebuilt shard, so an abandoned restore
cannot fill the disk for good.

**Attempts and wrong guesses.** The first fix had only pin files, one for each worker. A read-only directory took none, one that was created between
retention's check and its marker came too late, a dead worker's stayed for a day, and a cancelled call left no pin until a worker began.

**Second fix (D62).** A restore that can neither write to the directory nor share a lock with the original cluster has no way to tell it anything.
No fix exists on the original cluster's side: it sees the same directory with and without that restore, and must delete without one. On the restore's side, reading or
opening all files first only shortens the race, and an NFS server deletes a file that another client has open. Locks on NFS were not tested.

So such a restore needs `confirm`. A successful `flock` proves nothing, since a mount may keep its locks local. Each archiving coordinator therefore locks a file of its own, and a restore
without a pin must see one of those locks, or see the archive stand still for 3 s. The test is `test_restore_that_can_neither_pin_nor_lock_needs_confirmation` in `tests/cluster/test_restore_safety.py`.

**Cost.** Old backups stay for the duration of a restore.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_restore_outlives_a_worker_and_the_retention_of_its_backup`,
`test_restore_that_cannot_write_a_pin_keeps_its_backup` and `test_restore_that_starts_during_a_removal_is_refused`.
