# A large reference write on a slow link deposes the primary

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

**Second fix.** Renewals are log entries, and still waited behind the large one. A session now sends a command of 128 KiB or more as fragments of 32 KiB, which the state machine
joins. The number in flight doubles in each round trip until that grows by 100 ms, so renewals pass between them. With only the primary's link at 4 Mbit/s and a write of 10 MB,
the primary stayed, and the other coordinators' longest gap was 0.5 s (one run).

**Cost.** A large command takes several commits. The same coordinator's later commands, such as a sequence reservation, wait behind it. A transfer that outlasts
`request_timeout_ms` gets `08007`, as that one did. The pace was that of the majority, so [a slower coordinator still lost its lease](slow-coordinator-loses-lease.md).

**Test.** `tests/cluster/test_slow_links.py`, and `RaftTest.PartlyReceivedMessageDoesNotDeposeLeader`. A slow link to a worker is [another bug](reference-transfer-deactivates-followers.md).

**A second regression.** The bound on partial frames also applied to a voter that was receiving an image, and so applied nothing. If the majority
needed that voter, an election restarted the transfer every 4 s, for good. A third tester found that. Partial frames now count again once
the leases have ended: `test_the_last_follower_receives_an_image_on_a_slow_link`.
