# The log is trimmed by one segment in each poll

**Found by:** `test_more_shards_than_descriptors_cause_no_fault`, which used 51 s of a wait of 60 s under load.

**How it showed.** An idle worker with a log far above its retention ran two checkpoint steps a second, at full urgency.

**Cause.** Not the shortage of descriptors, as we had guessed. `Trim` named only the shards that pinned the oldest segment, so each
later segment waited for another poll.

**Fix.** It names the shards of all excess segments, oldest first. In the order of their ids, busy shards could keep the oldest waiting.
On a busy machine the test took 28 s instead of 54 s (one run each), and its last wait ended at once.

**Test.** `StatementLogTest.TrimNamesTheShardsOfAllExcessSegments`.
