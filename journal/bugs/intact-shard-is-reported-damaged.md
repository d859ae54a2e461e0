# An intact shard was reported as damaged

**Found by** new seeds of the simulator at c6e982c8: `simulator replay 5001161`, 5002598 and 5003411 ended with `needless data loss`.

In each, a bit flips in the only active placement. Its former peer returns, is activated and takes over. `kintsugi.shards.is_damaged` was then true, although the new leader's files had no flipped bit,
and the simulated operator gave the rows up.

**Cause.** A damaged source marked the shard whenever its target caught up from the log, because an abandoned repair might have installed a copy with lost pages there.

**Fix.** A worker that installs such a copy first creates `<shard_id>.lost`, and reports that when a repair opens. Only then does a catch-up mark the shard.

**Test.** `test_a_shard_is_not_reported_as_damaged_after_an_intact_placement_has_returned`.
