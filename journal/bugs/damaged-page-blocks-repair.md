# H17: One bad bit in a sole placement's index blocks its repair

**Found by** the project's own list of limits, and reproduced by a model.

**How it showed.** Every repair was abandoned with `XX001`, so the shard stayed on one copy. If the log had to be replayed into that page, the shard was unavailable.
A damaged free page, or one of a dropped table, blocked the repair too.

**Cause.** A copy sends pages, and stops at the first bad checksum, although none of those pages holds a row.

**Fix.** Before a placement without a healthy peer clears its fault, `ShardFile::RecoverPages` reads the failed page again. If it still fails:

1. It lists all unreadable pages, and rewrites those that a cache still holds.
2. Each index whose tree cannot be walked gets an empty root.
3. A lost page cannot list its children, so the freelist is rebuilt from the pages that no tree of the schema reaches.
4. `REINDEX` fills those indexes.

All of that is one commit with the same rows and state, like a compaction, so it needs no log entry. The placement stays [marked](known-damage-is-forgotten.md),
and is replaced once it has a peer. `accept_data_loss` tries the same before it skips an entry.

Rejected: rebuilding only the image that the target gets. That pauses nothing, but cannot help a placement whose own replay needs the page.

**Cost.** The shard pauses while its file is read two to three times and the indexes are built. A failed attempt is not repeated until a schema change or a restart.

**A table's lost page** has no second copy. It is [copied as a marker](../page-reuse.md), and the scan now runs in the background.

**Tests.** `tests/cluster/test_page_recovery.py`, and `ShardFileTest.EveryPageOutsideATableIsRecovered`, which damages each page of a file in turn.

**Failed attempt.** The source sent zeros with a valid checksum for each unreadable page, and the repair ended at once. Then the log was trimmed, and the former
peer returned with the only intact page. Two more repairs ended, and a scan still failed: a returning worker gets its placement back, and without a log that is a copy of the zeros.
Without the change every repair was abandoned, which leaves the peer's file to the operator. Zeros are also valid content of a last overflow page, which would be a wrong answer;
that case was not run. A safe version needs a page format for "unreadable", and metadata that keeps the former peer's claim on a shard with two placements. The change was dropped.
