# C10: One idle placement pins a worker's whole log

Found by a model that tested storage independently. Beside one inactive or unavailable placement, the log of a worker with 4 MiB of
retention grew to its whole volume, and the worker exited.

Cause: segments are deleted from the front, and a placement without a role never replays or checkpoints its last entries.

Fix: those entries may be uncommitted, and may be the last copy, so they can be neither replayed nor dropped. When a shard pins the oldest
segment in two polls, with no new entry and nothing to checkpoint, `StatementLog::RelocateRecords` writes its entries again at the end: a
reset and the appends, in one batch. That needs no new record type.

That left entries above 256 MiB, or half of the log or of the free space, and unreadable ones: writes then got the `53100` of
[C9](snapshot-fills-disk.md).

Second fix: such a shard is *idle* until it changes. It keeps the segments from its first required entry to its last change, and the log deletes
later ones from its middle. The first required segment of the batch header passes them, so the gap is no damage. Recovery used to forget
everything before a gap. Now a shard survives it if its next record is the truncate record that repeats its last LSN and epoch, which the log
already wrote for every unchanged shard. So this needs no new record either. If an idle segment is lost, that record remains, and only the
placement whose file ends before it is faulty.

Traps:

- An idle segment is already released in the batch header, so it must also wait for the sync of the reset that makes it obsolete.
- The range ends at the last change, not at the last entry: a deleted truncation would bring entries back.
- The index stored 42 bits of each offset, relative to the log's end. An idle entry can be more than 4 TiB behind it.

Rejected: a file of its own for the entries needs the free space that is missing. Relocating them in parts needs records out of order.

Cost: small entries are written again each time the log turns over. Idle segments also hold other shards' obsolete records.

Tests: `test_an_inactive_placement_keeps_its_entries_without_pinning_the_log`, `test_entries_that_are_too_large_to_relocate_do_not_pin_the_log`, and five of
`StatementLogTest`, two with power losses. The simulator shrinks the limit on relocations.
