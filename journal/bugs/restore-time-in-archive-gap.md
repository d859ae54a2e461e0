# H22: unrestorable times were reported as restorable

**Found by:** a model that tested backups independently.

**How it showed.** `backup list` covered a gap in the log, and a restore into it failed with XX001 after it had used up the new
cluster. After the directory was replaced at the same path, the status showed a restorable time while no image existed.

**Cause.** Points did not record where the shards' chains begin. Nodes kept their chains whenever the path was the same.

**Fix.** Each point records its `base_index`, from which `list` prints the covered intervals. For a time outside them the restore
is planned first, and refused with 22023. The directory's identity has a random id, which the settings repeat; another id restarts
every chain, and a writer refuses a directory with another id.

**Attempts and wrong guesses.** Planning every restore on the coordinator was written first and removed: with 64,000 shards it
scans the log's headers 125 times. Refusing all times outside the intervals would lose the last seconds before a gap. Backups of
0.4 have no `base_index`, so every time that 0.4 archived is planned first, and the nearest times are found by bisection
(`BackupTimingTest.GapInALegacyBackupIsRefusedWithTheNearestTimes`, on points from which those fields were removed).

**Cost.** None measured.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_time_in_a_gap_of_the_log_is_refused_before_the_restore_begins` and
`test_replaced_directory_is_restorable_only_after_new_images`.

**After the fix.** A model that tried to break it deleted the backup's numbered directory but kept `identity`, and replaced the
directory by an older copy of itself: `wait_for_backup` succeeded, and the restore failed. Each writer now checks before every
round that its last file is as long as it made it, and otherwise searches its positions again (`test_backup_whose_files_disappear_is_completed_again`).
Resetting the chains after any write error was rejected, because a shard that moves during an outage would lose its prepared last entries.
Deleting only images is still found only by `verify`.
