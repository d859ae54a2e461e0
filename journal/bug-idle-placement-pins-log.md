# C10: One idle placement pins a worker's whole log (open)

Found by a model that tested storage independently. Beside one inactive or unavailable placement, the log of a worker with 4 MiB of
retention grew to its whole volume, and the worker exited.

Cause: segments are deleted from the front, and a placement without a role never replays or checkpoints its last entries.

Fix: those entries may be uncommitted, and may be the last copy, so they can be neither replayed nor dropped. When a shard pins the oldest
segment in two polls, with no new entry and nothing to checkpoint, `StatementLog::RelocateRecords` writes its entries again at the end: a
reset and the appends, in one batch. That needs no new record type.

Left: entries above 256 MiB, or half of the log or of the free space, and unreadable ones stay where they are. The refusal of
[C9](bug-snapshot-fills-disk.md) then applies.

Cost: those entries are written again each time the log turns over.

Tests: `test_an_inactive_placement_keeps_its_entries_without_pinning_the_log`, and two of `StatementLogTest`, one with power losses.

Expected to fail: `test_entries_that_are_too_large_to_relocate_do_not_pin_the_log` in `tests/cluster/test_open_storage_issues.py`. A fix has to delete
segments from the middle of the log, where recovery takes a gap for damage. That change of the format was not tried.
