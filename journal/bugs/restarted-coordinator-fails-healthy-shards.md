# A restarted coordinator failed statements on healthy shards

**Found by** CI, once, in `test_transfers_keep_their_total_through_failures`. 288 further runs of that test passed.

**Symptom.** Just as a restarted coordinator opened its session, statements got `55000`, "no placement that could serve it answers this coordinator", although their shards' only placements were up.

**Cause.** The coordinator waits up to 3 s for its previous session to expire. Meanwhile it pinged the workers that the primary was probing. A connection's sequence derives from the session,
so those workers refused each connection as older than the previous process's. That counted as their silence. Once the session opened, it was over a second old, and the waiting statements failed fast.
It needs another rack to be down, and at most half of the workers to be probed: with more, the coordinator blames itself. Three reproductions that missed either condition showed only the refusals.

**Fix.** No connection opens before the first session. And silence counts only while the coordinator could have heard an answer: it is timed anew when a lease returns, and after a pause of the SQL thread.

**Cost.** After such a pause, statements on an unavailable shard wait one more second.

**Tests.** `OutageTest.NoWorkerIsPingedBeforeTheFirstSession`, `SilenceWithoutALeaseIsNoOutage` and `APauseOfTheCoordinatorIsNoOutage`. On real processes, a script let a rack rejoin, killed
another with a coordinator, and restarted that with 80 waiting clients. In 16 rounds each, 152 statements failed before the fix, and none after it.
