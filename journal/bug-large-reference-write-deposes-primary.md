# A large reference write on a slow link deposes the primary (open)

**Found by:** a model that checked histories under faults independently.

**How it showed.** With TCP to each coordinator limited to 100 Mbit/s, a reference write of 20 MB failed with `40001` in 9 of 9 attempts, and caused elections.

**Cause.** The write is one Raft entry in one frame. Heartbeats wait behind it, and a partly received frame did not reset the election timer.
Also, the session sent its pending commands again on a timer that assumes 10 MB/s, and the primary appended every copy.

**Fix.** A partly received frame counts as a sign of life, and a follower answers it every 100 ms with index 0, which acknowledges no entry.
The timer resends commands only after a later renewal has been applied. A new primary or connection still resends them at once.

**Failed attempt.** With only the first change, both cases of the cluster test still lost their sessions.

**Regression.** At first a partial frame counted without a bound. A second tester slowed only the primary's link: it kept its role while
all leases ended, and every statement of the cluster stopped for 15 to 42 s, instead of 0.3 s. A partial frame now counts only until three quarters of
`session_lease_ms`, less 1.2 s, have passed since the last applied entry. That is 1.05 s by default, and leaves time for an election.

**Cost.** A slow primary is replaced that much later.

**Still open.** Renewals are log entries, and wait behind the large one. A longer transfer therefore still deposes the primary, ends its session
and gives the write `40001`. A fix needs commands that are split over several entries, which was not tried.
The finder also saw followers deactivated after a large reference write on a slow link from the primary to a worker. That was not diagnosed, and has no test.

**Test.** `tests/cluster/test_slow_links.py`, and `RaftTest.PartlyReceivedMessageDoesNotDeposeLeader`.
`test_transfer_that_exceeds_the_lease_keeps_the_sessions` is expected to fail.
