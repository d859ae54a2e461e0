# D39: Another shard's file or page is accepted

Found by a model that followed earlier testers' leads. It replaced a placement's file by that of a co-located shard with a higher LSN. That placement
led, and repair overwrote its intact peer.

Cause: neither a file nor a page named its shard.

Fix: the checksum file of [D38](reverted-page-is-served.md) rejects any page that was not written to this file, and its first entry names the
shard, in case both files are replaced. The limit for files of earlier versions is the same.

Tests: `test_a_wrong_page_with_a_valid_checksum_is_not_served` and `ShardFileTest.AnotherShardsFilesAreRefused`.
