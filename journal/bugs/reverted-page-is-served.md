# D38: One reverted page is served, and then overwrites the good copy (open)

Found in the project's own list of limits, and reproduced by a model. It put an older version of one page into the leader's file. The leader
answered from it, the follower then failed an effect digest, and repair copied the stale file over the good one.

Cause: a page's checksum is in the page, so every version that was ever written at that offset is valid.

Fix: `<shard_id>.db-checksums` holds 32 bits of each page's checksum. A checkpoint writes and syncs it with the pages, under the same redo file, and every read from
the shard file compares the two. So the damaged copy names itself before it answers. A zero entry accepts any page, which is how files of 0.3 and 0.4 open.

Rejected: keeping the entries in memory, which takes 40 MB for each shard of 40 GB.

**Files of 0.3 and 0.4** were at first covered only as their pages were written. `ChecksumBackfill` now completes each file after the start, in steps of 1 MiB between
those of checkpoints. That costs one read of each file. Tests: `test_a_file_without_checksums_gets_them_before_it_is_written` and
`ShardFileTest.ChecksumBackfillBetweenCheckpointStepsCoversEveryPage`.

Left:

- A page that was reverted before the backfill reached it.
- A disk that loses both the page's write and the entry's is now [detected](page-reverted-with-its-checksum.md).
- A digest mismatch that no checksum explains replaced the follower. It now [stops the shard](digest-mismatch-replaces-follower.md).

**Tried in vain: finding the wrong placement.** We reverted one page of a leader, and removed both checksum files. `verify_placements()` reported the difference, but
`PRAGMA integrity_check` passed on both files. No rule can choose once the log is trimmed: "1 was changed to 2, and the leader lost that" and "2 was changed to 1, and
the follower lost that" leave the same pair of pages. Refusing such shards would need a comparison of all data before an upgraded cluster serves.

So the [runbook](../../docs/recovery.md#placements-differ) lets the operator choose; we ran its steps for a wrong leader. And the replaced file, which may be the right one, is now
checkpointed before it becomes `.quarantined`. It used to lack its commits in memory, and could be in the middle of a checkpoint
(`ShardFileTest.FileThatACopyReplacesIsQuarantinedWithItsLastCommit`).

Cost, not measured: 0.1% more space, a second descriptor for each open shard, one more read from the page cache for each page read, and one more sync in each step of a checkpoint.

Tests: `test_a_wrong_page_with_a_valid_checksum_is_not_served` and `ShardFileTest.RevertedPageOfAnInstalledImageIsNeitherReadNorCopied`.

**Expected to fail.** `test_a_reverted_page_of_an_earlier_version_is_not_served` in `tests/cluster/test_open_fault_issues.py`.

**A regression.** The checksum file doubled the descriptors of closed shards that wait for a checkpoint, while their quota still counted one for each.
`test_closed_shards_with_changes_release_their_descriptors` then failed now and then: 28 other descriptors, 32 of open shards and up to 32 of closed
ones exceed its 90. The quota now counts both.

**Review.** A model that had not written it checked the argument. It shows that two files without a log do not tell which is right, but not that the difference must go unnoticed. The comparison that it rejects need not precede the start:
one `verify_placements()` of each shard after its backfill would report the difference, and keep both files. Reads before that would still be wrong. It also omits a backup, which is a third copy.

**The automatic comparison** now exists. A file gets the mark `.unverified` when it gets its checksums or, for 0.5, its digest: most files of 0.4 have passed through 0.5, which could also miss a page that was reverted with its entry.
Workers report their marks, and the primary's `PlacementVerifier` verifies each such shard once it has two active placements. A difference is logged, fires an alert, and makes the shard disputed, so neither file is lost. Before that, a replaced file is
[kept while there is space](backup-keeps-rejected-placement.md). Only the leader learns the verdict, so a follower drops its mark once it has sent its digest, and the leader once the digests agree.

It costs one more read of each placement after the upgrade, or two if the backfills end far apart. Tests: `test_a_reverted_page_of_an_earlier_version_is_found` and `test_a_file_of_an_earlier_version_awaits_its_peer_across_restarts` in `test_replaced_files.py`.

Still open: the wrong rows are served until an operator chooses, or a write of them stops the shard. Holding each shard until its comparison was not tried. It would add a read of all data to the upgrade's outage, and keep a shard stopped while one worker is down.
