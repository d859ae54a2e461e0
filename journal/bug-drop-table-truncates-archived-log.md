# D21: the time just before `DROP TABLE` could not be restored

**Found by** a model that tested backups independently.

**Symptom.** After a large insert and `DROP TABLE`, the backup reported no error, but a restore to the time between them failed with
`XX001`: the shard's log ended too early.

**Cause.** An erased shard got one last increment of at most 32 MiB, which existed only in its worker's memory.

**Fix.** The shards of a [dropped group](bug-drop-table-discards-commit-decision.md) now stay until the archive is closed at the
index of the drop. Until then they fail over and resume their archive like any shard. Restore points after the drop
omit the group, so nothing depends on the last increment any more.

**Limit.** The wait ends after 5 minutes, with a warning in the primary's log. Otherwise a backup that cannot be written would
keep `DROP TABLE` from freeing a full disk.

**Test.** `test_the_time_before_drop_table_can_be_restored` in `tests/cluster/test_dropped_groups.py` got the `XX001` with
0.4.0. Its first versions passed with 0.4.0, because the archive kept up with 80 and 120 MB. It now hides the directory during the load.
