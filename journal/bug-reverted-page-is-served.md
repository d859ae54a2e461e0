# D38: One reverted page is served, and then overwrites the good copy

Found in the project's own list of limits, and reproduced by a model. It put an older version of one page into the leader's file. The leader
answered from it, the follower then failed an effect digest, and repair copied the stale file over the good one.

Cause: a page's checksum is in the page, so every version that was ever written at that offset is valid.

Fix: `<shard_id>.db-checksums` holds 32 bits of each page's checksum. A checkpoint writes and syncs it with the pages, under the same redo file, and every read from
the shard file compares the two. So the damaged copy names itself before it answers. A zero entry accepts any page, which is how files of 0.3 and 0.4 open.

Rejected: keeping the entries in memory, which takes 40 MB for each shard of 40 GB.

Left:

- A page that 0.3 or 0.4 wrote, until it is written again or the shard is copied. A disk that loses both the page's write and the entry's.
- A digest mismatch that no checksum explains still blames the follower. Its file is kept as `.quarantined`.

Cost, not measured: 0.1% more space, a second descriptor for each open shard, one more read from the page cache for each page read, and one more sync in each step of a checkpoint.

Tests: `test_a_wrong_page_with_a_valid_checksum_is_not_served` and `ShardFileTest.RevertedPageOfAnInstalledImageIsNeitherReadNorCopied`.

**Expected to fail.** `test_a_reverted_page_of_an_earlier_version_is_not_served` in `tests/cluster/test_open_fault_issues.py`.

**A regression.** The checksum file doubled the descriptors of closed shards that wait for a checkpoint, while their quota still counted one for each.
`test_closed_shards_with_changes_release_their_descriptors` then failed now and then: 28 other descriptors, 32 of open shards and up to 32 of closed
ones exceed its 90. The quota now counts both.
