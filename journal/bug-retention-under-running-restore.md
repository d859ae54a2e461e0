# D53: retention deleted files under a running restore

**Found by:** a model that followed up other testers' leads, once by hand.

**How it showed.** With `retained_count` 1 and a paused target worker, the restore failed with XX001 and could never finish.

**Cause.** The original cluster knew nothing of restores from its directory.

**Fix.** The restoring coordinator and each restoring worker keep a pin file in the directory, and retention waits for them. A pin
expires a day after its worker last rebuilt a shard, so an abandoned restore cannot fill the disk for good. A read-only directory
takes no pin, and the restore logs that.

**Attempts and wrong guesses.** A pin that is created between retention's last check and its removal marker, a few milliseconds,
is still too late. The restore then fails with XX001 as before.

**Cost.** Old backups stay for the duration of a restore.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_restore_outlives_a_worker_and_the_retention_of_its_backup`.
