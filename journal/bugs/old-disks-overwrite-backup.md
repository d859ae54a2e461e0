# Workers that started with old disks overwrote log segments of the backup

**Found by** a model that tested the operator's tools.

**How it showed.** All nodes started from a disk snapshot. The cluster stopped as documented, but its workers had already replaced segments that held the only copy of the later writes. In 3 of 7 runs a restore that had returned 160 rows failed with `XX001`.
After the runbook's `lost_coordinator` it returned 88 to 126 rows without an error, which is [a second bug](restore-uses-chain-after-loss.md).

**Cause.** A segment's name is the metadata index, the worker's incarnation and a counter. All three repeat after such a rollback, and creating a file truncates it. Only coordinators compare the archive with their history before they write.

**Fix.** A worker's counters for segments and inventories start at a random number below nine billion. The format of the names is unchanged.

**Not done.** Workers still archive in the moment before the coordinators stop the cluster. If clients wrote in that moment, a restore to a time just after the snapshot could mix the two histories. That follows from reading, and was not shown.

**Test.** `test_a_cluster_with_old_disks_keeps_the_backup_of_the_lost_history` fails without the fix.
