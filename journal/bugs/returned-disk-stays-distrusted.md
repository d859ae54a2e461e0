# A worker's intact disk stayed distrusted after one start without it

**Found by** a model that followed the runbooks on the package. All workers started once without their volumes, and then with them. Their shards stayed stopped, although the error said to restore the disk, and the runbook led to a restore from the backup.

**Cause.** A registration overwrote the worker's disk id and position, and nothing but an operator ended a shard's distrust.

**Fix.** A shard that a registration stops remembers the replaced process. That process keeps its disk id, and the highest position that any coordinator reports of it, also later.
A registration resumes the shard, as after an ordinary restart, if its disk has that id, at least that position, and a position of no later incarnation. The last rule matters: an old copy has the same id, and its first start raises its position above all earlier ones.

The new process becomes the replaced one's successor, so it waits for the live coordinators' reports, and an absent coordinator's report still stops the shard. Any other change of the shard's members, a late report of a rollback, and a new generation forget the disk.

**A loss in the first version.** A tester, a model, found it by reading, and its script showed it. The worker starts with an old disk, then with the intact one, dies before it reports a sync, and starts with the old one again.
The registration had lowered the worker's position to the intact disk's, so the old disk, whose first start had raised its own, passed as current. A resumption now raises the position to the start of the new incarnation.

**Limits.** An intact disk counts as old for good if its worker dies before its first sync, and yet another disk starts next. An operator must still accept the disk if a coordinator's report found the rollback, since the shard may have served from the old disk. The same holds for a worker that became inactive: its peer may have served alone.

A reviewer, a model, found one more sequence by reading, which is older than this fix. An operator accepts a disk whose worker has died before its first sync, and an older disk that had run in between then starts and serves. `accept_data_loss` refuses a worker that is down, so the call must come before that death is noticed. With a worker paused at its registration, the older disk served one row of the accepted two.

A tester, a model, showed the price of the raised position: an intact disk whose worker died before its first sync counted as old for good. That interval lasts 3 s while a coordinator is silent.

**Third version.** Every registration below the known position now raises it. No sync ends at an incarnation's first position, so a worker that is still stored there has reported none. The disk with which it registered then stays current:
the next registration passes if its position is of the same incarnation, and not lower. The disks that ran in between are of other incarnations. It needs no new field, since the ended process has its successor's position.

**Cost.** One pass over the shards for each registration, and new fields in the metadata. Entries without `trusts_returned_disk` replay as before.

**Tests.** `tests/cluster/test_returned_disk.py`, `OldDiskIsNotTrustedAfterAShortStartWithTheIntactOne`, `DiskThatHasNotSyncedIsCurrentUnlikeThoseThatRanBeforeIt`, and the simulator's rules `returned_disk_is_current` and `returned_disk_is_unused`.

**Fourth version.** A tester of the third version, a model, started one old image twice within about a second, and then the intact disk, which stayed distrusted. The second registration found no rollback, because the first process's sync was not stored yet.
A coordinator's report of that process found it, and distrusted the shard again, which cleared `intact_incarnation`. Now such a report keeps an `intact_incarnation` that is below the reported process's. Reports without `keeps_intact_incarnation` replay as before.

No old disk can pass because of this:

1. `intact_incarnation` is *k* only if the shard has been distrusted ever since process *k* ended. Whatever lets it serve (a resumption, an accepted loss, a takeover, a restore) changes its members and clears the field, and the report never sets a field that was clear.
2. So a process after *k* has acknowledged no write of that shard, and its rollback says nothing about which disk has those writes. A report of process *k* or an earlier one is handled as before.
3. The test for a returning disk is unchanged: the id of *k*'s disk, at least the highest reported position of *k*, and a position of no later incarnation. An old image fails the second rule, and the third once it has run. The wait for the live coordinators' reports is unchanged too.
4. The shard ends in the state that it already had when the registration, and not a report, found the same rollback.

The tests are `OnlyTheIntactDiskIsTrustedAfterAReportedRollbackOfAnOldOne` and `test_the_intact_disk_is_trusted_after_two_short_starts_of_an_old_one`.

**Remaining limit**, by reading. If such a report arrives only after the intact disk's registration, it stops the shard again, and an operator must accept the disk. The metadata then no longer shows that the reported process never served the shard.
