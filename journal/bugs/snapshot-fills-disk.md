# C9: An open snapshot fills the disk with log

Found by a model that tested storage independently. On 96 MiB volumes, an open `REPEATABLE READ` transaction and 3,108 small updates made
both workers exit with `53100`, and one could not restart.

Cause: a snapshot pinned the log up to `snapshot_retention_bytes`, and a repair up to 16 GiB, whatever the free space. Writes that do not
enlarge a shard were never refused. New log segments were as large as ever on a nearly full disk.

Fix:

- A snapshot, a streaming read and a repair retain at most as much as is still free (`DiskBudget::GetRetentionLimitBytes`). That includes
  old pages, which spill to disk and had the same mistake.
- A repair is judged by the log that it pins itself. It was judged by the whole log's size.
- A long scan releases its log pin once its view is built, instead of at its first rows.
- A segment is at most a quarter of the current retention, which shrinks with the free space.
- If the log still cannot be trimmed, exceeds its retention by more than the free space, and that is below an eighth of
  `min_free_disk_bytes`, the leader refuses all writes with `53100`. Logged entries and schema changes are exempt.

Wrong guess: a lowest limit of 1 MiB. One of 600 simulator seeds then failed a short read with `72000`. It is now 16 MiB.

At first only a leader refused for its own disk, and a follower in that state exited. A worker now reports that state to its peers in place of its available
space, and their leaders refuse too. Only the unit test covers that; no process test reaches the state on a follower.

Cost: a snapshot ends after about half of the space that was free at its start.

Tests: `ShardFileTest.SmallWritesAreRefusedOnlyWhileTheLogOutgrowsAFullDisk`, `test_a_snapshot_ends_before_its_log_fills_the_disk` and `test_a_repair_is_abandoned_before_its_log_fills_the_disk`.

A second model, testing this fix, found that a backup's image retained old pages without a limit. It, and a repair's copy, are now abandoned at the same limit.
Its test, `test_a_backup_image_ends_before_its_old_pages_fill_the_disk`, came later. Writing it showed that the limit was not checked during the pause
of a low `bytes_per_second`, and that a new backup reported the previous one's error. Both are fixed.
