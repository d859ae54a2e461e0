# A damaged last placement waits for former ones that do not restore it (open)

**Found by** the simulator, in seed 16,001,455 of a run of new seeds. The seed shows it only on that build.

**How it showed.** A last placement's log and one page were damaged, and it was distrusted. Once it served again, each repair was abandoned for 90 s with `a former placement can still restore its rows`, also those whose targets were the running former placements.
The shard kept one placement.

**Cause**, by reading. `MayFormerPlacementRejoin` refuses a copy while any former placement other than the target is listed. This shard had several, and none could catch up from the log, so each blocked the copy to the others.

**Attempts.** None. It has not been shown on real processes, and has no test.
