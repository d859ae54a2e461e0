# L2: lock waiters starved the holder's commit

**Found by** a tester, a model.

**Symptom.** With 200 updates of 20,000 rows waiting for one row, its holder's `COMMIT` never ran, and the shard aborted the transaction after 5 s. A hot row with 3,800 clients committed almost nothing for 55 s.

**Cause.** Each tick and each end of a transaction put all blocked requests at the front of the write queue. Once a pass over them took longer than a tick, nothing behind them ran.

**Fix.** A waiter is queued on one tag that blocks it, and a release wakes only the next one. Commits, prepares and aborts have a queue of their own, which runs first.
Periodic checks have a budget. [The design](../lock-queues.md) has the options and the measurements.

**Cost.** With over 50 waiters on a shard, an idle blocker, stale metadata or a lost deadlock probe is noticed later than at the next tick: after up to 250 ms, and 1 s for a probe. Lock timeouts keep their precision.

**Test.** In `tests/simulator/lock_overload_test.cc`, `ACommitWakesOnlyTheNextWaiterOfAHotRow`, `TicksCheckOnlySomeOfManyWaiters` and `ACommitPassesTheStatementsThatWouldWaitForIt`.
They fail on the earlier code with the same probes added: it checked locks 103,000 times for 400 commits, and 40,000 times in each idle second.
