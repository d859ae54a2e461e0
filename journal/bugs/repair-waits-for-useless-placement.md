# A damaged last placement waited for former ones that could not restore it

**Found by** the simulator, in seed 16,001,455 at 51f82721. A model then showed it on real processes.

**How it showed.** A last placement had an unreadable page. Each repair was abandoned with `a former placement can still restore its rows`, also those whose targets were the running former placements.
The shard kept one placement.

**Cause.** `MayFormerPlacementRejoin` refused a copy while the log reached back to the last epoch's start, and any former placement other than the target was listed. A restart begins an epoch, so the first condition
says little about former placements that left earlier. If two needed a copy, each blocked the copy to the other.

**Fix.** The leader's worker records each target whose log it cannot continue, and no longer waits for that one. A record holds for one epoch and one incarnation of the target, which may return with another disk.
A former placement that is down, and has not been tried, still blocks the copy.

**Not changed.** A target that asks for a copy because of its own fault is not recorded: the fault may be a full disk, and the placement may restore the page later. So two former placements that are both faulty still
block each other, until `remove_worker` accepts the loss, as the error says.

**A failed test.** With `trim_log`, the follower often caught up from the log although the old segments were gone, presumably because an idle shard's entries are relocated. The test now waits until no segment has the missed statement.

**A loss that the fix widened.** A tester of it, a model, let the former placements miss 520,000 entries, all still in the log. A copy is cheaper than such a replay, so they counted as unable to catch up, and got the lost page.
One former placement was treated so before too. A leader with lost pages now replays any log that reaches the target. It was not tested whether heavy writes during that replay can exceed the limit on the pinned log, and force the copy.

**Cost.** One abandoned repair for each former placement but the last, and a long replay where a copy would lose rows.

**Tests.** `test_former_placements_that_need_a_copy_do_not_block_each_other`. `test_a_former_placement_that_needs_a_copy_waits_for_one_that_does_not` and `test_a_former_placement_replays_a_long_log_to_restore_a_lost_page` check that no row is given up early.
