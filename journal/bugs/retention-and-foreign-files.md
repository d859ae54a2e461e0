# D41 and H25: retention deleted foreign files, or stopped at one

**Found by:** a model that tested backups independently.

**How it showed.** `7/exports/daily/parcels.dump` in the backup directory was deleted. A `SHA256SUMS` file in a backup stopped all
retention.

**Cause.** Every numeric name counted as a backup, and the removal assumed exactly three levels of directories.

**Fix.** A backup is a numeric directory with one of the archive's sections. Only files whose names are three numbers are listed
or removed, and a directory is removed only once it is empty.

**Attempts and wrong guesses.** Mapping `ENOTDIR` to "missing" for every file operation was reverted: a worker would have taken a
misplaced shard directory for empty shards. Only listings do so.

**Cost.** None measured.

**Test.** `tests/cluster/test_backup_coverage.py`, `test_retention_removes_only_its_own_files`.

**The finder's script for the stray file** counts directories, and so also demands that the file is deleted with its backup. That would be D41 again.
The test instead requires that one backup's images remain, and that the foreign files do.

**Review.** A model that did not write the change agreed that the script is wrong, and accepted the test, which has more foreign files but
checks only the images, not that the log and metadata files beside a foreign file are removed. The test now requires that nothing else of the old backup remains,
that no other old directory does, and that the status has no error. The script still fails, on the directory that holds the foreign file.
It could pass only if retention deleted or moved an operator's file, so it has no expected-failure test.
