# D21: the time just before `DROP TABLE` could not be restored

**Found by** a model that tested backups independently.

**Symptom.** After a large insert and `DROP TABLE`, the backup reported no error, but a restore to the time between them failed with
`XX001`: the shard's log ended too early.

**Cause.** An erased shard got one last increment of at most 32 MiB, which existed only in its worker's memory.

**Fix.** The shards of a [dropped group](drop-table-discards-commit-decision.md) now stay until the archive is closed at the
index of the drop. Until then they fail over and resume their archive like any shard. Restore points after the drop
omit the group, so nothing depends on the last increment any more.

**Second fix.** The wait first ended after 5 minutes in any case, and the lost interval was still listed as restorable. It now ends
then only if a worker of the group is nearly full, or one of its shards is unavailable. The command that erases a group unarchived
raises `min_base_index`, so that `list` shows the gap and a restore into it gets `22023`. Stopping the backup had the same effect.

**Test.** `test_the_time_before_drop_table_can_be_restored` in `tests/cluster/test_dropped_groups.py` got the `XX001` with
0.4.0. Its first versions passed with 0.4.0, because the archive kept up with 80 and 120 MB. It now hides the directory during the load.

The gap: `test_time_before_a_drop_whose_writes_were_not_archived_is_refused` in `tests/cluster/test_backup_coverage.py`.

**Third fix.** An outage of over 5 minutes still erased writes that the returning workers had. An unavailable shard now ends the wait only if it is distrusted, that is, if its disks
are lost. The cost: until its workers return or an operator accepts its loss, it holds the restore point back, like a shard that was not dropped.
Test: `BackupTimingTest.TimeBeforeDropIsRestorableAfterLongOutage`.
