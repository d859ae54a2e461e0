# Workers that started with old disks overwrote log segments of the backup

**Found by** a model that tested the operator's tools.

**How it showed.** All nodes started from a disk snapshot. The cluster stopped as documented, but its workers had already replaced segments that held the only copy of the later writes. In 3 of 7 runs a restore that had returned 160 rows failed with `XX001`.
After the runbook's `lost_coordinator` it returned 88 to 126 rows without an error, which is [a second bug](restore-uses-chain-after-loss.md).

**Cause.** A segment's name is the metadata index, the worker's incarnation and a counter. All three repeat after such a rollback, and creating a file truncates it. Only coordinators compare the archive with their history before they write.

**Fix.** A worker's counters for segments and inventories start at a random number below nine billion. The format of the names is unchanged.

**That was not enough.** We guessed that what workers archive before the coordinators stop the cluster could harm only times just after the snapshot. A tester of the fix, a model, mounted the backup directory 5 s late, and wrote meanwhile.
Epochs and LSNs repeat too, so with the current disks back, a restore of the latest point had 179 rows of the wrong history instead of 179 acknowledged ones. Without the late mount, 1 of 14 starts acknowledged a write.

**Second fix.** Before its first write, a worker's process reads its node's last segment in each backup from the current one on. An earlier process has a lower incarnation, and applied no index beyond the one at which this process began.
If the segment contradicts that, the worker archives nothing, and reports why. A declared loss begins a new backup, which ends that. The tester's script then gave the right rows, in one run of each of its two modes.

**Rejected**, by reasoning. Comparing each shard's archived position with its log fails once the second history has as many entries, in equal epochs. Waiting for a coordinator's check needs a new message, also from coordinators other than the primary.

**Cost.** One more read of a segment's headers at each start of a worker.

**Open.** By reading, a worker that led no shard in the lost history has no such segment, and still archives what it leads in the second one.
A tester of the second fix, a model, also ran the old disks without the directory for longer than the lost history had lasted, and restarted a worker. Its index and incarnation then passed, in 4 of 4 runs.
With the current disks back, that worker refused to archive until its next restart, after which a restore mixed both histories. `start_backup` gave the right rows. A complete fix needs the history's random id in each segment, and was not tried.

**Tests.** `test_a_cluster_with_old_disks_keeps_the_backup_of_the_lost_history` and `test_writes_on_old_disks_stay_out_of_the_backup` fail without their fixes. The latter's case `outruns_lost_history` is expected to fail.
